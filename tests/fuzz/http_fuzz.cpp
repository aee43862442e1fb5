// What a gateway reads from a call before it knows the caller: its bytes, its headers' values, and its path.
#include "common/base/check.h"
#include "common/base/fault.h"
#include "common/http/call_reader.h"
#include "common/http/headers.h"
#include "common/http/url.h"

namespace dlvr {
namespace {

// The call's target and body, if it is whole and within the limits.
std::optional<std::string> read_call(std::string_view bytes, size_t piece_bytes) {
  CallReader reader;
  size_t taken = 0, arrived = 0;
  try {
    while (!reader.parser().is_done()) {
      const bool had_header = reader.parser().is_header_done();
      const size_t more = reader.take(bytes.substr(taken, arrived - taken));
      taken += more;
      if (had_header != reader.parser().is_header_done()) {
        DLVR_CHECK(taken <= kMaxHeaderBytes);
        reader.limit_body(1000);
      }
      if (more > 0) continue;
      DLVR_CHECK(arrived - taken < kMaxHeaderBytes);
      if (arrived == bytes.size()) return std::nullopt;
      arrived = std::min(arrived + piece_bytes, bytes.size());
    }
  } catch (const Fault&) {
    return std::nullopt;
  }
  DLVR_CHECK(reader.call().body().size() <= 1000);
  return std::string(reader.call().target()) + " " + reader.call().body();
}

// A '~' stands for so many letters that a short input can pass the limits.
std::string stretched(std::string_view text) {
  std::string bytes;
  for (const char c : text) bytes.append(c == '~' && bytes.size() < 100'000 ? 9000 : 1, c);
  return bytes;
}

}  // namespace
}  // namespace dlvr

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace dlvr;
  const std::string_view text(reinterpret_cast<const char*>(data), size);
  const std::string_view first = text.substr(0, text.find('\n')), second = text.substr(text.find('\n') + 1);
  const std::string call = stretched(text);
  DLVR_CHECK(read_call(call, call.size()) == read_call(call, 1 + size % 7 + call.size() / 500));
  const std::string gateways[] = {"https://a:7443"};
  if (is_gateway_origin(first, "b", gateways)) DLVR_CHECK(Url(std::string(first)).host.size() == 1);
  DLVR_CHECK(percent_decode(percent_encode(text)) == text);
  DLVR_CHECK(chosen_subprotocol(second).find(',') == std::string::npos);
  try {
    DLVR_CHECK(!token_of(first, second).empty());
    DLVR_CHECK(percent_decode(text).size() <= size);
  } catch (const Fault&) {  // NOLINT(bugprone-empty-catch): a refusal is a right answer.
  }
  return 0;
}
