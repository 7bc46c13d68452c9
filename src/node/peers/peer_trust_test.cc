// Seeded sequences of joins, removals, outages and restores, on real cores, stores and trust rules.

#include <gtest/gtest.h>

#include <deque>
#include <nlohmann/json.hpp>
#include <random>

#include "cluster/catalog/offline_changes.h"
#include "cluster/planner/planner_test_support.h"
#include "node/administration.h"
#include "store/record_store.h"

namespace seqsplit {
namespace {

using namespace std::chrono_literals;

struct Machine {
  NodeId id;
  std::string secret;
  bool is_member = false;
  // For a removed machine, under any name: the number of secrets that it may know.
  std::optional<size_t> known_secret_count;
  wire::NodeState state;
  std::unique_ptr<RecordStore> store;
  std::unique_ptr<RecordStore> backup_store;
  wire::NodeState backup_state;
  std::set<NodeId> seeds;
  std::unique_ptr<NodeCore> core;  // Null while it is off.
  Duration clock_lag{0};           // The time for which its virtual machine was paused.
  PeerTrust trust;
  std::map<NodeId, std::vector<std::string>> proved_secrets;  // By peer, when it connected.
  std::set<NodeId> connected_peers;
};

std::string GetKey(const NodeId& node) { return "key of " + node; }

bool HasKey(const KeyFingerprints& keys, const NodeId& node) {
  return keys.contains(node) && keys.at(node) == GetKey(node);
}

PeerProof CheckProof(const PeerTrust& trust, const NodeId& peer,
                     const std::vector<std::string>& secrets) {
  return {GetKey(peer), std::ranges::count(secrets, trust.secrets.back()) > 0 ||
                            HasKey(trust.trusted_keys, peer)};
}

// The rule of PeerTrust, which transport_test checks on real connections.
bool IsAccepted(const PeerTrust& trust, const NodeId& peer,
                const std::vector<std::string>& secrets) {
  return !trust.removed_nodes.contains(peer) &&
         (CheckProof(trust, peer, secrets).knows_secret || HasKey(trust.member_keys, peer));
}

class PeerTrustTest : public testing::TestWithParam<int> {
 protected:
  void SetUp() override {
    Machine& founder = AddMachine(secrets_.back());
    const StoreCommand command{
        .operation = SaveStoreState{BuildFounderState(founder.id, founder.id, /*random_id=*/1)}};
    founder.store->ExecuteBatch({&command, 1});
    founder.is_member = true;
    StartNode(founder);
    for (int count = 0; count < 3; ++count) JoinNode();
  }

  void RunStep() {
    using Step = void (PeerTrustTest::*)();
    const std::vector<Step> steps{&PeerTrustTest::JoinNode,      &PeerTrustTest::RemoveNode,
                                  &PeerTrustTest::RejoinRemoved, &PeerTrustTest::ConnectTwoMembers,
                                  &PeerTrustTest::RestoreBackup, &PeerTrustTest::SaveBackup};
    (this->*DrawElement(steps))();
  }

  void JoinNode() {
    if (ListMembers().size() >= 7) return;
    Machine& seed = StartMajority();
    Machine& joiner = AddMachine(secrets_.back());
    joiner.seeds = {seed.id};
    StartNode(joiner);
    ASSERT_TRUE(RunUntil([&] {
      return HasLease(joiner) && joiner.state.member_keys().keys().contains(joiner.id) &&
             !joiner.state.published_secrets().empty();
    })) << joiner.id;
    joiner.is_member = true;
    RunFor(1s);
    ExpectConnection(joiner, *std::ranges::min(ListMembers(), {}, [](const Machine* member) {
                       return member->state.member_keys().slot();
                     }));
  }

  void RemoveNode() {
    if (ListMembers().size() <= 3) return;
    // The members that stay off miss the removal.
    Machine& handler = StartMajority();
    Machine* removed = DrawElement(ListMembers());
    if (removed == &handler) return;
    while (true) {
      RegistryChange change{.writes = {BuildRemovalEntry(handler.state, removed->id).value()},
                            .accepts_record_loss = true};  // There are no records.
      const ChangeRegistryCall call{.build_change = [&](const RegistryReader&) { return change; }};
      if (std::holds_alternative<ChangeApplied>(Call(handler, call))) break;
      ASSERT_LT(++failed_removal_count_, 20);
      for (Machine* member : ListMembers()) StartNode(*member);
      RunFor(2s);
    }
    UpdateTransport(handler);
    removed->is_member = false;
    removed->known_secret_count = secrets_.size();
    secrets_.push_back(handler.trust.secrets.back());
    ASSERT_NE(secrets_.back(), secrets_[secrets_.size() - 2]);
  }

