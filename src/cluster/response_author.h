#pragma once

// The sender of a background response. Its owner can be a matter, and no request stays open whose
// monitor could end it, so its record names everything that the sender's access depends on.

#include <cstdint>
#include <nlohmann/json.hpp>
#include <string>
#include <vector>

#include "cluster/registry_reader.h"
#include "plan/record.pb.h"

namespace seqsplit {

// Stored as "author" in ResponseHeader::api_metadata, so these names never change.
struct ResponseAuthor {
  std::string person_id;
  // These three are as in UsedCredential, and empty unless a session or program key was used.
  std::string credential_key;
  std::string secret_hash;
  int64_t expiry_unix_ms = 0;
  std::string edited_matter_id;         // The response's owner, if that is a matter.
  std::vector<std::string> matter_ids;  // Those that the request has opened.
};

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(ResponseAuthor, person_id, credential_key,
                                                secret_hash, expiry_unix_ms, edited_matter_id,
                                                matter_ids)

// A record of release 0.3.0 or earlier names only the person and their matter.
ResponseAuthor ParseResponseAuthor(const wire::ResponseHeader& header);

// True if the author used a session or program key that the registry no longer has, or whose
// account's key it no longer has. False once the session has expired, because the person can
// resume the response with their next one.
bool IsCredentialErased(const RegistryReader& read_registry, const ResponseAuthor& author,
                        int64_t unix_ms);

// A rotation of the person's key is no revocation.
bool IsAuthorRevoked(const RegistryReader& read_registry, const ResponseAuthor& author,
                     int64_t unix_ms);

}  // namespace seqsplit
