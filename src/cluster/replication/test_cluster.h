#pragma once

// Test support: Replication objects on SQLite stores in memory, with a scripted network and view.

#include <gtest/gtest.h>

#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <nlohmann/json.hpp>
#include <set>

#include "cluster/catalog/offline_changes.h"
#include "cluster/envelope_validation.h"
#include "cluster/replication.h"
#include "store/record_store.h"

namespace seqsplit {

inline wire::Token MakeTestToken(int index, bool is_last = false) {
  wire::Token token;
  token.set_index(index);
  token.set_token_id(100 + index);
  if (is_last) token.set_finish_reason(wire::FINISH_REASON_STOP);
  return token;
}

struct TestNode {
  std::string machine_id;
  bool is_running = false;
  bool is_paused = false;
  bool is_monotonic_clock_stopped = false;  // As in a paused virtual machine.
  Duration monotonic_clock_lag{0};
  bool is_disk_stalled = false;
  bool fails_erasures = false;
  bool is_disk_full = false;
  bool is_store_unreadable = false;  // At its next start.
  bool is_late_member = false;
  bool is_draining = false;
  std::optional<int64_t> stopped_unix_ms;  // Its wall clock, if that does not advance.
  uint64_t incarnation = 0;
  RegistryEntries initial_registry_entries;
  std::unique_ptr<RecordStore> store = RecordStore::OpenInMemory();
  std::vector<std::unique_ptr<RecordStore>> set_aside_stores;
  std::vector<StoreCommand> unsynced_commands;
  std::deque<std::pair<NodeId, wire::Envelope>> inbox;
  CoreContext context;
  ClusterView view;
  std::unique_ptr<Replication> replication;
  std::vector<RecordEvent> events;
};

class TestCluster {
 public:
  // Nodes are named "0", "1" and so on, and are all caught up on return. Node 0 is the founder.
  explicit TestCluster(int node_count, Duration retention_period = std::chrono::days(30),
                       Duration min_marker_lifetime = Duration(0))
      : retention_period_(retention_period),
        min_marker_lifetime_(min_marker_lifetime),
        nodes_(node_count),
        sides_(node_count, 0) {
    for (int index = 0; index < node_count; ++index) nodes_[index].machine_id = GetName(index);
    ExecuteOperation(0, SaveStoreState{BuildFounderState("0", "0", /*random_id=*/1)});
    for (int index = 0; index < node_count; ++index) Start(index);
    RunFor(std::chrono::seconds(3));
  }

  static NodeId GetName(int index) { return std::to_string(index); }
  TestNode& GetNode(int index) { return nodes_[index]; }
  Replication& GetReplication(int index) { return *nodes_[index].replication; }

  void Start(int index) {
    TestNode& node = nodes_[index];
    node.is_running = true;
    node.incarnation = ++start_count_;
    UpdateViews();
    node.context = {.now = now_ - node.monotonic_clock_lag,
                    .unix_ms = node.stopped_unix_ms.value_or(unix_ms)};
    node.replication = std::make_unique<Replication>(
        node.context, node.view,
        ReplicationSettings{.retention_period = retention_period_,
                            .random_seed = node.incarnation,
                            .min_marker_lifetime = min_marker_lifetime_,
                            .initial_registry_entries = node.initial_registry_entries},
        node.is_store_unreadable ? StoreSnapshot{.failure = Error{ErrorCode::kDataCorrupt}}
                                 : node.store->LoadSnapshot());
  }

  // Drops the node's unsynced writes.
  void Crash(int index) {
    TestNode& node = nodes_[index];
    node.is_running = false;
    node.unsynced_commands.clear();
    node.inbox.clear();
    UpdateViews();
  }

  StoreEvent ExecuteOperation(int index, StoreOperation operation) {
    const std::vector<StoreCommand> commands = {{1, std::move(operation)}};
    return nodes_[index].store->ExecuteBatch(commands)[0];
  }

