#include "gateway/api/recovery_routes.h"

#include "common/protocol/dataset_json.h"
#include "common/protocol/recovery_report.h"

namespace dlvr {
namespace {

constexpr size_t kMostHolders = UINT16_MAX;

bool flag(const JsonField& body, std::string_view key) {
  const std::optional<JsonField> field = body.find(key);
  return field && field->boolean();
}

std::set<std::string> names(const JsonField& body, std::string_view key) {
  std::set<std::string> all;
  const std::optional<JsonField> field = body.find(key);
  if (!field) return all;
  for (const JsonField& name : field->items(0, kMostHolders)) {
    validate_name(name.text());
    all.insert(name.text());
  }
  return all;
}

RecoveryChoices parse_choices(std::string_view text) {
  if (text.empty()) return {};
  const Json json = parse_json(text, "the choices");
  const JsonField body(json);
  body.allow_only({"prefer", "describe"});
  RecoveryChoices choices;
  if (const std::optional<JsonField> holder = body.find("prefer")) choices.preferred = holder->text();
  if (const std::optional<JsonField> field = body.find("describe")) {
    const JsonField& given = *field;
    given.allow_only({"id", "name", "origin", "spacing"});
    choices.description = {dataset_id_from_json(given["id"]), given["name"].text(), given["origin"].vec3(),
                           given["spacing"].vec3()};
  }
  return choices;
}

}  // namespace

Async<Answer> get_recovery(Call& call) {
  const auto write = [report = call.api.data.recovery()] { return json_answer(Json(report)); };
  co_return co_await call.off_loop(write);
}

Async<Answer> start_recovery(Call& call) {
  const auto parse = [&] { return parse_choices(call.body); };
  RecoveryChoices choices = co_await call.off_loop(parse);
  call.api.data.start_recovery(call.permit, std::move(choices));
  co_return co_await get_recovery(call);
}

Async<Answer> list_site(Call& call) {
  const auto parse = [&] {
    const Json json = parse_json(call.body, "the list");
    const JsonField body(json);
    body.allow_only({"holders", "adopt", "went_back"});
    return SiteList{names(body, "holders"), names(body, "adopt"), flag(body, "went_back")};
  };
  SiteList site = co_await call.off_loop(parse);
  co_await call.api.data.take_site_list(std::move(site), call.permit);
  co_return json_answer({{"status", "ok"}});
}

Async<Answer> write_off_holders(Call& call) {
  const auto parse = [&] {
    const Json json = parse_json(call.body, "the write-off");
    const JsonField body(json);
    body.allow_only({"holders", "power_cut", "accept_loss"});
    std::vector<std::string> holders;
    for (const JsonField& name : body["holders"].items()) holders.push_back(name.text());
    return std::pair(holders, flag(body, "power_cut") || flag(body, "accept_loss"));
  };
  const auto asked = co_await call.off_loop(parse);
  co_await call.api.data.write_off_holders(asked.first, asked.second, call.permit);
  co_return json_answer({{"status", "ok"}});
}

}  // namespace dlvr
