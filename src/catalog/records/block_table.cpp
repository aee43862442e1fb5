#include "catalog/records/block_table.h"

#include <algorithm>

namespace dlvr {
namespace {

// Copies it first if anybody else holds it.
template <class T>
T& own(std::shared_ptr<T>& shared) {
  if (shared.use_count() > 1) shared = std::make_shared<T>(*shared);
  return *shared;
}

// False if nothing changed.
template <class T>
bool overwrite(std::shared_ptr<Paged<T>>& whole, uint32_t page_number, const std::vector<T>& page) {
  if (std::ranges::equal(page, whole->page(page_number))) return false;
  own(whole).set_page(page_number, page);
  return true;
}

bool is_hash(const VoxelHash& hash) { return hash != kNoVoxelHash; }

Replicas filled(Replicas replicas) {
  std::ranges::replace(replicas, kNoHolder, replicas[0]);
  return replicas;
}

}  // namespace

BlockTable::BlockTable(const TimestepKey& key, const PackedTree& tree, int cluster_edge)
    : key_(key),
      tree_(tree),
      cluster_edge_(cluster_edge),
      fingerprints_(std::make_shared<Paged<Fingerprint>>(tree.leaf_count())),
      replicas_(std::make_shared<Paged<Replicas>>(tree.leaf_count())),
      hashes_(std::make_shared<Paged<VoxelHash>>(tree.leaf_count())) {}

BlockTable BlockTable::without_tree(const TimestepKey& key, const Geometry& geometry) {
  BlockTable table(key, geometry, 1);
  table.has_tree_ = false;
  return table;
}

std::shared_ptr<const std::vector<Replicas>> BlockTable::shared_replicas() const {
  if (without_vacancies_) return without_vacancies_;
  return {replicas_, &replicas_->whole()};
}

bool BlockTable::has_seams(Margins margins) const {
  SeamSums all;
  for (const auto& [number, seams] : *page_seams_) all += seams;
  return shows_seams(tree(), all, margins);
}

std::vector<uint32_t> BlockTable::unsummed_pages() const {
  std::vector<uint32_t> pages;
  for (const auto& [number, seams] : *page_seams_) {
    if (is_complete() && seams.blocks < page_size(replicas_->size(), number)) pages.push_back(number);
  }
  return pages;
}

bool BlockTable::continues(const BlockTable& earlier) const {
  const auto is_kept = [&](BlockId block) {
    return is_saved(replicas()[block]) && fingerprints()[block] == earlier.fingerprints()[block];
  };
  return std::ranges::includes(std::views::keys(*page_revisions_), std::views::keys(*earlier.page_revisions_)) &&
         (fingerprints_ == earlier.fingerprints_ || std::ranges::all_of(earlier.saved_blocks(), is_kept));
}

void BlockTable::merge(uint32_t page_number, const std::string& bytes, Revision revision) {
  if (page_number >= page_count(replicas_->size())) throw damaged_record("a page beyond its timestep");
  const auto known = page_revisions_->find(page_number);
  if (known != page_revisions_->end() && revision <= known->second) return;
  ReplicasPage page = ReplicasPage::decode(bytes, page_size(replicas_->size(), page_number));
  saved_count_ +=
      std::ranges::count_if(page.replicas, is_saved) - std::ranges::count_if(replicas_->page(page_number), is_saved);
  vacant_count_ += std::ranges::count_if(page.replicas, has_vacancy) -
                   std::ranges::count_if(replicas_->page(page_number), has_vacancy);
  if (overwrite(fingerprints_, page_number, page.fingerprints) && saved_count_ == replicas_->size()) {
    content_ = content_of(fingerprints_->whole());
  }
  overwrite(replicas_, page_number, page.replicas);
  if (!hashes_->page(page_number).empty()) page.hashes.resize(page.replicas.size());
  hashed_count_ +=
      std::ranges::count_if(page.hashes, is_hash) - std::ranges::count_if(hashes_->page(page_number), is_hash);
  overwrite(hashes_, page_number, page.hashes);
  if (!page.unproven.empty() || !unproven_->empty()) {
    std::set<BlockId>& unproven = own(unproven_);
    const BlockId first = page_number * kPageBlocks;
    unproven.erase(unproven.lower_bound(first), unproven.lower_bound(first + kPageBlocks));
    for (const uint32_t slot : page.unproven) unproven.insert(first + slot);
  }
  if (!is_complete() || !has_vacancies()) {
    without_vacancies_.reset();
  } else if (without_vacancies_) {
    std::ranges::transform(page.replicas, &own(without_vacancies_)[size_t{page_number} * kPageBlocks], filled);
  } else {
    without_vacancies_ = std::make_shared<std::vector<Replicas>>(replicas_->size());
    std::ranges::transform(replicas_->whole(), without_vacancies_->begin(), filled);
  }
  own(page_seams_)[page_number] = page.seams;
  own(page_revisions_)[page_number] = revision;
  revision_ = std::max(revision_, revision);
}

}  // namespace dlvr
