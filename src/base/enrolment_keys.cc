#include "base/enrolment_keys.h"

#include <openssl/evp.h>

#include <cstdlib>
#include <memory>

#include "base/crypto.h"

namespace seqsplit {
namespace {

constexpr size_t kSignatureByteCount = 64;

using Key = std::unique_ptr<EVP_PKEY, decltype(&EVP_PKEY_free)>;
using DigestContext = std::unique_ptr<EVP_MD_CTX, decltype(&EVP_MD_CTX_free)>;

const unsigned char* GetBytes(std::string_view text) {
  return reinterpret_cast<const unsigned char*>(text.data());
}

Key ParsePrivateKey(std::string_view bytes) {
  return {EVP_PKEY_new_raw_private_key(EVP_PKEY_ED25519, nullptr, GetBytes(bytes), bytes.size()),
          EVP_PKEY_free};
}

std::string DerivePublicKey(std::string_view private_key) {
  std::string public_key(kEnrolmentKeyByteCount, '\0');
  size_t size = public_key.size();
  if (EVP_PKEY_get_raw_public_key(ParsePrivateKey(private_key).get(),
                                  reinterpret_cast<unsigned char*>(public_key.data()),
                                  &size) != 1) {
    std::abort();
  }
  return public_key;
}

}  // namespace

std::string EnrolmentKeys::SignMessage(std::string_view message) const {
  const Key key = ParsePrivateKey(private_key);
  const DigestContext context(EVP_MD_CTX_new(), EVP_MD_CTX_free);
  std::string signature(kSignatureByteCount, '\0');
  size_t size = signature.size();
  if (!key || EVP_DigestSignInit(context.get(), nullptr, nullptr, nullptr, key.get()) != 1 ||
      EVP_DigestSign(context.get(), reinterpret_cast<unsigned char*>(signature.data()), &size,
                     GetBytes(message), message.size()) != 1) {
    return {};
  }
  return signature;
}

bool EnrolmentKeys::VerifyPeerSignature(std::string_view message,
                                        std::string_view signature) const {
  const Key key(EVP_PKEY_new_raw_public_key(EVP_PKEY_ED25519, nullptr, GetBytes(peer_public_key),
                                            peer_public_key.size()),
                EVP_PKEY_free);
  const DigestContext context(EVP_MD_CTX_new(), EVP_MD_CTX_free);
  return key && EVP_DigestVerifyInit(context.get(), nullptr, nullptr, nullptr, key.get()) == 1 &&
         EVP_DigestVerify(context.get(), GetBytes(signature), signature.size(), GetBytes(message),
                          message.size()) == 1;
}

EnrolmentKeyPair GenerateEnrolmentKeys() {
  const std::string worker_key = GenerateRandomBytes(kEnrolmentKeyByteCount);
  const std::string storage_key = GenerateRandomBytes(kEnrolmentKeyByteCount);
  return {{worker_key, DerivePublicKey(storage_key)}, {storage_key, DerivePublicKey(worker_key)}};
}

}  // namespace seqsplit
