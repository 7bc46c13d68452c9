#include "base/crypto.h"

#include <openssl/evp.h>
#include <openssl/rand.h>
#include <openssl/sha.h>

#include <cstdlib>
#include <cstring>

namespace seqsplit {

Sha256::Sha256() : context_(EVP_MD_CTX_new(), EVP_MD_CTX_free) {
  if (EVP_DigestInit_ex2(context_.get(), EVP_sha256(), nullptr) != 1) std::abort();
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
