// Draws one volume with OSPRay, in turn with the ray caster or a cluster: the same view, step and number of threads.
// OSPRay has only linear transfer functions, so both draw the logarithm of the volume.
#include <CLI/CLI.hpp>
#include <fmt/core.h>
#include <ospray/ospray.h>
#include <ospray/ospray_util.h>

#include <fstream>
#include <iostream>
#include <utility>

#include "common/base/machine.h"
#include "common/base/parallel.h"
#include "common/protocol/frame_json.h"
#include "crew.h"
#include "image/render/march.h"
#include "tools/source/npy.h"
#include "workbench.h"

namespace dlvr {
namespace {

using Picture = std::vector<float>;  // RGBA, from the top row down.

void set_vector(OSPObject object, const char* name, const Vec3& value) {
  ospSetVec3f(object, name, value[0], value[1], value[2]);
}

void set_list(OSPObject object, const char* name, OSPDataType type, const void* items, size_t count) {
  OSPData shared = ospNewSharedData1D(items, type, count), copy = ospNewData1D(type, count);
  ospCopyData1D(shared, copy, 0);
  ospSetObject(object, name, copy);
}

template <class Handle>
Handle committed(Handle object) {
  ospCommit(object);
  return object;
}

// OSPRay's objects live until the program ends, and `voxels` must too.
class Peer {
 public:
  Peer(const Voxels& voxels, int threads) {
    ospLoadModule("cpu");
    OSPDevice device = ospNewDevice("cpu");
    ospDeviceSetParam(device, "numThreads", OSP_INT, &threads);
    ospDeviceCommit(device);
    ospSetCurrentDevice(device);
    const IndexBox& box = voxels.box;
    volume_ = ospNewVolume("structuredRegular");
    ospSetObject(volume_, "data",
                 ospNewSharedData3D(voxels.values.data(), OSP_FLOAT, box.size(0), box.size(1), box.size(2)));
    ospSetBool(volume_, "cellCentered", true);
    ospCommit(volume_);
  }

  void set_view(const View& view) {
    const Camera& from = view.camera;
    const Vec3 forward = CameraAxes(from).forward;
    camera_ = ospNewCamera("perspective");
    set_vector(camera_, "position", from.position);
    set_vector(camera_, "direction", forward);
    set_vector(camera_, "up", from.up);
    ospSetFloat(camera_, "fovy", from.opening);
    ospCommit(camera_);

    // At a rate of 1, OSPRay steps one voxel along the ray's main axis. This makes the middle ray's step one voxel
    // long.
    renderer_ = ospNewRenderer("scivis");
    ospSetFloat(renderer_, "volumeSamplingRate",
                1 / std::max({std::abs(forward[0]), std::abs(forward[1]), std::abs(forward[2])}));
    ospSetUInt(renderer_, "pixelFilter", OSP_PIXELFILTER_POINT);
    ospCommit(renderer_);

    OSPVolumetricModel model = ospNewVolumetricModel(volume_);
    ospSetObject(model, "transferFunction", tabulate(view.transfer));
    ospSetFloat(model, "densityScale", 1 / view.transfer.unit_length);
    OSPGroup group = ospNewGroup();
    ospSetObjectAsData(group, "volume", OSP_VOLUMETRIC_MODEL, committed(model));
    world_ = ospNewWorld();
    ospSetObjectAsData(world_, "instance", OSP_INSTANCE, committed(ospNewInstance(committed(group))));
    ospCommit(world_);
    side_ = view.width;
    frame_ = committed(ospNewFrameBuffer(side_, side_, OSP_FB_RGBA32F, OSP_FB_COLOR));
  }

  void draw() { ospRenderFrameBlocking(frame_, renderer_, camera_, world_); }

  Picture picture() const {
    const auto* pixels = static_cast<const float*>(ospMapFrameBuffer(frame_, OSP_FB_COLOR));
    Picture picture;
    for (int row = side_; row > 0; --row)
      picture.insert(picture.end(), pixels + 4 * side_ * (row - 1), pixels + 4 * side_ * row);
    ospUnmapFrameBuffer(pixels, frame_);
    return picture;
  }

 private:
  static OSPTransferFunction tabulate(const Transfer& transfer) {
    constexpr int kEntries = 1024;
    const auto& points = transfer.points;
    const double low = points.front().value, high = points.back().value;
    std::vector<float> colours, opacities;
    for (int n = 0; n < kEntries; ++n) {
      const double value = std::lerp(low, high, n / (kEntries - 1.0));
      const auto b = std::ranges::upper_bound(points.begin() + 1, points.end() - 1, value, {}, &TransferPoint::value),
                 a = b - 1;
      const double t = (value - a->value) / (b->value - a->value);
      for (int c = 0; c < 3; ++c) colours.push_back(std::lerp(a->colour[c], b->colour[c], t));
      opacities.push_back(std::lerp(a->opacity, b->opacity, t));
    }
    opacities.front() = points.front().opacity, opacities.back() = points.back().opacity;
    OSPTransferFunction function = ospNewTransferFunction("piecewiseLinear");
    set_list(function, "color", OSP_VEC3F, colours.data(), kEntries);
    set_list(function, "opacity", OSP_FLOAT, opacities.data(), kEntries);
    const float range[] = {static_cast<float>(low), static_cast<float>(high)};
    ospSetParam(function, "value", OSP_BOX1F, range);
    return committed(function);
  }

