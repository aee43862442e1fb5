// For tests: a disk in memory that does the worst that POSIX allows.
#pragma once

#include <algorithm>
#include <map>
#include <random>
#include <set>
#include <system_error>
#include <utility>

#include "holder/store/disk.h"

namespace dlvr {

struct PowerCut {};

// Not thread-safe.
class FaultyDisk final : public Disk {
 public:
  static constexpr size_t kSectorBytes = 512;
  using Bytes = std::vector<std::byte>;

  struct Inode {
    Bytes seen, durable;
    std::set<size_t> dirty_sectors;
    bool is_damaged_on_device = false;  // Direct reads give a wrong last byte, and the page cache the right one.
  };
  using Names = std::map<std::string, std::shared_ptr<Inode>>;

  explicit FaultyDisk(uint64_t seed = 1) : random_(seed) {}

  Names names;
  int files_opened = 0;
  uint64_t reported_free_bytes = uint64_t{1} << 40;

  // After this many more calls that change the disk, one fails with `error`. With no error, power is cut for good.
  void fail_after(int calls, int error = 0) { std::tie(calls_left_, error_) = std::pair(calls, error); }
  void stop_failing() { calls_left_ = -1; }

  // The next `count` reads fail with `error`. With no error they succeed, but give a wrong last byte.
  void fail_reads(int count, int error) { std::tie(bad_reads_, read_error_) = std::pair(count, error); }

  // Each unsynced sector and each unsynced change of a name survives or not, by itself.
  void restart_after_power_cut() {
    stop_failing();
    for (const auto& [name, inode] : durable_names_) {
      if (!names.contains(name) && coin()) names[name] = inode;
    }
    std::erase_if(names, [&](const auto& entry) { return !durable_names_.contains(entry.first) && coin(); });
    durable_names_ = names;
    for (const auto& [name, inode] : names) {
      if (coin()) inode->durable.resize(inode->seen.size());
      std::erase_if(inode->dirty_sectors, [&](size_t) { return coin(); });
      write_back(*inode);
      inode->seen = inode->durable;
    }
  }

  std::unique_ptr<File> open(const std::string& name, OpenMode mode) override {
    ++files_opened;
    if (mode == OpenMode::create) {
      step();
      names[name] = std::make_shared<Inode>();
    }
    if (!names.contains(name)) throw std::system_error(ENOENT, std::generic_category());
    return std::make_unique<Handle>(*this, names[name], mode);
  }

  std::vector<std::string> list() override {
    std::vector<std::string> list;
    for (const auto& [name, inode] : names) list.push_back(name);
    return list;
  }

  void rename(const std::string& from, const std::string& to) override {
    step();
    names[to] = names.extract(from).mapped();
  }

  void remove(const std::string& name) override {
    step();
    names.erase(name);
  }

  void sync_names() override {
    step();
    durable_names_ = names;
  }

  uint64_t free_bytes() override { return reported_free_bytes; }
  PathState path_state() override { return PathState::in_place; }
  uint64_t oldest_call() const override { return 0; }

 private:
  class Handle final : public File {
   public:
    Handle(FaultyDisk& disk, std::shared_ptr<Inode> inode, OpenMode mode)
        : disk_(disk), inode_(std::move(inode)), mode_(mode) {}

    bool read(uint64_t offset, std::span<std::byte> bytes) override {
      if (offset + bytes.size() > inode_->seen.size()) return false;
      std::copy_n(inode_->seen.begin() + offset, bytes.size(), bytes.begin());
      if (inode_->is_damaged_on_device && mode_ == OpenMode::read_direct && !bytes.empty())
        bytes.back() = ~bytes.back();
      if (disk_.bad_reads_ == 0 || bytes.empty()) return true;
      --disk_.bad_reads_;
      if (disk_.read_error_ != 0) throw std::system_error(disk_.read_error_, std::generic_category());
      bytes.back() = ~bytes.back();
      return true;
    }

    // A failure leaves half of it written.
    void write(uint64_t offset, std::span<const std::byte> bytes) override {
      change(offset, bytes.first(bytes.size() / 2));
      disk_.step();
      change(offset, bytes);
    }

    uint64_t size() override { return inode_->seen.size(); }

    void punch_hole(uint64_t offset, uint64_t size) override {
      disk_.step();
      change(offset, Bytes(std::min<uint64_t>(size, inode_->seen.size() - std::min(offset, inode_->seen.size()))));
    }

    // As on Linux, a failure marks the pages clean: they can still be read, but will never be written.
    void sync() override {
      try {
        disk_.step();
      } catch (const std::system_error&) {
        inode_->dirty_sectors.clear();
        throw;
      }
      inode_->durable.resize(inode_->seen.size());
      write_back(*inode_);
    }

   private:
    void change(uint64_t offset, std::span<const std::byte> bytes) {
      if (bytes.empty()) return;
      inode_->seen.resize(std::max(inode_->seen.size(), offset + bytes.size()));
      std::ranges::copy(bytes, inode_->seen.begin() + offset);
      for (size_t sector = offset / kSectorBytes; sector * kSectorBytes < offset + bytes.size(); ++sector) {
        inode_->dirty_sectors.insert(sector);
      }
    }

    FaultyDisk& disk_;
    std::shared_ptr<Inode> inode_;
    OpenMode mode_;
  };

  static void write_back(Inode& inode) {
    for (const size_t sector : std::exchange(inode.dirty_sectors, {})) {
      const size_t end = std::min((sector + 1) * kSectorBytes, inode.durable.size());
      for (size_t n = sector * kSectorBytes; n < end; ++n) inode.durable[n] = inode.seen[n];
    }
  }

  void step() {
    if (calls_left_ == 0 && error_ == 0) throw PowerCut();
    if (calls_left_ < 0) return;
    if (--calls_left_ < 0) throw std::system_error(error_, std::generic_category());
  }

  bool coin() { return random_() % 2 == 0; }

  Names durable_names_;
  std::mt19937_64 random_;
  int calls_left_ = -1, error_ = 0;
  int bad_reads_ = 0, read_error_ = 0;
};

}  // namespace dlvr
