#include "tools/formats/python_reader.h"

#include <fmt/core.h>
#include <spawn.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <sys/wait.h>
#include <unistd.h>

#include <cstdio>
#include <cstring>
#include <fstream>
#include <mutex>

#include "common/base/check.h"
#include "common/base/fault.h"
#include "common/protocol/dataset_json.h"

namespace dlvr {
namespace {

int checked(ssize_t result) {
  if (result < 0) throw std::system_error(errno, std::generic_category(), "cannot start Python");
  return static_cast<int>(result);
}

// The command that runs one of the package's modules.
class PythonCommand {
 public:
  PythonCommand(const char* module, const std::vector<std::string>& arguments)
      : archive_(checked(memfd_create("dlvr", 0))) {
    checked(::write(archive_, reader_zip().data(), reader_zip().size()));
    const char* chosen = std::getenv("DLVR_PYTHON");
    words_ = {chosen ? chosen : "/usr/bin/python3", fmt::format("/proc/self/fd/{}", archive_), module};
    words_.insert(words_.end(), arguments.begin(), arguments.end());
    argv_.resize(words_.size() + 1);
    std::ranges::transform(words_, argv_.begin(), [](std::string& word) { return word.data(); });
  }
  PythonCommand(const PythonCommand&) = delete;
  PythonCommand& operator=(const PythonCommand&) = delete;
  ~PythonCommand() { ::close(archive_); }

  const char* program() const { return argv_[0]; }
  char* const* argv() const { return argv_.data(); }

 private:
  int archive_;
  std::vector<std::string> words_;
  std::vector<char*> argv_;
};

class PythonReader {
 public:
  explicit PythonReader(const std::vector<std::filesystem::path>& paths) {
    const PythonCommand python("dlvr.serving", {paths.begin(), paths.end()});
    std::array<int, 2> ends{};
    checked(socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, ends.data()));
    link_.reset(fdopen(ends[0], "r"));
    posix_spawn_file_actions_t actions;
    posix_spawn_file_actions_init(&actions);
    posix_spawn_file_actions_adddup2(&actions, ends[1], STDIN_FILENO);
    posix_spawn_file_actions_adddup2(&actions, STDERR_FILENO, STDOUT_FILENO);
    const int error = posix_spawnp(&pid_, python.program(), &actions, nullptr, python.argv(), environ);
    posix_spawn_file_actions_destroy(&actions);
    ::close(ends[1]);
    if (error == 0) return;
    throw bad_file(paths[0], fmt::format("it is not .npy, so it takes Python, and {} cannot be run ({}). "
                                         "Install python3-h5py, or set DLVR_PYTHON. For raw values, give --shape "
                                         "NX,NY,NZ and --type.",
                                         python.program(), std::strerror(error)));
  }
  PythonReader(const PythonReader&) = delete;
  PythonReader& operator=(const PythonReader&) = delete;
  ~PythonReader() {
    link_.reset();
    waitpid(pid_, nullptr, 0);
  }

  // Fills `values` with those that follow the answer.
  Json ask(const Json& request, std::span<float> values = {}) {
    const std::scoped_lock lock(asking_);
    const std::string text = dump(request) + "\n";
    if (::send(fileno(link_.get()), text.data(), text.size(), MSG_NOSIGNAL) != std::ssize(text)) throw ended();
    std::string line;
    for (int letter = 0; (letter = std::fgetc(link_.get())) != '\n'; line += static_cast<char>(letter)) {
      if (letter == EOF) throw ended();
    }
    Json answer = parse_json(line, "what the files say");
    if (answer.contains("refusal")) throw Fault(FaultKind::bad_input, "bad_file", answer["refusal"]);
    if (!values.empty() && std::fread(values.data(), values.size_bytes(), 1, link_.get()) != 1) throw ended();
    return answer;
  }

 private:
  static Fault ended() {
    return {FaultKind::unavailable, "reader_ended",
            "the Python that reads the files has ended. If it lacks NumPy, install python3-h5py, or set DLVR_PYTHON."};
  }

  std::mutex asking_;
  std::unique_ptr<FILE, int (*)(FILE*)> link_{nullptr, std::fclose};
  pid_t pid_ = 0;
};

class PythonVolume final : public VolumeSource {
 public:
  PythonVolume(std::shared_ptr<PythonReader> reader, size_t timestep, const Index3& shape)
      : reader_(std::move(reader)), timestep_(timestep), shape_(shape) {}

