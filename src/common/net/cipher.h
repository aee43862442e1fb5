// Hides bytes from whoever lacks the secret, with AES-256 in counter mode. It does not notice changes: sign them first.
#pragma once

#include <string>

namespace dlvr {

// `secret` must be random and long. Gives a random counter block, and then the hidden bytes.
std::string encipher(const std::string& secret, const std::string& plain);
// With another secret, or other bytes, it gives garbage.
std::string decipher(const std::string& secret, const std::string& hidden);

}  // namespace dlvr
