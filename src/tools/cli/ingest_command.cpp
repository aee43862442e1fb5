#include "tools/cli/command.h"
#include "tools/cli/upload_options.h"
#include "tools/formats/python_reader.h"
#include "tools/formats/series.h"

namespace dlvr {
namespace {

constexpr const char* kExamples = R"(Examples:
  dlvr ingest --dir cluster --dataset nova t0.npy t1.npy
  dlvr ingest --dir cluster --dataset run7 --array vars/rho --units g/cm^3 data.00*.h5
  dlvr ingest --dir cluster --dataset run7 --array vars/rho --append --time 0.25 data.0042.h5
  dlvr ingest --dir cluster --dataset run8 --shape 512,512,256 --type '>f8' rho.dbl
  dlvr ingest --dir cluster --dataset sn --array density --array temperature --follow plt*
  dlvr ingest --url https://gateway:7443 --token-file token --dataset big --part 3/16 big.npy
A negative --spacing turns an axis round.
An upload that was interrupted carries on when the same command is run again.)";

struct IngestOptions {
  UploadOptions upload;
  ReadOptions read;
  std::vector<int32_t> shape;
  std::string type;
  std::vector<std::string> arrays;
  bool is_refined = false;
  std::vector<std::filesystem::path> files;
};

std::string check_type(const std::string& text) {
  return parse_number_type(text) ? "" : "not a type such as float32, uint16 or '>f8'";
}

std::string check_scale(const std::string& text) {
  return std::isnormal(std::strtod(text.c_str(), nullptr)) ? "" : "not a number other than zero";
}

void add_read_options(CLI::App& command, IngestOptions& options) {
  ReadOptions& read = options.read;
  command
      .add_option("--array", options.arrays, "Which of the file's arrays to load; of a mesh, several give NAME_ARRAY")
      ->allow_extra_args(false);
  command.add_flag("--first-axis-is-time", read.first_axis_is_time, "The array is (t, z, y, x)");
  command.add_flag("--sparse", read.is_sparse, "Absent chunks and holes in the file are meant, and no damage");
  command.add_flag("--ignore-checksum", read.ignores_checksum, "Load FITS whose DATASUM is out of date");
  auto* shape = add_triple(command, "--shape", options.shape, "Raw: the number of voxels along x, y and z");
  auto* type =
      command.add_option("--type", options.type, "Raw: float32, float64, int16, uint8...; '>f4' is big-endian");
  shape->needs(type->check(check_type)->needs(shape));
  command.add_option("--header-bytes", read.header_bytes, "Raw: bytes before the values")->needs(shape);
  command.add_option("--trailer-bytes", read.trailer_bytes, "Raw: bytes after the values")->needs(shape);
  command.add_option("--axes", read.axes, "The array's axes in order (default: as they are named, or zyx: x fastest)")
      ->check(CLI::IsMember({"zyx", "xyz", "yxz", "yzx", "xzy", "zxy"}));
  command.add_option("--fill", read.fill_values, "A stored value that means no data")->allow_extra_args(false);
  command.add_option("--scale", read.scale, "Multiply the values by this, to bring them into float32's range")
      ->check(check_scale);
  command.add_option("--offset", read.offset, "Then add this, to take away a background that hides small changes")
      ->check(CLI::Range(-std::numeric_limits<double>::max(), std::numeric_limits<double>::max()).description(""));
}

void add_assembly_options(CLI::App& command, Json& assembly) {
  const auto add = [&]<typename Value>(const Value&, const char* name, const char* key, const char* help) {
    const auto set = [&assembly, key](const Value& value) { assembly[key] = value; };
    return command.add_option_function<Value>(name, set, help)->delimiter(',')->excludes("--shape");
  };
  command
      .add_flag_callback(
          "--join", [&assembly] { assembly["join"] = true; },
          "Files of one time are parts of one volume, placed by their coordinates")
      ->excludes("--shape");
  using Corner = std::array<double, 3>;
  add(int(), "--part-count", "part_count", "Join so many parts for each moment");
  add(Index3(), "--ranks", "ranks", "Join so many parts along each axis, as listed with x fastest")->type_name("X,Y,Z");
  add(std::string(), "--offsets", "offsets", "Join by this attribute, which has each part's first cell: x, y, z");
  add(int(), "--ghost-cells", "ghost_cells", "Join after cutting so many cells off each side of each part");
  add(std::array<std::string, 3>(), "--spherical", "spherical",
      "Resample a spherical grid, whose coordinates these are")
      ->type_name("R,THETA,PHI");
  add(int(), "--side", "side", "Spherical: voxels along the box's longest side (two a shell, 64 to 1024)");
  add(Corner(), "--min", "low", "Spherical: the box's low corner (the sphere's)")->type_name("X,Y,Z");
  add(Corner(), "--max", "high", "Spherical: its high corner")->type_name("X,Y,Z");
  add(std::string(), "--edges", "edges", "Spherical: voxels at the grid's edge keep a density's mass, or the values")
      ->check(CLI::IsMember({"dilute", "fill"}));
}

// Only Python reads their values.
void add_mesh_options(CLI::App& command, bool& is_refined) {
  const auto flag = [&](const char* name, const char* help) {
    command.add_flag_function(name, [&is_refined](int64_t) { is_refined = true; }, help);
  };
  const auto option = [&](const char* name, const char* help) {
    command.add_option_function<double>(name, [&is_refined](double) { is_refined = true; }, help)->type_name("N");
  };
  const auto word = [&](const char* name, const char* type, const char* help) {
    const auto note = [&is_refined](const std::string&) { is_refined = true; };
    command.add_option_function<std::string>(name, note, help)->type_name(type);
  };
  flag("--refined", "Read the files with yt, or keep all cells of a --spherical grid");
  option("--max-tier", "Refined: halve the voxels at most so often, and average finer cells");
  flag("--follow", "Meshes: append further outputs as the simulation finishes them");
  option("--stop-after", "Stop following once nothing has come for so many seconds");
  flag("--extensive,--no-extensive", "Meshes: whether the field grows with a cell's volume");
  flag("--allow-gaps", "Meshes: the cells are not meant to fill the domain");
  word("--code-units", "UNITS", "Meshes: the code's length, mass and time, such as pc,Msun,Myr");
  option("--gamma", "Meshes: the adiabatic index, if the file does not state it");
  option("--mu", "Meshes: the mean molecular weight, likewise");
  word("--geometry", "NAME", "Meshes: cartesian, cylindrical, polar or spherical, likewise");
}

void ingest(IngestOptions& options) {
  std::error_code ignored;
  const std::filesystem::path first = options.files.front();
  const auto has = [&](const char* name) { return std::filesystem::exists(first / name, ignored); };
  const bool is_zarr = has("zarr.json") || has(".zarray") || has(".zgroup");
  const bool is_plotfile = std::filesystem::is_directory(first, ignored) && !is_zarr;
  if (is_plotfile || options.is_refined || options.arrays.size() > 1) hand_over_to_python();
  if (!options.arrays.empty()) options.read.array = options.arrays[0];
  options.upload.hand_over_place(options.read.origin, options.read.spacing);
  if (!options.shape.empty()) {
    options.read.raw_shape = {options.shape[0], options.shape[1], options.shape[2]};
    options.read.raw_type = *parse_number_type(options.type);
  }
  options.read.earlier_times = [&options] { return options.upload.earlier_times(); };
  options.read.needs_times = options.upload.needs_times(options.files.size());
  const Series series = open_series(options.files, options.read, options.upload.threads(), options.upload.stated());
  options.upload.upload(series.found, series.found.timesteps, series.open, series.known, series.axes);
}

const Command kIngest(Topic::data, [](CLI::App& program) {
  CLI::App& command = *program.add_subcommand(
      "ingest", "Load volume files: .npy, raw, BOV, HDF5, NetCDF, FITS, VTK, NRRD or refined meshes");
  const auto options = std::make_shared<IngestOptions>();
  options->upload.add_to(command);
  options->upload.allow_appending(command);
  add_read_options(command, *options);
  add_assembly_options(command, options->read.assembly);
  add_mesh_options(command, options->is_refined);
  command.add_option("files", options->files, "One file a timestep, in order")->required()->type_name("FILE");
  command.footer(kExamples);
  command.callback([options] { ingest(*options); });
});

}  // namespace
}  // namespace dlvr
