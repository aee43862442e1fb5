// The commands that have the holders reduce a timestep to a few numbers.
#include <fmt/format.h>
#include <fmt/ranges.h>

#include <ranges>

#include "common/base/fault.h"
#include "common/base/printable.h"
#include "tools/cli/command.h"
#include "tools/cli/timestep_list.h"
#include "tools/cli/upload_options.h"
#include "tools/client/files.h"
#include "tools/client/reduction_call.h"
#include "tools/ingest/progress_line.h"
#include "tools/source/npy.h"

namespace dlvr {
namespace {

Json range_in(const std::string& text) {
  std::vector<std::string> parts = split(text, ':');
  if (parts.size() != 2 && parts.size() != 3)
    throw Fault(FaultKind::bad_input, "bad_request", fmt::format("--where: '{}' must be [DATASET:]MIN:MAX", text));
  return {{"dataset", parts.size() == 3 ? Json(parts[0]) : Json()},
          {"min", number_in(parts[parts.size() - 2], "--where")},
          {"max", number_in(parts.back(), "--where")}};
}

// Null counts as absent.
template <class Value>
Json or_null(const std::optional<Value>& value) {
  return value ? Json(*value) : Json();
}
Json or_null(const std::vector<double>& values) { return values.empty() ? Json() : Json(values); }

struct BinOptions {
  void add_to(CLI::App& command, const std::string& prefix) {
    command.add_option(prefix + "bins", count, "How many bins (64)");
    command.add_option(prefix + "range", range, "Their outer edges (those of what counts)")
        ->delimiter(',')
        ->expected(2)
        ->type_name("LOW,HIGH");
    command.add_option(prefix + "scale", scale, "linear or log (linear)");
    command.add_option(prefix + "edges", edges, "All the edges, in place of those three")->delimiter(',');
  }

  Json json() const {
    return {{"by", or_null(by)},       {"dataset", or_null(dataset)}, {"centre", or_null(centre)},
            {"count", or_null(count)}, {"range", or_null(range)},     {"scale", or_null(scale)},
            {"edges", or_null(edges)}};
  }

  std::optional<std::string> by, dataset, scale;
  std::optional<int> count;
  std::vector<double> centre, range, edges;
};

struct ReduceOptions {
  void add_to(CLI::App& command) {
    cluster.add_to(command);
    command.add_option("--dataset", dataset, "Its name, or an expression such as 'vx**2 + vy**2'")->required();
    command.add_option("--timestep", timestep, "By default, the first that is ready");
    command.add_option("--timesteps", timesteps, "A series: all, or a list such as 0,5,10-20");
    command.add_option("--level", level, "0 is as saved, and level L has means of 2^L voxels a side (0)");
    command.add_option("--weight", weight, "A dataset on the same grid, to weigh each voxel by");
    add_triple(command, "--min", min, "Only within a box: its low corner, in the dataset's own units");
    add_triple(command, "--max", max, "Its high corner");
    command.add_option("--sphere", sphere, "Only within a sphere")->delimiter(',')->expected(4)->type_name("X,Y,Z,R");
    command.add_option("--where", where, "Only where a dataset's values lie in a range. One end may be left empty")
        ->type_name("[DATASET:]MIN:MAX");
    command.add_flag("--allow-missing", allows_missing, "Leave out blocks that have no live copy, and list them");
    command.add_flag("--json", json, "Report in JSON, a line for each timestep");
  }

  Json request(std::string_view kind) const {
    Json asked = {{"kind", kind},
                  {"dataset", dataset},
                  {"timestep", or_null(timestep)},
                  {"level", level},
                  {"weight", or_null(weight)},
                  {"box", {{"min", or_null(min)}, {"max", or_null(max)}}},
                  {"allow_missing", allows_missing}};
    if (timesteps) asked["timesteps"] = timesteps_in(*timesteps);
    if (!sphere.empty()) asked["sphere"] = {{"centre", {sphere[0], sphere[1], sphere[2]}}, {"radius", sphere[3]}};
    for (const std::string& range : where) asked["where"].push_back(range_in(range));
    if (kind == "profile" || kind == "histogram") asked["bins"].push_back(bins[0].json());
    if (bins[1].dataset) asked["bins"].push_back(bins[1].json());
    return asked;
  }

