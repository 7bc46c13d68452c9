#include "cluster/replication/catalog_change.h"

#include <algorithm>
#include <set>

namespace seqsplit {
namespace {

constexpr Duration kChangeTimeout = std::chrono::seconds(2);

wire::ReplicationMessage BuildRequest(const std::vector<wire::CatalogEntry>& entries) {
  wire::ReplicationMessage message;
  message.mutable_change_request();
  message.mutable_catalog_entries()->Assign(entries.begin(), entries.end());
  return message;
}

}  // namespace

CatalogChange::CatalogChange(ReplicationContext& context, const wire::CatalogEntry& entry)
    : CatalogChange(context, std::vector{entry}) {}

CatalogChange::CatalogChange(ReplicationContext& context,
                             const std::vector<wire::CatalogEntry>& entries)
    : context_(context),
      broadcast_(context, Broadcast::Audience::kAllNodes, BuildRequest(entries)) {}

std::optional<Result<ChangeApplied>> CatalogChange::Poll() {
  if (!broadcast_.Poll() && broadcast_.GetElapsedTime() < kChangeTimeout) return std::nullopt;
  ChangeApplied applied;
  std::set<std::string_view> storage_machines;
  std::set<std::string_view> synced_machines;
  for (const auto& [node, member] : context_.view.nodes) {
    const auto reply = broadcast_.GetReplies().find(node);
    const bool is_synced =
        reply != broadcast_.GetReplies().end() && reply->second.change_reply().is_synced();
    if (!is_synced) applied.unreached_nodes.push_back(node);
    if (!member.stores_records) continue;
    storage_machines.insert(member.machine_id);
    if (is_synced) synced_machines.insert(member.machine_id);
  }
  const size_t required_count = std::clamp<size_t>(storage_machines.size(), 1, kCommitMachineCount);
  if (synced_machines.size() < required_count) {
    return MakeError(ErrorCode::kUnavailable,
                     "The change is in effect, but only {} of {} required machines have stored it.",
                     synced_machines.size(), required_count);
  }
  return applied;
}

}  // namespace seqsplit
