// The HDF5 library's C interface, made safe: one caller at a time, errors as exceptions, handles that close.
#pragma once

#include <hdf5.h>

#include <filesystem>
#include <mutex>
#include <optional>
#include <stdexcept>
#include <string>
#include <utility>
#include <vector>

namespace dlvr::h5 {

// Held for every call, since the library is not thread-safe unless it was built so. It also stops the library from
// printing its errors, which is a setting of each thread.
[[nodiscard]] std::unique_lock<std::recursive_mutex> lock();

struct Error : std::runtime_error {
  using runtime_error::runtime_error;
};

[[noreturn]] void throw_last_error();

// The library's calls report failure by a negative result.
template <typename Result>
Result check(Result result) {
  if (result < 0) throw_last_error();
  return result;
}

class Handle {
 public:
  explicit Handle(hid_t id) : id_(check(id)) {}
  Handle(Handle&& other) noexcept : id_(std::exchange(other.id_, H5I_INVALID_HID)) {}
  ~Handle();

  operator hid_t() const { return id_; }

 private:
  hid_t id_;
};

// Slowest axis first.
std::vector<uint64_t> sizes_of(hid_t array);

// Within its file.
std::filesystem::path path_of(hid_t object);

// The file that holds it, which a link may have led to.
std::filesystem::path file_of(hid_t object);

// The same by whatever name it was opened.
std::string identity_of(hid_t object);

// Nothing if the name leads nowhere.
std::optional<Handle> try_to_open(hid_t group, const std::string& name);

// The paths of all arrays and broken links in a file. It follows links, and goes into each group once.
std::vector<std::string> list_arrays(hid_t file);

Handle attribute_type(hid_t object, const char* name);

// Each is empty if the attribute is absent. The first throws if it is not numbers.
std::vector<double> numbers_attribute(hid_t object, const char* name);
std::string text_attribute(hid_t object, const char* name);

}  // namespace dlvr::h5
