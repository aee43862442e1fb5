#include "tools/portable/xxhash_avx2.h"

#define XXH_INLINE_ALL
#include <xxhash.h>

namespace dlvr::avx2 {

uint64_t xxh3(const void* bytes, size_t size, uint64_t seed) { return XXH3_64bits_withSeed(bytes, size, seed); }

int xxh3_update(void* state, const void* bytes, size_t size) {
  return XXH3_64bits_update(static_cast<XXH3_state_t*>(state), bytes, size);
}

}  // namespace dlvr::avx2
