#include "catalog/records/summary_page.h"

#include <gmock/gmock.h>

#include <random>

#include "common/base/hash.h"
#include "tools/source/synthetic.h"

namespace dlvr {
namespace {

std::string as_page(std::span<const Summary> summaries) {
  return {reinterpret_cast<const char*>(summaries.data()), summaries.size_bytes()};
}

std::string unpacked(const std::string& page, size_t blocks = kPageBlocks) {
  std::vector<Summary> summaries(blocks);
  unpack_summaries(page, summaries);
  return as_page(summaries);
}

// Slopes along the blocks and the bytes, with noise of every width, and a few spikes.
std::string patterned_page(uint64_t seed) {
  std::mt19937_64 random(seed);
  std::string page(kPageBlocks * sizeof(Summary), 0);
  for (size_t n = 0; n < page.size(); ++n) {
    const size_t block = n / sizeof(Summary), byte = n % sizeof(Summary);
    const uint64_t dice = random(), noise = dice % 97 == 0 ? dice : dice % (1U << byte / 22);
    page[n] = static_cast<char>(block * block * (byte / 48) + block * (byte % 3) + byte + noise);
  }
  return page;
}

TEST(SummaryPage, RealSummariesShrinkByAQuarterAndComeBackBitForBit) {
  const Geometry geometry{.shape = {256, 128, 128}, .block = 32};
  for (const auto& [name, kind] : synthetic_kinds()) {
    const auto source = kind.make_source(geometry.shape, 0, 1);
    std::vector<Summary> summaries(kPageBlocks);
    for (BlockId block = 0; block < kPageBlocks; ++block)
      summaries[block] = summarize(geometry, block, read_levels(*source, geometry, block));
    const std::string page = as_page(summaries), packed = pack_summaries(page);
    EXPECT_LT(packed.size(), page.size() * 3 / 4) << name;
    EXPECT_EQ(unpacked(packed), page) << name;
    EXPECT_EQ(pack_summaries(packed), packed) << name;
  }
}

TEST(SummaryPage, AnyBytesComeBack) {
  for (uint64_t seed = 0; seed < 20; ++seed)
    EXPECT_EQ(unpacked(pack_summaries(patterned_page(seed))), patterned_page(seed));
  const std::string even(kPageBlocks * sizeof(Summary), '\x80');
  EXPECT_LT(pack_summaries(even).size(), 400);
  EXPECT_EQ(unpacked(pack_summaries(even)), even);
}

TEST(SummaryPage, NoiseShortPagesAndThoseOfEarlierReleasesAreTheirOwnBytes) {
  std::string noise(kPageBlocks * sizeof(Summary), 0);
  std::ranges::generate(noise, std::mt19937(1));
  EXPECT_EQ(pack_summaries(noise), noise);
  EXPECT_EQ(unpacked(patterned_page(1)), patterned_page(1));
  const std::string short_page(5 * sizeof(Summary), 1);
  EXPECT_EQ(pack_summaries(short_page), short_page);
  EXPECT_EQ(unpacked(short_page, 5), short_page);
}

TEST(SummaryPage, TheStoredFormDoesNotChange) {
  const std::string packed = pack_summaries(patterned_page(1));
  EXPECT_EQ(checksum(std::as_bytes(std::span(packed))), 11264305900500758850U);
}

TEST(SummaryPage, RefusesAnotherLengthOrVersion) {
  const std::string packed = pack_summaries(patterned_page(1));
  for (const std::string& bad : {std::string(), packed.substr(0, 1), packed.substr(0, packed.size() / 2), packed + "x",
                                 "\2" + packed.substr(1), "\1" + std::string(1 << 20, 0)}) {
    EXPECT_THROW(unpacked(bad), Fault) << bad.size();
  }
  EXPECT_THROW(unpacked(packed, 5), Fault);
}

}  // namespace
}  // namespace dlvr