  // Only the members that accept a removed machine's secret run at first.
  void RejoinRemoved() {
    const std::vector<Machine*> removed_machines =
        ListMachines([](const Machine& machine) { return machine.known_secret_count.has_value(); });
    if (removed_machines.empty()) return;
    Machine& removed = *DrawElement(removed_machines);
    Machine& renamed = AddMachine(secrets_[*removed.known_secret_count - 1]);
    renamed.known_secret_count = removed.known_secret_count;
    for (Machine* member : ListMembers()) {
      renamed.seeds.insert(member->id);
      member->trust.secrets.back() == renamed.secret ? StartNode(*member) : StopNode(*member);
    }
    StartNode(renamed);
    StartNode(removed);
    RunFor(2s);
    StartMajority(/*stops_others=*/false);
    RunFor(2s);
    for (const Machine* member : ListMembers()) {
      if (!member->core) continue;
      EXPECT_FALSE(member->core->GetMembership().GetView().nodes.contains(renamed.id));
    }
    EXPECT_FALSE(HasLease(renamed));
    StopNode(renamed);
  }

  // A member's virtual machine is paused throughout a removal, and then meets the removed machine.
  void RejoinThroughPausedMember() {
    for (Machine* member : ListMembers()) StartNode(*member);
    RunFor(6s);
    Machine& handler = machines_[0];
    Machine& removed = machines_[1];
    Machine& paused = machines_[2];
    ASSERT_TRUE(HasLease(paused));
    const Instant pause_time = now_;
    std::unique_ptr<NodeCore> paused_core = std::move(paused.core);
    StopNode(paused);
    const ClientEvent event = Call(handler, BuildRemovalEntry(handler.state, removed.id).value());
    ASSERT_TRUE(std::holds_alternative<ChangeApplied>(event));
    for (Machine& machine : machines_) StopNode(machine);
    paused.core = std::move(paused_core);
    paused.clock_lag = now_ - pause_time;
    Machine& renamed = AddMachine(removed.secret);
    renamed.seeds = {paused.id};
    StartNode(renamed);
    RunFor(2s);
    EXPECT_FALSE(paused.core->GetMembership().GetView().nodes.contains(renamed.id));
  }

  void ConnectTwoMembers() {
    Machine& first = *DrawElement(ListMembers());
    ExpectConnection(first, *DrawElement(ListMembers()));
  }

  void ExpectConnection(Machine& first, Machine& second) {
    for (Machine& machine : machines_) StopNode(machine);
    StartNode(first);
    StartNode(second);
    EXPECT_TRUE(RunUntil([&] {
      return first.core->GetMembership().GetView().IsReachable(second.id) &&
             second.core->GetMembership().GetView().IsReachable(first.id);
    })) << first.id
        << " and " << second.id;
  }

  void SaveBackup() {
    for (Machine* member : ListMembers()) {
      if (member->backup_store && DrawBit()) continue;
      member->backup_store = member->store->CopyToMemory().value();
      member->backup_state = member->state;
    }
  }

  void RestoreBackup() {
    Machine& restored = *DrawElement(ListMembers());
    if (!restored.backup_store) return SaveBackup();
    StopNode(restored);
    restored.store = restored.backup_store->CopyToMemory().value();
    restored.state = restored.backup_state;
    wire::StoreState state = restored.store->LoadSnapshot().state;
    MarkStoreAsCopy(state);
    const StoreCommand command{.operation = SaveStoreState{state}};
    restored.store->ExecuteBatch({&command, 1});
    restored.trust = BuildPeerTrust(restored.secret, restored.state);
    DrawBit() ? RejoinRemoved() : ConnectTwoMembers();
    for (Machine* member : ListMembers()) StartNode(*member);
    ASSERT_TRUE(RunUntil([&] {
      const nlohmann::json status = ReadStorageStatus(restored);
      return status["is_voting"] == true && status["has_lease"] == true;
    })) << restored.id;
  }

  // Returns a member with a lease. Members are started in a random order until it can make changes.
  Machine& StartMajority(bool stops_others = true) {
    std::vector<Machine*> members = ListMembers();
    std::ranges::shuffle(members, random_);
    if (stops_others) {
      for (Machine* member : members) StopNode(*member);
    }
    const auto can_change = [&] {
      return HasLease(*members.front()) &&
             (members.size() == 1 || members.front()->core->CanCommit());
    };
    for (Machine* member : members) {
      StartNode(*member);
      if (RunUntil(can_change, 1500ms)) break;
    }
    EXPECT_TRUE(RunUntil(can_change));
    UpdateTransport(*members.front());
    return *members.front();
  }

