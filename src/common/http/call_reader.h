#pragma once

#include <boost/beast/http/parser.hpp>
#include <boost/beast/http/string_body.hpp>

#include <string_view>

#include "common/http/headers.h"

namespace dlvr {

// Parses one HTTP call, and holds each part of it to a limit however it is cut into pieces. Beast's own limit misses
// headers that come in pieces, and trailers. No I/O.
class CallReader {
 public:
  using Parser = boost::beast::http::request_parser<boost::beast::http::string_body>;

  CallReader();

  // Takes what it can, up to the end of the header or else of the call, and says how much. The rest must be offered
  // again with the next bytes: it is less than kMaxHeaderBytes. Throws a bad_input or too_large Fault.
  size_t take(std::string_view bytes);

  // Call it between the header and the body. Until then no body is allowed.
  void limit_body(size_t bytes);

  const Parser& parser() const { return parser_; }
  Parser::value_type& call() { return parser_.get(); }
  const Parser::value_type& call() const { return parser_.get(); }

 private:
  size_t take_part(std::string_view bytes);

  Parser parser_;
  size_t header_bytes_ = 0, framing_bytes_ = 0, most_body_bytes_ = 0;
};

}  // namespace dlvr