  AccessOptions cluster;
  std::string dataset;
  std::optional<std::string> timesteps, weight;
  std::optional<uint32_t> timestep;
  int level = 0;
  std::vector<double> min, max, sphere;
  std::vector<std::string> where;
  std::array<BinOptions, 2> bins;
  bool allows_missing = false, json = false;
};

using Row = std::vector<std::pair<std::string, Json>>;

// `bin` has an index along each axis.
Row row_of(const Json& result, const std::vector<size_t>& bin) {
  Row row{{"timestep", result.at("timestep")}, {"time", result.at("time")}};
  for (size_t n = 0; n < bin.size(); ++n) {
    const Json& axis = result.at("bins")[n];
    const std::string name = axis.value("dataset", axis.at("by"));
    row.emplace_back(name + "_from", axis.at("edges")[bin[n]]);
    row.emplace_back(name + "_to", axis.at("edges")[bin[n] + 1]);
  }
  for (const char* key : {"count", "volume", "weight", "weight_integral", "min", "max", "mean", "std", "integral"}) {
    if (!result.contains(key)) continue;
    const Json* number = &result[key];
    for (const size_t index : bin) number = &number->at(index);
    row.emplace_back(key, *number);
  }
  for (const std::string key : {"min_at", "max_at"}) {
    for (int axis = 0; axis < 3 && result.contains(key); ++axis)
      row.emplace_back(key + '_' + "xyz"[axis], result[key].is_null() ? Json() : result[key][axis]);
  }
  return row;
}

void print_rows(const Json& result, std::vector<size_t> bin, bool& has_heading) {
  if (result.contains("bins") && bin.size() < result["bins"].size()) {
    const size_t count = result["bins"][bin.size()].at("edges").size() - 1;
    for (bin.push_back(0); bin.back() < count; ++bin.back()) print_rows(result, bin, has_heading);
    return;
  }
  const Row row = row_of(result, bin);
  const auto text = [](const Json& number) { return number.is_null() ? "nan" : dump(number); };
  if (!std::exchange(has_heading, true)) fmt::print("{}\n", fmt::join(std::views::keys(row), "\t"));
  fmt::print("{}\n", fmt::join(std::views::values(row) | std::views::transform(text), "\t"));
}

void call(const ReduceOptions& options, const Json& request, const std::function<void(const Json&)>& take) {
  Client client(options.cluster.access());
  ProgressLine progress;
  const auto warn_and_take = [&](const Json& line) {
    progress.erase();
    if (const size_t missing = line.value("missing_blocks", Json()).size())
      progress.say(fmt::format("warning: timestep {} lacks {} blocks", dump(line.at("timestep")), missing));
    take(line);
    std::fflush(stdout);
  };
  call_reduction(client, request, warn_and_take,
                 [&](double done) { progress.show_if_due(fmt::format("{:.0f}%", 100 * done)); });
}

void run(const ReduceOptions& options, const char* kind) {
  bool has_heading = false;
  call(options, options.request(kind), [&](const Json& result) {
    if (options.json) return fmt::print("{}\n", dump(result));
    if (const std::string units = result.value("integral_units", ""); !has_heading && !units.empty())
      fmt::print(stderr, "The integral is in {}.\n", printable(units));
    print_rows(result, {}, has_heading);
  });
}

// Into the picture that begins at `start`.
void paste(const Json& part, size_t start, std::string& pictures) {
  using Pair = std::array<uint32_t, 2>;
  const Pair shape = part.at("shape"), first = part.at("first"), size = part.at("size");
  const auto& bytes = part.at("values").get_ref<const std::string&>();
  const size_t row_bytes = sizeof(double) * size[1];
  pictures.resize(start + sizeof(double) * shape[0] * shape[1]);
  if (bytes.size() != row_bytes * size[0]) throw std::runtime_error("the gateway's answer is malformed");
  for (size_t row = 0; row < size[0]; ++row) {
    pictures.replace(start + sizeof(double) * ((first[0] + row) * shape[1] + first[1]), row_bytes, bytes,
                     row * row_bytes, row_bytes);
  }
}

// A name, or numbers.
Json direction_in(const std::optional<std::string>& text, const char* option) {
  if (!text || text->find(',') == std::string::npos) return or_null(text);
  Json direction = Json::array();
  for (const std::string& part : split(*text, ',')) direction.push_back(number_in(part, option));
  return direction;
}

struct ProjectOptions : ReduceOptions {
  void add_picture_to(CLI::App& command) {
    add_to(command);
    command.add_option("--axis", axis, "x, y or z, or any direction X,Y,Z, which points at the viewer (z)");
    command.add_option("--up", up, "The direction that points up in the picture (z, or y along z)");
    add_triple(command, "--centre", centre, "The picture's centre (the sphere's, or the box's)");
    command.add_option("--width", width, "Its sides (all that counts)")
        ->delimiter(',')
        ->expected(1, 2)
        ->type_name("W[,H]");
    command.add_option("--pixels", pixels, "Along its longer side, or along both (one a voxel)")
        ->delimiter(',')
        ->expected(1, 2)
        ->type_name("N[,M]");
    command.add_option("--tier", tier,
                       "Of a refined dataset, for the pixels (the finest that gives at most 1024 x 1024)");
    command.add_option("-o,--output", output,
                       fmt::format("Where to save it ({}); - for the standard output", output.string()));
  }

  Json picture() const {
    const auto one_or_two = [](const std::vector<double>& sides) {
      return sides.size() == 1 ? Json(sides[0]) : or_null(sides);
    };
    return {{"axis", direction_in(axis, "--axis")},
            {"up", direction_in(up, "--up")},
            {"of", or_null(of)},
            {"centre", or_null(centre)},
            {"width", one_or_two(width)},
            {"pixels", one_or_two(pixels)},
            {"tier", or_null(tier)},
            {"depth", or_null(depth)}};
  }

