#include "catalog/records/block_table.h"

#include <algorithm>
#include <span>

namespace dlvr {
namespace {

// Copies the whole vector first if anybody else holds it. False if nothing changed.
template <class T>
bool overwrite(std::shared_ptr<std::vector<T>>& whole, size_t offset, const std::vector<T>& part) {
  if (std::equal(part.begin(), part.end(), whole->begin() + offset)) return false;
  if (whole.use_count() > 1) whole = std::make_shared<std::vector<T>>(*whole);
  std::ranges::copy(part, whole->begin() + offset);
  return true;
}

}  // namespace

BlockTable::BlockTable(const TimestepKey& key, const Geometry& geometry, int cluster_edge)
    : key_(key),
      geometry_(geometry),
      cluster_edge_(cluster_edge),
      fingerprints_(std::make_shared<std::vector<Fingerprint>>(geometry.block_count())),
      replicas_(std::make_shared<std::vector<Replicas>>(geometry.block_count())),
      page_revisions_(page_count(geometry.block_count())) {}

void BlockTable::merge(uint32_t page_number, const std::string& bytes, Revision revision) {
  if (page_number >= page_revisions_.size()) throw damaged_record("a page beyond its timestep");
  if (revision <= page_revisions_[page_number]) return;
  const ReplicasPage page = ReplicasPage::decode(bytes, page_size(replicas_->size(), page_number));
  const size_t first = size_t{page_number} * kPageBlocks;
  saved_count_ += std::ranges::count_if(page.replicas, is_saved) -
                  std::ranges::count_if(std::span(*replicas_).subspan(first, page.replicas.size()), is_saved);
  if (overwrite(fingerprints_, first, page.fingerprints) && is_complete()) content_ = content_of(*fingerprints_);
  overwrite(replicas_, first, page.replicas);
  page_revisions_[page_number] = revision;
  revision_ = std::max(revision_, revision);
}

}  // namespace dlvr