 private:
  bool DrawBit() { return random_() % 2 == 0; }

  template <typename Element>
  Element DrawElement(const std::vector<Element>& elements) {
    return elements[random_() % elements.size()];
  }

  std::vector<Machine*> ListMachines(const std::function<bool(const Machine&)>& predicate) {
    std::vector<Machine*> selected;
    for (Machine& machine : machines_) {
      if (predicate(machine)) selected.push_back(&machine);
    }
    return selected;
  }

  std::vector<Machine*> ListMembers() { return ListMachines(&Machine::is_member); }

  Machine& FindMachine(const NodeId& node) {
    return *std::ranges::find(machines_, node, &Machine::id);
  }

  Machine& AddMachine(const std::string& secret) {
    Machine& machine = machines_.emplace_back();
    machine.id = fmt::format("{}-{}", random_() % 10, machines_.size());
    machine.secret = secret;
    machine.state.set_node_id(machine.id);
    machine.store = RecordStore::OpenInMemory();
    return machine;
  }

  void StartNode(Machine& machine) {
    if (machine.core) return;
    const auto& members = machine.state.members();
    CoreSettings settings{
        .membership = {.node_id = machine.id,
                       .machine_id = machine.id,
                       .incarnation = random_() | 1,
                       .key_fingerprint = GetKey(machine.id),
                       .known_members = {members.begin(), members.end()}},
        .admission = BuildAdmissionSettings(GetKey(machine.id), machine.secret, machine.state),
        .planner = planner_test::MakeSettings(planner_test::MakeSmallShape()),
        .random_seed = random_()};
    machine.core = std::make_unique<NodeCore>(std::move(settings), machine.store->LoadSnapshot(),
                                              now_ - machine.clock_lag);
    machine.trust = BuildPeerTrust(machine.secret, machine.state);
    ReportIdentities(machine);
  }

  void StopNode(Machine& machine) {
    for (const NodeId& peer : std::set(machine.connected_peers))
      CloseConnection(machine, FindMachine(peer));
    machine.core.reset();
    machine.proved_secrets.clear();
    std::erase_if(inputs_, [&](const auto& entry) { return entry.first == &machine; });
  }

  void ApplyRejoinRequest(Machine& machine) {
    const std::optional<RejoinRequest>& request = machine.core->GetRejoinRequest();
    if (!request) return;
    const StoreCommand command{.operation = SaveStoreState{BuildRejoiningState(request->identity)}};
    StopNode(machine);
    machine.store = RecordStore::OpenInMemory();
    machine.store->ExecuteBatch({&command, 1});
    StartNode(machine);
  }

  void CloseConnection(Machine& first, Machine& second) {
    for (auto [self, peer] : {std::pair(&first, &second), std::pair(&second, &first)}) {
      self->connected_peers.erase(peer->id);
      inputs_.emplace_back(self, ConnectionReset{peer->id});
    }
  }

  void ReportIdentities(Machine& machine) {
    std::map<NodeId, PeerProof> proofs;
    for (const auto& [peer, secrets] : machine.proved_secrets)
      proofs[peer] = CheckProof(machine.trust, peer, secrets);
    ApplyInput(machine, BuildPeerIdentities(proofs, machine.state));
  }

  void DialPeer(Machine& client, Machine& server) {
    if (!server.core || &client == &server || client.connected_peers.contains(server.id)) return;
    if (server.trust.removed_nodes.contains(client.id) &&
        HasKey(client.trust.member_keys, server.id)) {
      client.state.set_is_removed(true);
    }
    if (!IsAccepted(server.trust, client.id, client.trust.secrets) ||
        !IsAccepted(client.trust, server.id, server.trust.secrets)) {
      return;
    }
    for (auto [self, peer] : {std::pair(&client, &server), std::pair(&server, &client)}) {
      self->connected_peers.insert(peer->id);
      self->proved_secrets[peer->id] = peer->trust.secrets;
      ReportIdentities(*self);
      inputs_.emplace_back(self, MembershipInput(PeerConnected{peer->id}));
    }
  }

