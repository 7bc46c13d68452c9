#pragma once

// The registry entries that decide which worker nodes may attach, and whose requests they get.

#include <map>
#include <optional>
#include <set>
#include <string>
#include <string_view>

#include "base/enrolment_keys.h"
#include "cluster/client_call.h"
#include "cluster/worker_nodes.pb.h"

namespace seqsplit {

// Followed by an enrolment's ID. The value is a wire::Enrolment.
inline constexpr std::string_view kEnrolmentKeyPrefix = "enrolment/";
// Followed by a worker ID. The value is the cause, or empty once an admin has readmitted it.
inline constexpr std::string_view kWorkerExclusionKeyPrefix = "worker_exclusion/";
// Followed by a principal or a cache scope. Unless the value is empty, no worker gets its requests.
inline constexpr std::string_view kWorkerRestrictionKeyPrefix = "worker_restriction/";

inline constexpr size_t kEnrolmentIdLength = 12;  // Hexadecimal digits.

struct EnrolmentToken {
  std::string enrolment_id;
  EnrolmentKeys keys;  // Those of a worker.
};

// Returns "worker-", the enrolment ID, "-" and both keys in hexadecimal.
std::string FormatEnrolmentToken(const EnrolmentToken& token);
// Returns nothing unless `text` has the form of a result of FormatEnrolmentToken.
std::optional<EnrolmentToken> ParseEnrolmentToken(std::string_view text);

// Decodes the entries under kEnrolmentKeyPrefix. The result is by enrolment ID.
std::map<std::string, wire::Enrolment> ParseEnrolments(const RegistryEntries& entries);

// Returns the values that are not empty, by the part of their keys after the first '/'.
std::map<std::string, std::string> ListActiveEntries(const RegistryEntries& entries);

// Returns the principals and cache scopes whose requests no worker gets. They include the scope of
// each matter with a restricted member, and after kFormerRestrictionPrefix, with a former one.
std::set<std::string> ListRestrictedScopes(const RegistryReader& read_registry);

}  // namespace seqsplit
