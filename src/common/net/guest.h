#pragma once

#include "common/net/framing.h"

namespace dlvr {

// What a peer without a certificate may send on one connection. It is a stranger until one of its calls has succeeded,
// which takes a grant, and till then it gets no more than is needed to show one. No I/O.
class Guest {
 public:
  static constexpr size_t kMostStrangerBytes = 256 << 10;  // In all, as bytes_held_for() counts.
  static constexpr size_t kMostBodyBytes = 512 << 10;      // The voxels are in the attachment.
  static constexpr size_t kMostUnsentBytes = 512 << 10;    // On one lane. A guest is only ever told how a call went.

  // The most memory that the packet can take once it is parsed, and is being served.
  static size_t bytes_held_for(const PacketHeader& header);

  // Before the rest of the packet is read. Throws a Fault, which should end the connection.
  void admit(const PacketHeader& header);

  void note_success() { is_stranger_ = false; }
  bool is_stranger() const { return is_stranger_; }

 private:
  bool is_stranger_ = true;
  size_t stranger_bytes_ = 0;
};

}  // namespace dlvr