  // Requires that the node is not running.
  void EditStoreState(int index, const std::function<void(wire::StoreState&)>& edit) {
    wire::StoreState state = nodes_[index].store->LoadSnapshot().state;
    edit(state);
    ExecuteOperation(index, SaveStoreState{state});
  }

  // Crashes every node, and starts these.
  void RestartOnly(const std::vector<int>& indexes) {
    for (int index = 0; index < std::ssize(nodes_); ++index) Crash(index);
    for (const int index : indexes) Start(index);
  }

  void RestartWithEmptyDisk(int index) {
    Crash(index);
    nodes_[index].store = RecordStore::OpenInMemory();
    Start(index);
  }

  // The node learns of all members, and they learn of it when they reach it.
  void AddNode(int side) {
    const int index = static_cast<int>(nodes_.size());
    nodes_.push_back({.machine_id = GetName(index), .is_late_member = true});
    sides_.push_back(side);
    Start(index);
  }

  // Node `index` writes the removal.
  void RemoveLastNode(int index) {
    const int last = static_cast<int>(nodes_.size()) - 1;
    Crash(last);
    Call(index, WriteRegistryCall{std::string(kRemovalKeyPrefix) + GetName(last), "1"});
    nodes_.pop_back();
    for (TestNode& node : nodes_) node.view.nodes.erase(GetName(static_cast<int>(nodes_.size())));
  }

  // Nodes with different values cannot reach each other.
  void Partition(std::vector<int> sides) {
    sides_ = std::move(sides);
    UpdateViews();
  }

  void UpdateViews() {
    for (int index = 0; index < std::ssize(nodes_); ++index) {
      nodes_[index].view.self = GetName(index);
      for (int peer = 0; peer < std::ssize(nodes_); ++peer) {
        if (nodes_[peer].is_late_member && !IsConnected(index, peer) &&
            !nodes_[index].view.nodes.contains(GetName(peer)))
          continue;
        nodes_[index].view.nodes[GetName(peer)] = {.machine_id = nodes_[peer].machine_id,
                                                   .incarnation = nodes_[peer].incarnation,
                                                   .is_reachable = IsConnected(index, peer),
                                                   .is_draining = nodes_[peer].is_draining};
        nodes_[index].view.nodes[GetName(peer)].number_rule_version = runs_earlier_release ? 0 : 1;
      }
    }
  }

  void RunFor(Duration duration) {
    for (const Instant end = now_ + duration; now_ < end;) {
      now_ += kTickInterval;
      unix_ms += std::chrono::duration_cast<std::chrono::milliseconds>(kTickInterval).count();
      for (TestNode& node : nodes_) {
        if (node.is_monotonic_clock_stopped) node.monotonic_clock_lag += kTickInterval;
        node.context.now = now_ - node.monotonic_clock_lag;
        node.context.unix_ms = node.stopped_unix_ms.value_or(unix_ms);
        if (node.is_running && !node.is_paused) node.replication->HandleTick();
      }
      DeliverAll();
      for (int index = 0; index < std::ssize(nodes_); ++index) ApplyRejoinRequest(index);
    }
  }

  // Runs messages and store commands to completion, without advancing the time.
  void DeliverAll() {
    for (bool has_progress = true; has_progress;) {
      has_progress = false;
      for (int index = 0; index < std::ssize(nodes_); ++index) has_progress |= StepNode(index);
    }
  }

  ClientEvent Call(int index, const ClientCall& call) {
    return WaitForEvent(StartCall(index, call));
  }

  CallId StartCall(int index, const ClientCall& call) {
    GetReplication(index).HandleCall(++call_count_, call);
    return call_count_;
  }

  bool HasEvent(CallId call_id) const { return call_events_.contains(call_id); }

  ClientEvent WaitForEvent(CallId call_id) {
    DeliverAll();
    for (int tick = 0; tick < 500 && !call_events_.contains(call_id); ++tick) RunFor(kTickInterval);
    return call_events_.at(call_id);
  }

