#include "holder/store/disk_watch.h"

#include <spdlog/spdlog.h>

namespace dlvr {
namespace {

constexpr Duration kTurn = std::chrono::seconds(1);
// Counted in turns, so that a pause of the whole process is not held against the disk.
constexpr int kTurnsToHang = 30, kMostTurnsStuck = 8 * kTurnsToHang;
constexpr double kLongestFilesIntervalSeconds = 60;

constexpr const char* kHidden =
    "another folder, such as that of a disk that was mounted late, hides this holder's blocks, so it takes no more. "
    "Stop it, unmount the disk, and move the files of data_dir onto it";

}  // namespace

DiskWatch::DiskWatch(Node& node, Store& store, std::function<void()> start_again)
    : node_(node), store_(store), start_again_(std::move(start_again)) {
  node.add_health_check([this] { return trouble(); });
  node.add_health_check([this] { return is_hidden_ ? kHidden : ""; });
  node.add_health_check([&store] { return store.refuses_writes() ? "the disk refused its latest write" : ""; });
  spawn(node.loop(), examine_forever());
  spawn(node.loop(), time_calls_forever());
}

std::string DiskWatch::trouble() const { return turns_stuck_ >= kTurnsToHang ? "the disk does not answer" : found_; }

void DiskWatch::announce() {
  if (std::exchange(announced_, trouble()) == trouble()) return;
  if (is_sound()) {
    spdlog::warn("the disk works again");
  } else {
    spdlog::error("out of service: {}", announced_);
  }
  node_.endpoint().set_in_service(is_sound());
}

Async<> DiskWatch::examine_forever() {
  const auto work = [this] { return examine(); };
  while (true) {
    co_await sleep_for(kTurn);
    found_ = co_await run_on(thread_, work);
    announce();
  }
}

// The count fades, so that a disk that answers now and then does not keep starting its grace period again.
Async<> DiskWatch::time_calls_forever() {
  for (uint64_t oldest = 0;;) {
    co_await sleep_for(kTurn);
    const uint64_t before = std::exchange(oldest, store_.disk().oldest_call());
    turns_stuck_ = oldest != 0 && oldest == before ? std::min(turns_stuck_ + 1, kMostTurnsStuck) : turns_stuck_ / 2;
    announce();
  }
}

std::string DiskWatch::examine() {
  try {
    const PathState path_state = store_.disk().path_state();
    if (path_state == PathState::gone) return "the data folder has gone";
    if (path_state == PathState::unmounted) return "the data folder's disk is no longer mounted";
    const bool is_replaced = path_state == PathState::replaced;
    if (!store_.folder().has_its_identity() || (is_replaced && store_.usage().block_bytes == 0)) {
      return start_again_when_quiet(is_replaced);
    }
    if (!is_hidden_.exchange(is_replaced) && is_replaced) spdlog::error("{}", kHidden);
    return examine_files();
  } catch (const std::system_error& error) {
    return is_shortage(error) ? found_ : "the data folder cannot be used: " + error.code().message();
  }
}

std::string DiskWatch::examine_files() {
  if (Clock::now() < files_due_ && store_.failed_reads() == failed_reads_) return {};
  files_due_ = {};
  store_.check_files();
  failed_reads_ = store_.failed_reads();
  const double interval_s = std::min(kLongestFilesIntervalSeconds, node_.config().policy.orphan_age_s / 2);
  files_due_ = Clock::now() + from_seconds(interval_s);
  return {};
}

// Waits until the folder has been left alone for a turn, since somebody may be in the middle of removing or filling it.
std::string DiskWatch::start_again_when_quiet(bool is_replaced) {
  const std::filesystem::path& dir = node_.config().data_dir;
  if (is_replaced) std::filesystem::create_directories(dir);
  const auto changed = std::filesystem::last_write_time(dir);
  if (std::exchange(last_change_, changed) == changed) {
    spdlog::warn("starting again, on the data folder as it is now");
    start_again_();
  }
  return is_replaced ? "another folder has taken the data folder's place" : "the data folder has been emptied";
}

}  // namespace dlvr
