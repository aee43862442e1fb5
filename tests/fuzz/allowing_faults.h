#pragma once

#include <cstdint>
#include <span>

#include "common/base/fault.h"

namespace dlvr {

template <class Work>
void allowing_faults(Work work) {
  try {
    work();
  } catch (const Fault&) {  // NOLINT(bugprone-empty-catch): a refusal is a right answer.
  }
}

// Passes the input on as this message, if it is one.
template <class Message, class Work>
void with_message(std::span<const uint8_t> input, Work work) {
  Message message;
  if (message.ParseFromArray(input.data(), static_cast<int>(input.size()))) allowing_faults([&] { work(message); });
}

}  // namespace dlvr