  // Opens a record of principal "ann" on node `index`, appends to it and returns its ID.
  std::string CreateRecord(int index, int token_count, const std::string& idempotency_key = "") {
    auto header = std::make_shared<wire::ResponseHeader>();
    header->set_principal("ann");
    header->set_idempotency_key(idempotency_key);
    header->set_api_metadata(api_metadata);
    header->set_is_temporary(creates_temporary_records);
    header->set_created_unix_ms(unix_ms++);
    header->mutable_prompt_tokens()->Resize(5000, 1000);
    header->set_response_id(ComputeResponseId(*header));
    GetReplication(index).PrepareRecord(*header);
    GetReplication(index).CreateRecord(header, {});
    AppendTokens(index, header->response_id(), 0, token_count);
    return header->response_id();
  }

  std::string CreateClosedRecord(int index, int token_count) {
    const std::string response_id = CreateRecord(index, token_count);
    GetReplication(index).CloseRecord(response_id);
    RunFor(kTickInterval);
    return response_id;
  }

  void AppendTokens(int index, const std::string& response_id, int begin, int end) {
    for (int token_index = begin; token_index < end; ++token_index) {
      GetReplication(index).AppendTokens(response_id, std::vector{MakeTestToken(token_index)});
    }
    DeliverAll();
  }

  std::optional<wire::RecordCopy> ReadCopy(int index, const std::string& response_id) {
    return ExecuteOperation(index, ReadStoredRecord{response_id}).copy;
  }

  // Returns the nodes, running or not, whose stores have at least `token_count` tokens.
  std::vector<int> ListHolders(const std::string& response_id, int token_count = 0) {
    std::vector<int> holders;
    for (int index = 0; index < std::ssize(nodes_); ++index) {
      const auto copy = ReadCopy(index, response_id);
      if (copy && copy->tokens_size() >= token_count) holders.push_back(index);
    }
    return holders;
  }

  // Returns the summaries in all stores, those of released copies too.
  int CountSummaries() {
    size_t count = 0;
    for (TestNode& node : nodes_) count += node.store->LoadSnapshot().records.size();
    return static_cast<int>(count);
  }

  template <typename Event>
  std::optional<Event> FindLastEvent(int index) {
    std::optional<Event> last;
    for (const RecordEvent& event : nodes_[index].events) {
      if (const Event* typed = std::get_if<Event>(&event)) last = *typed;
    }
    return last;
  }

  int GetCommittedCount(int index) {
    return FindLastEvent<RecordCommitted>(index).value_or(RecordCommitted{"", -1}).token_count;
  }

  int64_t unix_ms = 1'800'000'000'000;
  bool creates_temporary_records = false;
  bool runs_earlier_release = false;        // The views state it from their next update.
  std::string api_metadata;                 // Of new records.
  std::set<std::pair<int, int>> cut_links;  // The lower index is first. Call UpdateViews.
  std::set<Lane> stalled_lanes;             // Their messages never arrive.
  std::function<bool(int sender, int receiver, const wire::ReplicationMessage&)> drops_message =
      [](int, int, const auto&) { return false; };
  int64_t sent_byte_count = 0;
  size_t max_control_byte_count = 0;  // Of one message on the control lane.
  std::map<wire::ReplicationMessage::BodyCase, int> sent_message_counts;

 private:
  bool IsConnected(int from, int to) const {
    return nodes_[from].is_running && nodes_[to].is_running && sides_[from] == sides_[to] &&
           !cut_links.contains({std::min(from, to), std::max(from, to)});
  }

  // An unreadable store stays, as on a disk that cannot set it aside.
  void ApplyRejoinRequest(int index) {
    TestNode& node = nodes_[index];
    if (!node.is_running || node.is_paused || node.is_store_unreadable) return;
    const std::optional<RejoinRequest>& request = node.replication->GetRejoinRequest();
    if (!request) return;
    Crash(index);
    if (request->sets_store_aside) node.set_aside_stores.push_back(std::move(node.store));
    node.store = RecordStore::OpenInMemory();
    if (request->sets_store_aside)
      ExecuteOperation(index, SaveStoreState{BuildRejoiningState(request->identity)});
    Start(index);
  }

