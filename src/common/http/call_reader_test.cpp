#include "common/http/call_reader.h"

#include <gtest/gtest.h>

#include "common/base/fault.h"

namespace dlvr {
namespace {

const std::string kChunked = "PUT /x HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n";

std::string repeated(const std::string& text, size_t times) {
  std::string result;
  while (times-- > 0) result += text;
  return result;
}

// The body, or the reason of the refusal.
std::string outcome(std::string_view bytes, size_t piece_bytes) {
  CallReader reader;
  try {
    for (size_t taken = 0, arrived = 0; !reader.parser().is_done();) {
      const bool had_header = reader.parser().is_header_done();
      taken += reader.take(bytes.substr(taken, arrived - taken));
      if (had_header != reader.parser().is_header_done()) {
        reader.limit_body(100'000);
      } else if (!reader.parser().is_done()) {
        EXPECT_LT(arrived - taken, kMaxHeaderBytes);
        if (arrived == bytes.size()) return "unfinished";
        arrived = std::min(arrived + piece_bytes, bytes.size());
      }
    }
  } catch (const Fault& fault) {
    return fault.reason;
  }
  return reader.call().body();
}

void expect_however_cut(const std::string& bytes, const std::string& expected) {
  for (const size_t piece_bytes : {1, 7, 8, 1000, 1 << 20}) {
    EXPECT_EQ(outcome(bytes, piece_bytes), expected) << "in pieces of " << piece_bytes;
  }
}

TEST(CallReader, ReadsBodiesOfBothKinds) {
  const std::string body(50'000, 'v');
  expect_however_cut("PUT /x HTTP/1.1\r\nContent-Length: 50000\r\n\r\n" + body + "GET", body);
  expect_however_cut(kChunked + repeated("1\r\nv\r\n", body.size()) + "0\r\n\r\n", body);
  expect_however_cut(kChunked + "c350;a=b\r\n" + body + "\r\n0\r\nDigest: 1\r\n\r\n", body);
}

TEST(CallReader, HoldsTheHeaderToItsLimit) {
  const auto header_of = [](size_t bytes) {
    const std::string start = "GET / HTTP/1.1\r\n" + repeated("A: bcd\r\n", 1000) + "B: ";
    return start + std::string(bytes - start.size() - 4, 'x') + "\r\n\r\n";
  };
  expect_however_cut(header_of(kMaxHeaderBytes), "");
  expect_however_cut(header_of(kMaxHeaderBytes + 1), "too_large");
  expect_however_cut("GET / HTTP/1.1\r\n" + repeated("A: bcd\r\n", 100'000) + "\r\n", "too_large");
}

TEST(CallReader, HoldsTrailersExtensionsAndBodiesToTheirLimits) {
  expect_however_cut(kChunked + "0\r\nA: " + std::string(66'000, 'x') + "\r\n\r\n", "too_large");
  expect_however_cut(kChunked + "0\r\n" + repeated("A: b\r\n", 10'000) + "\r\n", "too_large");
  expect_however_cut(kChunked + repeated("1;" + std::string(1000, 'x') + "\r\nv\r\n", 100), "too_large");
  expect_however_cut(kChunked + "186a1\r\n", "too_large");
  expect_however_cut("PUT /x HTTP/1.1\r\nContent-Length: 100001\r\n\r\nv", "too_large");
}

TEST(CallReader, RefusesWhatIsNotHttp) { expect_however_cut("\x16\x03\x01 hello\r\n\r\n", "bad_http"); }

}  // namespace
}  // namespace dlvr
