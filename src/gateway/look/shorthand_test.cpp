#include "gateway/look/shorthand.h"

#include <gmock/gmock.h>

#include "common/base/fault.h"
#include "common/protocol/frame_json.h"
#include "gateway/look/colormap.h"

namespace dlvr {
namespace {

using testing::HasSubstr;

const Geometry kGeometry{{64, 32, 16}, 16, {{10, 20, 30}}, {{1, 2, 3}}};

double even(double share) { return share; }
double over_decades(double share) { return std::pow(10, 8 * share - 4); }
double signed_with_tails(double share) { return std::sinh(24 * (share - 0.5)); }

Expansion expanded(const std::string& changes, const Quantile& quantile = even, const Geometry& geometry = kGeometry) {
  Json request = Json::parse(changes);
  request.update({{"dataset", "nova"}, {"timestep", 0}});
  return expand(request, geometry, quantile);
}

double opacity_at(const Transfer& transfer, double value) {
  const auto after = std::ranges::upper_bound(transfer.points, value, {}, &TransferPoint::value);
  return std::lerp(after[-1].opacity, after->opacity, (value - after[-1].value) / (after->value - after[-1].value));
}

Rgb colour_at(const Transfer& transfer, double value) {
  const auto after = std::ranges::upper_bound(transfer.points, value, {}, &TransferPoint::value);
  return mix(after[-1].colour, after->colour, (value - after[-1].value) / (after->value - after[-1].value));
}

TEST(Shorthand, AMeshsOpacitySuitsWhatFillsItsVolumeAndItsRangeSuitsItsVoxels) {
  Quantile mesh = over_decades;
  mesh.by_volume = [](double share) { return over_decades(0.35 * share); };
  const Transfer uniform = expanded("{}", over_decades).request.view.transfer;
  const Transfer refined = expanded("{}", mesh).request.view.transfer;
  EXPECT_EQ(refined.points, uniform.points);
  double opacity = 0;
  for (int n = 0; n < 100; ++n)
    opacity += opacity_at(refined, std::max(mesh.by_volume(n / 100.0), refined.points[0].value)) / 100;
  EXPECT_NEAR(opacity * 58 / refined.unit_length, 1.2, 0.3) << "the volume is about 58 deep";
  EXPECT_LT(refined.unit_length, uniform.unit_length / 10);
}

TEST(Shorthand, TheScaleSuitsTheValues) {
  const auto chosen = [](const Quantile& quantile) { return expanded("{}", quantile).shorthand["transfer"]; };
  EXPECT_EQ(chosen(even)["scale"], "linear");
  EXPECT_EQ(chosen(over_decades)["scale"], "log");
  const Json velocity = chosen(signed_with_tails);
  EXPECT_EQ(velocity["scale"], "symlog");
  EXPECT_EQ(velocity["colormap"], "coolwarm");
  EXPECT_EQ(velocity["range"][0], -velocity["range"][1].get<double>());
}

TEST(Shorthand, ANullSettingOfAnOrbitIsTheUsualOne) {
  for (const char* request : {R"({"camera": {"zoom": null}})", R"({"camera": {"focus": null, "lens": null}})",
                              R"({"camera": {"zoom": 2}, "changes": {"camera": {"zoom": null}}})"}) {
    EXPECT_EQ(expanded(request).shorthand, expanded("{}").shorthand) << request;
  }
}

TEST(Shorthand, AStatedRangeAcrossZeroStaysAsItIs) {
  const Transfer transfer = expanded(R"({"transfer": {"range": [-1, 5]}})").request.view.transfer;
  EXPECT_EQ(transfer.points.front().value, -1);
  EXPECT_EQ(transfer.points.back().value, 5);
}

TEST(Shorthand, ALogRangeIsPositiveWhereAThirdOfTheValuesAreNot) {
  const Quantile tracer = [](double share) { return share < 0.33 ? -1e-35 : std::pow(10, 54 * (share - 1) - 9); };
  for (const char* request : {"{}", R"({"transfer": {"scale": "log"}})"}) {
    const Transfer transfer = expanded(request, tracer).request.view.transfer;
    EXPECT_EQ(transfer.scale, Scale::log);
    EXPECT_GT(transfer.points.front().value, 1e-17);
  }
}

TEST(Shorthand, ATinyDenseCoreDoesNotSetTheRange) {
  const Quantile collapse = [](double share) {
    return share < 0.9997 ? std::pow(10, 4 + 4 * share * share) : std::pow(10, 8 + 6.5 * (share - 0.9997) / 0.0003);
  };
  const Json range = expanded("{}", collapse).shorthand["transfer"]["range"];
  EXPECT_EQ(range, Json({collapse(0.1), collapse(0.9995)}));
}

TEST(Shorthand, ZeroIsClearUnderEveryAutomaticOpacity) {
  for (const auto& [low, high] : {std::pair(-1.0, 0.05), {-1, 0}, {-0.09, 1}, {-1, 3}, {-2, 2}, {-5, 1}}) {
    for (const char* scale : {"linear", "symlog"}) {
      for (const int layers : {0, 1, 2, 5, 11}) {
        const Json request = {{"transfer", {{"range", {low, high}}, {"scale", scale}, {"layers", layers}}}};
        const Transfer transfer = expanded(request.dump()).request.view.transfer;
        EXPECT_EQ(opacity_at(transfer, -1e-9), 0) << request;
        const TransferPoint densest = std::ranges::max(transfer.points, {}, &TransferPoint::opacity);
        EXPECT_GT(densest.opacity, 0.03) << request;
        EXPECT_GT(std::ranges::max(densest.colour), 0.4) << request;
      }
    }
  }
}

Json changed(Json request, const char* changes) {
  request["changes"] = Json::parse(changes);
  return expanded(request.dump(), over_decades).shorthand;
}

TEST(Changes, OnlyTheNamedSettingOfShorthandChanges) {
  const Json saved =
      expanded(R"({"camera": {"zoom": 3, "focus": [20, 30, 40]}, "transfer": {"range": [2, 5]}})").shorthand;
  Json expected = saved;
  expected["camera"]["azimuth_deg"] = 10;
  expected["transfer"]["colormap"] = "viridis";
  EXPECT_EQ(changed(saved, R"({"camera": {"azimuth_deg": 10}, "transfer": {"colormap": "viridis"}})"), expected);

  const Json layered = changed(saved, R"({"transfer": {"layers": 3}})");
  EXPECT_EQ(layered["transfer"]["range"], saved["transfer"]["range"]);
  EXPECT_EQ(layered["transfer"]["layers"].size(), 3);
  EXPECT_TRUE(layered["transfer"]["curve"].empty());
  EXPECT_EQ(changed(layered, R"({"transfer": {"layers": 0}})")["transfer"]["curve"], saved["transfer"]["curve"]);
}

TEST(Changes, TheUsersUnitLengthOutlastsNewLayersAndPoints) {
  const Json saved = expanded(R"({"transfer": {"unit_length": 100, "layers": 3}})").shorthand;
  for (const char* change :
       {R"({"transfer": {"layers": 5}})", R"({"transfer": {"points": [[1, 0, 0, 0, 0], [2, 1, 1, 1, 1]]}})"}) {
    EXPECT_EQ(expanded(changed(saved, change).dump()).request.view.transfer.unit_length, 100) << change;
  }
}

TEST(Changes, AnOrbitTakesASettingOfACameraInFull) {
  const Expansion saved = expanded(R"({"camera": {"zoom": 3}})");
  const Json after = changed(saved.shorthand, R"({"camera": {"fov_deg": 20}})");
  Json expected = to_json(saved.request)["camera"];
  expected["fov_deg"] = 20;
  EXPECT_EQ(after["camera"], expected);
}

TEST(Changes, ACameraInFullMovesAsItsOrbitWould) {
  for (const char* lens : {"perspective", "orthographic"}) {
    const Json orbit = {
        {"width", 50}, {"height", 80}, {"camera", {{"zoom", 3}, {"focus", {20, 30, 40}}, {"lens", lens}}}};
    const Json in_full = to_json(expanded(orbit.dump()).request);
    for (const char* change : {R"({"camera": {"azimuth_deg": 10}})", R"({"camera": {"elevation_deg": -70}})",
                               R"({"camera": {"zoom": 9}})", R"({"camera": {"focus": [64, 74, 68]}})"}) {
      const Camera got = expanded(changed(in_full, change).dump()).request.view.camera;
      const Camera wanted = expanded(changed(orbit, change).dump()).request.view.camera;
      EXPECT_LT(length(got.position - wanted.position) + length(got.target - wanted.target) +
                    length(got.up - wanted.up) + std::abs(got.opening - wanted.opening),
                1e-9)
          << lens << change;
    }
  }
}

TEST(Changes, PointsKeepWhatIsNotNamed) {
  const Json saved = Json::parse(R"({"transfer": {"scale": "linear", "unit_length": 7,
      "points": [[2, 1, 0, 0, 0], [3, 0, 1, 0, 5], [12, 0, 0, 1, 1]]}})");
  const auto after = [&](const char* change) { return expanded(changed(saved, change).dump()).request.view.transfer; };

