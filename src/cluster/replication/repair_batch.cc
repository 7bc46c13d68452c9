#include "cluster/replication/repair_batch.h"

#include <algorithm>
#include <tuple>

#include "cluster/replication/record_writer.h"
#include "cluster/replication/replica.h"

namespace seqsplit {
namespace {

constexpr size_t kMaxBatchByteCount = 512 << 10;
// A batch has no substitute for a slow replica, so it then leaves its records to RecordWriters.
constexpr Duration kBatchTimeout = std::chrono::seconds(2);

}  // namespace

bool RepairBatch::AcceptsRecord(const ReplicationContext& context,
                                const wire::RecordSummary& summary) {
  const wire::RecordMetadata& record = summary.metadata();
  return IsListed(summary.locations(), context.view.self) &&
         summary.locations_size() <= kReplicaCount && !record.is_temporary() &&
         !AwaitsKeyDecision(context.catalog, record) && !context.clock.IsExpired(record) &&
         !context.catalog.IsCancelled(record.response_id()) && !context.catalog.IsErased(record);
}

RepairBatch::RepairBatch(ReplicationContext& context, const std::vector<std::string>& response_ids)
    : context_(context),
      start_time_(context.core.now),
      response_ids_(response_ids),
      read_event_(std::make_shared<std::optional<StoreEvent>>()) {
  for (const std::string& response_id : response_ids) outcomes_[response_id] = Outcome::kFailed;
  context_.store.Submit(ReadSerializedCopies{response_ids, kMaxBatchByteCount},
                        [result = read_event_](StoreEvent event) { *result = std::move(event); });
}

bool RepairBatch::Poll() {
  if (read_event_ && read_event_->has_value())
    SendWrites(std::exchange(read_event_, nullptr)->value());
  const bool is_waiting = read_event_ || std::ranges::any_of(recipients_, [&](const auto& entry) {
                            return !entry.second.reply && IsConnected(entry.first);
                          });
  if (is_waiting && context_.core.now < start_time_ + kBatchTimeout) return false;
  Messages messages;
  for (WrittenRecord& record : written_records_) {
    if (AddLocationUpdates(record, messages))
      outcomes_[record.update.response_id()] = Outcome::kRepaired;
  }
  for (auto& [node, message] : messages) context_.messenger.Send(node, std::move(message));
  return true;
}

std::vector<std::pair<NodeId, bool>> RepairBatch::SelectReplicas(
    const wire::RecordSummary& summary) const {
  std::set<std::tuple<bool, bool, uint32_t, bool, bool, uint64_t, NodeId>> ranks;
  const auto& locations = summary.locations();
  for (const NodeId& node : context_.storage_set.GetMembers()) {
    if (!context_.directory.IsLongTermReplica(node)) continue;
    const auto location = std::ranges::find(locations, node, &wire::ReplicaLocation::node);
    const bool is_listed = location != locations.end();
    const bool has_copy =
        node == context_.view.self ||
        (is_listed && location->disk_id() == context_.directory.GetStatus(node).state().disk_id());
    const NodeView& member = context_.view.nodes.at(node);
    ranks.emplace(!has_copy, !is_listed, is_listed ? location->copy_delay_s() : 0,
                  member.is_draining, HasSlowLink(member),
                  HashPlacement(summary.metadata().response_id(), node), node);
  }
  std::vector<std::pair<NodeId, bool>> replicas;
  std::set<std::string_view> machines;
  for (const auto& rank : ranks) {
    const auto& node = std::get<NodeId>(rank);
    if (replicas.size() < kReplicaCount &&
        machines.insert(context_.view.nodes.at(node).machine_id).second) {
      replicas.emplace_back(node, !std::get<0>(rank));
    }
  }
  return replicas;
}

void RepairBatch::AddWrites(const SerializedCopy& copy, Messages& messages) {
  const wire::RecordSummary& summary = copy.summary;
  WrittenRecord& record = written_records_.emplace_back();
  record.update.set_response_id(summary.metadata().response_id());
  record.update.set_token_count(summary.token_count());
  record.update.set_generation(DrawNextGeneration(context_, summary.generation()));
  *record.update.mutable_locations() = summary.locations();
  for (const auto& [node, has_copy] : SelectReplicas(summary)) {
    wire::WriteBatch& batch = *messages[node].mutable_write_batch();
    record.request_indexes.emplace_back(node, batch.requests_size());
    wire::WriteRequest& request = *batch.add_requests();
    request.set_response_id(record.update.response_id());
    request.set_is_restoration(true);
    request.set_generation(record.update.generation());
    wire::RecordMetadata& metadata = *request.mutable_copy()->mutable_metadata();
    if (has_copy) {
      request.set_first_index(summary.token_count());
      MergeActivityTime(summary.metadata(), metadata);
      continue;
    }
    metadata = summary.metadata();
    metadata.set_copy_delay_s(ComputeCopyDelay(context_.clock, metadata));
    request.mutable_copy()->set_header(copy.header);
    request.set_serialized_tokens(copy.tokens);
  }
}

void RepairBatch::SendWrites(const StoreEvent& read_event) {
  if (!read_event.status) return;
  const std::vector<SerializedCopy>& copies = read_event.serialized_copies;
  for (size_t index = copies.size(); index < response_ids_.size(); ++index)
    outcomes_[response_ids_[index]] = Outcome::kUnread;
  Messages messages;
  for (const SerializedCopy& copy : copies) {
    if (AcceptsRecord(context_, copy.summary)) AddWrites(copy, messages);
  }
  for (auto& [node, message] : messages) {
    Recipient& recipient = recipients_[node];
    recipient.epoch = context_.messenger.GetEpoch(node);
    recipient.subscription = context_.messenger.Subscribe(
        [&recipient](const NodeId&, const wire::ReplicationMessage& reply) {
          recipient.reply = reply.write_batch_reply();
        });
    message.set_request_id(recipient.subscription.request_id);
    message.set_is_repair(true);
    context_.messenger.Send(node, std::move(message));
  }
}

// A node that has restarted can have another disk.
bool RepairBatch::IsConnected(const NodeId& node) const {
  return context_.view.IsReachable(node) &&
         context_.messenger.GetEpoch(node) == recipients_.at(node).epoch;
}

bool RepairBatch::AddLocationUpdates(WrittenRecord& record, Messages& messages) const {
  wire::LocationUpdate& update = record.update;
  if (std::ssize(record.request_indexes) <
      std::max(kCommitMachineCount, context_.directory.GetTargetReplicaCount())) {
    return false;
  }
  std::set<NodeId> holders;
  for (const wire::ReplicaLocation& location : update.locations()) holders.insert(location.node());
  update.clear_locations();
  for (const auto& [node, index] : record.request_indexes) {
    const std::optional<wire::WriteBatchReply>& reply = recipients_.at(node).reply;
    if (!reply || index >= reply->replies_size() ||
        reply->replies(index).outcome() != wire::WriteReply::SYNCED || !IsConnected(node) ||
        !context_.directory.IsLongTermReplica(node)) {
      return false;
    }
    wire::ReplicaLocation& location = *update.add_locations();
    location.set_node(node);
    location.set_disk_id(reply->replies(index).disk_id());
    location.set_copy_delay_s(reply->replies(index).copy_delay_s());
    holders.insert(node);
  }
  update.set_releases_copies(update.locations_size() == kReplicaCount);
  for (const NodeId& node : holders) {
    if (context_.view.IsReachable(node))
      *messages[node].mutable_location_batch()->add_updates() = update;
  }
  return true;
}

}  // namespace seqsplit
