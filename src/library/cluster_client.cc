#include "library/cluster_client.h"

#include <algorithm>

namespace seqsplit {

std::unexpected<Error> MakeWaitTimeoutError() {
  return MakeError(ErrorCode::kUnavailable,
                   "Concurrent changes delayed this one for {} s. Repeat it.",
                   kChangeWaitTimeout.count());
}

std::future<ClientEvent> ClusterClient::StartCall(ClientCall call) {
  const auto promise = std::make_shared<std::promise<ClientEvent>>();
  std::future<ClientEvent> future = promise->get_future();
  if (!is_stopped_) {
    service_.StartCall(std::move(call),
                       [promise](ClientEvent event) { promise->set_value(std::move(event)); });
  }
  return future;
}

Result<ClientEvent> ClusterClient::WaitForEvent(std::future<ClientEvent> event) const {
  constexpr std::chrono::milliseconds kStopCheckInterval(100);
  const auto make_stop_error = [] {
    return MakeError(ErrorCode::kUnavailable, "This node is stopping.");
  };
  while (event.wait_for(kStopCheckInterval) != std::future_status::ready) {
    if (is_stopped_) return make_stop_error();
  }
  try {
    ClientEvent result = event.get();
    if (auto* failure = std::get_if<CallFailed>(&result)) return std::unexpected(failure->error);
    return result;
  } catch (const std::future_error&) {  // The node has released the handler.
    return make_stop_error();
  }
}

Status ClusterClient::ChangeRegistry(AccessCheck check_access,
                                     decltype(ChangeRegistryCall::build_change) build_change) {
  SEQSPLIT_RETURN_IF_ERROR(RunCall<ChangeApplied>(ChangeRegistryCall{
      .build_change = std::move(build_change), .check_access = std::move(check_access)}));
  return {};
}

Result<ChangeApplied> ClusterClient::RunOrderedChange(
    AccessCheck check_access, decltype(ChangeRegistryCall::build_change) build_change) {
  const std::unique_lock lock(proposal_mutex_, kChangeWaitTimeout);
  if (!lock) return MakeWaitTimeoutError();
  auto build_ordered_change = [build_change = std::move(build_change)](
                                  const RegistryReader& read_registry) -> Result<RegistryChange> {
    SEQSPLIT_ASSIGN_OR_RETURN(RegistryChange change, build_change(read_registry));
    change.is_ordered = true;
    change.awaits_leases = false;
    return change;
  };
  return RunCall<ChangeApplied>(ChangeRegistryCall{.build_change = std::move(build_ordered_change),
                                                   .check_access = std::move(check_access)});
}

RegistryReader ClusterClient::CreateRegistryReader(Status& status) {
  return [this, &status](const std::string& key_prefix) -> RegistryEntries {
    if (!status) return {};
    Result<RegistryRead> read = RunCall<RegistryRead>(ReadRegistryCall{key_prefix});
    if (read) return std::move(read->entries);
    status = std::unexpected(read.error());
    return {};
  };
}

std::string FindExactValue(const RegistryEntries& entries, const std::string& key) {
  const auto entry =
      std::ranges::lower_bound(entries, key, {}, &RegistryEntries::value_type::first);
  return entry == entries.end() || entry->first != key ? "" : entry->second;
}

std::string ReadExactValue(const RegistryReader& read_registry, const std::string& key) {
  return FindExactValue(read_registry(key), key);
}

}  // namespace seqsplit