  const Transfer grey = after(R"({"transfer": {"colormap": "grey"}})");
  EXPECT_EQ(grey.unit_length, 7);
  EXPECT_EQ(grey.points.back(), (TransferPoint{12, {1, 1, 1}, 1}));
  EXPECT_NEAR(opacity_at(grey, 3), 5, 1e-9);

  const Transfer moved = after(R"({"transfer": {"range": [0, 100]}})");
  EXPECT_EQ(moved.points, (std::vector<TransferPoint>{{0, {1, 0, 0}, 0}, {10, {0, 1, 0}, 5}, {100, {0, 0, 1}, 1}}));

  const Transfer layered = after(R"({"transfer": {"layers": 1}})");
  EXPECT_EQ(layered.points.back(), (TransferPoint{12, {0, 0, 1}, 0}));
  EXPECT_GT(opacity_at(layered, 7), 0.1);
}

TEST(Changes, ANewColormapKeepsPointsThatAreCloseTogether) {
  const Json saved = Json::parse(R"({"transfer": {"scale": "linear", "unit_length": 5,
      "points": [[-1e30, 0, 0, 0, 0], [0.5, 0, 0, 1, 0], [1, 1, 0, 0, 3], [2, 1, 1, 1, 0]]}})");
  const Transfer grey = expanded(changed(saved, R"({"transfer": {"colormap": "grey"}})").dump()).request.view.transfer;
  EXPECT_EQ(opacity_at(grey, 0.5), 0);
  EXPECT_EQ(opacity_at(grey, 1), 3);
}

