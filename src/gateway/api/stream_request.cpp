#include "gateway/api/stream_request.h"

namespace dlvr {
namespace {

// Stops at the value of the outermost object's "seq".
class SeqFinder final : public Json::json_sax_t {
 public:
  std::optional<int64_t> seq;

  bool key(string_t& key) override {
    is_next_ = depth_ == 1 && key == "seq";
    return true;
  }
  bool number_integer(number_integer_t value) override {
    if (is_next_) seq = value;
    return !is_next_;
  }
  bool number_unsigned(number_unsigned_t value) override {
    return value > INT64_MAX ? !is_next_ : number_integer(static_cast<int64_t>(value));
  }
  bool start_object(size_t) override { return enter(1); }
  bool start_array(size_t) override { return enter(1); }
  bool end_object() override { return enter(-1); }
  bool end_array() override { return enter(-1); }
  bool null() override { return !is_next_; }
  bool boolean(bool) override { return !is_next_; }
  bool number_float(number_float_t, const string_t&) override { return !is_next_; }
  bool string(string_t&) override { return !is_next_; }
  bool binary(binary_t&) override { return !is_next_; }
  bool parse_error(size_t, const std::string&, const Json::exception&) override { return false; }

 private:
  bool enter(int step) {
    depth_ += step;
    return !is_next_;
  }

  int depth_ = 0;
  bool is_next_ = false;
};

}  // namespace

StreamRequest StreamRequest::parse(std::string_view text) {
  StreamRequest message;
  try {
    Json request = parse_json(text, "the request");
    message.seq = JsonField(request)["seq"].integer(INT64_MIN, INT64_MAX);
    request.erase("seq");
    message.request.emplace(std::move(request));
  } catch (const Fault& fault) {
    message.fault = fault;
  }
  return message;
}

StreamRequest StreamRequest::refused(std::string_view text, Fault fault) {
  SeqFinder finder;
  Json::sax_parse(text, &finder);
  return {.seq = finder.seq, .fault = std::move(fault)};
}

}  // namespace dlvr
