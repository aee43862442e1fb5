#pragma once

#include <sys/mman.h>

#include <cstddef>
#include <cstdint>

namespace dlvr {

// Reserves room in an empty vector or string, and asks for 2 MB pages where they fit. Filling a large buffer otherwise
// spends most of its time on page faults. It is only advice, so a refusal changes nothing.
template <class Container>
void reserve_huge(Container& container, size_t count) {
  constexpr size_t kPageBytes = 2 << 20;
  container.reserve(count);
  auto* const start = reinterpret_cast<char*>(container.data());
  const size_t bytes = count * sizeof(*container.data());
  const size_t lead = -reinterpret_cast<uintptr_t>(start) % kPageBytes;
  if (bytes >= lead + kPageBytes) madvise(start + lead, (bytes - lead) / kPageBytes * kPageBytes, MADV_HUGEPAGE);
}

}  // namespace dlvr