  OSPVolume volume_;
  OSPCamera camera_{};
  OSPRenderer renderer_{};
  OSPWorld world_{};
  OSPFrameBuffer frame_{};
  int side_ = 0;
};

// Shows that both drew the same thing. OSPRay takes point samples, so thin shells differ most.
double psnr_db(const std::vector<Stripe>& stripes, Picture peer, int side) {
  for (const Stripe& stripe : stripes) {
    for (int n = 0; n < std::ssize(stripe.quads) * kQuadPixels; ++n) {
      const int quad = n / kQuadPixels, lane = n % kQuadPixels;
      const auto [x, y] = pixel_of(stripe, n);
      if (x >= side || y >= side) continue;
      const PixelQuad& ours = stripe.quads[quad];
      float* pixel = &peer[4 * (y * side + x)];
      pixel[0] -= ours.red[lane], pixel[1] -= ours.green[lane], pixel[2] -= ours.blue[lane],
          pixel[3] -= ours.alpha[lane];
    }
  }
  double squares = 0;
  for (const float difference : peer) squares += difference * difference;
  return -10 * std::log10(squares / peer.size());
}

View of_logarithm(View view) {
  view.transfer.scale = Scale::linear;
  for (TransferPoint& point : view.transfer.points) point.value = std::log(point.value);
  return view;
}

void save_npy(const std::filesystem::path& path, const std::vector<int32_t>& shape, std::span<const float> values) {
  std::ofstream(path, std::ios::binary) << npy_header("<f4", shape)
                                        << std::string_view(reinterpret_cast<const char*>(values.data()),
                                                            values.size_bytes());
}

// Prints OSPRay's time and the request, and waits for a line that says that the other side has drawn it too.
void take_turn(Peer& peer, const std::string& name, const FrameRequest& request, const std::filesystem::path& folder) {
  peer.set_view(request.view);
  peer.draw();
  const double ms = time_ms([&] { peer.draw(); });
  save_npy(folder / "ospray.npy", {request.view.height, request.view.width, 4}, peer.picture());
  std::cout << Json{{"name", name}, {"ms", ms}, {"request", to_json(request)}} << '\n';
  std::cin.ignore();
}

}  // namespace
}  // namespace dlvr

int main(int argc, char** argv) {
  using namespace dlvr;
  CLI::App app("Prints median times, and the ratio of the medians and of the worst pair of runs.");
  Workbench bench(256);
  bench.views = {"overview", "zoom"};
  bench.transfers = {"fog", "shells"};
  bench.add_options(app);
  int block = 256, threads = 1, runs = 3;
  std::filesystem::path folder;
  app.add_option("--take-turns", folder,
                 "Take turns with compare_with_ospray.py, and leave the volume and each picture in this folder");
  app.add_option("--block", block);
  app.add_option("--threads", threads)->check(CLI::PositiveNumber);
  app.add_option("--runs", runs)->check(CLI::PositiveNumber);
  CLI11_PARSE(app, argc, argv);

  const auto source = bench.open();
  const Geometry geometry{source->shape(), block};
  validate(geometry);
  Voxels volume{0, {{}, geometry.shape}, {}};
  volume.values.resize(volume.box.count());
  for_each_in_parallel(geometry.shape[2], usable_cores(), [&](int z) {
    const IndexBox plane{{0, 0, z}, {geometry.shape[0], geometry.shape[1], z + 1}};
    const auto values = std::span(volume.values).subspan(volume.box.offset(plane.low), plane.count());
    source->read(plane, values);
    for (float& value : values) value = std::log(std::max(value, 1e-30f));
  });
  Peer peer(volume, threads);

  if (!folder.empty()) {
    save_npy(folder / "volume.npy", {geometry.shape[2], geometry.shape[1], geometry.shape[0]}, volume.values);
    for (const std::string& view_name : bench.views) {
      for (const std::string& transfer : bench.transfers) {
        FrameRequest request{.dataset = bench.volume, .limit_ms = 60'000};
        request.view = of_logarithm(bench.view(view_name, transfer, geometry.shape[0]));
        for (int run = 0; run < runs; ++run) {
          request.view.camera.position[2] += 1;  // A gateway would answer the same view from memory.
          take_turn(peer, fmt::format("{}, {}", view_name, transfer), request, folder);
        }
      }
    }
    return 0;
  }

  const Scene scene = whole_scene(geometry, volume);
  Crew crew(threads);
  fmt::print("threads view     transfer ospray_ms  dlvr_ms  ratio  worst  psnr_db\n");
  for (const std::string& view_name : bench.views) {
    for (const std::string& transfer : bench.transfers) {
      const View view = of_logarithm(bench.view(view_name, transfer, geometry.shape[0]));
      if (view.clip) continue;
      peer.set_view(view);
      std::vector<Stripe> stripes;
      std::vector<double> theirs, ours;
      double worst = std::numeric_limits<double>::infinity();
      for (int run = 0; run < runs; ++run) {
        theirs.push_back(time_ms([&] { peer.draw(); }));
        ours.push_back(time_ms([&] { crew.draw(geometry, view, scene, stripes); }));
        worst = std::min(worst, theirs.back() / ours.back());
      }
      fmt::print("{:7} {:9}{:9}{:9.1f}{:9.1f}{:7.1f}{:7.1f}{:9.1f}\n", threads, view_name, transfer, median(theirs),
                 median(ours), median(theirs) / median(ours), worst, psnr_db(stripes, peer.picture(), view.width));
    }
  }
}
