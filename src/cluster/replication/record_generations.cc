#include "cluster/replication/record_generations.h"

#include <algorithm>
#include <array>

#include "cluster/catalog/retention_entries.h"
#include "cluster/earlier_release.h"
#include "cluster/library_keys.h"
#include "cluster/listed_metadata.h"
#include "cluster/merge/merge_rules.h"
#include "cluster/predecessors.h"

namespace seqsplit {
namespace {

constexpr int64_t kMaxGenerationDurationMs = std::chrono::days(7) / std::chrono::milliseconds(1);

// Shorter than the time after which a hung store counts as failed, and than a request waits.
constexpr Duration kStorageTimeout = std::chrono::milliseconds(1200);

bool HasMarker(const Catalog& catalog, const std::string& principal, uint64_t generation_id) {
  return std::ranges::any_of(
      std::array<uint64_t, 2>{0, kProgramConversationsHash}, [&](uint64_t scope) {
        return catalog.IsDeleted(FormatConversationKey(principal, generation_id + scope)) ||
               IsVolatileGenerationDeleted(std::bind_front(&Catalog::Find, &catalog), principal,
                                           generation_id, scope);
      });
}

// An ID with a rotation has only 29 random bits, so one that the catalog knows is drawn again.
uint64_t DrawGenerationId(ReplicationContext& context, const std::string& principal,
                          int first_readable_rotation) {
  while (true) {
    uint64_t id = MakeGenerationId(context.random());
    if (first_readable_rotation > 0)
      id = (id & ~kRotationMask) | EncodeRotation(first_readable_rotation);
    const wire::CatalogEntry* entry =
        context.catalog.Find(wire::CatalogEntry::GENERATION, FormatGenerationKey(principal, id));
    if (entry == nullptr && !HasMarker(context.catalog, principal, id)) return id;
  }
}

// The generation of all records below the restore version, also those of clusters that no input of
// the restore knew. No record with a generation ID has the cluster ID 0.
uint64_t ComputePreRestoreGenerationId() { return ComputeClusterGenerationId(0, std::nullopt); }

// Returns nothing unless the entries cover every record that a restore or a merge has brought.
std::optional<RecordTimes> ListCompleteRecordTimes(const ReplicationContext& context) {
  const Catalog& catalog = context.catalog;
  if (catalog.Find(wire::CatalogEntry::REGISTRY, kHasRecordTimesKey) == nullptr &&
      (FindRestoreVersion(catalog) == 0 || HasEarlierStorageNode(context.view)))
    return std::nullopt;
  return ListRecordTimes(catalog);
}

bool IsEarlierEpochId(const ReplicationContext& context, uint64_t generation_id) {
  const wire::ClusterIdentity& identity = context.storage_set.GetConfiguration().identity();
  for (uint32_t epoch = 0; epoch < identity.epoch(); ++epoch) {
    if (generation_id == ComputeClusterGenerationId(identity.cluster_id(), epoch)) return true;
  }
  return false;
}

std::vector<uint64_t> ListDeletableGenerationIds(const ReplicationContext& context,
                                                 const std::string& principal,
                                                 int first_readable_rotation) {
  std::vector<uint64_t> ids = context.catalog.ListGenerationIds(principal);
  if (first_readable_rotation > 0) {
    std::erase_if(ids, [&](uint64_t id) {
      return (id & kRotationMask) != EncodeRotation(first_readable_rotation);
    });
  }
  ids.push_back(GetVolatileGenerationsId(first_readable_rotation));
  if (first_readable_rotation > 0) return ids;
  ids.push_back(kLegacyGenerationId);
  const wire::ClusterIdentity& identity = context.storage_set.GetConfiguration().identity();
  for (uint32_t epoch = 0; epoch < identity.epoch(); ++epoch)
    ids.push_back(ComputeClusterGenerationId(identity.cluster_id(), epoch));
  for (const auto& [cluster_id, tokens] :
       ParsePredecessorTokens(context.catalog.ListRegistry(std::string(kPredecessorKeyPrefix)))) {
    if (cluster_id != 0 && cluster_id != identity.cluster_id())
      ids.push_back(ComputeClusterGenerationId(cluster_id, std::nullopt));
  }
  for (const auto& [cluster_id, time_ms] : ListRecordTimes(context.catalog)) {
    const uint64_t id = ComputeClusterGenerationId(cluster_id, std::nullopt);
    if (cluster_id != identity.cluster_id() && std::ranges::count(ids, id) == 0) ids.push_back(id);
  }
  if (FindRestoreVersion(context.catalog) > 0) ids.push_back(ComputePreRestoreGenerationId());
  return ids;
}

// Returns MarkerOrigin::cluster_time_ms for the marker of `generation_id`: the time of the latest
// record of another cluster that this one can have. A deletion with a rotation marks no cluster's
// generation, so each of its markers stands for all clusters.
int64_t SelectCoveredTime(const RecordTimes& times, uint64_t generation_id, bool has_rotation) {
  int64_t covered_time_ms = 0;
  for (const auto& [cluster_id, time_ms] : times) {
    if (has_rotation || generation_id == ComputeClusterGenerationId(cluster_id, std::nullopt))
      covered_time_ms = std::max(covered_time_ms, time_ms);
  }
  return covered_time_ms;
}

uint64_t ComputeHistoryId(const ReplicationContext& context) {
  const wire::ClusterIdentity& identity = context.storage_set.GetConfiguration().identity();
  return ComputeClusterGenerationId(identity.cluster_id(), identity.epoch());
}

// The marker lasts as long as that of a record that is created now, and as its generation's entry.
wire::CatalogEntry BuildConversationMarker(const ReplicationContext& context,
                                           const std::string& principal, const std::string& key,
                                           const wire::CatalogEntry* generation) {
  wire::RecordMetadata record;
  record.set_response_id(key);
  if (generation != nullptr) {
    record.set_created_cluster_time_ms(generation->version());
    record.set_created_unix_ms(generation->record_created_unix_ms());
  }
  record.set_created_unix_ms(std::max(record.created_unix_ms(), context.core.unix_ms));
  record.set_retention_ms(IsExemptFromRetention(principal) ? 0 : context.clock.GetRetentionMs());
  wire::CatalogEntry marker =
      context.catalog.BuildMarker(wire::CatalogEntry::DELETION, record, std::nullopt);
  // After the MarkerOrigin, the value orders the markers of concurrent deletions.
  marker.set_value(
      fmt::format("{} {} {} {}", std::max(context.clock.GetLatestUnixMs(), context.core.unix_ms),
                  ComputeHistoryId(context), record.created_unix_ms(), record.retention_ms()));
  return marker;
}

// Returns the flag that the catalog has for `generation`, or else a new one.
wire::CatalogEntry BuildVolatileFlag(const ReplicationContext& context,
                                     const wire::CatalogEntry& generation) {
  const auto [principal, id] = ParseGenerationKey(generation.key()).value_or(std::pair("", 0));
  const std::string key = FormatConversationKey(principal, GetVolatileFlagHash(id));
  if (const auto* flag = context.catalog.Find(wire::CatalogEntry::DELETION, key)) return *flag;
  wire::CatalogEntry flag = BuildConversationMarker(context, principal, key, &generation);
  flag.set_value(FormatVolatileFlag(std::bind_front(&Catalog::Find, &context.catalog), principal,
                                    id, {context.core.unix_ms, ComputeHistoryId(context)}));
  return flag;
}

// A response needs only two disks. A failed or hung store keeps the entry in memory until it
// recovers.
QuorumRound::Goal SelectRoundGoal(const ReplicationContext& context, Instant wait_start_time) {
  if (context.core.now >= wait_start_time + kStorageTimeout) return QuorumRound::Goal::kMerged;
  std::set<NodeId> writable_nodes = context.storage_set.GetMembers();
  std::erase_if(writable_nodes,
                [&](const NodeId& node) { return !context.directory.IsWritable(node); });
  using enum QuorumRound::Goal;
  return context.storage_set.HasQuorum(writable_nodes) ? kStored : kMerged;
}

}  // namespace

wire::CatalogEntry BuildGenerationEntry(const ReplicationContext& context,
                                        const std::string& principal, uint64_t generation_id) {
  wire::CatalogEntry entry;
  entry.set_kind(wire::CatalogEntry::GENERATION);
  entry.set_key(FormatGenerationKey(principal, generation_id));
  if (const std::optional<int64_t> retention_ms = SelectOriginalRetentionMs(context, principal))
    entry.set_retention_ms(*retention_ms);
  const int64_t duration_ms = entry.retention_ms() > 0
                                  ? std::min(entry.retention_ms(), kMaxGenerationDurationMs)
                                  : kMaxGenerationDurationMs;
  entry.set_version(context.clock.GetTimeMs() + duration_ms);
  entry.set_record_created_unix_ms(context.core.unix_ms + duration_ms);
  // The value orders the entries that several holders build at once.
  entry.set_value(entry.SerializeAsString());
  return entry;
}

Catalog::Entries BuildConversationMarkers(const ReplicationContext& context,
                                          const DeleteCall& call) {
  Catalog::Entries markers;
  const ScopedConversation scoped = ParseScopedConversation(call.conversation.value());
  if (!scoped.conversation.empty()) {
    const std::string key =
        FormatConversationKey(call.principal, HashConversation(call.conversation.value()));
    // A replacement must not overwrite a person's deletion, or an earlier successor.
    if (!call.successor_conversation.empty() && context.catalog.IsDeleted(key)) return markers;
    *markers.Add() = BuildConversationMarker(context, call.principal, key, /*generation=*/nullptr);
    if (!call.successor_conversation.empty()) {
      AppendSuccessor(HashConversation(call.successor_conversation), markers[0]);
    } else if (IsBlobPrincipal(call.principal)) {
      if (!call.copy_key.empty()) AppendCopyKey(call.copy_key, markers[0]);
      AppendNoSuccessorFlag(markers[0]);
    }
    return markers;
  }
  const std::optional<RecordTimes> record_times = ListCompleteRecordTimes(context);
  for (const uint64_t id :
       ListDeletableGenerationIds(context, call.principal, scoped.first_readable_rotation)) {
    const wire::CatalogEntry* generation = context.catalog.Find(
        wire::CatalogEntry::GENERATION, FormatGenerationKey(call.principal, id));
    const int64_t covered_time_ms =
        record_times && !IsEarlierEpochId(context, id)
            ? SelectCoveredTime(*record_times, id, scoped.first_readable_rotation > 0)
            : context.clock.GetTimeMs();
    const auto add_marker = [&](uint64_t scope) {
      const std::string key = FormatConversationKey(call.principal, id + scope);
      const wire::CatalogEntry* marker = context.catalog.Find(wire::CatalogEntry::DELETION, key);
      const bool is_covered =
          marker != nullptr && (generation != nullptr || id == kLegacyGenerationId) &&
          ParseMarkerOrigin(*marker).history_id == ComputeHistoryId(context) &&
          (!record_times || ParseMarkerOrigin(*marker).cluster_time_ms >= covered_time_ms);
      if (is_covered) return;
      wire::CatalogEntry new_marker =
          BuildConversationMarker(context, call.principal, key, generation);
      *new_marker.mutable_value() += fmt::format(" {} {}", context.core.unix_ms, covered_time_ms);
      if (id == ComputePreRestoreGenerationId())
        new_marker.set_setting_version_limit(FindRestoreVersion(context.catalog));
      markers.Add(std::move(new_marker));
    };
    add_marker(0);
    if (call.includes_program_conversations) add_marker(kProgramConversationsHash);
  }
  return markers;
}

void RecordGenerations::PrepareGeneration(const wire::ResponseHeader& header) {
  std::map<NodeId, ConnectionEpoch> connections;
  std::set<NodeId> reachable_nodes;
  for (const auto& [node, member] : context_.view.nodes) {
    if (!member.is_reachable) continue;
    connections[node] = context_.messenger.GetEpoch(node);
    reachable_nodes.insert(node);
  }
  // Without a majority, the request's key was checked before this node was cut off.
  if (context_.storage_set.HasQuorum(reachable_nodes) && connections != connections_) {
    connections_ = std::move(connections);
    open_ids_.clear();
  }
  SelectGeneration(header);
}

uint64_t RecordGenerations::SelectGeneration(const wire::ResponseHeader& header) {
  const ListedMetadata listed = ParseListedMetadata(header.api_metadata());
  if (listed.conversation_hash != 0 && listed.has_turn_index) return 0;
  uint64_t& id = open_ids_[{header.principal(), listed.first_readable_rotation}];
  if (AcceptsRecord(id, header)) return id;
  id = DrawGenerationId(context_, header.principal(), listed.first_readable_rotation);
  if (unconfirmed_entries_.empty()) wait_start_time_ = context_.core.now;
  unconfirmed_entries_[id] = BuildGenerationEntry(context_, header.principal(), id);
  context_.catalog.MergeEntry(unconfirmed_entries_[id]);
  Poll();
  return id;
}

bool RecordGenerations::AcceptsRecord(uint64_t generation_id,
                                      const wire::ResponseHeader& header) const {
  const Catalog& catalog = context_.catalog;
  const std::string& principal = header.principal();
  const wire::CatalogEntry* entry =
      catalog.Find(wire::CatalogEntry::GENERATION, FormatGenerationKey(principal, generation_id));
  if (entry == nullptr) return false;
  const std::optional<int64_t> retention_ms =
      entry->has_retention_ms() ? std::optional(entry->retention_ms()) : std::nullopt;
  return retention_ms == SelectOriginalRetentionMs(context_, principal) &&
         context_.clock.GetTimeMs() <= entry->version() &&
         header.created_unix_ms() <= entry->record_created_unix_ms() &&
         !HasMarker(catalog, principal, generation_id);
}

void RecordGenerations::Poll() {
  if (round_) {
    const QuorumRound::State state = round_->Poll();
    if (state == QuorumRound::State::kPending &&
        round_goal_ == SelectRoundGoal(context_, wait_start_time_))
      return;
    if (state == QuorumRound::State::kSucceeded) {
      for (const uint64_t id : round_ids_) unconfirmed_entries_.erase(id);
      wait_start_time_ = context_.core.now;
    }
    round_.reset();
    round_ids_.clear();
  }
  if (unconfirmed_entries_.empty()) return;
  wire::ReplicationMessage request;
  round_goal_ = SelectRoundGoal(context_, wait_start_time_);
  for (const auto& [id, entry] : unconfirmed_entries_) {
    round_ids_.insert(id);
    *request.add_catalog_entries() = entry;
    if (round_goal_ == QuorumRound::Goal::kMerged)
      context_.catalog.MergeEntry(*request.add_catalog_entries() =
                                      BuildVolatileFlag(context_, entry));
  }
  request.mutable_quorum_request()->set_skips_sync(round_goal_ == QuorumRound::Goal::kMerged);
  round_.emplace(context_, sync_, round_goal_, std::move(request));
}

}  // namespace seqsplit
