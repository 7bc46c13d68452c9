#include "base/crypto.h"

#include <openssl/evp.h>
#include <openssl/rand.h>
#include <openssl/sha.h>

#include <array>
#include <cstdlib>
#include <cstring>

namespace seqsplit {

Sha256::Sha256() : context_(EVP_MD_CTX_new(), EVP_MD_CTX_free) {
  // With EVP_sha256(), each initialization would look the algorithm up under a lock.
  static const EVP_MD* const kAlgorithm = EVP_MD_fetch(nullptr, "SHA256", nullptr);
  if (EVP_DigestInit_ex2(context_.get(), kAlgorithm, nullptr) != 1) std::abort();
}

Sha256& Sha256::Update(std::string_view bytes) {
  EVP_DigestUpdate(context_.get(), bytes.data(), bytes.size());
  return *this;
}

std::string Sha256::Finish() {
  std::string digest(SHA256_DIGEST_LENGTH, '\0');
  EVP_DigestFinal_ex(context_.get(), reinterpret_cast<unsigned char*>(digest.data()), nullptr);
  EVP_DigestInit_ex2(context_.get(), nullptr, nullptr);
  return digest;
}

std::string ComputeSha256(std::string_view bytes) { return Sha256().Update(bytes).Finish(); }

StreamCipher::StreamCipher(std::string key) : context_(EVP_CIPHER_CTX_new(), EVP_CIPHER_CTX_free) {
  key.resize(kKeySize);
  constexpr std::array<unsigned char, 16> kInitialCounter{};
  static const EVP_CIPHER* const kAlgorithm = EVP_CIPHER_fetch(nullptr, "AES-128-CTR", nullptr);
  if (EVP_EncryptInit_ex2(context_.get(), kAlgorithm,
                          reinterpret_cast<const unsigned char*>(key.data()),
                          kInitialCounter.data(), nullptr) != 1) {
    std::abort();
  }
}

void StreamCipher::ApplyKeystream(std::string& bytes) {
  auto* data = reinterpret_cast<unsigned char*>(bytes.data());
  int byte_count = 0;
  EVP_EncryptUpdate(context_.get(), data, &byte_count, data, static_cast<int>(bytes.size()));
}

std::string GenerateRandomBytes(size_t byte_count) {
  std::string bytes(byte_count, '\0');
  auto* data = reinterpret_cast<unsigned char*>(bytes.data());
  if (RAND_bytes(data, static_cast<int>(byte_count)) != 1) std::abort();
  return bytes;
}

uint64_t GenerateRandomNumber() {
  uint64_t number = 0;
  std::memcpy(&number, GenerateRandomBytes(sizeof(number)).data(), sizeof(number));
  return number;
}

}  // namespace seqsplit
