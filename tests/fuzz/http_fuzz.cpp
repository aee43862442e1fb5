// What a gateway reads from a call before it knows the caller: its headers' values, and its path.
#include "common/base/check.h"
#include "common/base/fault.h"
#include "common/http/headers.h"
#include "common/http/url.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace dlvr;
  const std::string_view text(reinterpret_cast<const char*>(data), size);
  const std::string_view first = text.substr(0, text.find('\n')), second = text.substr(text.find('\n') + 1);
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
