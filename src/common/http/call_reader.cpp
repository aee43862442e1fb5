#include "common/http/call_reader.h"

#include <fmt/core.h>

#include "common/base/fault.h"

namespace dlvr {
namespace {

namespace http = boost::beast::http;

// Chunks of one byte have five around them.
constexpr size_t kFramingPerBodyByte = 8;

Fault too_large(std::string_view what, size_t most_bytes) {
  return {FaultKind::too_large, "too_large", fmt::format("{} may have up to {} bytes", what, most_bytes)};
}

}  // namespace

CallReader::CallReader() {
  parser_.header_limit(kMaxHeaderBytes);
  parser_.body_limit(UINT64_MAX);
}

void CallReader::limit_body(size_t bytes) {
  most_body_bytes_ = bytes;
  parser_.body_limit(bytes);
}

size_t CallReader::take(std::string_view bytes) {
  const bool in_body = parser_.is_header_done();
  if (in_body && parser_.content_length().value_or(0) > most_body_bytes_) throw too_large("the body", most_body_bytes_);
  size_t taken = 0;
  while (taken < bytes.size() && !parser_.is_done() && parser_.is_header_done() == in_body) {
    const size_t more = take_part(bytes.substr(taken));
    if (more == 0) break;
    taken += more;
  }
  return taken;
}

size_t CallReader::take_part(std::string_view bytes) {
  const bool in_body = parser_.is_header_done();
  const size_t room = in_body ? kMaxHeaderBytes : kMaxHeaderBytes - header_bytes_;
  const size_t body_before = call().body().size();
  boost::system::error_code error;
  const size_t taken = parser_.put(boost::asio::buffer(bytes.substr(0, room)), error);
  (in_body ? framing_bytes_ : header_bytes_) += taken - (call().body().size() - body_before);

  if (error == http::error::body_limit) throw too_large("the body", most_body_bytes_);
  if (error == http::error::header_limit || (error == http::error::need_more && bytes.size() >= room) ||
      framing_bytes_ > kMaxHeaderBytes + kFramingPerBodyByte * call().body().size()) {
    throw too_large(in_body ? "chunk extensions and trailers" : "the header", kMaxHeaderBytes);
  }
  if (error && error != http::error::need_more) {
    throw Fault(FaultKind::bad_input, "bad_http", "malformed HTTP: " + error.message());
  }
  return taken;
}

}  // namespace dlvr
