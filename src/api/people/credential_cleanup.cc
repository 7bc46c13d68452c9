#include "api/people/credential_cleanup.h"

#include "api/people/credentials.h"
#include "api/people/people.h"
#include "api/routes/route.h"
#include "library/cluster_client.h"

namespace seqsplit {
namespace {

// `slots` are registry entries under kCredentialRegistryPrefix.
RegistryChange BuildSlotErasure(const RegistryReader& read_registry, const RegistryEntries& slots) {
  RegistryChange change{.is_ordered = true};
  for (const auto& [registry_key, value] : slots) {
    const std::optional<Credential> credential = ParseCredential(registry_key, value);
    if (!credential) continue;
    const Principal key{.key_id = GetApiKeyId(
                            credential->account_registry_key.substr(kApiKeyRegistryPrefix.size()))};
    const RegistryEntries revoked_key = read_registry(GetRevokedRegistryKey(key));
    if (!revoked_key.empty() && revoked_key.front().second.empty())
      change.writes.push_back({registry_key, ""});
  }
  return change;
}

}  // namespace

Awaitable<ApiStatus> EraseExpiredSessions(ClusterService& cluster,
                                          SessionObservations& observations) {
  const ClientCall slot_call = ReadRegistryCall{std::string(kCredentialRegistryPrefix)};
  SEQSPLIT_ASSIGN_OR_CO_RETURN(const RegistryRead slots,
                               co_await CallCluster<RegistryRead>(cluster, slot_call));
  const auto now = std::chrono::steady_clock::now();
  SessionObservations earlier_observations = std::exchange(observations, {});
  RegistryEntries expired_slots;
  for (const auto& [registry_key, value] : slots.entries) {
    const std::optional<Credential> session = ParseCredential(registry_key, value);
    if (!session || session->kind != CredentialKind::kSession) continue;
    const auto observation = earlier_observations.try_emplace(session->secret_hash, now).first;
    observations.insert(*observation);
    const std::chrono::milliseconds lifetime(session->expiry_unix_ms - session->created_unix_ms);
    if (now - observation->second >= lifetime) expired_slots.emplace_back(registry_key, value);
  }
  if (expired_slots.empty()) co_return ApiStatus();
  const auto build_change = [expired_slots](const RegistryReader& read_registry) {
    RegistryChange change{.is_ordered = true};
    for (const auto& [registry_key, value] : expired_slots) {
      // A sign-in can have reused the slot since the read.
      if (ReadExactValue(read_registry, registry_key) == value)
        change.writes.push_back({registry_key, ""});
    }
    return change;
  };
  const ClientCall change_call = ChangeRegistryCall{.build_change = build_change};
  const auto applied = co_await CallCluster<ChangeApplied>(cluster, change_call);
  if (!applied) co_return std::unexpected(applied.error());
  co_return ApiStatus();
}

Awaitable<ApiStatus> ErasePurgedCredentials(ClusterService& cluster) {
  const ClientCall slot_call = ReadRegistryCall{std::string(kCredentialRegistryPrefix)};
  SEQSPLIT_ASSIGN_OR_CO_RETURN(const RegistryRead slots,
                               co_await CallCluster<RegistryRead>(cluster, slot_call));
  const ClientCall key_call = ReadRegistryCall{std::string(kRevokedKeyPrefix)};
  SEQSPLIT_ASSIGN_OR_CO_RETURN(const RegistryRead revoked_keys,
                               co_await CallCluster<RegistryRead>(cluster, key_call));
  if (BuildSlotErasure(MakeRegistryReader(revoked_keys.entries), slots.entries).writes.empty())
    co_return ApiStatus();
  const ClientCall change_call =
      ChangeRegistryCall{.build_change = [](const RegistryReader& read_registry) {
        return BuildSlotErasure(read_registry,
                                read_registry(std::string(kCredentialRegistryPrefix)));
      }};
  const auto applied = co_await CallCluster<ChangeApplied>(cluster, change_call);
  if (!applied) co_return std::unexpected(applied.error());
  co_return ApiStatus();
}

}  // namespace seqsplit
