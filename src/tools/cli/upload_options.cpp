#include "tools/cli/upload_options.h"

#include <fmt/format.h>
#include <malloc.h>

#include "common/base/machine.h"
#include "common/base/printable.h"
#include "common/protocol/dataset_json.h"
#include "tools/ingest/progress_line.h"
#include "tools/ingest/uploader.h"
#include "tools/source/tally.h"

namespace dlvr {
namespace {

constexpr int64_t kUsualMemoryMb = 2048;
constexpr int64_t kUsualMostBlocks = 32768;

int usual_block(Geometry geometry) {
  geometry.block = 32;
  while (geometry.block < 256 && geometry.grid().count() > kUsualMostBlocks) geometry.block *= 2;
  return geometry.block;
}

// As the Python package says it.
std::string understood(const Dataset& dataset, const std::vector<std::string>& known, const std::string& axes,
                       size_t first, size_t last) {
  const auto with_units = [](const std::string& text, const std::string& units) {
    return units.empty() ? text : text + " " + units;
  };
  const auto lengths = [&](const std::string& key, const Vec3& v, double usual) {
    const bool is_default = std::ranges::count(known, key) == 0 && v == Vec3{{usual, usual, usual}};
    return with_units(fmt::format("{} {:g},{:g},{:g}", key, v[0], v[1], v[2]), dataset.length_units) +
           (is_default ? " (default)" : "");
  };
  std::string times = "no times";
  if (!dataset.times.empty()) {
    const std::string end = first < last ? fmt::format(" to {:g}", dataset.times.at(last)) : "";
    times = with_units(fmt::format("time {:g}{}", dataset.times.at(first), end), dataset.time_units);
  }
  return printable(fmt::format(
      "{}: {} voxels of {}, in {}; axes {}; {}; {}; {}", dataset.name, fmt::join(dataset.geometry.shape, " x "),
      dataset.field.empty() ? "an unnamed field" : dataset.field, dataset.units.empty() ? "no units" : dataset.units,
      axes, lengths("origin", dataset.geometry.origin, 0), lengths("spacing", dataset.geometry.spacing, 1), times));
}

}  // namespace

UploadOptions::UploadOptions()
    : threads_(usable_cores()), memory_mb_(std::min(kUsualMemoryMb, machine_memory_mb() / 4)) {}

void UploadOptions::add_to(CLI::App& command) {
  // With an arena for each thread, each keeps what its largest batch took: three times --memory-mb on 32 cores.
  // And the one heap keeps what is freed, since fresh pages for every block would take a third of the processor.
  command.preparse_callback([](size_t) {
    mallopt(M_ARENA_MAX, 1);
    mallopt(M_MMAP_MAX, 0);
    mallopt(M_TRIM_THRESHOLD, -1);
  });
  access_.add_to(command);
  command.add_option("--dataset", name_, "The dataset's name")->required();
  command.add_option("--beside", beside_,
                     "Keep it on this dataset's holders, and take that one's grid and times by default");
  command.add_option("--block", block_, "Block edge in voxels (default: the least from 32 that gives at most 32,768)")
      ->check(CLI::IsMember({16, 32, 64, 128, 256}));
  const auto finite = CLI::Validator(
      [](const std::string& text) { return std::isfinite(std::strtod(text.c_str(), nullptr)) ? "" : "not finite"; },
      "");
  add_triple(command, "--origin", origin_, "The volume's low corner (default: the file's, or 0,0,0)")->check(finite);
  add_triple(command, "--spacing", spacing_, "A voxel's size (default: the file's, or 1,1,1)")->check(finite);
  command.add_option("--periodic", periodic_, "The axes along which the volume repeats, so that spheres wrap")
      ->check(CLI::IsMember({"x", "y", "z", "xy", "xz", "yz", "xyz", "none"}));
  command.add_option("--field", field_, "What the values measure, such as density");
  command.add_option("--units", units_, "The values' units, such as g/cm^3");
  command.add_option("--length-units", length_units_, "Those of the origin and the spacing, such as km");
  command.add_option("--time-units", time_units_, "Those of the times, such as ms (default: the file's)");
  command.add_option("--times,--time", times_, "Every timestep's simulation time")
      ->delimiter(',')
      ->allow_extra_args(false)
      ->type_name("T0,T1,...");
  command.add_option("--timesteps", timesteps_, "How many the dataset has in all, if more will follow")
      ->check(CLI::Range(1U, kMaxTimesteps));
  command.add_option("--first-timestep", first_timestep_, "The number of the first one to load")
      ->check(CLI::Range(0U, kMaxTimesteps - 1));
  command.add_option("--part", part_, "Load only share I (from 0) of N, so that N machines can load at once")
      ->type_name("I/N");
  command.add_option("--threads", threads_, "Threads that make blocks")
      ->check(CLI::Range(1, 1024))
      ->capture_default_str();
  command.add_option("--memory-mb", memory_mb_, "Memory for voxels on their way")
      ->check(CLI::Range(1, 1 << 24))
      ->capture_default_str();
  command.add_option("--link-mbit", link_mbit_, "Send blocks at no more than so many Mbit/s (default: no cap)")
      ->check(CLI::Range(1.0, 1e6));
  command.add_option("--wait", wait_s_, "Seconds to wait at the end for the coarse copies that speed up overviews")
      ->check(CLI::Range(0.0, 1e6))
      ->capture_default_str();
  command.add_flag("--json", json_, "Print a summary as JSON");
}

void UploadOptions::allow_appending(CLI::App& command) {
  command.add_flag("--append", append_, "Add to the dataset's end; --times are then those of the new files")
      ->excludes("--timesteps");
}

void UploadOptions::hand_over_place(std::optional<Vec3>& origin, std::optional<Vec3>& spacing) {
  if (!origin_.empty()) origin = Vec3{{origin_[0], origin_[1], origin_[2]}};
  if (!spacing_.empty()) spacing = Vec3{{spacing_[0], spacing_[1], spacing_[2]}};
  origin_.clear();
  spacing_.clear();
}

Json UploadOptions::stated() const {
  Json stated = Json::object();
  if (!times_.empty()) stated["times"] = times_;
  if (field_) stated["field"] = *field_;
  if (units_) stated["units"] = *units_;
  if (length_units_) stated["length_units"] = *length_units_;
  if (time_units_) stated["time_units"] = *time_units_;
  return stated;
}

std::vector<double> UploadOptions::earlier_times() const {
  return append_ ? GatewayCalls(access_.access(), {.name = name_}, 0).times() : std::vector<double>();
}

bool UploadOptions::needs_times(size_t files) const {
  return append_ ? !first_timestep_ : beside_.empty() && first_timestep() == 0 && timesteps_.value_or(files) <= files;
}

Dataset UploadOptions::describe(Dataset found, size_t count) const {
  Geometry& geometry = found.geometry;
  found.name = name_;
  found.beside = beside_;
  geometry.block = block_.value_or(found.refined ? geometry.block : usual_block(geometry));
  if (!origin_.empty()) geometry.origin = {{origin_[0], origin_[1], origin_[2]}};
  if (!spacing_.empty()) geometry.spacing = {{spacing_[0], spacing_[1], spacing_[2]}};
  found.periodic = periodic_ == "none" ? "" : periodic_.value_or(found.periodic);
  found.field = field_.value_or(found.field);
  if (found.conversion) found.conversion->field_is_stated = field_.has_value();
  found.units = units_.value_or(found.units);
  found.length_units = length_units_.value_or(found.length_units);
  const uint32_t first = append_ ? 0 : first_timestep();
  found.timesteps = timesteps_.value_or(first + count);
  if (count == 0 || first + count > found.timesteps) {
    throw Fault(FaultKind::bad_input, "bad_timesteps",
                fmt::format("--timesteps {} is too few to load timestep {}", found.timesteps,
                            first + std::max<size_t>(count, 1) - 1));
  }
  if (!times_.empty() || count != found.timesteps || (append_ && first_timestep_)) {
    found.times = times_;
    found.time_units.clear();
  }
  found.time_units = time_units_.value_or(found.time_units);
  validate(found);
  return found;
}

// Beside another dataset, mere defaults are left for the gateway to take from that one.
Json UploadOptions::description_for(const Dataset& dataset, const std::vector<std::string>& known) const {
  Json json = to_json(dataset);
  if (beside_.empty()) return json;
  json["refined"] = dataset.refined;
  if (!block_ && !dataset.refined) json.erase("block");
  if (origin_.empty() && std::ranges::count(known, "origin") == 0) json.erase("origin");
  if (spacing_.empty() && std::ranges::count(known, "spacing") == 0) json.erase("spacing");
  if (dataset.length_units.empty()) json.erase("length_units");
  if (dataset.time_units.empty()) json.erase("time_units");
  if (dataset.times.empty() && !append_) json.erase("times");
  return json;
}

// The gateway holds these against those of the dataset beside it, and takes the others from there.
Json UploadOptions::own_times(const Dataset& found, uint32_t timesteps) const {
  std::vector<Json> times(timesteps);
  std::ranges::copy(found.times, times.begin() + first_timestep());
  Json stated = {{"times", times}};
  if (!found.time_units.empty()) stated["time_units"] = found.time_units;
  return stated;
}

// `appended` describes the new timesteps as if they were all.
Json UploadOptions::appendix_for(const Dataset& appended, std::vector<std::string> known) const {
  if (!first_timestep_ && appended.times.empty()) {
    throw Fault(FaultKind::bad_input, "bad_timesteps",
                "give each appended file's --time, or in a dataset without times --first-timestep");
  }
  if (block_ || appended.refined) known.emplace_back("block");
  if (appended.refined) known.emplace_back("refined");
  if (!beside_.empty()) known.emplace_back("beside");
  if (!appended.periodic.empty()) known.emplace_back("periodic");
  if (field_) known.emplace_back("field");
  if (!appended.units.empty()) known.emplace_back("units");
  if (!appended.length_units.empty()) known.emplace_back("length_units");
  if (!appended.time_units.empty()) known.emplace_back("time_units");
  if (!appended.times.empty()) known.emplace_back("times");
  if (appended.conversion) known.emplace_back("conversion");
  const Json described = to_json(appended);
  Json request = {{"shape", described["shape"]}};
  for (const std::string& key : known) request[key] = described[key];
  if (first_timestep_) request.update({{"first_timestep", *first_timestep_}, {"count", appended.timesteps}});
  return request;
}

void UploadOptions::upload(const Dataset& found, size_t count,
                           const std::function<std::unique_ptr<VolumeSource>(size_t)>& open,
                           const std::vector<std::string>& known, const std::string& axes) const {
  const Time started = Clock::now();
  const JobShare share = parse_share(part_);
  GatewayCalls gateway(access_.access(), describe(found, count), share.index);
  Json description = description_for(gateway.dataset(), known);
  if (!description.contains("times") && !found.times.empty())
    description.update(own_times(found, gateway.dataset().timesteps));
  const Json appendix = append_ ? appendix_for(gateway.dataset(), known) : Json();
  if (append_) {
    gateway.find_or_create_dataset(appendix, description);
  } else {
    gateway.create_dataset(description);
  }

  if (gateway.dataset().refined && !found.refined) {
    throw Fault(FaultKind::conflict, "dataset_exists",
                fmt::format("'{}' is refined, and this volume is not. Load it as a dataset of its own.", name_));
  }

  ProgressLine line(gateway.dataset().geometry);
  std::map<uint32_t, std::shared_ptr<VoxelTally>> tallies;
  const auto opener_from = [&](uint32_t first) -> Uploader::Open {
    return [&, first](uint32_t timestep) {
      if (axes.empty()) return open(timestep - first);
      if (!tallies[timestep]) tallies[timestep] = std::make_shared<VoxelTally>(gateway.dataset().geometry);
      return tallied(open(timestep - first), tallies[timestep]);
    };
  };
  size_t saved = 0, saved_earlier = 0;
  const auto finish = [&](const UploadProgress& done) {
    line.finish(done);
    if (const auto tally = tallies.extract(done.timestep))
      line.say(fmt::format("timestep {}: {}", done.timestep, tally.mapped()->shares()));
    saved += done.saved;
    saved_earlier += done.found;
  };
  Uploader uploader(gateway, share, {.threads = threads_, .memory_bytes = memory_mb_ << 20, .link_mbit_s = link_mbit_},
                    {.on_progress = [&](const UploadProgress& progress) { line.show(progress); },
                     .on_finished = finish,
                     .on_warning = [&](const std::string& warning) { line.say(warning); }});
  const auto compare = [&](uint32_t first, uint32_t end) { uploader.compare(first, end, opener_from(first)); };
  const uint32_t first = append_ ? gateway.append(appendix, compare) : first_timestep();
  if (!axes.empty()) line.say(understood(gateway.dataset(), known, axes, first, first + count - 1));
  uploader.upload(first, first + count, opener_from(first));
  const CoarseCopies coarse =
      wait_for_coarse_copies(gateway, first, first + count, Clock::now() + from_seconds(wait_s_),
                             [&](const CoarseCopies& copies) { line.show(copies); });
  if (coarse.wanted > 0) {
    line.say(fmt::format("coarse copies: {} of {} made{}", coarse.built, coarse.wanted,
                         coarse.built < coarse.wanted ? "; the rest follow in the background" : ""));
  }
  if (!json_) return;
  fmt::print("{}\n", dump({{"dataset", to_json(gateway.dataset())},
                           {"blocks_saved", saved},
                           {"blocks_saved_earlier", saved_earlier},
                           {"bytes_sent", uploader.traffic().sent_bytes},
                           {"bytes_passed_on", uploader.traffic().passed_bytes},
                           {"coarse_copies_built", coarse.built},
                           {"coarse_copies_wanted", coarse.wanted},
                           {"seconds", to_seconds(Clock::now() - started)}}));
}

}  // namespace dlvr