TEST(Shorthand, AConstantFieldShows) {
  for (const double value : {2.5, -3e30, 1e-40}) {
    const Transfer transfer = expanded("{}", [=](double) { return value; }).request.view.transfer;
    EXPECT_NEAR(opacity_at(transfer, value) * std::cbrt(64.0 * 64 * 48) / transfer.unit_length, 1.2, 0.01);
  }
  EXPECT_NO_THROW(expanded("{}", [](double) { return 0; }));
}

TEST(Shorthand, BothWrittenFormsGiveTheSameViewOnOtherValues) {
  for (const Quantile& quantile : {Quantile(even), Quantile(over_decades), Quantile(signed_with_tails)}) {
    const Expansion first = expanded(R"({"width": 300, "height": 500, "transfer": {"layers": 32}})", quantile);
    const Quantile other = [](double share) { return 5 + share; };
    EXPECT_EQ(expand(first.shorthand, kGeometry, other).request.view, first.request.view);
    EXPECT_FALSE(needs_geometry(to_json(first.request)));
    EXPECT_EQ(expand(to_json(first.request), {}, {}).request.view, first.request.view);
  }
}

TEST(Shorthand, TheWholeVolumeIsInViewFromAnySideAtAnySize) {
  for (const double spacing : {1e-9, 1.0, 1e22}) {
    const Geometry geometry{{64, 32, 16}, 16, {}, {{spacing, spacing, spacing}}};
    for (const int elevation : {-90, 0, 25, 90, 135}) {
      const Json request = {{"width", 100}, {"height", 400}, {"camera", {{"elevation_deg", elevation}}}};
      const Camera camera = expanded(request.dump(), even, geometry).request.view.camera;
      const CameraAxes axes(camera);
      for (int corner = 0; corner < 8; ++corner) {
        const Vec3 ray =
            spacing * Vec3{{64.0 * (corner & 1), 16.0 * (corner & 2), 4.0 * (corner & 4)}} - camera.position;
        EXPECT_LE(std::abs(dot(ray, axes.right)), dot(ray, axes.forward) * axes.half_height / 4);
      }
    }
  }
}

