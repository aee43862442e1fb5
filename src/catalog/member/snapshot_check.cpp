#include "catalog/member/snapshot_check.h"

#include <boost/endian/conversion.hpp>
#include <google/protobuf/unknown_field_set.h>

#include <cstring>
#include <fstream>
#include <functional>
#include <set>

#include "catalog/records/checksum.h"
#include "catalog/records/keys.h"
#include "common/base/fault.h"

namespace dlvr {
namespace {

constexpr uint16_t kBranchPage = 1, kLeafPage = 2;
constexpr size_t kRevisionBytes = 17;  // The key of a deletion is one longer.

struct PageHead {
  uint64_t id;
  uint16_t kind, count;
  uint32_t more_pages;
};
struct Meta {
  PageHead head;
  uint32_t magic, version, page_bytes, flags;
  uint64_t root, sequence, free_list, pages, transaction;
};
// An element's `start` counts from the element itself.
struct Branch {
  uint32_t start, key_bytes;
  uint64_t page;
};
struct Leaf {
  uint32_t flags, start, key_bytes, value_bytes;
};
// With no root, its only page follows.
struct Bucket {
  uint64_t root, sequence;
};

void require_sound(bool is_sound) {
  if (!is_sound) throw Fault(FaultKind::unavailable, "bad_record", "its copy of the catalog is damaged");
}

std::string_view part_of(std::string_view bytes, size_t start, size_t size) {
  require_sound(start + size <= bytes.size());
  return bytes.substr(start, size);
}

template <class T>
T read_at(std::string_view bytes, size_t start = 0) {
  T value{};
  const std::string_view part = part_of(bytes, start, sizeof value);
  std::memcpy(&value, part.data(), part.size());
  return value;
}

class Database {
 public:
  using Visit = std::function<void(std::string_view key, std::string_view value)>;

  explicit Database(const std::filesystem::path& file)
      : file_(file, std::ios::binary),
        size_(std::filesystem::file_size(file)),
        meta_(read_at<Meta>(read(0, sizeof(Meta)))) {
    const auto second = read_at<Meta>(read(meta_.page_bytes, sizeof(Meta)));  // Transactions write the two in turn.
    if (second.transaction > meta_.transaction) meta_ = second;
  }

  // In the order of their keys.
  void visit_bucket(std::string_view name, const Visit& visit) {
    std::string found;
    visit_tree(read_page(meta_.root), [&](std::string_view key, std::string_view value) {
      if (key == name) found = value;
    });
    const auto bucket = read_at<Bucket>(found);
    visit_tree(bucket.root == 0 ? found.substr(sizeof bucket) : read_page(bucket.root), visit);
  }

 private:
  std::string read(uint64_t start, uint64_t size) {
    require_sound(start <= size_ && size <= size_ - start);
    std::string bytes(size, '\0');
    require_sound(file_.seekg(static_cast<std::streamoff>(start)).read(bytes.data(), std::ssize(bytes)).good());
    return bytes;
  }

  std::string read_page(uint64_t id) {
    const auto head = read_at<PageHead>(read(id * meta_.page_bytes, sizeof(PageHead)));
    require_sound(head.id == id && pages_read_.insert(id).second);
    return read(id * meta_.page_bytes, (uint64_t{head.more_pages} + 1) * meta_.page_bytes);
  }

  void visit_tree(std::string page, const Visit& visit) {
    for (std::vector<uint64_t> later;; later.pop_back()) {
      const auto head = read_at<PageHead>(page);
      require_sound(head.kind == kLeafPage || head.kind == kBranchPage);
      const auto place = std::ssize(later);
      for (size_t n = 0; n < head.count; ++n) {
        const size_t at = sizeof head + n * sizeof(Leaf);
        const auto branch = read_at<Branch>(page, at);
        const auto leaf = read_at<Leaf>(page, at);
        // The first key follows the last element, which vouches for their count.
        require_sound(n > 0 || (head.kind == kLeafPage ? leaf.start : branch.start) == head.count * sizeof(Leaf));
        if (head.kind == kBranchPage) {
          later.insert(later.begin() + place, branch.page);
        } else {
          visit(part_of(page, at + leaf.start, leaf.key_bytes),
                part_of(page, at + leaf.start + leaf.key_bytes, leaf.value_bytes));
        }
      }
      if (later.empty()) return;
      page = read_page(later.back());
    }
  }

  std::ifstream file_;
  const uint64_t size_;
  Meta meta_;
  std::set<uint64_t> pages_read_;
};

// etcd's mvccpb.KeyValue.
struct Record {
  explicit Record(std::string_view bytes) {
    using google::protobuf::UnknownField;
    google::protobuf::UnknownFieldSet fields;
    require_sound(fields.ParseFromArray(bytes.data(), static_cast<int>(bytes.size())));
    for (int n = 0, last = 0; n < fields.field_count(); last = fields.field(n++).number()) {
      const UnknownField& field = fields.field(n);
      const bool is_text = field.number() == kKey || field.number() == kValue;
      require_sound(last < field.number() && field.number() <= kLastField &&
                    field.type() == (is_text ? UnknownField::TYPE_LENGTH_DELIMITED : UnknownField::TYPE_VARINT));
      if (is_text) (field.number() == kKey ? key : value) = field.length_delimited();
      if (field.number() == kRevision) revision = field.varint();
    }
  }

  static constexpr int kKey = 1, kRevision = 3, kValue = 5, kLastField = 6;
  std::string key, value;
  uint64_t revision = 0;
};

}  // namespace

SnapshotContents check_snapshot(const std::filesystem::path& file) {
  std::map<std::string, int64_t> current;
  std::set<std::string> unchecked;
  uint64_t newest = 0;
  Database(file).visit_bucket("key", [&](std::string_view revision, std::string_view bytes) {
    const Record record(bytes);
    newest = boost::endian::big_to_native(read_at<uint64_t>(revision));
    current.erase(record.key);
    unchecked.erase(record.key);
    if (revision.size() > kRevisionBytes) return;
    const Integrity integrity = integrity_of(record.key, record.value);
    require_sound(integrity != Integrity::damaged && record.revision == newest);
    if (record.key.starts_with(keys::kAll)) current.emplace(record.key, newest);
    if (integrity == Integrity::unchecked) unchecked.insert(record.key);
  });
  return {static_cast<int64_t>(newest), std::move(current), unchecked.size()};
}

std::optional<EtcdVersion> catalog_version_in(const std::filesystem::path& file) {
  std::optional<EtcdVersion> version;
  try {
    Database(file).visit_bucket("cluster", [&](std::string_view key, std::string_view value) {
      if (key == "clusterVersion") version = EtcdVersion::find_in(value);
    });
  } catch (const std::runtime_error&) {
    return std::nullopt;  // Whether it is of any use is for etcd to say.
  }
  return version;
}

}  // namespace dlvr
