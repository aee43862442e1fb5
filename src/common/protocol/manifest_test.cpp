#include <gtest/gtest.h>
#include <zlib.h>

#include <algorithm>
#include <random>

#include "common/protocol/frame_json.h"

namespace dlvr {
namespace {

Manifest sample_manifest(int blocks) {
  const View view{8, 8, {{{1, 0, 0}}, {{0, 0, 0}}, {{0, 0, 1}}}, {Scale::linear, 1, {{}}}};
  Manifest manifest{{"nova", 0, 500, view}, 7, false};
  for (int n = 0; n < blocks; ++n) {
    manifest.ids.push_back(n);
    manifest.scores.push_back(n == blocks - 1 ? 0 : std::exp(20 - 0.002f * static_cast<float>(n)));
    manifest.levels.push_back(static_cast<Level>(n % 5 - 1));
  }
  manifest.events = {{EventKind::timeout, "h\"1", 0, {1, 2}, 31, 480}, {EventKind::failure, "h2", 3, {}, {}, 5}};
  return manifest;
}

// Only the chunks' framing matters here, so the CRCs are zero.
std::string png_with(const std::string& text) {
  std::string packed(compressBound(text.size()), '\0');
  uLongf size = packed.size();
  compress(reinterpret_cast<Bytef*>(packed.data()), &size, reinterpret_cast<const Bytef*>(text.data()), text.size());
  std::string png = "\x89PNG\r\n\x1a\n";
  for (const int shift : {24, 16, 8, 0}) png += static_cast<char>(size >> shift);
  return png + "maNF" + packed.substr(0, size) + std::string(8, '\0') + "IEND" + std::string(4, '\0');
}

TEST(Manifest, SurvivesAFrameWithScoresThatAreCloseAndNeverRise) {
  const Manifest sent = sample_manifest(30'000), read = manifest_of(png_with(to_json_text(sent)));
  EXPECT_EQ(read.ids, sent.ids);
  EXPECT_EQ(read.levels, sent.levels);
  EXPECT_EQ(read.seq, 7);
  EXPECT_FALSE(read.final);
  EXPECT_TRUE(std::ranges::is_sorted(read.scores, std::greater()));
  for (size_t n = 0; n < sent.scores.size(); ++n) ASSERT_NEAR(read.scores[n], sent.scores[n], 0.0101 * sent.scores[n]);
  EXPECT_EQ(Json::parse(to_json_text(read))["events"], Json::parse(R"([
      {"kind": "timeout", "holder": "h\"1", "level": 0, "blocks": [1, 2], "sent_ms": 31, "ended_ms": 480},
      {"kind": "failure", "holder": "h2", "level": 3, "blocks": [], "sent_ms": null, "ended_ms": 5}])"));
}

TEST(Manifest, StatesItsRaysAndHasThemAllIfItDoesNot) {
  Manifest manifest = sample_manifest(1);
  EXPECT_EQ(Json::parse(to_json_text(manifest))["rays"], Json({8, 8}));
  EXPECT_FALSE(manifest_from_json(Json::parse(to_json_text(manifest))).fewer_rays);
  manifest.fewer_rays = {5, 4};
  Json json = Json::parse(to_json_text(manifest));
  EXPECT_EQ(manifest_from_json(json).rays(), (Size{5, 4}));
  for (const char* wrong : {"[9, 8]", "[8, 0]", "[8]", "[4.5, 4]", "4"}) {
    json["rays"] = Json::parse(wrong);
    EXPECT_THROW(manifest_from_json(json), Fault) << wrong;
  }
  json.erase("rays");
  EXPECT_EQ(manifest_from_json(json).rays(), (Size{8, 8}));
}

TEST(Manifest, StatesItsBitsOnlyIfVoxelsWereRounded) {
  Manifest manifest = sample_manifest(0);
  EXPECT_FALSE(Json::parse(to_json_text(manifest)).contains("bits"));
  EXPECT_TRUE(manifest.has_full_detail());
  manifest.bits = 6;
  Json json = Json::parse(to_json_text(manifest));
  EXPECT_EQ(manifest_from_json(json).bits, 6);
  EXPECT_FALSE(manifest_from_json(json).has_full_detail());
  for (const char* wrong : {"1", "23", "4.5", "[4]"}) {
    json["bits"] = Json::parse(wrong);
    EXPECT_THROW(manifest_from_json(json), Fault) << wrong;
  }
}

TEST(Manifest, HasColumnsOfPartsOnlyWhereThereAreAny) {
  Manifest manifest = sample_manifest(3);
  manifest.parts.assign(3, kWholeBlock);
  manifest.events[0].parts.assign(2, kWholeBlock);
  EXPECT_EQ(to_json_text(manifest), to_json_text(sample_manifest(3)));

  manifest.parts = {7, kWholeBlock, 0};
  manifest.events[0].parts = {kWholeBlock, 0};
  const Json json = Json::parse(to_json_text(manifest));
  EXPECT_EQ(json["blocks"]["part"], Json({7, -1, 0}));
  EXPECT_EQ(json["events"][0]["parts"], Json({-1, 0}));
  EXPECT_EQ(manifest_from_json(json).parts, manifest.parts);
  EXPECT_EQ(manifest_from_json(json).events[0].parts, manifest.events[0].parts);
  for (const char* column : {"/blocks/part", "/events/0/parts"}) {
    for (const char* wrong : {"[0]", "[0, 8]", "[0, 1, 8]", "[-2, 0]", "3"}) {
      Json changed = json;
      changed[Json::json_pointer(column)] = Json::parse(wrong);
      EXPECT_THROW(manifest_from_json(changed), Fault) << column << wrong;
    }
  }
}

TEST(Manifest, IsValidJsonWithNoBlocksOrEndlessScores) {
  EXPECT_TRUE(manifest_from_json(Json::parse(to_json_text(sample_manifest(0)))).ids.empty());
  Manifest manifest = sample_manifest(3);
  manifest.scores = {INFINITY, NAN, 1};
  EXPECT_TRUE(Json::accept(to_json_text(manifest)));
}

TEST(Manifest, ACutOrDamagedFrameIsAFault) {
  const std::string png = png_with(to_json_text(sample_manifest(20)));
  for (size_t size = 0; size < png.size(); ++size) EXPECT_THROW(manifest_of(png.substr(0, size)), Fault);
  std::mt19937 random(1);
  for (int n = 0; n < 2000; ++n) {
    std::string damaged = png;
    damaged[random() % png.size()] ^= static_cast<char>(1 + random() % 255);
    try {
      EXPECT_EQ(manifest_text_of(damaged), manifest_text_of(png));
    } catch (const Fault& fault) {
      EXPECT_EQ(fault.reason, "bad_frame");
    }
  }
}

}  // namespace
}  // namespace dlvr
