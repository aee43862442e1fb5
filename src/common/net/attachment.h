#pragma once

#include <cstddef>
#include <memory>
#include <ranges>
#include <span>
#include <utility>

namespace dlvr {

// Immutable raw bytes that travel beside a message. Copies share them, across threads too. One that came over a
// connection is aligned to 16 bytes.
class Attachment {
 public:
  Attachment() = default;

  // `owner` keeps `bytes` alive.
  Attachment(std::shared_ptr<const void> owner, std::span<const std::byte> bytes)
      : owner_(std::move(owner)), bytes_(bytes) {}

  // Takes over a std::string or a std::vector.
  template <std::ranges::contiguous_range Container>
  static Attachment of(Container container) {
    const auto owner = std::make_shared<const Container>(std::move(container));
    return {owner, std::as_bytes(std::span(*owner))};
  }

  std::span<const std::byte> bytes() const { return bytes_; }
  size_t size() const { return bytes_.size(); }
  bool empty() const { return bytes_.empty(); }

  // The range must lie inside.
  Attachment slice(size_t offset, size_t size) const { return {owner_, bytes_.subspan(offset, size)}; }

 private:
  std::shared_ptr<const void> owner_;
  std::span<const std::byte> bytes_;
};

}  // namespace dlvr