  bool StepNode(int index) {
    TestNode& node = nodes_[index];
    if (!node.is_running || node.is_paused) return false;
    bool has_progress = !node.inbox.empty();
    for (const auto& [sender, envelope] : std::exchange(node.inbox, {})) {
      const Status status = ValidateEnvelope(envelope, {});
      EXPECT_TRUE(status) << status.error().message;
      if (node.replication->AdmitSender(sender, envelope)) {
        node.replication->HandleMessage(sender, envelope.replication());
      }
    }
    if (node.fails_erasures || node.is_disk_full) {
      std::erase_if(node.unsynced_commands, [&](const StoreCommand& command) {
        if (node.is_disk_full ? std::holds_alternative<ReadStoredRecord>(command.operation)
                              : !std::holds_alternative<EraseStoredRecord>(command.operation))
          return false;
        node.replication->HandleStoreEvent(
            {.command_id = command.command_id,
             .status = std::unexpected(Error{ErrorCode::kIoFailure})});
        return true;
      });
    }
    if (!node.is_disk_stalled && !node.unsynced_commands.empty()) {
      has_progress = true;
      for (StoreEvent& event :
           node.store->ExecuteBatch(std::exchange(node.unsynced_commands, {}))) {
        node.replication->HandleStoreEvent(std::move(event));
      }
    }
    for (RecordEvent& event : node.replication->TakeEvents()) node.events.push_back(event);
    node.replication->StampOutgoingMessages();
    Outbox outbox = std::exchange(node.context.outbox, {});
    for (StoreCommand& command : outbox.store_commands) node.unsynced_commands.push_back(command);
    for (auto& [call_id, event] : outbox.client_events) call_events_[call_id] = event;
    for (const OutgoingMessage& message : outbox.messages) {
      const int destination = std::stoi(message.destination);
      if (destination >= std::ssize(nodes_) || !IsConnected(index, destination) ||
          stalled_lanes.contains(message.lane) ||
          drops_message(index, destination, message.envelope.replication()))
        continue;
      sent_byte_count += static_cast<int64_t>(message.envelope.ByteSizeLong());
      if (message.lane == Lane::kControl)
        max_control_byte_count = std::max(max_control_byte_count, message.envelope.ByteSizeLong());
      ++sent_message_counts[message.envelope.replication().body_case()];
      nodes_[destination].inbox.emplace_back(GetName(index), message.envelope);
    }
    return has_progress || !outbox.messages.empty() || !outbox.store_commands.empty();
  }

  Duration retention_period_;
  Duration min_marker_lifetime_;
  std::deque<TestNode> nodes_;
  std::vector<int> sides_;
  Instant now_;
  uint64_t start_count_ = 0;
  CallId call_count_ = 0;
  std::map<CallId, ClientEvent> call_events_;
};

inline RegistryEntries ReadRegistry(TestCluster& cluster, int index,
                                    const std::string& key_prefix) {
  RegistryEntries entries =
      std::get<RegistryRead>(cluster.Call(index, ReadRegistryCall{key_prefix})).entries;
  std::erase_if(entries,
                [](const auto& entry) { return entry.first.starts_with(kDeletedKeyPrefix); });
  return entries;
}

// Clears the node's earlier events.
inline IdempotentResponseFound FindKey(TestCluster& cluster, int index, const std::string& key) {
  cluster.GetNode(index).events.clear();
  cluster.GetReplication(index).FindIdempotentResponse(1, "ann", key);
  for (int tick = 0; tick < 500 && !cluster.FindLastEvent<IdempotentResponseFound>(index); ++tick) {
    cluster.RunFor(kTickInterval);
  }
  return cluster.FindLastEvent<IdempotentResponseFound>(index).value();
}

// Returns nothing if the call succeeded.
inline std::optional<ErrorCode> GetErrorCode(const ClientEvent& event) {
  const auto* failed = std::get_if<CallFailed>(&event);
  return failed != nullptr ? std::optional(failed->error.code) : std::nullopt;
}

}  // namespace seqsplit
