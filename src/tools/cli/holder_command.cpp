#include <malloc.h>

#include "common/base/priority.h"
#include "common/node/process.h"
#include "holder/drawing/departure.h"
#include "holder/drawing/draw_service.h"
#include "holder/drawing/region_announcer.h"
#include "holder/owner/limit_enforcer.h"
#include "holder/reducing/derive_service.h"
#include "holder/reducing/peer_tiles.h"
#include "holder/reducing/reduce_service.h"
#include "holder/store/file_system.h"
#include "holder/store/joiner.h"
#include "holder/store/resting.h"
#include "holder/store/service.h"
#include "tools/cli/command.h"

namespace dlvr {
namespace {

// A fresh page can cost more than drawing from it, so freed memory is kept for a while, where any thread can reuse it.
void keep_freed_memory() {
  mallopt(M_ARENA_MAX, 1);
  mallopt(M_MMAP_THRESHOLD, 4 << 20);
  mallopt(M_TRIM_THRESHOLD, 6 << 20);
}

[[noreturn]] void run_holder(const std::filesystem::path& config_file) {
  exit_at_sigterm();
  keep_freed_memory();
  LimitEnforcer enforcer(config_file, join_while_resting);
  if (is_short_of_memory(enforcer.config())) mallopt(M_MMAP_THRESHOLD, 512 << 10);
  Node node(enforcer.config());
  enforcer.follow_changes();
  Store store({node.config().data_dir, static_cast<uint64_t>(node.config().holder.disk_mb) << 20,
               std::filesystem::path(config_file).replace_extension(".mounts")});
  if (!node.config().holder.trusts_cache) require_direct_reads(node.config().data_dir);
  DrawService drawing(node, store);
  RegionAnnouncer announcer(node, store);
  Departure departure(node, [&] { return drawing.load(); });
  const StorageService storage(node, store, [&] { drawing.give_way(); }, [&] { enforcer.start_again(); });
  DeriveService deriving(
      node, store, storage.room_to_derive(), [&] { drawing.give_way(); }, [&] { return drawing.cores(); });
  const auto after_all_frames = [&] {
    drawing.shared_cores().give_way();
    drawing.give_way();
  };
  TileServer tiles(node, store, storage, [&] { drawing.give_way(); });
  ReduceService reducing(node, store, after_all_frames, [&] { return drawing.cores(); });
  Joiner joiner(
      node, storage.folder_note(), [&] { return drawing.load().usual_speed; },
      std::filesystem::path(config_file).replace_extension(".gateways"));
  take_short_turns();
  node.run();
}

const Command kHolder(Topic::nodes, [](CLI::App& program) {
  const auto config_file = std::make_shared<std::filesystem::path>();
  CLI::App* command = program.add_subcommand("holder", "Run a holder, which keeps blocks and draws them");
  command->add_option("--config", *config_file, "The node's TOML file")->required();
  command->callback([=] { run_holder(*config_file); });
});

}  // namespace
}  // namespace dlvr
