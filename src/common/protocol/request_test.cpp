#include <gmock/gmock.h>

#include <random>

#include "common/protocol/dataset_json.h"
#include "common/protocol/frame_json.h"

namespace dlvr {
namespace {

using testing::HasSubstr;

constexpr std::string_view kRequest =
    R"({"dataset": "nova", "timestep": 3, "limit_ms": 2000, "width": 640, "height": 480,
  "camera": {"position": [2600, 900, 1500], "target": [512, 512, 512], "up": [0, 0, 1], "fov_deg": 30},
  "transfer": {"scale": "log", "unit_length": 64, "points": [[0.01, 0.1, 0.2, 0.9, 0], [1, 1, 0.5, 0.1, 0.8]]},
  "clip": {"min": [0, 0, 0], "max": [1024, 512, 1024]}, "background": [0, 0.5, 1]})";

template <typename Read>
std::string refusal_of(Read read) {
  try {
    read();
  } catch (const Fault& fault) {
    EXPECT_EQ(fault.kind, FaultKind::bad_input);
    return fault.what();
  }
  return "accepted";
}

TEST(Request, IsWrittenAsItWasRead) {
  const Json json = parse_json(kRequest, "it");
  EXPECT_EQ(to_json(request_from_json(json)), json);
}

TEST(Request, KeepsEveryBitWhichFullDetailImplies) {
  EXPECT_TRUE(request_from_json(Json::parse(kRequest)).may_round());
  for (const char* key : {"every_bit", "full_detail"}) {
    Json json = Json::parse(kRequest);
    json[key] = true;
    EXPECT_FALSE(request_from_json(json).may_round()) << key;
    EXPECT_EQ(to_json(request_from_json(json)), json);
  }
}

TEST(Request, EachMistakeIsNamed) {
  const std::pair<const char*, const char*> mistakes[] = {
      {R"({"limit": 5})", "limit is not a known key"},
      {R"({"camera": {"fov": 5}})", "camera.fov is not a known key"},
      {R"({"dataset": 7})", "dataset must be a string"},
      {R"({"timestep": -1})", "timestep must be"},
      {R"({"timestep": 1.5})", "timestep must be"},
      {R"({"limit_ms": 99})", "limit_ms must be"},
      {R"({"limit_ms": "2000"})", "limit_ms must be"},
      {R"({"width": 4294967297})", "width must be"},
      {R"({"height": true})", "height must be"},
      {R"({"camera": {"ortho_height": 9}})", "camera must have either"},
      {R"({"camera": {"fov_deg": null}})", "camera must have either"},
      {R"({"camera": {"up": null}})", "camera.up is required"},
      {R"({"camera": {"up": [2088, 388, 988]}})", "camera.up"},
      {R"({"camera": {"position": [512, 512, 512]}})", "camera.target"},
      {R"({"camera": {"position": [1, 2]}})", "camera.position must be a list of 3"},
      {R"({"transfer": {"points": [[0, 0, 0, 0, 1]]}})", "transfer.points[0]"},
      {R"({"transfer": {"points": [[1, 0, 0, 0, "1"]]}})", "transfer.points[0][4]"},
      {R"({"transfer": {"points": []}})", "transfer.points"},
      {R"({"transfer": {"scale": "ln"}})", "transfer.scale"},
      {R"({"clip": {"min": [0, 600, 0]}})", "clip.min"},
      {R"({"background": [0, 0, 255]})", "background"}};
  for (const auto& [patch, message] : mistakes) {
    Json json = Json::parse(kRequest);
    json.merge_patch(Json::parse(patch));
    EXPECT_THAT(refusal_of([&] { request_from_json(json); }), HasSubstr(message)) << patch;
  }
}

TEST(Json, NamesWhatIsWrongWithTheText) {
  const auto refusal = [](const std::string& text) { return refusal_of([&] { parse_json(text, "view.json"); }); };
  EXPECT_EQ(refusal("\xEF\xBB\xBF{\"a\": 1}\r\n"), "accepted");
  EXPECT_THAT(refusal("{\n\"a\": 1,}"), HasSubstr("view.json is not valid JSON: parse error at line 2"));
  EXPECT_THAT(refusal(R"({"a": 1, "a": 2})"), HasSubstr("\"a\" twice"));
  EXPECT_THAT(refusal(R"({"a": 1e999})"), HasSubstr("overflow"));
  EXPECT_THAT(refusal(std::string("\xFF\xFE{\0}\0", 6)), HasSubstr("UTF-16"));
  EXPECT_THAT(refusal(std::string(100'000, '[')), HasSubstr("nested"));
}

TEST(Request, DamagedTextIsReadOrRefused) {
  std::mt19937 random(1);
  int accepted = 0;
  for (int n = 0; n < 20'000; ++n) {
    std::string text(kRequest);
    text[random() % text.size()] = n % 2 ? "0-9e.,[]{}\""[random() % 11] : static_cast<char>(random());
    const std::string refusal = refusal_of([&] { request_from_json(parse_json(text, "it")); });
    accepted += refusal == "accepted";
    EXPECT_TRUE(Json::accept(dump(refusal)));
  }
  EXPECT_GT(accepted, 0);
}

TEST(Dataset, AGatewaysAnswerCanBeSentBack) {
  const DatasetState state{
      {"nova", {{33, 17, 9}, 16, {{1, 2, 3}}, {{1e-9, 2, 3}}}, 2, "<b>", "g/cm³", {0, 0.5}}, 7, {1}};
  EXPECT_EQ(dataset_from_json("nova", to_json(state)), state.description);
  EXPECT_THAT(refusal_of([&] { dataset_from_json("other", to_json(state)); }), HasSubstr("name"));
}

TEST(Dataset, KeepsItsPeriodicAxesAndLendsThemToNewDatasetsBesideIt) {
  const Dataset plain{"nova", {{33, 17, 9}, 16}};
  Dataset periodic = plain;
  periodic.periodic = "xz";
  EXPECT_EQ(dataset_from_json("nova", to_json(periodic)), periodic);
  EXPECT_EQ(dataset_from_json("nova", completed_from(periodic, {{"timesteps", 1}})), periodic);
  EXPECT_EQ(dataset_from_json("nova", completed_from(periodic, to_json(DatasetState{plain, 7}))), plain);
  Json misspelt = to_json(plain);
  misspelt["periodic"] = "xx";
  EXPECT_THAT(refusal_of([&] { dataset_from_json("nova", misspelt); }), HasSubstr("periodic"));
}

}  // namespace
}  // namespace dlvr