TEST(Shorthand, ALayerIsAGaussianAndTheKnobScalesIt) {
  const Transfer transfer = expanded(R"({"transfer": {"range": [0, 10], "opacity": 3, "colormap": "grey_r",
      "layers": [{"value": 4, "width": 0.02, "opacity": 2}]}})")
                                .request.view.transfer;
  EXPECT_NEAR(opacity_at(transfer, 4), 6, 1e-9);
  EXPECT_NEAR(opacity_at(transfer, 4.2), 6 * std::exp(-0.5), 0.05);
  EXPECT_EQ(opacity_at(transfer, 4.61), 0);
  EXPECT_EQ(transfer.points.front().colour, (Rgb{1, 1, 1}));
}

void expect_only_green_shows(const Transfer& transfer) {
  int shown = 0;
  for (size_t n = 1; n < transfer.points.size(); ++n) {
    const TransferPoint &from = transfer.points[n - 1], &to = transfer.points[n];
    if (from.opacity + to.opacity == 0) continue;
    ++shown;
    EXPECT_THAT((std::array{from.colour, to.colour}), testing::Each(Rgb{0, 1, 0})) << from.value;
  }
  EXPECT_GT(shown, 0);
}

TEST(Layers, OneWithAColourShowsNoOther) {
  const Json layers = Json::parse(R"([{"value": 4, "colour": [0, 1, 0]}, {"value": 4.2, "colour": [0, 1, 0]},
                                      {"value": 10, "width": 1e-5, "colour": [0, 1, 0]}])");
  for (const char* scale : {"linear", "log", "symlog"}) {
    const Json request = {{"transfer", {{"range", {1, 10}}, {"scale", scale}, {"layers", layers}}}};
    expect_only_green_shows(expanded(request.dump()).request.view.transfer);
  }
  Json over_points = Json::parse(R"({"transfer": {"scale": "linear", "unit_length": 7,
      "points": [[2, 1, 0, 0, 0], [12, 0, 0, 1, 1]]}})");
  over_points["changes"]["transfer"]["layers"] = layers;
  expect_only_green_shows(expanded(over_points.dump()).request.view.transfer);
}

TEST(Layers, ADenseOneHasItsColourFromItsEdgeOnWhateverLiesThere) {
  for (const char* other : {R"(], "curve": [[0, 0.01]])", R"(, {"value": 5, "width": 0.2, "opacity": 0.01}])",
                            R"(, {"value": 4.4, "width": 0.01, "colour": [1, 0, 0]}])"}) {
    const std::string dense = R"({"transfer": {"range": [0, 10], "layers": [
        {"value": 5, "width": 0.01, "opacity": 1e4, "colour": [0, 1, 0]})";
    const Transfer transfer = expanded(dense + other + "}}").request.view.transfer;
    for (const double value : {4.705, 4.72, 5.0, 5.295}) EXPECT_GT(colour_at(transfer, value)[1], 0.99) << other;
    EXPECT_LT(transfer.points.size(), 128) << other;
  }
}

TEST(Layers, TheMostThereCanBeFitIntoATransferFunction) {
  Json request = Json::parse(R"({"transfer": {"scale": "symlog", "curve": [[0, 0.001]]}})");
  for (int n = 0; n < 32; ++n) {
    request["transfer"]["layers"].push_back({{"value", n / 32.0}, {"width", 0.001}, {"colour", {n % 2, 1, 0}}});
  }
  EXPECT_LE(expanded(request.dump()).request.view.transfer.points.size(), kMaxTransferPoints);
}

TEST(Layers, TheAutomaticRangeTakesThemIn) {
  for (const Quantile& quantile : {Quantile(even), Quantile(over_decades), Quantile(signed_with_tails)}) {
    for (const auto& [low, high] : {std::pair(1e8, 1e9), {-1e9, -1e8}, {-1e7, 1e7}, {1e-9, 1e6}}) {
      const Json request = {{"transfer", {{"layers", {{{"value", low}}, {{"value", high}}}}}}};
      const Expansion expansion = expanded(request.dump(), quantile);
      EXPECT_LT(expansion.shorthand["transfer"]["range"][0], low);
      EXPECT_GT(expansion.shorthand["transfer"]["range"][1], high);
      const Transfer& transfer = expansion.request.view.transfer;
      EXPECT_THAT(colour_at(transfer, low),
                  testing::Not(testing::Pointwise(testing::DoubleNear(0.05), colour_at(transfer, high))));
      EXPECT_EQ(expand(expansion.shorthand, kGeometry, even).request.view, expansion.request.view);
    }
  }
}

