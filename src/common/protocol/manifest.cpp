#include <fmt/format.h>
#include <zlib.h>

#include <array>
#include <cfloat>
#include <charconv>

#include "common/protocol/frame_json.h"

namespace dlvr {
namespace {

constexpr std::string_view kPngSignature = "\x89PNG\r\n\x1a\n";
constexpr size_t kMaxManifestBytes = size_t{256} << 20;

// Lists are written by hand, because every frame has tens of thousands of numbers.
template <typename Number, typename Print>
void append_list(std::string& text, const std::vector<Number>& numbers, Print print) {
  text += '[';
  for (const Number number : numbers) {
    text += print(number);
    text += ',';
  }
  if (!numbers.empty()) text.pop_back();
  text += ']';
}

class IntegerPrinter {
 public:
  std::string_view operator()(int64_t number) {
    return {digits_.data(), std::to_chars(digits_.begin(), digits_.end(), number).ptr};
  }

 private:
  std::array<char, 24> digits_{};
};

// Prints three digits, and repeats them until the score has moved by half a percent. Long runs are quick to write and
// compress to nearly nothing, and falling scores never come out rising.
class ScorePrinter {
 public:
  std::string_view operator()(float score) {
    if (!(std::abs(score - printed_) <= 0.005f * printed_)) {
      printed_ = std::fmax(0.0f, std::fmin(score, FLT_MAX));
      size_ =
          std::to_chars(digits_.begin(), digits_.end(), printed_, std::chars_format::general, 3).ptr - digits_.data();
    }
    return {digits_.data(), size_};
  }

