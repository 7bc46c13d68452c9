#include "node/core_driver.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <boost/asio/io_context.hpp>
#include <boost/asio/post.hpp>

#include "base/wall_clock.h"
#include "cluster/predecessors.h"
#include "cluster/worker_nodes/worker_registry.h"
#include "node/administration.h"
#include "node/core_io.h"
#include "node/peers/protocol_activation.h"
#include "node/storage/store_origin.h"

namespace seqsplit {
namespace {

constexpr size_t kMaxHeldInputCount = 4096;
// After this long without the ability to commit, the streams are better served by another node.
constexpr Duration kCutOffTimeout = std::chrono::milliseconds(500);
constexpr Duration kReadinessLifetime = 5 * kTickInterval;
// A removed machine can claim to be a successor, so that stops only a node without a majority.
constexpr Duration kSuccessorClaimTimeout = std::chrono::seconds(10);

}  // namespace

CoreDriver::CoreDriver(Dependencies dependencies, CoreSettings core_settings,
                       std::unique_ptr<RecordStore> store, int64_t engine_reserve_bytes)
    : dependencies_(std::move(dependencies)),
      core_(std::move(core_settings),
            LoadSnapshotAndCheckOrigin(*store, dependencies_.settings.data_directory),
            ReadBootClock()),
      last_lease_time_(ReadBootClock()),
      calls_([this](CoreInput input) { PostInput(std::move(input)); }),
      store_(std::move(store), dependencies_.settings.data_directory,
             [this](std::vector<StoreEvent> events) {
               for (StoreEvent& event : events) PostInput(std::move(event));
             }),
      span_store_(dependencies_.settings.data_directory / "spans",
                  [this](SpanFileEvent event) { PostInput(std::move(event)); }),
      executor_(
          dependencies_.model, dependencies_.settings.thread_count,
          [this](ExecutorEvent event) {
            executor_.RetainEvent();
            PostInput(std::move(event));
          },
          engine_reserve_bytes) {
  calls_.PublishSettings(core_.GetSettings());
  dependencies_.network.SubscribeToMessages(
      [this](const NodeId& sender, wire::PeerMessage& message, const SharedBytes& attachment) {
        if (!message.has_envelope()) return;
        ApplyPeerInput(MessageReceived{sender, std::move(*message.mutable_envelope()), attachment});
      });
  dependencies_.network.SubscribeToEvents(std::bind_front(&CoreDriver::HandlePeerEvent, this));
  dependencies_.network.SetWorkerEventHandler([this](const NodeId& worker, PeerEvent event) {
    if (event == PeerEvent::kReset || event == PeerEvent::kActive) HandlePeerEvent(worker, event);
  });
  PostInput(SpanFileEvent(span_store_.FindFiles()));
}

void CoreDriver::ApplyInput(CoreInput input) {
  const bool is_executor_event = std::holds_alternative<ExecutorEvent>(input);
  Outbox outbox = core_.HandleInput(std::move(input), ReadBootClock(), ReadWallClockMs());
  if (is_executor_event) executor_.ReleaseEvent();
  if (core_.GetMembership().GetMemberListHash() != member_list_hash_ ||
      core_.GetRegistryRevision() != registry_revision_ || core_.HasLease() != trust_.has_lease) {
    SynchronizeMembers();
  }
  for (ExecutorCommand& command : outbox.executor_commands) executor_.Submit(std::move(command));
  store_.SubmitCommands(std::move(outbox.store_commands));
  for (OutgoingMessage& message : outbox.messages) SendMessage(std::move(message));
  for (auto& command : outbox.span_file_commands) span_store_.SubmitCommand(std::move(command));
  for (const uint64_t transfer_id : outbox.cancelled_transfers) {
    dependencies_.network.GetTransport().CancelTransfer(transfer_id);
  }
  for (const auto& [principal, cache_scope] : outbox.erased_scopes)
    dependencies_.selection.EraseEmbeddings(principal, cache_scope);
  for (const std::string& principal : outbox.purged_principals)
    dependencies_.selection.HandlePurge(principal);
  calls_.PublishSettings(core_.GetSettings());
  // No client that has seen an event of an unready core gets a 200 from /health afterwards.
  if (!outbox.client_events.empty() && !core_.IsReady()) readiness_end_time_ = Instant::min();
  for (auto& [call_id, event] : outbox.client_events) {
    if (auto* status = std::get_if<StatusRead>(&event)) {
      status->json.back() = ',';
      status->json += dependencies_.describe_shell().substr(1);
    }
    calls_.DeliverEvent(call_id, std::move(event));
  }
  for (const LogEntry& entry : outbox.log_entries) WriteLogEntry(entry);
}

void CoreDriver::ApplyTick() {
  if (!undialled_nodes_.empty() &&
      undialled_nodes_ != dependencies_.network.GetTransport().ListUndialledPeers()) {
    ReportPeerIdentities();
  }
  const Instant start_time = ReadBootClock();
  ApplyInput(Tick{});
  const Instant now = ReadBootClock();
  if (core_.HasLease()) last_lease_time_ = now;
  if (core_.CanCommit()) last_commit_capable_time_ = now;
  calls_.SetCutOff(now - last_commit_capable_time_ > kCutOffTimeout);
  readiness_end_time_ = core_.IsReady() ? start_time + kReadinessLifetime : Instant::min();
}

bool CoreDriver::IsKnownToBeReady() const { return ReadBootClock() < readiness_end_time_.load(); }

void CoreDriver::OpenToPeers() {
  is_open_to_peers_ = true;
  const bool has_lost_inputs = held_inputs_.size() == kMaxHeldInputCount;
  for (CoreInput& input : std::exchange(held_inputs_, {})) ApplyInput(std::move(input));
  if (!has_lost_inputs) return;
  ReportPeerIdentities();
  for (const NodeId& peer : dependencies_.network.GetTransport().ListConnectedPeers()) {
    ApplyInput(ConnectionReset{peer});
    ApplyInput(MembershipInput(PeerConnected{peer}));
  }
}

void CoreDriver::ApplyPeerInput(CoreInput input) {
  if (is_open_to_peers_) {
    ApplyInput(std::move(input));
  } else if (held_inputs_.size() < kMaxHeldInputCount) {
    held_inputs_.push_back(std::move(input));
  }
}

void CoreDriver::SynchronizeMembers() {
  const Membership& membership = core_.GetMembership();
  registry_revision_ = core_.GetRegistryRevision();
  const uint64_t hash = membership.GetMemberListHash();
  const bool has_new_members = std::exchange(member_list_hash_, hash) != hash;
  dependencies_.state_file.UpdateState(
      [&](wire::NodeState& state) { CopyMemberState(core_, state); });
  Transport& transport = dependencies_.network.GetTransport();
  PeerTrust trust =
      BuildPeerTrust(dependencies_.settings.secret, dependencies_.state_file.GetState());
  trust.has_lease = core_.HasLease();
  trust.reported_removals = ListCatalogRemovals(core_);
  // A merge of the cluster's own archive lists it as a predecessor. A joining node can have that
  // entry before it knows its cluster's ID.
  if (trust.cluster_id != 0) {
    trust.predecessor_tokens =
        ParsePredecessorTokens(core_.ListRegistryEntries(std::string(kPredecessorKeyPrefix)));
  }
  if (trust.predecessor_tokens.contains(trust.cluster_id)) {
    for (const wire::Member& member : membership.ListMembers()) {
      trust.earlier_release_keys[member.node_id()] =
          member.number_rule_version() == 0 ? member.key_fingerprint() : "";
    }
  }
  trust.activated_protocol_version = ReadActivatedProtocolVersion(core_);
  for (const auto& [id, enrolment] :
       ParseEnrolments(core_.ListRegistryEntries(std::string(kEnrolmentKeyPrefix)))) {
    if (enrolment.expiry_unix_ms() > ReadWallClockMs())
      trust.enrolment_keys[id] = {enrolment.storage_private_key(), enrolment.worker_public_key()};
  }
  const bool has_new_trust = std::exchange(trust_, trust) != trust;
  if (has_new_trust) {
    transport.SetTrust(trust);
    boost::asio::post(dependencies_.event_loop, [this] { ReportPeerIdentities(); });
  }
  if (!has_new_members && !has_new_trust) return;
  for (const wire::Member& member : membership.ListMembers()) {
    transport.AddPeer(member.node_id(), member.peer_address());
  }
}

void CoreDriver::ReportPeerIdentities() {
  PeerIdentities identities = BuildPeerIdentities(
      dependencies_.network.GetTransport().ListPeerProofs(), dependencies_.state_file.GetState());
  identities.excluding_nodes = excluding_nodes_;
  identities.undialled_nodes = undialled_nodes_ =
      dependencies_.network.GetTransport().ListUndialledPeers();
  ApplyPeerInput(std::move(identities));
}

void CoreDriver::PostInput(CoreInput input) { inputs_.PostInput(std::move(input)); }

void CoreDriver::HandlePeerEvent(const NodeId& peer, PeerEvent event) {
  switch (event) {
    case PeerEvent::kAuthenticated:
      return ReportPeerIdentities();
    case PeerEvent::kRemovalReported:
      dependencies_.state_file.UpdateState(
          [](wire::NodeState& state) { state.set_is_removed(true); });
      return ReportPeerIdentities();
    case PeerEvent::kExclusionReported:
      if (excluding_nodes_.insert(peer).second) ReportPeerIdentities();
      return;
    case PeerEvent::kSuccessorProved:
      has_successor_ = true;
      // The exit follows later, and no request may be answered until then.
      if (excluding_nodes_.insert(peer).second) ReportPeerIdentities();
      return dependencies_.state_file.UpdateState(
          [](wire::NodeState& state) { state.set_has_successor(true); });
    case PeerEvent::kSuccessorClaimed:
      has_successor_ |= ReadBootClock() - last_lease_time_ > kSuccessorClaimTimeout;
      return;
    case PeerEvent::kConnected:
      if (excluding_nodes_.erase(peer) > 0) ReportPeerIdentities();
      return ApplyPeerInput(MembershipInput(PeerConnected{peer}));
    case PeerEvent::kReset:
      return ApplyPeerInput(ConnectionReset{peer});
    case PeerEvent::kRefused:
      return ApplyPeerInput(MembershipInput(PeerRefused{peer}));
    case PeerEvent::kActive:
      return ApplyPeerInput(MembershipInput(PeerActive{peer}));
    case PeerEvent::kSourceUnreachable:
      return;
  }
}

void CoreDriver::SendMessage(OutgoingMessage message) {
  if (message.destination == GetView().self) {
    PostInput(MessageReceived{std::move(message.destination), std::move(message.envelope),
                              std::move(message.attachment)});
    return;
  }
  SendCoreMessage(dependencies_.network, std::move(message));
}

}  // namespace seqsplit
