#include "cluster/replication/record_writer.h"

#include <xxhash.h>

#include <algorithm>
#include <tuple>

namespace seqsplit {
namespace {

using std::chrono::milliseconds;

// Tokens that arrive while this many writes are unacknowledged go into one later write.
constexpr size_t kMaxPendingWriteCount = 4;
constexpr int kMaxWriteTokenCount = 1024;
constexpr size_t kMaxReplicaCount = 5;  // With unacknowledged writes.
// After these times without an acknowledgement, a replica gets a substitute if commits depend on
// it; gets one in any case; is dropped.
constexpr Duration kHedgeTimeout = milliseconds(200);
constexpr Duration kSubstitutionTimeout = milliseconds(2000);
constexpr Duration kWriteTimeout = milliseconds(10'000);
constexpr int kRepairTimeoutFactor = 5;
constexpr Duration kRetryDelay = milliseconds(500);
constexpr double kSlowLinkBitsPerSecond = 50e6;
constexpr Duration kWirelessRoundTripTime = milliseconds(2);
// The low bits of a generation are random, so that concurrent writers rarely have the same one.
constexpr uint64_t kGenerationStep = 1 << 16;

}  // namespace

uint64_t DrawNextGeneration(ReplicationContext& context, uint64_t generation) {
  return (generation / kGenerationStep + 1) * kGenerationStep + context.random() % kGenerationStep;
}

uint32_t ComputeCopyDelay(const ClusterClock& clock, const wire::RecordMetadata& record) {
  const int64_t age_ms = clock.GetTimeMs() - record.created_cluster_time_ms();
  return static_cast<uint32_t>(std::max<int64_t>(age_ms, 0) / 1000);
}

uint64_t HashPlacement(const std::string& response_id, const NodeId& node) {
  return XXH3_64bits_withSeed(node.data(), node.size(),
                              XXH3_64bits(response_id.data(), response_id.size()));
}

bool HasSlowLink(const NodeView& member) {
  return member.receive_bits_per_second < kSlowLinkBitsPerSecond;
}

RecordWriter::RecordWriter(ReplicationContext& context, FoundRecord record, RecordPurpose purpose,
                           std::vector<NodeId> compute_nodes)
    : context_(context),
      record_(std::move(record.longest_copy)),
      restored_token_count_(record_.tokens_size()),
      purpose_(purpose),
      is_generating_(purpose == RecordPurpose::kClient && !record.is_cancelled &&
                     !IsFinished(record_)),
      is_renewal_started_(record.copies.empty()),
      compute_nodes_(std::move(compute_nodes)),
      is_new_(record.copies.empty()),
      new_generation_(DrawNextGeneration(context, record.generation)) {
  for (const auto& [node, copy] : record.copies) {
    ReplicaState& replica = AddReplica(node);
    replica.disk_id = copy.disk_id;
    replica.sent_count = replica.synced_count = copy.token_count;
    replica.sent_activity_time_ms = copy.activity_time_ms;
    replica.copy_delay_s = copy.copy_delay_s;
  }
}

RecordWriter::ReplicaState& RecordWriter::AddReplica(const NodeId& node) {
  ReplicaState& replica = replicas_[node];
  replica.epoch = context_.messenger.GetEpoch(node);
  replica.subscription = context_.messenger.Subscribe(
      [this, node, &replica](const NodeId& sender, const wire::ReplicationMessage& message) {
        if (sender == node) HandleReply(replica, message.write_reply());
      });
  holders_.insert(node);
  return replica;
}

void RecordWriter::HandleReply(ReplicaState& replica, const wire::WriteReply& reply) {
  next_poll_time_ = Instant::min();
  has_conflict_ |= reply.outcome() == wire::WriteReply::CONFLICT;
  replica.has_failed |= reply.outcome() != wire::WriteReply::SYNCED ||
                        replica.pending_writes.empty() ||
                        replica.pending_writes.front().end_index != reply.end_index();
  if (replica.has_failed) return;
  replica.synced_generation = replica.pending_writes.front().generation;
  replica.pending_writes.pop_front();
  replica.disk_id = reply.disk_id();
  replica.synced_count = reply.end_index();
  // Restoration does not wait for an unreachable gateway that is still joining, so this reply
  // can be its first news of an emptied disk.
  for (const uint64_t disk_id : reply.replaced_disk_ids()) {
    for (auto& [node, other] : replicas_) {
      other.has_failed |= context_.directory.GetStatus(node).state().disk_id() == disk_id;
    }
  }
}

void RecordWriter::AppendToken(const wire::Token& token) {
  StartRenewal();
  appended_tokens_.AppendToken(token);
  FreeTopLogprobs(*record_.add_tokens() = token);
  next_poll_time_ = Instant::min();
}

wire::Token RecordWriter::CopyToken(int index) const {
  if (index < restored_token_count_) return record_.tokens(index);
  return appended_tokens_[index - restored_token_count_];
}

void RecordWriter::Poll() {
  // Most inputs concern other records. Skipping a poll can only delay a commit, by one tick.
  if (has_conflict_ || context_.core.now < next_poll_time_) return;
  next_poll_time_ = context_.core.now + kTickInterval / 2;
  if (is_generating_ && is_renewal_started_) {
    wire::ActivityTime& activity = *record_.mutable_metadata()->mutable_activity();
    activity.set_cluster_time_ms(context_.clock.GetTimeMs());
    activity.set_unix_ms(context_.core.unix_ms);
    // Replicas that this node cannot reach expire the record, and get it again when they return.
    is_generating_ = !IsFinished(record_) || !IsFullyCommitted();
  }
  DropInvalidReplicas();
  UpdateCommittedCount();
  AddMissingReplicas();
  for (auto& [node, replica] : replicas_) SendWrites(node, replica);
}

void RecordWriter::DropInvalidReplicas() {
  std::erase_if(replicas_, [&](const auto& entry) {
    const auto& [node, replica] = entry;
    if (replica.has_failed || IsLate(replica, kWriteTimeout)) {
      retry_times_[node] = context_.core.now + kRetryDelay;
      return true;
    }
    if (!context_.view.IsReachable(node) || context_.messenger.GetEpoch(node) != replica.epoch) {
      return true;
    }
    // A complete copy on a full disk still counts toward the commit.
    return !context_.directory.IsWritable(node) && replica.synced_count != record_.tokens_size();
  });
}

void RecordWriter::RecountCommit() {
  committed_count_.reset();
  DropInvalidReplicas();
  UpdateCommittedCount();
}

void RecordWriter::UpdateCommittedCount() {
  if (IsFullyCommitted()) return;
  std::map<std::string_view, std::optional<int>> counts_by_machine;
  for (const auto& [node, replica] : replicas_) {
    std::optional<int>& count = counts_by_machine[context_.view.nodes.at(node).machine_id];
    count = std::max(count, replica.synced_count);
  }
  std::vector<std::optional<int>> counts;
  counts.reserve(counts_by_machine.size());
  for (const auto& [machine, count] : counts_by_machine) counts.push_back(count);
  if (std::ssize(counts) < kCommitMachineCount) return;
  std::ranges::sort(counts, std::greater());
  committed_count_ = std::max(committed_count_, counts[kCommitMachineCount - 1]);
}

bool RecordWriter::IsSyncedOnMachines(int machine_count) const {
  std::set<std::string_view> machines;
  for (const auto& [node, replica] : replicas_) {
    if (replica.synced_count == record_.tokens_size() && !replica.has_failed)
      machines.insert(context_.view.nodes.at(node).machine_id);
  }
  return std::ssize(machines) >= machine_count;
}

void RecordWriter::AddMissingReplicas() {
  while (true) {
    std::set<std::string_view> responsive_machines;
    std::set<std::string_view> long_term_machines;
    size_t busy_count = 0;
    for (const auto& [node, replica] : replicas_) {
      if (!context_.directory.IsWritable(node)) continue;
      const NodeView& member = context_.view.nodes.at(node);
      busy_count += replica.pending_writes.empty() && replica.synced_count ? 0 : 1;
      if (!IsLate(replica, kHedgeTimeout)) responsive_machines.insert(member.machine_id);
      if (context_.directory.IsLongTermReplica(node) && !IsLate(replica, kSubstitutionTimeout)) {
        long_term_machines.insert(member.machine_id);
      }
    }
    const bool blocks_commits = std::ssize(responsive_machines) < kCommitMachineCount;
    if (!blocks_commits && std::ssize(long_term_machines) >= kReplicaCount) return;
    if (busy_count >= kMaxReplicaCount) return;
    const std::optional<NodeId> candidate = SelectCandidate(blocks_commits);
    if (!candidate) return;
    AddReplica(*candidate);
  }
}

uint64_t RecordWriter::HashNode(const NodeId& node) const {
  return HashPlacement(record_.metadata().response_id(), node);
}

std::optional<NodeId> RecordWriter::SelectCandidate(bool allows_leaving) const {
  // The half with the founder serves in an even partition, and could otherwise have no replica.
  const std::vector<NodeId> voters = ListVoters(context_.storage_set.GetConfiguration().nodes());
  const NodeId tie_breaker =
      std::ssize(voters) == int64_t{2} * kReplicaCount ? voters.front() : NodeId();
  const auto compute_rank = [&](const NodeId& node, const NodeView& member) {
    return std::tuple(!context_.directory.IsLongTermReplica(node), retry_times_.contains(node),
                      !holders_.contains(node), member.is_draining, node != context_.view.self,
                      HasSlowLink(member), node != tie_breaker,
                      std::ranges::count(compute_nodes_, node) > 0,
                      member.round_trip_time >= kWirelessRoundTripTime, HashNode(node), node);
  };
  std::optional<decltype(compute_rank({}, {}))> best_rank;
  for (const auto& [node, member] : context_.view.nodes) {
    if (replicas_.contains(node) || !context_.directory.IsWritable(node)) continue;
    if (!allows_leaving && !context_.directory.IsLongTermReplica(node)) continue;
    const auto retry = retry_times_.find(node);
    if (retry != retry_times_.end() && context_.core.now < retry->second) continue;
    const bool shares_machine = std::ranges::any_of(replicas_, [&, &member = member](auto& entry) {
      return context_.view.nodes.at(entry.first).machine_id == member.machine_id &&
             context_.directory.IsLongTermReplica(entry.first) &&
             !IsLate(entry.second, kSubstitutionTimeout);
    });
    if (shares_machine) continue;
    const auto rank = compute_rank(node, member);
    if (!best_rank || rank < *best_rank) best_rank = rank;
  }
  if (!best_rank) return std::nullopt;
  return std::get<NodeId>(*best_rank);
}

bool RecordWriter::NeedsWrite(const ReplicaState& replica) const {
  return replica.sent_count != record_.tokens_size() ||
         replica.sent_generation != replica.required_generation ||
         record_.metadata().activity().cluster_time_ms() - replica.sent_activity_time_ms >=
             context_.clock.GetRenewalIntervalMs(record_.metadata());
}

void RecordWriter::SendWrites(const NodeId& node, ReplicaState& replica) {
  while (NeedsWrite(replica) && replica.pending_writes.size() < kMaxPendingWriteCount) {
    wire::ReplicationMessage message;
    message.set_request_id(replica.subscription.request_id);
    // Writes must arrive in order, so the lane changes only while none is pending.
    const bool has_pending_write = !replica.pending_writes.empty();
    if (has_pending_write && replica.lane == Lane::kRepair && purpose_ != RecordPurpose::kRepair)
      return;
    message.set_is_repair(purpose_ == RecordPurpose::kRepair);
    wire::WriteRequest& request = *message.mutable_write_request();
    request.set_response_id(record_.metadata().response_id());
    if (!replica.sent_count) {
      *request.mutable_copy()->mutable_metadata() = record_.metadata();
      request.mutable_copy()->set_header(record_.header());
      replica.copy_delay_s = ComputeCopyDelay(context_.clock, record_.metadata());
      request.mutable_copy()->mutable_metadata()->set_copy_delay_s(replica.copy_delay_s);
    }
    MergeActivityTime(record_.metadata(), *request.mutable_copy()->mutable_metadata());
    const int first_index = replica.sent_count.value_or(0);
    const int end_index = std::min(record_.tokens_size(), first_index + kMaxWriteTokenCount);
    request.set_first_index(first_index);
    request.set_is_restoration(end_index <= restored_token_count_);
    for (int index = first_index; index < end_index; ++index) {
      *request.mutable_copy()->add_tokens() = CopyToken(index);
    }
    request.set_generation(replica.required_generation);
    const Lane lane = SelectLane(message);
    if (has_pending_write && lane != replica.lane) return;
    replica.lane = lane;
    replica.sent_activity_time_ms = record_.metadata().activity().cluster_time_ms();
    replica.sent_count = end_index;
    replica.sent_generation = replica.required_generation;
    replica.pending_writes.push_back({end_index, context_.core.now, replica.sent_generation});
    has_written_ = true;
    context_.messenger.Send(node, std::move(message));
  }
}

bool RecordWriter::IsLate(const ReplicaState& replica, Duration timeout) const {
  if (purpose_ == RecordPurpose::kRepair) timeout *= kRepairTimeoutFactor;
  return !replica.pending_writes.empty() &&
         context_.core.now >= replica.pending_writes.front().send_time + timeout;
}

std::vector<NodeId> RecordWriter::SelectRetainedReplicas() const {
  std::set<std::tuple<bool, uint32_t, uint64_t, NodeId>> ranks;
  for (const auto& [node, replica] : replicas_) {
    if (replica.synced_count == record_.tokens_size() && !replica.has_failed &&
        context_.directory.IsLongTermReplica(node) && !IsLate(replica, kSubstitutionTimeout)) {
      ranks.emplace(replica.required_generation == 0, replica.copy_delay_s, HashNode(node), node);
    }
  }
  std::vector<NodeId> retained_replicas;
  std::set<std::string_view> machines;
  for (const auto& [is_newly_retained, copy_delay_s, hash, node] : ranks) {
    if (std::ssize(retained_replicas) == kReplicaCount) break;
    if (machines.insert(context_.view.nodes.at(node).machine_id).second)
      retained_replicas.push_back(node);
  }
  return retained_replicas;
}

bool RecordWriter::PublishLocations() {
  if (!IsFullyCommitted()) return false;
  if (!has_written_ && purpose_ != RecordPurpose::kRepair) return true;
  const std::vector<NodeId> retained_replicas = SelectRetainedReplicas();
  if (std::ssize(retained_replicas) < context_.directory.GetTargetReplicaCount()) return false;
  // A new record without a substitute has no surplus copy, which saves a write to each replica.
  const uint64_t generation =
      is_new_ && std::ssize(holders_) <= kReplicaCount ? 0 : new_generation_;
  bool is_synced = true;
  for (const NodeId& node : retained_replicas) {
    ReplicaState& replica = replicas_.at(node);
    replica.required_generation = generation;
    SendWrites(node, replica);
    is_synced &= replica.synced_generation == generation;
  }
  if (!is_synced) return false;

  wire::ReplicationMessage message;
  wire::LocationUpdate& update = *message.mutable_location_update();
  update.set_response_id(record_.metadata().response_id());
  update.set_token_count(record_.tokens_size());
  update.set_generation(generation);
  update.set_releases_copies(generation != 0 && std::ssize(retained_replicas) == kReplicaCount);
  for (const NodeId& node : retained_replicas) {
    wire::ReplicaLocation& location = *update.add_locations();
    location.set_node(node);
    location.set_disk_id(replicas_.at(node).disk_id);
    location.set_copy_delay_s(replicas_.at(node).copy_delay_s);
  }
  for (const NodeId& node : holders_) {
    if (context_.view.IsReachable(node)) context_.messenger.Send(node, message);
  }
  return true;
}

}  // namespace seqsplit
