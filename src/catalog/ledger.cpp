#include "catalog/ledger.h"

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

Ledger::Ledger(const TimestepKey& key, const Geometry& geometry, int cluster_edge)
    : key_(key),
      geometry_(geometry),
      cluster_edge_(cluster_edge),
      fingerprints_(std::make_shared<std::vector<Fingerprint>>(geometry.block_count())),
      homes_(std::make_shared<std::vector<Homes>>(geometry.block_count())),
      page_revisions_(page_count(geometry.block_count())) {}

void Ledger::merge(uint32_t page_number, const std::string& bytes, Revision revision) {
  if (page_number >= page_revisions_.size()) throw damaged_record("a page beyond its timestep");
  if (revision <= page_revisions_[page_number]) return;
  const HomesPage page = HomesPage::decode(bytes, page_size(homes_->size(), page_number));
  const size_t first = size_t{page_number} * kPageBlocks;
  saved_count_ += std::ranges::count_if(page.homes, is_saved) -
                  std::ranges::count_if(std::span(*homes_).subspan(first, page.homes.size()), is_saved);
  if (overwrite(fingerprints_, first, page.fingerprints) && is_complete()) content_ = content_of(*fingerprints_);
  overwrite(homes_, first, page.homes);
  page_revisions_[page_number] = revision;
  revision_ = std::max(revision_, revision);
}

}  // namespace dlvr