  // What CoreDriver and the transport do at each housekeeping interval.
  void UpdateTransport(Machine& machine) {
    CopyMemberState(*machine.core, machine.state);
    machine.trust = BuildPeerTrust(machine.secret, machine.state);
    for (const NodeId& peer : std::set(machine.connected_peers)) {
      if (!IsAccepted(machine.trust, peer, machine.proved_secrets.at(peer)))
        CloseConnection(machine, FindMachine(peer));
    }
    ReportIdentities(machine);
    for (const wire::Member& member : machine.state.members())
      DialPeer(machine, FindMachine(member.node_id()));
    for (const NodeId& seed : machine.seeds) DialPeer(machine, FindMachine(seed));
  }

  void CheckMessage(Machine& sender, const Machine& receiver, const wire::Envelope& envelope) {
    if (!receiver.known_secret_count || &sender == &receiver) return;
    const std::string bytes = envelope.SerializeAsString();
    for (size_t index = *receiver.known_secret_count; index < secrets_.size(); ++index)
      EXPECT_FALSE(bytes.contains(secrets_[index])) << sender.id << " to " << receiver.id;
    // Votes, records and documents all need a lease of the node that asks for them.
    if (envelope.body_case() != wire::Envelope::BODY_NOT_SET) {
      EXPECT_FALSE(HasLease(sender)) << sender.id << " to " << receiver.id;
    }
  }

  void ApplyInput(Machine& machine, CoreInput input) {
    Outbox outbox =
        machine.core->HandleInput(std::move(input), now_ - machine.clock_lag, /*unix_ms=*/0);
    for (auto& [call_id, event] : outbox.client_events) events_[call_id] = std::move(event);
    if (!outbox.store_commands.empty()) {
      for (StoreEvent& event : machine.store->ExecuteBatch(outbox.store_commands))
        inputs_.emplace_back(&machine, std::move(event));
    }
    for (OutgoingMessage& message : outbox.messages) {
      Machine& receiver = FindMachine(message.destination);
      if (&receiver != &machine && !machine.connected_peers.contains(receiver.id)) continue;
      CheckMessage(machine, receiver, message.envelope);
      inputs_.emplace_back(&receiver, MessageReceived{machine.id, std::move(message.envelope)});
    }
  }

  void RunFor(Duration duration) {
    for (const Instant end_time = now_ + duration; now_ < end_time;) {
      now_ += kTickInterval;
      for (Machine& machine : machines_) {
        if (!machine.core) continue;
        ApplyRejoinRequest(machine);
        ApplyInput(machine, Tick{});
        if (random_() % (200ms / kTickInterval) == 0) UpdateTransport(machine);
      }
      while (!inputs_.empty()) {
        auto [machine, input] = std::move(inputs_.front());
        inputs_.pop_front();
        ApplyInput(*machine, std::move(input));
      }
    }
  }

  bool RunUntil(const std::function<bool()>& condition, Duration timeout = 30s) {
    for (const Instant deadline = now_ + timeout; !condition() && now_ < deadline;) RunFor(100ms);
    return condition();
  }

  ClientEvent Call(Machine& machine, ClientCall call) {
    const CallId call_id = ++call_count_;
    ApplyInput(machine, CallStarted{call_id, std::move(call)});
    RunUntil([&] { return events_.contains(call_id); });
    return std::move(events_.extract(call_id).mapped());
  }

  nlohmann::json ReadStorageStatus(Machine& machine) {
    const ClientEvent event = Call(machine, ReadStatusCall{});
    return nlohmann::json::parse(std::get<StatusRead>(event).json)["storage"];
  }

  static bool HasLease(const Machine& machine) { return machine.core && machine.core->HasLease(); }

  std::mt19937_64 random_{static_cast<uint64_t>(GetParam())};
  std::deque<Machine> machines_;
  std::vector<std::string> secrets_{"the first cluster secret"};
  std::deque<std::pair<Machine*, CoreInput>> inputs_;
  std::map<CallId, ClientEvent> events_;
  CallId call_count_ = 0;
  int failed_removal_count_ = 0;
  Instant now_;
};

TEST_P(PeerTrustTest, RemovedMachinesStayOutAndAnyTwoMembersConnect) {
  for (int step = 0; step < 25 && !HasFailure(); ++step) RunStep();
}

class PausedMemberTest : public PeerTrustTest {};

TEST_P(PausedMemberTest, AdmitsNoRemovedMachineUnderANewName) { RejoinThroughPausedMember(); }

INSTANTIATE_TEST_SUITE_P(Seeds, PausedMemberTest, testing::Values(1));
INSTANTIATE_TEST_SUITE_P(Seeds, PeerTrustTest, testing::Range(1, 31));

}  // namespace
}  // namespace seqsplit
