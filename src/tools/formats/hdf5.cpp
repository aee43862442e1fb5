#include "tools/formats/hdf5.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>

#include "tools/formats/hdf5_encoding.h"
#include "tools/formats/hdf5_grid.h"
#include "tools/formats/hdf5_storage.h"
#include "tools/source/npy.h"
#include "tools/source/raw.h"

namespace dlvr {
namespace {

using h5::check;
using h5::Handle;
using h5::Selection;

// Blocks are read with margins, so most chunks are wanted several times. The cache is filled only as it is used. HDF5
// advises a prime number of slots.
constexpr size_t kChunkCacheBytes = size_t{1} << 30;
constexpr size_t kChunkCacheSlots = 1'000'003;
constexpr size_t kMostArraysListed = 60;

class Hdf5Array final : public StoredArray {
 public:
  Hdf5Array(std::filesystem::path path, const ArrayLayout& layout, Handle array, Selection selection)
      : StoredArray(layout),
        path_(std::move(path)),
        array_(std::move(array)),
        type_(h5::reading_type(array_)),
        selection_(std::move(selection)) {}

 private:
  void read_stored(const IndexBox& box, std::span<std::byte> bytes) const override {
    std::vector<hsize_t> start = selection_.start, count(start.size(), 1);
    for (int axis = 0; axis < 3; ++axis) {
      start[selection_.axes[axis]] = box.low[axis];
      count[selection_.axes[axis]] = box.size(axis);
    }
    const auto held = h5::lock();
    try {
      const Handle in_file(H5Dget_space(array_));
      const Handle in_memory(H5Screate_simple(static_cast<int>(count.size()), count.data(), nullptr));
      check(H5Sselect_hyperslab(in_file, H5S_SELECT_SET, start.data(), nullptr, count.data(), nullptr));
      check(H5Dread(array_, type_, in_memory, in_file, H5P_DEFAULT, bytes.data()));
    } catch (const h5::Error& error) {
      throw bad_file(path_, error.what());
    }
  }

