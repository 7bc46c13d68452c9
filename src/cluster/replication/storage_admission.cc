#include "cluster/replication/storage_admission.h"

#include <algorithm>

#include "cluster/replication/catalog_change.h"

namespace seqsplit {
namespace {

constexpr Duration kRetryInterval = std::chrono::milliseconds(500);
constexpr Duration kFirstWarningDelay = std::chrono::seconds(10);
constexpr Duration kWarningInterval = std::chrono::minutes(1);

}  // namespace

void StorageAdmission::Poll() {
  const NodeId& self = context_.view.self;
  if (context_.roster.IsAdmitted(self) || !context_.view.nodes.at(self).stores_records) {
    application_.reset();
    return;
  }
  if (!warning_time_) warning_time_ = context_.core.now + kFirstWarningDelay;
  if (context_.core.now >= *warning_time_) {
    warning_time_ = context_.core.now + kWarningInterval;
    context_.core.outbox.log_entries.push_back(
        {LogEntry::Level::kWarning,
         "This node stores no records until two storage nodes have recorded that it joined. Start "
         "the unreachable nodes, or remove them with `seqsplit remove`"});
  }
  if (!application_) {
    if (!context_.roster.HasAdmittedMember() && !sync_.HasSyncedWithSeed()) return;
    MergeOwnEntry(/*is_admitted=*/false);
    wire::ReplicationMessage request;
    request.mutable_change_request();
    context_.catalog.AppendRosterEntries(*request.mutable_catalog_entries());
    application_.emplace(context_, Broadcast::Audience::kStorageNodes, std::move(request));
  }
  const bool has_all_replies = application_->Poll();
  if (HasEnoughReplies()) {
    MergeOwnEntry(/*is_admitted=*/true);
    const CatalogChange announcement(context_, BuildRosterEntry(self, /*is_admitted=*/true));
  } else if (has_all_replies && application_->GetElapsedTime() >= kRetryInterval) {
    application_.reset();  // A disk that failed to sync the entry can recover.
  }
}

void StorageAdmission::MergeOwnEntry(bool is_admitted) {
  Catalog::Entries entries;
  *entries.Add() = BuildRosterEntry(context_.view.self, is_admitted);
  context_.catalog.Merge(entries);
  context_.roster.Update();
}

bool StorageAdmission::HasEnoughReplies() const {
  const std::map<NodeId, bool>& members = context_.roster.GetMembers();
  int admitted_count = 0;
  int synced_count = 0;  // Among the admitted members.
  bool has_every_reply = true;
  for (const auto& [node, is_admitted] : members) {
    const auto reply = application_->GetReplies().find(node);
    const bool has_reply = reply != application_->GetReplies().end();
    has_every_reply &= has_reply;
    admitted_count += is_admitted ? 1 : 0;
    synced_count += is_admitted && has_reply && reply->second.change_reply().is_synced() ? 1 : 0;
  }
  if (synced_count >= kCommitMachineCount) return true;
  if (!has_every_reply || synced_count < admitted_count) return false;
  return admitted_count > 0 || std::ranges::all_of(context_.view.nodes, [&](const auto& entry) {
           return !entry.second.stores_records || members.contains(entry.first);
         });
}

}  // namespace seqsplit
