#include "gateway/cluster/context.h"

#include <fmt/format.h>

#include "catalog/records/ready_marks.h"
#include "catalog/records/recovering.h"
#include "catalog/records/scrub.h"
#include "common/http/from_memory.h"
#include "common/net/grant.h"
#include "common/protocol/convert.h"
#include "gateway/cluster/certificates.h"

namespace dlvr {
namespace {

constexpr Duration kGrantReuse = std::chrono::minutes(1), kHearingPatience = std::chrono::seconds(3);

Fault names_in_doubt() {
  return {FaultKind::conflict, "not_recovered",
          "the catalog is recovering, and has yet to hear which datasets were deleted or replaced: see `dlvr status`"};
}

}  // namespace

Context::Context(Node& node, asio::thread_pool& prompt_workers, asio::thread_pool& workers)
    : node(node),
      workers(workers),
      etcd(node.config().catalog.endpoints, CredentialFiles::of_catalog(node.config().keys_dir), node.link(),
           prompt_workers),
      catalog(node.loop(), etcd),
      members(node.loop(), catalog, node.config().catalog.endpoints,
              CredentialFiles::of_catalog(node.config().keys_dir), node.link()),
      room(node.loop(), node.config().catalog.endpoints, CredentialFiles::of_catalog(node.config().keys_dir),
           node.link()),
      certificate_expiry(own_certificate_expiry(node.config())),
      writer(node.loop(), catalog),
      roster(node, catalog),
      notes(
          node, catalog, roster, [this] { return directs(); },
          [this] { return has_reminded_catalog && catalog.is_up() && !catalog.directory().recovering; }) {
  node.metrics().gauge("dlvr_holders_ready", "Live holders whose speed is known, and that await no notes.", [this] {
    return std::ranges::count_if(roster.members(), [this](const auto& entry) {
      const auto& [id, member] = entry;
      return member.is_live() && member.link->load.speed() > 0 && !notes.is_filling_in(id);
    });
  });
  catalog.on_edition([this] {
    if (hears_deletions_until_ == Time::max()) begin_hearing_deletions();
    if (!catalog.directory().recovering) note_deletions_heard();
  });
  spawn(node.loop(), scrub_catalog(catalog, members, [this] { return directs(); }));
  spawn(node.loop(), keep_ready_marks(catalog, [this] { return directs(); }));
}

bool Context::directs() const {
  return catalog.is_up() && catalog.directory().director == node.config().name && !awaits_holders(catalog.directory());
}

Async<DatasetPtr> Context::find_dataset(std::string name) { return find_dataset(std::move(name), 0); }

Async<DatasetPtr> Context::find_dataset(std::string name, uint32_t timestep) {
  const auto found = catalog.directory().datasets.find(name);
  const bool is_known = found != catalog.directory().datasets.end() && timestep < found->second->description.timesteps;
  if (!is_known) std::ignore = co_await catalog.catch_up_unless_down();  // denial() sees if it is down.
  co_return known_dataset(name, timestep);
}

DatasetPtr Context::known_dataset(const std::string& name, uint32_t timestep) const {
  const auto found = catalog.directory().datasets.find(name);
  if (found == catalog.directory().datasets.end() || catalog.directory().hidden.contains(found->second->id))
    throw denial(no_such_dataset(name));
  if (is_in_doubt(*found->second)) throw names_in_doubt();
  if (const auto timesteps = found->second->description.timesteps; timestep >= timesteps) {
    throw denial({FaultKind::not_found, "no_such_timestep",
                  fmt::format(R"(the dataset "{}" has no timestep {}: its last is {})", name, timestep, timesteps - 1)},
                 found->second);
  }
  return found->second;
}

bool Context::is_in_doubt(const DatasetEntry& dataset) const {
  const Directory& directory = catalog.directory();
  return is_closed(directory, dataset) && are_names_in_doubt(directory);
}

bool Context::is_hearing_deletions() const {
  const Directory& directory = catalog.directory();
  return directory.recovering && !directory.is_lost && Clock::now() < hears_deletions_until_;
}

void Context::begin_hearing_deletions() {
  if (hears_deletions_until_ != Time::min()) hears_deletions_until_ = Clock::now() + kHearingPatience;
}

void Context::require_known_names() const {
  if (are_names_in_doubt(catalog.directory())) throw names_in_doubt();
}

void Context::require_ready_known(const DatasetEntry& dataset, bool needs_all) const {
  const Directory& directory = catalog.directory();
  if (!is_closed(directory, dataset)) return;
  const std::vector<uint32_t> ready = catalog.replica().ready_timesteps(dataset.id);
  const bool knows_all = !may_lack_timesteps(directory, dataset, ready.size());
  const bool knows_first = !directory.is_lost || (!ready.empty() && ready.front() == 0);
  if (needs_all ? knows_all : knows_first) return;
  throw Fault(
      FaultKind::conflict, "not_recovered",
      fmt::format("the catalog is recovering, and may lack timesteps of \"{}\": name those that you want, or see "
                  "`dlvr status`",
                  dataset.description.name));
}

Fault Context::denial(const Fault& absence, const DatasetPtr& dataset) const {
  if (dataset ? is_closed(catalog.directory(), *dataset) : catalog.directory().recovering.has_value()) {
    return {FaultKind::conflict, "not_recovered",
            fmt::format("{}, as far as the catalog knows. It is recovering: see `dlvr status`", absence.what())};
  }
  return catalog.is_up() ? absence : from_memory(absence);
}

Async<> Context::require_current() {
  const Freshness freshness = co_await catalog.catch_up_unless_down();
  if (freshness == Freshness::current) co_return;
  if (catalog.was_replaced()) throw Etcd::restored();
  throw Fault(FaultKind::unavailable, kFromMemory,
              "this gateway does not reach the catalog, so it cannot tell what has been saved lately");
}

Fault from_memory(const Fault& absence) {
  return {FaultKind::unavailable, kFromMemory,
          fmt::format("{}, as far as this gateway remembers. It does not reach the catalog", absence.what())};
}

int64_t unix_ms(Time time) {
  const auto date = std::chrono::system_clock::now() - (Clock::now() - time);
  return std::chrono::ceil<std::chrono::milliseconds>(date.time_since_epoch()).count();
}

Async<BlockTable> Context::block_table(DatasetPtr dataset, uint32_t timestep) {
  const TimestepKey key{dataset->id, timestep};
  const BlockTable* known = catalog.replica().find(key);
  if (known == nullptr || !known->is_complete()) co_await catalog.load(key);
  co_return catalog.replica().block_table(*dataset, timestep);
}

Async<BlockTree> Context::tree(DatasetPtr dataset, uint32_t timestep, FaultKind if_absent) {
  if (!dataset->description.refined) co_return dataset->description.geometry;
  const TimestepKey key{dataset->id, timestep};
  if (!catalog.replica().trees().contains(key)) {
    std::ignore = co_await catalog.catch_up_unless_down();  // denial() sees if it is down.
    co_await catalog.load(key);
  }
  const BlockTable table = catalog.replica().block_table(*dataset, timestep);
  if (table.has_tree()) co_return table.tree();
  if (!catalog.directory().find(dataset->id)) throw no_such_dataset(dataset->description.name);
  throw denial({if_absent, "no_tree",
                fmt::format(R"(timestep {} of "{}" has no tree yet, which `PUT .../timesteps/{}/leaves` gives it)",
                            timestep, dataset->description.name, timestep)},
               dataset);
}

std::string Context::grant(const TimestepKey& timestep, wire::StorageGrant::Right right,
                           std::optional<uint64_t> writer) {
  if (Clock::now() >= grants_expire_) {
    grants_.clear();
    grants_expire_ = Clock::now() + kGrantReuse;
  }
  std::string& grant = grants_[{timestep, right, writer}];
  if (!grant.empty()) return grant;
  wire::StorageGrant payload;
  *payload.mutable_of() = to_wire(timestep);
  payload.set_right(right);
  if (right == wire::StorageGrant::PUT) payload.set_tree(catalog.replica().digest_of(timestep));
  if (writer) payload.set_writer(*writer);
  return grant = sign_grant(node.endpoint().credentials(), payload, kGrantLifetime + kGrantReuse);
}

void require_block(const BlockTree& tree, BlockId block) {
  if (block >= tree.leaf_count()) {
    throw Fault(
        FaultKind::not_found, "no_such_block",
        fmt::format("block: this {} has 0 to {}", tree.is_uniform() ? "dataset" : "timestep", tree.leaf_count() - 1));
  }
}

Duration transfer_time(uint64_t bytes) {
  constexpr double kSlowestBytesPerSecond = 250e3;
  return std::chrono::seconds(30) + from_seconds(static_cast<double>(bytes) / kSlowestBytesPerSecond);
}

}  // namespace dlvr
