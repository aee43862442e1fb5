// XXH3, compiled for AVX2. Its state is passed untyped, since the inlined library renames its types.
#pragma once

#include <cstddef>
#include <cstdint>

namespace dlvr::avx2 {

uint64_t xxh3(const void* bytes, size_t size, uint64_t seed);
int xxh3_update(void* state, const void* bytes, size_t size);

}  // namespace dlvr::avx2