  std::optional<std::string> axis, up, of;
  std::vector<double> centre, width, pixels;
  std::optional<double> depth;
  std::optional<int> tier;
  std::filesystem::path output = "projection.npy";
};

void save_projection(const ProjectOptions& options, const char* kind) {
  Json request = options.request(kind);
  request.update(options.picture());
  std::string pictures;
  std::vector<Json> results;
  size_t start = 0;
  call(options, request, [&](const Json& line) {
    if (line.at("status") == "part") return paste(line, start, pictures);
    start = pictures.size();
    results.push_back(line);
  });
  std::vector<int32_t> shape = results[0].at("shape");
  if (options.timesteps) shape.insert(shape.begin(), static_cast<int32_t>(results.size()));
  write_output(options.output, pictures.insert(0, npy_header("<f8", shape)));
  FILE* const report = is_standard_output(options.output) ? stderr : stdout;
  if (options.json)
    return fmt::print(
        report, "{}\n",
        fmt::join(results | std::views::transform([](const Json& result) { return dump(result); }), "\n"));
  const Json& first = results[0];
  fmt::print(report, "{}: an array of shape ({}), {}\n", options.output.string(), fmt::join(shape, ", "),
             first.contains("plane") ? "in the plane " + dump(first["plane"])
                                     : fmt::format("from {} to {}", dump(first.at("min")), dump(first.at("max"))));
}

CLI::App& add_command(CLI::App& program, const std::shared_ptr<ReduceOptions>& options, const char* kind,
                      const char* help) {
  CLI::App& command = *program.add_subcommand(kind, help);
  options->add_to(command);
  command.callback([options, kind] { run(*options, kind); });
  return command;
}

const Command kStatistics(Topic::data, [](CLI::App& program) {
  add_command(program, std::make_shared<ReduceOptions>(), "statistics", "Print the extremes, mean and integral")
      .footer(R"(Examples:
  dlvr statistics --dir demo --dataset nova --timesteps all
  dlvr statistics --dir demo --dataset nova --sphere 128,128,128,40 --where 1.5: --json)");
});

const Command kProfile(Topic::data, [](CLI::App& program) {
  const auto options = std::make_shared<ReduceOptions>();
  CLI::App& command = add_command(program, options, "profile", "Print statistics for each shell, slab or range");
  BinOptions& bins = options->bins[0];
  add_triple(command, "--centre", bins.centre, "Of the shells (the sphere's, or the volume's)");
  command.add_option("--by", bins.by, "radius, x, y or z (radius)");
  command.add_option("--against", bins.dataset, "Bin by this dataset's values instead");
  bins.add_to(command, "--");
  command.footer("Example:\n  dlvr profile --dir demo --dataset nova --centre 128,128,128 --bins 32 --range 0,128");
});

const Command kHistogram(Topic::data, [](CLI::App& program) {
  const auto options = std::make_shared<ReduceOptions>();
  CLI::App& command = add_command(program, options, "histogram", "Count voxels by the values of one dataset, or two");
  options->bins[0].add_to(command, "--");
  CLI::Option* second = command.add_option("--with", options->bins[1].dataset, "A second dataset, for a phase plot");
  options->bins[1].add_to(command, "--with-");
  for (const char* name : {"bins", "range", "scale", "edges"})
    command.get_option(std::string("--with-") + name)->needs(second);
  command.footer(R"(Examples:
  dlvr histogram --dir demo --dataset nova --bins 100 --scale log
  dlvr histogram --dir demo --dataset density --with temperature --scale log --with-scale log --weight density)");
});

const Command kProject(Topic::data, [](CLI::App& program) {
  const auto options = std::make_shared<ProjectOptions>();
  CLI::App& command =
      *program.add_subcommand("project", "Save the integral, mean or extreme along a direction as .npy");
  options->add_picture_to(command);
  command.add_option("--kind", options->of, "integral, mean, max or min (integral)");
  command.add_option("--depth", options->depth, "Only a slab this thick, around the centre");
  command.footer(R"(Examples:
  dlvr project --dir demo --dataset nova --axis y -o column_density.npy
  dlvr project --dir demo --dataset nova --axis 1,1,0.5 --width 200 --pixels 800 --kind max)");
  command.callback([options] { save_projection(*options, "projection"); });
});

const Command kSlice(Topic::data, [](CLI::App& program) {
  const auto options = std::make_shared<ProjectOptions>();
  CLI::App& command = *program.add_subcommand("slice", "Save the values on a plane across any direction as .npy");
  options->output = "slice.npy";
  options->add_picture_to(command);
  command.remove_option(command.get_option("--weight"));
  command.footer(R"(Example:
  dlvr slice --dir demo --dataset nova --axis 1,1,0 --centre 128,128,128
`python3 -m dlvr slice` draws it with its coordinates and a colour bar.)");
  command.callback([options] { save_projection(*options, "slice"); });
});

}  // namespace
}  // namespace dlvr