TEST(Layers, NewOnesWidenOnlyARangeThatWasAutomaticAndLeavesThemOut) {
  const auto range_after = [](const Json& saved, double value) {
    const Json change = {{"transfer", {{"layers", Json::array({{{"value", value}}})}}}};
    return changed(saved, change.dump().c_str())["transfer"]["range"];
  };
  const Json automatic = expanded("{}", over_decades).shorthand;
  EXPECT_EQ(range_after(automatic, 5), automatic["transfer"]["range"]);
  EXPECT_GT(range_after(automatic, 1e6)[1], 1e6);
  EXPECT_EQ(range_after(expanded(R"({"transfer": {"range": [2, 5]}})").shorthand, 9), Json({2, 5}));
}

TEST(Shorthand, SymlogPointsFollowAsinh) {
  const Transfer transfer = expanded(R"({"transfer": {"scale": "symlog", "linear_width": 2, "unit_length": 1,
      "points": [[-1000, 0, 0, 0, 0], [1000, 1, 1, 1, 1]]}})")
                                .request.view.transfer;
  EXPECT_EQ(transfer.scale, Scale::linear);
  for (const double value : {-700.0, -30.0, -1.0, 0.0, 5.0, 200.0}) {
    EXPECT_NEAR(opacity_at(transfer, value), 0.5 + 0.5 * std::asinh(value / 2) / std::asinh(500), 0.001);
  }
}

TEST(Shorthand, EachMistakeIsNamed) {
  const std::pair<const char*, const char*> mistakes[] = {
      {R"({"transfer": {"colormap": "jet"}})", "transfer.colormap must be one of viridis"},
      {R"({"transfer": {"scale": "log", "range": [0, 1]}})", "transfer.range[0] must be positive"},
      {R"({"transfer": {"range": [1, 1]}})", "transfer.range"},
      {R"({"transfer": {"range": [-1e308, 1e308]}})", "transfer.range"},
      {R"({"transfer": {"layers": 33}})", "transfer.layers"},
      {R"({"transfer": {"range": [0, 1], "layers": [{"value": 1e9}]}})", "transfer.layers[0].value"},
      {R"({"transfer": {"scale": "log", "layers": [{"value": 0}]}})", "transfer.layers[0].value must be positive"},
      {R"({"transfer": {"scale": "linear", "layers": [{"value": 1.7e308}]}})", "too wide"},
      {R"({"transfer": {"curve": [[0.5, 1], [0.5, 0]]}})", "transfer.curve[1]"},
      {R"({"transfer": {"colormap": "grey", "points": [[1, 1, 1, 1, 1]]}})", "transfer.colormap"},
      {R"({"transfer": 3})", "transfer must be an object"},
      {R"({"camera": {"zoom": 2, "fov_deg": 30}})", "camera.fov_deg"},
      {R"({"camera": {}})", "camera must have either"},
      {R"({"changes": {"width": 3}})", "changes.width"},
      {R"({"changes": {"camera": 3}})", "changes.camera"},
      {R"({"height": 0})", "height"}};
  for (const auto& [request, message] : mistakes) {
    EXPECT_THAT([request = request] { expanded(request); }, testing::ThrowsMessage<Fault>(HasSubstr(message)));
  }
}

TEST(Colormap, HasItsPublishedEnds) {
  EXPECT_EQ(Colormap::named("viridis")->at(0), (Rgb{68 / 255.0, 1 / 255.0, 84 / 255.0}));
  EXPECT_EQ(Colormap::named("viridis_r")->at(0), (Rgb{253 / 255.0, 231 / 255.0, 37 / 255.0}));
}

TEST(Colormap, ListedColoursCanBeReversed) {
  EXPECT_EQ(Colormap::named("#000000 #ff0000")->at(0), (Rgb{0, 0, 0}));
  EXPECT_EQ(Colormap::named("#000000 #ff0000_r")->at(0), (Rgb{1, 0, 0}));
  for (const char* name : {"_r", "#000000_r", "grey_r_r"}) EXPECT_FALSE(Colormap::named(name)) << name;
}

}  // namespace
}  // namespace dlvr