  std::filesystem::path path_;
  Handle array_;  // Keeps its file open.
  hid_t type_;
  Selection selection_;
};

// A full path, or the last part of one, names an array. No name is enough if only one can be a volume.
std::string choose_array(hid_t file, const std::string& wanted) {
  const std::optional<Handle> named = wanted.empty() ? std::nullopt : h5::try_to_open(file, wanted);
  if (named && H5Iget_type(*named) == H5I_DATASET) return wanted;
  // A broken link may have been meant to lead to a volume, so no other array is taken in its place.
  const auto broken = [&](const std::string& name) {
    return h5::Error(name + (H5Oexists_by_name(file, name.c_str(), H5P_DEFAULT) > 0
                                 ? " is damaged, or was written by a newer HDF5. Try `python3 -m dlvr ingest`."
                                 : " is a link to a file or an array that is not there"));
  };
  if (!wanted.empty() && !named && H5Lexists(file, wanted.c_str(), H5P_DEFAULT) > 0) throw broken(wanted);
  std::vector<std::string> listing;
  std::map<std::string, std::string> matches;  // By identity, since an array may have several names.
  for (const std::string& name : h5::list_arrays(file)) {
    const std::optional<Handle> array = h5::try_to_open(file, name);
    const std::vector<uint64_t> sizes = array ? h5::sizes_of(*array) : std::vector<uint64_t>{};
    if (array && sizes.size() < 3) continue;
    listing.push_back(array ? fmt::format("  {}  ({})", name, fmt::join(sizes, ", "))
                            : "  " + name + "  (a broken link, or unreadable)");
    if (wanted.empty() || name.ends_with("/" + wanted)) matches.emplace(array ? h5::identity_of(*array) : name, name);
  }
  if (matches.size() == 1) {
    const std::string name = matches.begin()->second;
    if (!h5::try_to_open(file, name)) throw broken(name);
    return name;
  }
  if (listing.empty()) throw h5::Error("it holds no array with three axes");
  const size_t shown = std::min(listing.size(), kMostArraysListed);
  throw h5::Error(fmt::format("{}choose one of its {} arrays with --array NAME:\n{}{}",
                              wanted.empty() ? "" : fmt::format("'{}' is not the name of just one array; ", wanted),
                              listing.size(), fmt::join(std::span(listing).first(shown), "\n"),
                              shown < listing.size() ? "\n  ..." : ""));
}

void require_readable(hid_t array) {
  const Handle properties(H5Dget_create_plist(array));
  if (H5Pget_layout(properties) == H5D_VIRTUAL || check(H5Pget_external_count(properties)) > 0) {
    throw h5::Error(
        "the array's values are in other files, and HDF5 would silently fill in any part that is missing. Use "
        "`python3 -m dlvr ingest`, which checks them.");
  }
  for (int n = 0; n < check(H5Pget_nfilters(properties)); ++n) {
    std::array<char, 64> name{};
    const H5Z_filter_t filter =
        check(H5Pget_filter2(properties, n, nullptr, nullptr, nullptr, name.size(), name.data(), nullptr));
    if (H5Zfilter_avail(filter) > 0) continue;
    throw h5::Error(
        fmt::format("the array is compressed with filter {} ({}), which is not installed. Point "
                    "HDF5_PLUGIN_PATH at its plug-in, or use `python3 -m dlvr ingest`.",
                    filter, name.data()));
  }
}

Selection select(const std::vector<uint64_t>& sizes, const Index3& shape, size_t first_axis, uint32_t timestep) {
  Selection selection{.start = std::vector<hsize_t>(sizes.size())};
  selection.start[0] = timestep;
  for (size_t axis = sizes.size(); axis-- > first_axis && selection.axes.size() < 3;) {
    if (std::cmp_equal(sizes[axis], shape[selection.axes.size()])) selection.axes.push_back(axis);
  }
  return selection;
}

// An array that lies in the file in one piece is read directly, by all threads at once. Null for any other.
std::unique_ptr<StoredArray> open_contiguous(const std::filesystem::path& path, hid_t file, hid_t array,
                                             const ArrayLayout& layout, uint32_t timestep) {
  const auto number_of = [](hid_t object) {
    H5G_stat_t status{};
    check(H5Gget_objinfo(object, ".", true, &status));
    return status.fileno[0];
  };
  // An unwritten array's offset is not reported as undefined if the file has a user block.
  const haddr_t offset = H5Dget_storage_size(array) > 0 ? H5Dget_offset(array) : HADDR_UNDEF;
  const bool here = number_of(array) == number_of(file);
  if (offset == HADDR_UNDEF || !here || H5Tequal(Handle(H5Dget_type(array)), h5::reading_type(array)) <= 0) {
    return nullptr;
  }
  const auto bytes = static_cast<uint64_t>(layout.bytes());
  const uint64_t start = offset + timestep * bytes, length = std::filesystem::file_size(path);
  return open_raw(path, layout, start, length - std::min(length, start + bytes));
}

VolumeFile open_array(const std::filesystem::path& path, const ReadOptions& options, uint32_t timestep) {
  const Handle file(H5Fopen(path.c_str(), H5F_ACC_RDONLY, H5P_DEFAULT));
  h5::require_plain_file(file);
  const std::string name = choose_array(file, options.array);
  const Handle access(H5Pcreate(H5P_DATASET_ACCESS));
  check(H5Pset_chunk_cache(access, kChunkCacheSlots, kChunkCacheBytes, /*rdcc_w0=*/0));
  Handle array(H5Dopen2(file, name.c_str(), access));
  require_readable(array);

  const std::vector<uint64_t> sizes = h5::sizes_of(array);
  const size_t first_axis = options.first_axis_is_time ? 1 : 0;
  if (first_axis == 1 && (sizes.size() < 4 || sizes[0] == 0 || sizes[0] > UINT32_MAX)) {
    throw h5::Error(fmt::format("{} has the shape ({}), not (timesteps, nz, ny, nx)", name, fmt::join(sizes, ", ")));
  }
  if (first_axis == 0 && sizes.size() == 4 && std::ranges::min(sizes) > 1) {
    throw h5::Error(fmt::format("{} has four axes, ({}). If the first is time, give --first-axis-is-time.", name,
                                fmt::join(sizes, ", ")));
  }
  const ArrayLayout layout{.shape = volume_shape(path, {sizes.begin() + std::ptrdiff_t(first_axis), sizes.end()}),
                           .encoding = h5::encoding_of(array)};
  h5::require_written(array, layout.encoding, options);
  FileStamp stamp(h5::file_of(array));
  VolumeFile volume{.array = open_contiguous(path, file, array, layout, timestep),
                    .timesteps = first_axis == 1 ? static_cast<uint32_t>(sizes[0]) : 1,
                    .field = name.substr(name.rfind('/') + 1),
                    .units = h5::text_attribute(array, "units"),
                    .group = std::filesystem::path(name).relative_path().parent_path()};
  const Selection selection = select(sizes, layout.shape, first_axis, timestep);
  h5::read_grid(array, selection, options, volume);
  if (!volume.array) volume.array = std::make_unique<Hdf5Array>(path, layout, std::move(array), selection);
  volume.array->watch(std::move(stamp));
  return volume;
}

}  // namespace

bool is_hdf5(const std::filesystem::path& path) {
  const auto held = h5::lock();
  return H5Fis_hdf5(path.c_str()) > 0;
}

VolumeFile open_hdf5(const std::filesystem::path& path, const ReadOptions& options, uint32_t timestep) {
  const auto held = h5::lock();
  try {
    return open_array(path, options, timestep);
  } catch (const h5::Error& error) {
    throw bad_file(path, error.what());
  }
}

}  // namespace dlvr
