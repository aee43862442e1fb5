#pragma once

#include <sys/mman.h>

#include <cstddef>
#include <cstdint>

namespace dlvr {

// Asks for 2 MB pages where they fit. Filling a large buffer otherwise spends most of its time on page faults. It is
// only advice, so a refusal changes nothing.
inline void advise_huge(void* buffer, size_t bytes) {
  constexpr size_t kPageBytes = 2 << 20;
  auto* const start = static_cast<char*>(buffer);
  const size_t lead = -reinterpret_cast<uintptr_t>(start) % kPageBytes;
  if (bytes >= lead + kPageBytes) madvise(start + lead, (bytes - lead) / kPageBytes * kPageBytes, MADV_HUGEPAGE);
}

// Reserves room in a vector or string, in such pages.
template <class Container>
void reserve_huge(Container& container, size_t count) {
  container.reserve(count);
  advise_huge(container.data(), count * sizeof(*container.data()));
}

}  // namespace dlvr
