#pragma once

// The registry entries that decide which worker nodes may attach, and whose requests they get.

#include <map>
#include <optional>
#include <set>
#include <string>
#include <string_view>

#include "cluster/client_call.h"
#include "cluster/worker_nodes.pb.h"

namespace seqsplit {

// Followed by an enrolment's ID. The value is a wire::Enrolment.
inline constexpr std::string_view kEnrolmentKeyPrefix = "enrolment/";
// Followed by a worker ID. The value is the cause, or empty once an admin has readmitted it.
inline constexpr std::string_view kWorkerExclusionKeyPrefix = "worker_exclusion/";
// Followed by a principal or a cache scope. Unless the value is empty, no worker gets its requests.
inline constexpr std::string_view kWorkerRestrictionKeyPrefix = "worker_restriction/";

inline constexpr size_t kEnrolmentTokenByteCount = 30;

// Returns "worker-", an enrolment ID, "-" and a secret, from kEnrolmentTokenByteCount bytes.
std::string FormatEnrolmentToken(std::string_view random_bytes);
// Returns nothing unless `token` has the form of a result of FormatEnrolmentToken.
std::optional<std::string> ParseEnrolmentId(std::string_view token);
// Returns the secret that a worker and a storage node prove to each other.
std::string ComputeEnrolmentKey(std::string_view token);

// Decodes the entries under kEnrolmentKeyPrefix. The result is by enrolment ID.
std::map<std::string, wire::Enrolment> ParseEnrolments(const RegistryEntries& entries);

// Returns the values that are not empty, by the part of their keys after the first '/'.
std::map<std::string, std::string> ListActiveEntries(const RegistryEntries& entries);

// Returns the principals and cache scopes whose requests no worker gets. They include the scope of
// each matter with a restricted member.
std::set<std::string> ListRestrictedScopes(const RegistryReader& read_registry);

}  // namespace seqsplit
