#include "tools/formats/hdf5_library.h"

#include <fmt/core.h>

#include <algorithm>
#include <functional>
#include <set>

namespace dlvr::h5 {

std::unique_lock<std::recursive_mutex> lock() {
  static std::recursive_mutex mutex;
  std::unique_lock held(mutex);
  H5Eset_auto2(H5E_DEFAULT, nullptr, nullptr);
  return held;
}

void throw_last_error() {
  std::string cause = "unknown error";
  const auto keep_innermost = [](unsigned depth, const H5E_error2_t* error, void* text) -> herr_t {
    if (depth == 0 && error->desc) *static_cast<std::string*>(text) = error->desc;
    return 0;
  };
  H5Ewalk2(H5E_DEFAULT, H5E_WALK_UPWARD, keep_innermost, &cause);
  H5Eclear2(H5E_DEFAULT);
  throw Error("HDF5 cannot read it: " + cause);
}

Handle::~Handle() {
  const auto held = lock();
  if (id_ != H5I_INVALID_HID) H5Idec_ref(id_);
}

std::vector<uint64_t> sizes_of(hid_t array) {
  const Handle space(H5Dget_space(array));
  std::vector<hsize_t> sizes(check(H5Sget_simple_extent_ndims(space)));
  check(H5Sget_simple_extent_dims(space, sizes.data(), nullptr));
  return {sizes.begin(), sizes.end()};
}

std::filesystem::path path_of(hid_t object) {
  std::string path(check(H5Iget_name(object, nullptr, 0)), '\0');
  check(H5Iget_name(object, path.data(), path.size() + 1));
  return path;
}

std::filesystem::path file_of(hid_t object) {
  std::string path(check(H5Fget_name(object, nullptr, 0)), '\0');
  check(H5Fget_name(object, path.data(), path.size() + 1));
  return path;
}

std::string identity_of(hid_t object) {
  H5G_stat_t status{};
  check(H5Gget_objinfo(object, ".", true, &status));
  std::error_code ignored;
  return fmt::format("{}:{}", std::filesystem::weakly_canonical(file_of(object), ignored).string(), status.objno[0]);
}

std::optional<Handle> try_to_open(hid_t group, const std::string& name) {
  const hid_t object = H5Oopen(group, name.c_str(), H5P_DEFAULT);
  return object < 0 ? std::nullopt : std::optional(Handle(object));
}

std::vector<std::string> list_arrays(hid_t file) {
  const auto note = [](hid_t, const char* name, const H5L_info_t*, void* names) -> herr_t {
    static_cast<std::vector<std::string>*>(names)->emplace_back(name);
    return 0;
  };
  std::vector<std::string> arrays;
  std::set<std::string> seen;
  const std::function<void(hid_t, const std::string&)> walk = [&](hid_t group, const std::string& prefix) {
    if (!seen.insert(identity_of(group)).second) return;
    std::vector<std::string> links;
    check(H5Literate(group, H5_INDEX_NAME, H5_ITER_INC, nullptr, note, &links));
    for (const std::string& name : links) {
      const std::optional<Handle> object = try_to_open(group, name);
      if (!object || H5Iget_type(*object) == H5I_DATASET) arrays.push_back(prefix + name);
      if (object && H5Iget_type(*object) == H5I_GROUP) walk(*object, prefix + name + "/");
    }
  };
  walk(file, "");
  return arrays;
}

Handle attribute_type(hid_t object, const char* name) {
  return Handle(H5Aget_type(Handle(H5Aopen(object, name, H5P_DEFAULT))));
}

std::vector<double> numbers_attribute(hid_t object, const char* name) {
  if (check(H5Aexists(object, name)) == 0) return {};
  const Handle attribute(H5Aopen(object, name, H5P_DEFAULT));
  std::vector<double> numbers(check(H5Sget_simple_extent_npoints(Handle(H5Aget_space(attribute)))));
  if (!numbers.empty() && H5Aread(attribute, H5T_NATIVE_DOUBLE, numbers.data()) < 0) {
    throw Error(fmt::format("its attribute {} is not a number", name));
  }
  return numbers;
}

std::string text_attribute(hid_t object, const char* name) {
  if (check(H5Aexists(object, name)) == 0) return {};
  const Handle attribute(H5Aopen(object, name, H5P_DEFAULT));
  const Handle type(H5Aget_type(attribute));
  if (H5Tget_class(type) != H5T_STRING || H5Sget_simple_extent_npoints(Handle(H5Aget_space(attribute))) != 1) return {};
  if (check(H5Tis_variable_str(type)) > 0) {
    char* letters = nullptr;
    check(H5Aread(attribute, type, static_cast<void*>(&letters)));
    std::string text = letters ? letters : "";
    H5free_memory(letters);
    return text;
  }
  std::string text(H5Tget_size(type), '\0');
  check(H5Aread(attribute, type, text.data()));
  text.resize(std::min(text.size(), text.find('\0')));
  if (H5Tget_strpad(type) == H5T_STR_SPACEPAD) text.erase(text.find_last_not_of(' ') + 1);  // As Fortran writes.
  return text;
}

}  // namespace dlvr::h5