 private:
  float printed_ = NAN;
  std::array<char, 16> digits_{};
  size_t size_ = 0;
};

// Left out if all blocks are whole.
void append_parts(std::string& text, std::string_view key, const std::vector<Part>& parts) {
  if (std::ranges::count(parts, kWholeBlock) == std::ssize(parts)) return;
  append_list(text += fmt::format(R"(,"{}":)", key), parts, IntegerPrinter());
}

void append_event(std::string& text, const Event& event) {
  fmt::format_to(std::back_inserter(text),
                 R"({{"kind":"{}","holder":{},"level":{},"sent_ms":{},"ended_ms":{},"blocks":)",
                 event.kind == EventKind::timeout ? "timeout" : "failure", dump(event.holder), int{event.level},
                 event.sent_ms ? std::to_string(*event.sent_ms) : "null", event.ended_ms);
  append_list(text, event.blocks, IntegerPrinter());
  append_parts(text, "parts", event.parts);
  text += '}';
}

// Spares making a JsonField, with its path, for each item.
template <typename Number>
std::vector<Number> read_numbers(const JsonField& list, double lowest, double highest) {
  if (!list.json().is_array()) list.refuse("must be a list");
  std::vector<Number> numbers;
  for (const Json& item : list.json()) {
    const bool is_right_type = std::is_integral_v<Number> ? item.is_number_integer() : item.is_number();
    const double number = is_right_type ? item.get<double>() : NAN;
    if (!(number >= lowest && number <= highest))
      list.refuse(fmt::format("must hold numbers from {} to {}", lowest, highest));
    numbers.push_back(static_cast<Number>(number));
  }
  return numbers;
}

std::vector<Part> read_parts(const std::optional<JsonField>& field, size_t blocks) {
  if (!field) return {};
  std::vector<Part> parts = read_numbers<Part>(*field, kWholeBlock, 7);
  if (parts.size() != blocks) field->refuse("must have a number for each block");
  return parts;
}

Event read_event(const JsonField& field) {
  const auto sent_ms = field.find("sent_ms");
  const auto blocks = read_numbers<BlockId>(field["blocks"], 0, UINT32_MAX);
  return {field["kind"].one_of({"timeout", "failure"}) == 0 ? EventKind::timeout : EventKind::failure,
          field["holder"].text(),
          static_cast<Level>(field["level"].integer(0, kCoarsest)),
          blocks,
          sent_ms ? std::optional<int>(sent_ms->integer(INT32_MIN, INT32_MAX)) : std::nullopt,
          static_cast<int>(field["ended_ms"].integer(INT32_MIN, INT32_MAX)),
          read_parts(field.find("parts"), blocks.size())};
}

std::optional<Size> read_fewer_rays(const JsonField& field, Size pixels) {
  const auto sides = field.items(2, 2);
  const Size rays{static_cast<int>(sides[0].integer(1, pixels.width)),
                  static_cast<int>(sides[1].integer(1, pixels.height))};
  return rays == pixels ? std::nullopt : std::optional(rays);
}

[[noreturn]] void refuse_frame(const char* problem) {
  throw Fault(FaultKind::bad_input, "bad_frame", std::string("not a dlvr frame: ") + problem);
}

std::string inflate_manifest(std::string_view compressed) {
  for (size_t room = 16 * compressed.size() + 1024; room <= kMaxManifestBytes; room *= 2) {
    std::string text(room, '\0');
    uLongf size = room;
    const int status = uncompress(reinterpret_cast<Bytef*>(text.data()), &size,
                                  reinterpret_cast<const Bytef*>(compressed.data()), compressed.size());
    if (status == Z_BUF_ERROR) continue;
    if (status != Z_OK) refuse_frame("its manifest is damaged");
    text.resize(size);
    return text;
  }
  refuse_frame("its manifest is too large");
}

}  // namespace

std::string_view json_start(bool final) { return final ? R"({"final":true,)" : R"({"final":false,)"; }

std::string json_of_request(const FrameRequest& request, std::optional<int64_t> seq) {
  std::string text = R"("request":)" + dump(to_json(request));
  if (!request.shorthand.empty()) text += R"(,"shorthand":)" + request.shorthand;
  if (!request.data.empty()) text += R"(,"data":)" + dump(request.data);
  if (!request.dataset_id.empty()) text += R"(,"dataset_id":)" + dump(request.dataset_id);
  if (!request.colour_dataset_id.empty()) text += R"(,"colour_dataset_id":)" + dump(request.colour_dataset_id);
  if (request.timestep_from_memory) text += R"(,"timestep_from_memory":true)";
  if (seq) text += R"(,"seq":)" + std::to_string(*seq);
  return text;
}

std::string json_of_limit(const LimitedBy& by) { return R"("limited_by":)" + dump(Json{{"cause", by.cause}}); }

std::string json_of_picture(const Manifest& manifest) {
  std::string text = fmt::format(R"("rays":[{},{}])", manifest.rays().width, manifest.rays().height);
  text.reserve(20 * manifest.ids.size());
  if (manifest.bits != kEveryBit) text += R"(,"bits":)" + std::to_string(manifest.bits);
  if (const auto& by = manifest.limited_by) text += ',' + json_of_limit(*by);
  append_list(text += R"(,"blocks":{"id":)", manifest.ids, IntegerPrinter());
  append_parts(text, "part", manifest.parts);
  append_list(text += R"(,"score":)", manifest.scores, ScorePrinter());
  append_list(text += R"(,"level":)", manifest.levels, IntegerPrinter());
  text += '}';
  return text;
}

std::string json_of_events(const std::vector<Event>& events) {
  std::string text = R"("events":[)";
  for (const Event& event : events) {
    if (text.back() != '[') text += ',';
    append_event(text, event);
  }
  text += ']';
  return text;
}

std::string json_after_start(const Manifest& manifest) {
  return json_of_request(manifest.request, manifest.seq) + ',' + json_of_picture(manifest) + ',' +
         json_of_events(manifest.events) + '}';
}

Manifest manifest_from_json(const Json& json) {
  const JsonField field(json, "manifest"), blocks = field["blocks"];
  Manifest manifest;
  manifest.request = request_from_json(field["request"].json());
  if (const auto shorthand = field.find("shorthand")) manifest.request.shorthand = dump(shorthand->json());
  if (const auto data = field.find("data")) manifest.request.data = data->text();
  if (const auto id = field.find("dataset_id")) manifest.request.dataset_id = id->text();
  manifest.request.timestep_from_memory = field.find("timestep_from_memory").has_value();
  if (const auto seq = field.find("seq")) manifest.seq = seq->integer(INT64_MIN, INT64_MAX);
  manifest.final = field["final"].boolean();
  if (const auto rays = field.find("rays"))
    manifest.fewer_rays = read_fewer_rays(*rays, manifest.request.view.pixels());
  if (const auto bits = field.find("bits")) manifest.bits = bits->integer(kFewestBits, kEveryBit - 1);
  if (const auto by = field.find("limited_by")) manifest.limited_by = {(*by)["cause"].text()};
  manifest.ids = read_numbers<BlockId>(blocks["id"], 0, UINT32_MAX);
  manifest.parts = read_parts(blocks.find("part"), manifest.ids.size());
  manifest.levels = read_numbers<Level>(blocks["level"], kMissing, kCoarsest);
  manifest.scores = read_numbers<float>(blocks["score"], 0, FLT_MAX);
  if (manifest.levels.size() != manifest.ids.size() || manifest.scores.size() != manifest.ids.size()) {
    blocks.refuse("must have a score and a level for each id");
  }
  for (const JsonField& event : field["events"].items()) manifest.events.push_back(read_event(event));
  return manifest;
}

std::string manifest_text_of(std::string_view png) {
  if (!png.starts_with(kPngSignature)) refuse_frame("it is not a PNG");
  constexpr size_t kChunkOverhead = 12;  // Its length, name and CRC.
  std::optional<std::string_view> manifest;
  for (png.remove_prefix(kPngSignature.size()); png.size() >= kChunkOverhead;) {
    size_t length = 0;
    for (const char byte : png.substr(0, 4)) length = length << 8 | static_cast<uint8_t>(byte);
    if (length > png.size() - kChunkOverhead) break;
    const std::string_view name = png.substr(4, 4);
    if (name == "maNF") manifest = png.substr(8, length);
    if (name == "IEND") {
      if (!manifest) refuse_frame("it has no manifest (image editors drop it)");
      return inflate_manifest(*manifest);
    }
    png.remove_prefix(length + kChunkOverhead);
  }
  refuse_frame("it is cut short");
}

Manifest manifest_of(std::string_view png) {
  return manifest_from_json(Json::parse(manifest_text_of(png), nullptr, false));
}

}  // namespace dlvr
