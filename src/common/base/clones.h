#pragma once

// Compiles a function once more for x86 processors with this feature. A clone is chosen before ThreadSanitizer has
// started.
#if defined(__x86_64__) && !defined(DLVR_THREAD_SANITIZER)
#define DLVR_ALSO_FOR(feature) [[gnu::target_clones(feature, "default")]]
#else
#define DLVR_ALSO_FOR(feature)
#endif