  Index3 shape() const override { return shape_; }
  void read(const IndexBox& box, std::span<float> values) const override {
    if (!values.empty()) reader_->ask({timestep_, box.low, box.high}, values);
  }
  void forget_what_was_read() const override { reader_->ask("afresh"); }

 private:
  std::shared_ptr<PythonReader> reader_;
  size_t timestep_;
  Index3 shape_;
};

std::unique_ptr<StoredArray> open_as_described(const Index3& shape, const Json& raw) {
  const std::vector<uint8_t> name = raw.at("path");
  const std::filesystem::path path = std::string(name.begin(), name.end());
  const std::string axes = raw.at("axes");
  const auto type = parse_number_type(raw.at("type").get<std::string>());
  DLVR_CHECK(type);
  ArrayLayout layout{.encoding = {.type = *type, .scale = raw.at("scale"), .offset = raw.at("offset")}};
  for (const Json& fill : raw.at("fills"))
    layout.encoding.fill_values.push_back(std::strtod(fill.get<std::string>().c_str(), nullptr));
  for (int n = 0; n < 3; ++n) layout.shape[2 - n] = shape[axes[n] - 'x'];
  const uint64_t start = raw.at("start"), length = std::filesystem::file_size(path);
  auto array = std::make_unique<StoredArray>(path, layout, start,
                                             length - std::min(length, start + static_cast<uint64_t>(layout.bytes())));
  array->take_axes_as(axes);
  for (const char axis : raw.at("flipped").get<std::string>()) array->flip(axis - 'x');
  return array;
}

}  // namespace

void hand_over_to_python() {
  std::ifstream command_line("/proc/self/cmdline");
  std::vector<std::string> words;
  for (std::string word; std::getline(command_line, word, '\0');) words.push_back(word);
  const PythonCommand python("dlvr.__main__", {std::ranges::find(words, "ingest"), words.end()});
  execvp(python.program(), python.argv());
  throw Fault(
      FaultKind::bad_input, "bad_file",
      fmt::format("loading a mesh takes Python, and {} cannot be run ({}). Install python3-yt, or set DLVR_PYTHON.",
                  python.program(), std::strerror(errno)));
}

Series open_series_in_python(const std::vector<std::filesystem::path>& paths, const ReadOptions& options,
                             const Json& stated) {
  Json given{{"sparse", options.is_sparse}, {"ignore_checksum", options.ignores_checksum}}, fills = Json::array();
  given.update(options.assembly);
  if (!options.array.empty()) given["array"] = options.array;
  if (!options.axes.empty()) given["axes"] = options.axes;
  if (options.origin) given["origin"] = to_json(*options.origin);
  if (options.spacing) given["spacing"] = to_json(*options.spacing);
  if (options.scale) given["scale"] = *options.scale;
  if (options.offset) given["offset"] = *options.offset;
  for (const double fill : options.fill_values) fills.push_back(fmt::format("{}", fill));  // JSON has no NaN.

  auto reader = std::make_shared<PythonReader>(paths);
  Json answer = reader->ask({{"options", given},
                             {"fills", fills},
                             {"first_axis_is_time", options.first_axis_is_time},
                             {"stated", stated},
                             {"needs_times", options.needs_times}});
  if (answer.contains("are_meshes")) {
    reader.reset();
    hand_over_to_python();
  }
  if (answer.contains("question")) answer = reader->ask(options.earlier_times());
  const Json& found = answer.at("dataset");
  Series series{.found = dataset_from_json(found.at("name"), found), .axes = answer.at("axes")};
  for (const char* key : {"origin", "spacing"}) {
    if (found.contains(key)) series.known.emplace_back(key);
  }
  series.open = [reader, raw = answer.at("raw"), shape = series.found.geometry.shape](size_t timestep) {
    std::unique_ptr<VolumeSource> volume = std::make_unique<PythonVolume>(reader, timestep, shape);
    if (raw.at(timestep).is_null()) return volume;
    std::unique_ptr<VolumeSource> array = open_as_described(shape, raw[timestep]);
    read_voxels(*volume, IndexBox::of({}));  // Python refuses if the file is no longer the one that it has checked.
    return array;
  };
  return series;
}

}  // namespace dlvr
