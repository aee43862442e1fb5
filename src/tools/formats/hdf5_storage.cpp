#include "tools/formats/hdf5_storage.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cmath>
#include <utility>

#include "tools/formats/hdf5_encoding.h"

namespace dlvr::h5 {
namespace {

// File systems with larger blocks, such as ZFS and those on a network, may store written zeros as holes too.
constexpr blksize_t kLargestPlainBlock = 4096;

// What a writer never reached of a contiguous array is a hole in the file.
bool has_hole(hid_t array) {
  const haddr_t start = H5Dget_offset(array);
  if (start == HADDR_UNDEF) return false;
  const int file = ::open(file_of(array).c_str(), O_RDONLY | O_CLOEXEC);
  struct stat status{};
  const bool is_plain = ::fstat(file, &status) == 0 && status.st_blksize <= kLargestPlainBlock;
  const off_t hole = is_plain ? ::lseek(file, static_cast<off_t>(start), SEEK_HOLE) : -1;
  ::close(file);
  return hole >= 0 && std::cmp_less(hole, start + H5Dget_storage_size(array));
}

// An array, or a chunk of it, gets its storage when it is first written.
bool is_wholly_written(hid_t array, hid_t properties) {
  if (H5Pget_layout(properties) != H5D_CHUNKED) return H5Dget_storage_size(array) > 0 && !has_hole(array);
  const std::vector<uint64_t> sizes = sizes_of(array);
  std::vector<hsize_t> chunk(sizes.size());
  check(H5Pget_chunk(properties, static_cast<int>(chunk.size()), chunk.data()));
  hsize_t wanted = 1, written = 0;
  for (size_t axis = 0; axis < sizes.size(); ++axis) wanted *= (sizes[axis] + chunk[axis] - 1) / chunk[axis];
  check(H5Dget_num_chunks(array, Handle(H5Dget_space(array)), &written));
  return written >= wanted;
}

}  // namespace

void require_written(hid_t array, Encoding encoding, const ReadOptions& options) {
  const Handle properties(H5Dget_create_plist(array));
  if (options.is_sparse || is_wholly_written(array, properties)) return;
  H5D_fill_value_t fill{};
  H5D_fill_time_t when{};
  check(H5Pfill_value_defined(properties, &fill));
  check(H5Pget_fill_time(properties, &when));
  std::vector<std::byte> filling(encoding.type.bytes);
  if (fill == H5D_FILL_VALUE_USER_DEFINED && when != H5D_FILL_TIME_NEVER) {
    check(H5Pget_fill_value(properties, reading_type(array), filling.data()));
  }
  encoding.fill_values.insert(encoding.fill_values.end(), options.fill_values.begin(), options.fill_values.end());
  if (!std::isfinite(decode_exactly(encoding, filling)[0])) return;
  throw Error(
      "it is incomplete: all or part of its array was never written. If the writer left that out on purpose, or "
      "this is a sparse copy, give --sparse.");
}

}  // namespace dlvr::h5
