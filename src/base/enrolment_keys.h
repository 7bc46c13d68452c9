#pragma once

// The Ed25519 keys with which a worker node and a storage node authenticate each other.

#include <string>
#include <string_view>

namespace seqsplit {

inline constexpr size_t kEnrolmentKeyByteCount = 32;

// The keys of one role. They cannot sign for the other role.
struct EnrolmentKeys {
  std::string private_key;
  std::string peer_public_key;

  // Returns an empty string if `private_key` is malformed.
  std::string SignMessage(std::string_view message) const;
  bool VerifyPeerSignature(std::string_view message, std::string_view signature) const;

  bool operator==(const EnrolmentKeys&) const = default;
};

struct EnrolmentKeyPair {
  EnrolmentKeys worker;
  EnrolmentKeys storage_node;
};

EnrolmentKeyPair GenerateEnrolmentKeys();

}  // namespace seqsplit
