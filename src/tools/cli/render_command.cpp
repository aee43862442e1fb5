#include <fmt/core.h>

#include "common/http/url.h"
#include "common/protocol/frame_json.h"
#include "tools/cli/command.h"
#include "tools/client/client.h"
#include "tools/client/files.h"
#include "tools/client/frame_report.h"
#include "tools/verify/cluster_source.h"

namespace dlvr {
namespace {

constexpr int kExitLate = 3, kExitNotFullDetail = 4;

struct RenderOptions {
  AccessOptions cluster;
  std::filesystem::path input, output = "frame.png";
  Json changes = Json::object();  // To the request.
  std::filesystem::path preset;
  std::string preset_name;
  bool keeps_presets_range = false, json = false, resolve = false;
};

// Sets `saved` if the file is a frame.
Json read_request(const std::filesystem::path& path, FrameRequest& saved) {
  if (path.empty()) return Json::object();
  const std::string bytes = read_input(path);
  if (!bytes.starts_with("\x89PNG")) return parse_json(bytes, path.string());
  saved = manifest_of(bytes).request;
  Json request = request_to_draw_again(saved);
  if (!saved.shorthand.empty()) request.update(parse_json(saved.shorthand, "the frame's shorthand"));
  return request;
}

// Other options override the preset.
Json changes_of(const RenderOptions& options) {
  if (options.preset.empty()) return options.changes;
  const std::string path = fmt::format("/v1/presets?name={}&keep_range={}", percent_encode(options.preset_name),
                                       options.keeps_presets_range);
  const std::string style =
      body_or_throw(Client(options.cluster.access()).call({"POST", path, read_input(options.preset)}));
  Json changes = {{"transfer", parse_json(style, "the gateway's answer")}};
  changes.merge_patch(options.changes);
  return changes;
}

void fill_surfaces(Json& surfaces, const Json& fill) {
  if (surfaces.empty()) throw Fault(FaultKind::bad_input, "bad_request", "--fill needs --surfaces");
  if (!surfaces.is_array()) surfaces = Json::array({surfaces});
  for (Json& surface : surfaces) {
    if (!surface.is_object()) surface = {{"value", surface}};
    surface["fill"] = fill;
  }
}

std::string colours_of(const Json& request) {
  const Json colours = request.value("colour_by", Json());
  return colours.is_string() ? colours.get<std::string>() : colours.is_object() ? colours.value("dataset", "") : "";
}

// Points go with no style, and a log scale with no range that reaches zero. The option wins.
void drop_clashing_colours(Json& kept, const Json& named) {
  if (kept.contains("points") && (named.contains("colormap") || named.contains("range"))) kept.erase("points");
  const Json scale = named.value("scale", kept.value("scale", Json())),
             range = named.value("range", kept.value("range", Json()));
  if (scale == "log" && range.is_array() && !range.empty() && range[0] <= 0)
    kept.erase(named.contains("scale") ? "range" : "scale");
}

Json build_request(const RenderOptions& options, FrameRequest& saved) {
  Json request = read_request(options.input, saved), changes = changes_of(options);
  if (!JsonField(request).find("dataset") && !changes.contains("dataset")) {
    throw Fault(FaultKind::bad_input, "bad_request", "name a request file that has a \"dataset\", or give --dataset");
  }
  // The gateway can change one setting of a camera or a transfer function in any form.
  for (const char* part : {"camera", "transfer"}) {
    if (!request.contains(part) || !changes.contains(part)) continue;
    changes["changes"][part] = changes[part];
    changes.erase(part);
  }
  if (changes.contains("full_detail")) changes.emplace("limit_ms", kMaxLimitMs);
  // Another field needs a range of its own.
  if (changes.contains("/colour_by/dataset"_json_pointer) && colours_of(changes) != colours_of(request))
    request.erase("colour_by");
  if (changes.value("colour_by", Json()).is_object() && request.value("colour_by", Json()).is_object())
    drop_clashing_colours(request["colour_by"], changes["colour_by"]);
  const Json fill = changes.value("fill", Json());
  changes.erase("fill");
  request.merge_patch(changes);
  if (!fill.is_null()) fill_surfaces(request["surfaces"], fill);
  return request;
}

[[noreturn]] void fail(const RenderOptions& options, const Fault& fault, int exit_code) {
  Json json = refusal_json(fault);
  if (exit_code >= kExitLate) json["status"] = fault.reason;
  if (options.json) fmt::print("{}\n", dump(json));
  fmt::print(stderr, "dlvr: {}\n", fault.what());
  throw CLI::RuntimeError(exit_code);
}

// Asking for another dataset or timestep is no surprise. A frame has one identity for its two fields, so if it has
// other colours only the gateway can tell, unless the saved frame's have gone.
bool is_of_other_data(const Access& access, const FrameRequest& drawn, const FrameRequest& saved) {
  if (saved.dataset != drawn.dataset || saved.timestep != drawn.timestep || saved.data.empty()) return false;
  if (colours_of(to_json(saved)) == colours_of(to_json(drawn))) return !drawn.data.starts_with(saved.data);
  try {
    return has_other_data(access, saved);
  } catch (const Fault& fault) {
    if (!std::string_view(fault.what()).starts_with("colour_by")) throw;
    return false;
  }
}

void render(const RenderOptions& options) {
  FrameRequest saved;
  const Json request = build_request(options, saved);
  Client client(options.cluster.access());
  if (options.resolve)
    return fmt::print("{}\n", dump(client.call_json("POST", "/v1/resolve", request)["shorthand"], 2));

  const Time start = Clock::now();
  const std::string png = client.render(request);
  const auto took_ms = std::chrono::round<std::chrono::milliseconds>(Clock::now() - start).count();
  const FrameReport report(manifest_of(png));
  fmt::print(stderr, "{}", report.warning());
  const bool has_other_data = is_of_other_data(options.cluster.access(), report.request, saved);
  if (has_other_data) {
    const std::string colours = colours_of(to_json(saved));
    fmt::print(stderr, "warning: timestep {} of {}{} now has other data than {} shows\n", saved.timestep, saved.dataset,
               colours.empty() ? "" : " or " + colours, options.input.string());
  }
  if (report.request.full_detail && !report.is_full_detail) {
    const auto message = fmt::format("no full detail within {} ms, so nothing was saved; the frame had {}; {}; {}. {}",
                                     report.request.limit_ms, report.levels_text(), report.rays_text(),
                                     report.bits_text(), report.why_coarse());
    fail(options, Fault(FaultKind::unavailable, "not_full_detail", message), kExitNotFullDetail);
  }
  write_output(options.output, png);
  if (options.output.has_extension() && CLI::ignore_case(options.output.extension().string()) != ".png") {
    fmt::print(stderr, "warning: {} is a PNG, whatever its name says\n", options.output.string());
  }

  Json json = report.json();
  json.update(
      {{"status", "ok"}, {"file", options.output.string()}, {"took_ms", took_ms}, {"other_data", has_other_data}});
  fmt::print(is_standard_output(options.output) ? stderr : stdout, "{}",
             options.json ? dump(json) + "\n"
                          : fmt::format("{} in {} ms: {}", options.output.string(), took_ms, report.text()));
}

void add_request_options(CLI::App& command, Json& changes) {
  const auto add = [&]<typename Value>(Value, const char* name, const char* pointer, const char* help) {
    const auto set = [&changes, pointer](const Value& value) { changes[Json::json_pointer(pointer)] = value; };
    return command.add_option_function<Value>(name, set, help)->delimiter(',')->group("The picture");
  };
  using Two = std::array<double, 2>;
  using Three = std::array<double, 3>;
  add(std::string(), "--dataset", "/dataset", "Its name");
  add(int64_t(), "--timestep", "/timestep", "By default, the first that is ready");
  add(int(), "--limit-ms", "/limit_ms", "The time limit (2000)");
  add(int(), "--width", "/width", "In pixels (1024)");
  add(int(), "--height", "/height", "In pixels (the width)");
  add(double(), "--azimuth", "/camera/azimuth_deg", "Degrees from +x towards +y (-60)");
  add(double(), "--elevation", "/camera/elevation_deg", "Degrees towards +z (25)");
  add(double(), "--zoom", "/camera/zoom", "At 1, the volume just fits");
  add(Three(), "--focus", "/camera/focus", "The point to look at, as X,Y,Z");
  add(std::string(), "--lens", "/camera/lens", "perspective or orthographic");
  add(std::string(), "--colormap", "/transfer/colormap",
      "viridis, inferno, magma, plasma, coolwarm, grey (_r reverses), or '#000000 #ff8800 ...'");
  add(std::string(), "--scale", "/transfer/scale", "linear, log or symlog");
  add(Two(), "--range", "/transfer/range", "The values at the colormap's ends, as LOW,HIGH");
  add(int(), "--layers", "/transfer/layers", "Show this many thin Gaussian layers");
  add(double(), "--opacity", "/transfer/opacity", "Multiplies all opacity (1)");
  add(Three(), "--clip-min", "/clip/min", "The clip box's low corner, as X,Y,Z");
  add(Three(), "--clip-max", "/clip/max", "The clip box's high corner");
  add(Three(), "--background", "/background", "R,G,B, each from 0 to 1");
  add(std::string(), "--colour-by", "/colour_by/dataset", "A dataset beside this one, to take the colours from");
  add(std::string(), "--colour-map", "/colour_by/colormap", "As --colormap, for that dataset");
  add(std::string(), "--colour-scale", "/colour_by/scale", "As --scale, for that dataset");
  add(Two(), "--colour-range", "/colour_by/range", "As --range, for that dataset");
  add(std::vector<double>(), "--surfaces", "/surfaces", "Draw lit surfaces at these values, as A,B,...")
      ->allow_extra_args(false);
  add(std::string(), "--fill", "/fill", "Make the surfaces solid above or below their values");
  add(Three(), "--cut-min", "/cut/box/min", "The low corner of a box to cut away, as X,Y,Z");
  add(Three(), "--cut-max", "/cut/box/max", "Its high corner");
  add(Three(), "--cut-centre", "/cut/centre", "The inner corner of --cut-octant (the volume's centre)");
  const auto add_planes = [&changes](const std::vector<std::array<double, 6>>& planes) {
    for (const auto& [x, y, z, a, b, c] : planes)
      changes["cut"]["planes"].push_back({{"point", {x, y, z}}, {"normal", {a, b, c}}});
  };
  command
      .add_option_function<std::vector<std::array<double, 6>>>(
          "--cut-plane", add_planes, "Cut away the side that the normal points to; it may be repeated")
      ->delimiter(',')
      ->allow_extra_args(false)
      ->type_name("X,Y,Z,NX,NY,NZ")
      ->group("The picture");
  const auto flag = [&](const char* name, const char* pointer, const char* help) {
    const auto set = [&changes, pointer] { changes[Json::json_pointer(pointer)] = true; };
    command.add_flag_callback(name, set, help)->group("The picture");
  };
  flag("--cut-octant", "/cut/octant", "Cut away the octant that faces the camera");
  flag("--transparent", "/transparent", "Save RGBA, with no background");
  flag("--full-detail", "/full_detail",
       "Draw every block at level 0, with every ray and bit, in up to 10 minutes, or fail");
  flag("--every-ray", "/every_ray", "Cast a ray for each pixel, or be refused");
  flag("--every-bit", "/every_bit", "Draw from unrounded voxels, or be refused");
  flag("--unchecked-margins", "/unchecked_margins", "Draw a timestep of 0.4.0 before its margins are compared");
}

const Command kRender(Topic::pictures, [](CLI::App& program) {
  const auto options = std::make_shared<RenderOptions>();
  CLI::App& command = *program.add_subcommand("render", "Draw one frame");
  command.add_option("request", options->input,
                     "A request in JSON, or a saved frame to draw again; options override it");
  command.add_option("-o,--output", options->output, "Where to save the PNG (frame.png); - for the standard output");
  command.add_flag("--json", options->json, "Report in JSON");
  command.add_flag("--resolve", options->resolve, "Draw nothing, and print the request with every choice written in");
  options->cluster.add_to(command);
  add_request_options(command, options->changes);
  CLI::Option* preset =
      command.add_option("--preset", options->preset, "Colours and opacities from ParaView: .json or .xml");
  command.add_option("--preset-name", options->preset_name, "Which of that file's presets")->needs(preset);
  command.add_flag("--preset-range", options->keeps_presets_range, "Take its range of values too")->needs(preset);
  command.footer(R"(Examples:
  dlvr render --dir cluster --dataset nova
  dlvr render --dir cluster --dataset nova --colormap viridis --layers 5 --azimuth 30 -o layers.png
  dlvr render --url https://gateway:7443 --token-file token view.json -o view.png
  dlvr render --dir cluster view.png --full-detail --width 3000 --height 3000 -o figure.png

Exit codes: 0 saved (with a warning if blocks are missing), 1 refused or failed, 2 bad input, 3 late,
4 full detail was not reached.)");
  command.callback([options] {
    try {
      render(*options);
    } catch (const Fault& fault) {
      fail(*options, fault, fault.reason == "late" ? kExitLate : fault.kind == FaultKind::bad_input ? 2 : 1);
    }
  });
});

}  // namespace
}  // namespace dlvr
