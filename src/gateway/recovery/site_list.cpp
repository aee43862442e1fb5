#include "gateway/recovery/site_list.h"

#include <fmt/format.h>
#include <fmt/ranges.h>
#include <google/protobuf/util/message_differencer.h>

#include "catalog/records/keys.h"
#include "catalog/records/recovering.h"
#include "common/protocol/convert.h"
#include "gateway/access/timely_edit.h"
#include "gateway/recovery/missing_holders.h"

namespace dlvr {
namespace {

void put_if_changed(const Directory& directory, const record::WriteOffs& write_offs, Txn& txn) {
  if (!google::protobuf::util::MessageDifferencer::Equals(write_offs, directory.write_offs))
    txn.puts.push_back({keys::kWriteOffs, write_offs.SerializeAsString()});
}

void plan_letting_in(const Directory& directory, const std::set<std::string>& listed, Txn& txn) {
  record::WriteOffs write_offs = directory.write_offs;
  for (const auto& [name, holder] : directory.holders) {
    if (!listed.contains(name) || !is_kept_out(directory, holder.id())) continue;
    record::WriteOffs::WriteOff& write_off = write_offs.mutable_holders()->at(holder.id());
    write_off.set_is_kept_out(false);
    if (awaits_holders(directory)) write_off.set_generation(~directory.generation);
  }
  put_if_changed(directory, write_offs, txn);
}

void plan_keeping_out(const Directory& directory, const std::set<std::string>& listed, Txn& txn) {
  record::WriteOffs write_offs = directory.write_offs;
  for (const auto& [name, holder] : directory.holders) {
    if (listed.contains(name) || holder.revoked()) continue;
    record::WriteOffs::WriteOff& write_off = (*write_offs.mutable_holders())[holder.id()];
    write_off.set_is_kept_out(true);
    write_off.set_generation(directory.generation);
  }
  put_if_changed(directory, write_offs, txn);
}

// Such a record has no group and no address until its holder joins.
void plan_recording(const Directory& directory, const std::set<std::string>& listed, Txn& txn) {
  for (const std::string& name : listed) {
    if (directory.holders.contains(name) || txn.puts.size() == kMaxTxnOperations / 2) continue;
    record::Holder holder;
    holder.set_id(directory.holders.size() + txn.puts.size());
    require_wire(holder.id() < UINT16_MAX, "number of holders");
    txn.puts.push_back({keys::kHolders + name, holder.SerializeAsString()});
  }
}

Async<> adopt(Catalog& catalog, const std::set<std::string>& names, const Permit& permit) {
  std::set<std::string> left = names;
  const std::function plan = [&](const Directory& directory, Txn& txn) {
    permit.require();
    std::erase_if(left, [&](const std::string& name) { return directory.adopted.contains(name); });
    for (const std::string& name : left) {
      if (txn.puts.size() < kMaxTxnOperations / 2) txn.puts.push_back({keys::kAdopted + name});
    }
  };
  while (!left.empty()) co_await catalog.edit(plan);
}

}  // namespace

Async<> take_site_list(Context& context, SiteList site, Permit permit) {
  co_await adopt(context.catalog, site.adopted, permit);
  co_await record_forgotten_holders(context, permit);
  const std::function declare = [&](const Directory& directory, Txn& txn) {
    permit.require();
    if (directory.is_unadopted && !site.adopted.empty()) txn.deletes.push_back({keys::kUnadopted});
    // An empty holder looks the same to a lost catalog's successor as to a new cluster, but the others may have data.
    const auto is_known = [&](const std::string& name) { return directory.holders.contains(name); };
    const bool may_be_emptied = was_never_used(directory) && !std::ranges::all_of(site.holders, is_known);
    if ((site.went_back || may_be_emptied) && !awaits_holders(directory)) plan_loss(txn);
  };
  co_await edit_in_time(context.catalog, declare);
  if (site.holders.empty()) co_return;
  const std::function plan = [&](const Directory& directory, Txn& txn) {
    permit.require();
    plan_letting_in(directory, site.holders, txn);
    if (directory.holder_list && *directory.holder_list != site.holders)
      txn.puts.push_back({keys::kHolderList, fmt::format("{}\n", fmt::join(site.holders, "\n"))});
  };
  co_await edit_in_time(context.catalog, plan);
  co_await follow_site_list(context.catalog, permit);
}

Async<> follow_site_list(Catalog& catalog, const Permit& permit) {
  bool has_more = awaits_holders(catalog.directory());
  const std::function plan = [&](const Directory& directory, Txn& txn) {
    permit.require();
    if (awaits_holders(directory) && !directory.holder_list->empty()) {
      plan_recording(directory, *directory.holder_list, txn);
      plan_keeping_out(directory, *directory.holder_list, txn);
    }
    has_more = !txn.puts.empty();
  };
  while (has_more) co_await catalog.edit(plan);
}

Async<> adopt_if_shared(Catalog& catalog, const HolderSurvey& survey) {
  const std::function plan = [&](const Directory& directory, Txn& txn) {
    const auto is_shared = [&](const auto& found) {
      return directory.find(found.first) || directory.deleted.contains(found.first);
    };
    if (std::ranges::any_of(survey.datasets, is_shared)) txn.deletes.push_back({keys::kUnadopted});
  };
  if (catalog.directory().is_unadopted) co_await catalog.edit(plan);
}

std::string adoption_remark(const Context& context) {
  if (context.catalog.directory().is_unadopted) {
    return "nothing shows that the backup is this cluster's. If it is, run `dlvr recover --adopt`, and otherwise "
           "restore the right one";
  }
  const std::vector<std::string> holders = context.roster.unadopted();
  if (holders.empty()) return "";
  return fmt::format(
      "nothing shows that some holders' folders are this cluster's. If they are, run "
      "`dlvr recover --adopt {}`",
      fmt::join(holders, ","));
}

void warn_of_holders_kept_out(const Directory& directory, RecoveryReport& report) {
  std::vector<std::string> names;
  for (const auto& [name, holder] : directory.holders) {
    if (is_kept_out(directory, holder.id()) && !holder.revoked() && !holder.drained()) names.push_back(name);
  }
  if (names.empty()) return;
  report.warnings.push_back(
      fmt::format("these holders were not on the list, so they are kept out, with their blocks: {0}. Let them in with "
                  "`dlvr recover --hosts hosts.txt --also {0}`, or shut each out for good with `dlvr keys revoke`",
                  fmt::join(names, ",")));
}

}  // namespace dlvr
