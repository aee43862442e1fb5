#include "common/net/cipher.h"

#include <openssl/rand.h>
#include <openssl/sha.h>

#include <array>

#include "common/net/openssl.h"

namespace dlvr {
namespace {

using namespace openssl;

constexpr size_t kCounterBytes = 16;

unsigned char* raw(std::string& text) { return reinterpret_cast<unsigned char*>(text.data()); }

// It is its own inverse.
std::string apply_key_stream(std::string secret, std::string counter, std::string text) {
  std::array<unsigned char, SHA256_DIGEST_LENGTH> key{};
  SHA256(raw(secret), secret.size(), key.data());
  const Owned<EVP_CIPHER_CTX, EVP_CIPHER_CTX_free> cipher(EVP_CIPHER_CTX_new());
  int size = 0;
  require(EVP_EncryptInit_ex(cipher.get(), EVP_aes_256_ctr(), nullptr, key.data(), raw(counter)) == 1 &&
              EVP_EncryptUpdate(cipher.get(), raw(text), &size, raw(text), static_cast<int>(text.size())) == 1,
          "enciphering");
  return text;
}

}  // namespace

std::string encipher(const std::string& secret, const std::string& plain) {
  std::string counter(kCounterBytes, '\0');
  require(RAND_bytes(raw(counter), kCounterBytes) == 1, "making a counter block");
  return counter + apply_key_stream(secret, counter, plain);
}

std::string decipher(const std::string& secret, const std::string& hidden) {
  if (hidden.size() <= kCounterBytes) return {};
  return apply_key_stream(secret, hidden.substr(0, kCounterBytes), hidden.substr(kCounterBytes));
}

}  // namespace dlvr
