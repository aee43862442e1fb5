// Takes the input for a .npy file.
#include <unistd.h>

#include <fstream>

#include "common/base/fault.h"
#include "tools/source/npy.h"

namespace dlvr {
namespace {

namespace fs = std::filesystem;

struct Scratch {
  Scratch() { fs::create_directories(folder); }
  Scratch(const Scratch&) = delete;
  ~Scratch() { fs::remove_all(folder); }

  fs::path write(const std::string& name, std::string_view bytes) const {
    std::ofstream(folder / name, std::ios::binary) << bytes;
    return folder / name;
  }

  const fs::path folder = fs::temp_directory_path() / ("dlvr-fuzz-" + std::to_string(getpid()));
};

template <class Open>
void read_last_voxel(Open open) {
  try {
    const std::unique_ptr<StoredArray> array = open();
    const auto [nx, ny, nz] = array->shape();
    float value = 0;
    array->read(IndexBox::of({nx - 1, ny - 1, nz - 1}), {&value, 1});
  } catch (const Fault&) {  // NOLINT(bugprone-empty-catch): a refusal is a right answer.
  }
}

}  // namespace
}  // namespace dlvr

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace dlvr;
  static const Scratch scratch;
  const std::string_view input(reinterpret_cast<const char*>(data), size);
  read_last_voxel([&] { return open_npy(scratch.write("in.npy", input)); });
  return 0;
}
