#include "cluster/replication.h"

#include <xxhash.h>

#include <algorithm>
#include <nlohmann/json.hpp>

#include "cluster/catalog/audit_calls.h"
#include "cluster/catalog/confirmed_reads.h"
#include "cluster/catalog/identity_check.h"
#include "cluster/catalog/quorum_responder.h"
#include "cluster/catalog/reconfiguration.h"
#include "cluster/catalog/retention_entries.h"
#include "cluster/export/export_calls.h"
#include "cluster/library_keys.h"
#include "cluster/merge/merge_calls.h"
#include "cluster/replication/background_monitor.h"
#include "cluster/replication/cancellation_finalizer.h"
#include "cluster/replication/key_announcer.h"
#include "cluster/replication/key_resolver.h"
#include "cluster/replication/location_announcer.h"
#include "cluster/replication/record_audit.h"
#include "cluster/replication/record_calls.h"
#include "cluster/replication/record_handover.h"
#include "cluster/replication/record_repair.h"
#include "cluster/replication/record_retainer.h"

namespace seqsplit {

struct Replication::Components {
  Components(CoreContext& core, const ClusterView& view, const ReplicationSettings& settings,
             StoreSnapshot snapshot)
      : context(core, view, settings, snapshot),
        replica(context, std::move(snapshot.records)),
        repair(context, replica),
        handover(context, repair),
        audit(context, replica),
        retainer(context),
        announcer(context, replica),
        key_announcer(context, replica),
        sync(
            context, [this](Instant time) { return repair.IsRepairedUpTo(time); },
            std::bind_front(&RecordRepair::HasPendingRepairs, &repair)),
        lease(context, sync),
        responder(context, sync),
        confirmed_reads(context, sync, lease),
        admission(context, sync, lease, settings.admission),
        reconfiguration({context, sync, lease}, admission),
        cancellation_finalizer({context, sync, lease}),
        identity_check(context, lease),
        open_records(context, sync, lease),
        key_resolver(context, lease, replica),
        background_monitor(context, replica, open_records),
        calls({context, sync, lease}, open_records),
        merge_calls({context, sync, lease}) {
    if (!context.storage_set.GetMembers().empty())
      MergeInitialEntries(settings.initial_registry_entries);
    if (!settings.has_seed) reconfiguration.ClaimFounderRole();
    if (context.storage_set.AwaitsUpgrade()) AnnounceLegacyRetention(context, settings);
    UpdateUpgradeState(context);
  }

  void MergeInitialEntries(const RegistryEntries& initial_entries) {
    Catalog::Entries entries;
    for (const auto& [key, value] : initial_entries) {
      if (context.catalog.Find(wire::CatalogEntry::REGISTRY, key) != nullptr) continue;
      wire::CatalogEntry& entry = *entries.Add();
      entry.set_kind(wire::CatalogEntry::REGISTRY);
      entry.set_key(key);
      entry.set_value(value);
    }
    context.catalog.Merge(entries);
  }

  void ApplyDeletions() {
    std::set<std::pair<std::string, uint64_t>> conversations;
    for (const std::string& principal : context.catalog.TakeNewPurges()) {
      replica.PurgeRecords(principal);
      new_purges.push_back(principal);
      if (!IsMatterPrincipal(principal)) continue;
      // The steps of private reviews can have read its files.
      for (const std::string& person_id : replica.GetStepPersonIds())
        conversations.emplace(person_id, 0);
    }
    for (const std::string& response_id : context.catalog.TakeNewDeletions()) {
      if (const auto conversation = ParseConversationKey(response_id)) {
        // The markers of a person's generations, whose hashes are even, share one pass.
        const auto& [principal, hash] = *conversation;
        conversations.emplace(principal, hash % 2 == 0 ? 0 : hash);
        continue;
      }
      replica.Erase(response_id);
      open_records.ReportDeletion(response_id);
    }
    for (const auto& [principal, hash] : conversations) replica.EraseConversation(principal, hash);
  }

  void UpdateLease() {
    evaluated_sequence = context.store.GetStatus().sequence();
    sync.DetectRetirement();
    lease.UpdateState();
  }

  void Poll() {
    if (evaluated_sequence != context.store.GetStatus().sequence()) UpdateLease();
    reconfiguration.Poll();
    audit_calls.Poll();
    calls.Poll();
    merge_calls.Poll();
    ApplyDeletions();
    responder.Poll();
    confirmed_reads.Poll();
    open_records.Poll();
    cancellation_finalizer.Poll();
    repair.Poll();
    export_calls.Poll();
  }

  ReplicationContext context;
  Replica replica;
  RecordRepair repair;
  RecordHandover handover;
  RecordAudit audit;
  RecordRetainer retainer;
  LocationAnnouncer announcer;
  KeyAnnouncer key_announcer;
  CatalogSync sync;
  CatalogLease lease;
  QuorumResponder responder;
  ConfirmedReads confirmed_reads;
  PeerAdmission admission;
  Reconfiguration reconfiguration;
  CancellationFinalizer cancellation_finalizer;
  IdentityCheck identity_check;
  OpenRecords open_records;
  KeyResolver key_resolver;
  BackgroundMonitor background_monitor;
  RecordCalls calls;
  MergeCalls merge_calls;
  ExportCalls export_calls{context};
  AuditCalls audit_calls{{context, sync, lease}};
  std::vector<std::string> new_purges;
  uint64_t evaluated_sequence =
      0;  // Of the status, and so the configuration, that the lease assumes.
};

Replication::Replication(CoreContext& context, const ClusterView& view,
                         const ReplicationSettings& settings, StoreSnapshot snapshot)
    : components_(std::make_unique<Components>(context, view, settings, std::move(snapshot))) {}

Replication::~Replication() = default;

void Replication::HandleTick() {
  Components& parts = *components_;
  parts.context.store.HandleTick([&parts] {
    parts.context.catalog.SaveAll();
    parts.replica.RetryFailedErasures();
  });
  parts.context.messenger.RemoveEndedSubscriptions();
  parts.context.messenger.UpdateReachability();
  parts.context.clock.MergeUnixTime(parts.context.core.unix_ms);
  UpdateUpgradeState(parts.context);
  parts.context.catalog.DropExpiredMarkers();
  parts.replica.EraseExpiredRecords(parts.lease.IsHeld());
  if (parts.context.storage_set.GetSlot() == 0) parts.context.storage_set.UpdateMembers();
  parts.UpdateLease();
  parts.sync.HandleTick();
  parts.reconfiguration.HandleTick();
  parts.retainer.HandleTick();
  parts.handover.HandleTick();
  parts.repair.UpdatePendingRepairs();
  parts.audit.HandleTick();
  parts.announcer.HandleTick();
  parts.key_announcer.HandleTick();
  parts.key_resolver.HandleTick();
  parts.background_monitor.HandleTick(CanCommit());
  parts.Poll();
}

void Replication::HandleMessage(const NodeId& sender, const wire::ReplicationMessage& message) {
  Components& parts = *components_;
  if (!parts.context.view.nodes.contains(sender)) return;
  parts.context.catalog.Merge(message.catalog_entries());
  if (parts.context.storage_set.GetSlot() == 0) parts.context.storage_set.UpdateMembers();
  parts.ApplyDeletions();
  const ReplyAddress address{sender, message.request_id(), message.is_repair()};
  switch (message.body_case()) {
    case wire::ReplicationMessage::kWriteRequest:
      parts.replica.HandleWrite(address, message.write_request(), parts.lease.IsHeld());
      break;
    case wire::ReplicationMessage::kWriteBatch:
      parts.replica.HandleWriteBatch(address, message.write_batch(), parts.lease.IsHeld());
      break;
    case wire::ReplicationMessage::kLocationBatch:
      for (const wire::LocationUpdate& update : message.location_batch().updates())
        parts.replica.HandleLocationUpdate(update);
      break;
    case wire::ReplicationMessage::kLocationUpdate:
      parts.replica.HandleLocationUpdate(message.location_update());
      break;
    case wire::ReplicationMessage::kLookupRequest:
      parts.replica.HandleLookup(address, message.lookup_request());
      break;
    case wire::ReplicationMessage::kListRequest:
      parts.replica.HandleList(address, message.list_request());
      break;
    case wire::ReplicationMessage::kScanRequest:
      HandleScanRequest(parts.context, parts.replica, address, message.scan_request());
      break;
    case wire::ReplicationMessage::kKeyVoteRequest:
      parts.replica.HandleKeyVote(address, message.key_vote_request());
      break;
    case wire::ReplicationMessage::kKeyOfferRequest:
      parts.key_announcer.HandleOffer(address, message.key_offer_request());
      break;
    case wire::ReplicationMessage::kKeyVotesSent:
      parts.key_announcer.HandleVotesSent(sender, message.key_votes_sent());
      break;
    case wire::ReplicationMessage::kHandoverRequest:
      parts.handover.HandleRequest(address, message.handover_request());
      break;
    case wire::ReplicationMessage::kAuditRequest:
      parts.audit.HandleRequest(address, message.audit_request());
      break;
    case wire::ReplicationMessage::kQuorumRequest:
      parts.responder.HandleRequest(address, message.quorum_request());
      break;
    case wire::ReplicationMessage::kProcessIdRequest:
      parts.responder.HandleProcessIdRequest(address);
      break;
    case wire::ReplicationMessage::kDigestRequest:
      parts.confirmed_reads.HandleRequest(address, message.digest_request());
      break;
    case wire::ReplicationMessage::kDigestReply:
      parts.confirmed_reads.HandleReply(sender, message.digest_reply());
      break;
    case wire::ReplicationMessage::kSyncRequest:
      parts.sync.HandleRequest(address, message.sync_request());
      break;
    case wire::ReplicationMessage::kSyncReply:
      parts.sync.HandleReply(sender, message);
      parts.UpdateLease();
      break;
    default:
      parts.context.messenger.DispatchReply(sender, message);
  }
  parts.Poll();
}

void Replication::HandleStoreEvent(StoreEvent event) {
  components_->context.store.HandleEvent(std::move(event));
}

void Replication::HandleConnectionReset(const NodeId& peer) {
  components_->context.messenger.HandleConnectionReset(peer);
  components_->Poll();
}

void Replication::SetRetentionPeriod(Duration retention_period) {
  components_->context.clock.SetRetentionPeriod(retention_period);
}

bool Replication::AdmitSender(const NodeId& sender, const wire::Envelope& envelope) {
  return components_->identity_check.AdmitSender(sender, envelope) &&
         components_->admission.FilterIncomingMessage(sender, envelope);
}

void Replication::StampOutgoingMessages() {
  components_->identity_check.StampOutgoingMessages();
  components_->admission.FilterOutgoingMessages();
}

void Replication::SetPeerIdentities(PeerIdentities identities) {
  if (identities.removed_nodes.contains(components_->context.view.self)) {
    components_->lease.MarkRemoved();
    components_->UpdateLease();
  }
  components_->lease.SetUndialledNodes(std::move(identities.undialled_nodes));
  if (components_->lease.SetExcludingNodes(identities.excluding_nodes)) components_->UpdateLease();
  components_->admission.SetIdentities(std::move(identities));
}

std::vector<AdmittedPeer> Replication::UpdateAdmissions() {
  return components_->admission.UpdateState();
}

bool Replication::IsAdmitted(const NodeId& node) const {
  return components_->admission.IsAdmitted(node);
}

const wire::MemberKeys& Replication::GetMemberKeys() const {
  return components_->admission.GetMemberKeys();
}

KeyFingerprints Replication::ListUnrecordedKeys() const {
  return components_->admission.ListUnrecordedKeys();
}

const std::optional<RejoinRequest>& Replication::GetRejoinRequest() const {
  return components_->context.rejoin_request;
}

void Replication::HandleCall(CallId call_id, const ClientCall& call) {
  if (const auto* retain = std::get_if<RetainRecordCall>(&call))
    return components_->retainer.Start(call_id, *retain);
  if (std::holds_alternative<AcceptRecordLossCall>(call)) {
    return components_->audit.AcceptLoss(call_id);
  }
  const auto* read = std::get_if<ReadRegistryCall>(&call);
  if (read != nullptr && read->requires_confirmation) {
    components_->confirmed_reads.Start(call_id, read->key_prefix);
  } else if (const auto* merge = std::get_if<MergeCall>(&call)) {
    components_->merge_calls.Start(call_id, *merge);
  } else if (const auto* export_call = std::get_if<ExportCall>(&call)) {
    components_->export_calls.Start(call_id, *export_call);
  } else if (const auto* audit_write = std::get_if<WriteAuditCall>(&call)) {
    components_->audit_calls.StartWrite(call_id, *audit_write);
  } else if (const auto* audit_read = std::get_if<ReadAuditCall>(&call)) {
    components_->audit_calls.AnswerRead(call_id, *audit_read);
  } else {
    components_->calls.Start(call_id, call);
  }
  components_->Poll();
}

void Replication::CloseCall(CallId call_id) {
  components_->retainer.Close(call_id);
  components_->confirmed_reads.Close(call_id);
  components_->calls.Close(call_id);
  components_->merge_calls.Close(call_id);
  components_->export_calls.Close(call_id);
}

std::vector<std::pair<std::string, std::string>> Replication::ListRegistryEntries(
    const std::string& key_prefix) const {
  return components_->context.catalog.ListRegistry(key_prefix);
}

uint64_t Replication::HashRegistryEntries(const std::string& key_prefix) const {
  uint64_t hash = 0;
  for (const auto& [key, value] : ListRegistryEntries(key_prefix)) {
    const std::string bytes =
        components_->context.catalog.Find(wire::CatalogEntry::REGISTRY, key)->SerializeAsString();
    hash = XXH3_64bits_withSeed(bytes.data(), bytes.size(), hash);
  }
  return hash;
}

uint64_t Replication::GetRegistryRevision() const {
  return components_->context.catalog.GetRegistryRevision();
}

RegistryEntries Replication::ListAuditValues(const std::string& key_prefix) const {
  return seqsplit::ListAuditValues(components_->context.catalog, key_prefix);
}

std::string Replication::FindAuditValue(const std::string& key) const {
  const wire::CatalogEntry* entry =
      components_->context.catalog.Find(wire::CatalogEntry::AUDIT, key);
  return entry != nullptr ? entry->value() : "";
}

bool Replication::IsDeleted(const std::string& response_id) const {
  return components_->context.catalog.IsDeleted(response_id);
}

bool Replication::IsErasedOrExpired(const wire::RecordMetadata& record) const {
  const ReplicationContext& context = components_->context;
  return context.catalog.IsErased(record) || context.clock.IsExpired(record);
}

bool Replication::IsBlobDeleted(const std::string& owner_id, const std::string& blob_id) const {
  return components_->context.catalog.IsBlobDeleted(owner_id, blob_id);
}

bool Replication::HasDeletionMarker(const std::string& key) const {
  return components_->context.catalog.Find(wire::CatalogEntry::DELETION, key) != nullptr;
}

bool Replication::IsPurged(const std::string& principal) const {
  return components_->context.catalog.IsPurged(principal);
}

std::vector<std::string> Replication::TakeNewPurges() {
  return std::exchange(components_->new_purges, {});
}

std::vector<wire::ContextErasure> Replication::TakeNewErasures() {
  return components_->context.catalog.TakeNewErasures();
}

std::vector<wire::ContextErasure> Replication::ListErasures() const {
  return components_->context.catalog.ListErasures();
}

int64_t Replication::GetClusterTimeMs() const { return components_->context.clock.GetTimeMs(); }

bool Replication::HasLease() const { return components_->lease.IsHeld(); }

bool Replication::IsIdle() const {
  return components_->open_records.IsIdle() && !components_->calls.HasPendingChange();
}

bool Replication::AwaitsCopies() const {
  const ReplicationContext& context = components_->context;
  if (!HasLease() || !context.directory.IsLongTermReplica(context.view.self)) return false;
  return std::ranges::any_of(context.storage_set.GetMembers(), [&](const NodeId& node) {
    const CatalogExchange* exchange = components_->sync.FindExchange(node);
    return context.view.IsReachable(node) && exchange != nullptr && exchange->has_pending_repairs;
  });
}

bool Replication::IsBeingRestored() const {
  const ReplicationContext& context = components_->context;
  const wire::StoreStatus& status = context.store.GetStatus();
  // A repeated restoration runs on every node at once, so it must not make them all unready.
  return status.accepts_writes() && (context.store.IsReplacement() || status.needs_catch_up()) &&
         components_->lease.ListMissingNodes().empty();
}

nlohmann::json Replication::DescribeStatus() const {
  const LocalStore& store = components_->context.store;
  const wire::StoreStatus& status = store.GetStatus();
  const wire::Configuration& configuration = components_->context.storage_set.GetConfiguration();
  const std::vector<NodeId> voters = ListVoters(configuration.nodes());
  return {{"storage_duty", status.accepts_writes()},
          {"storage_failure",
           store.GetFailure() ? nlohmann::json(store.GetFailure()->message) : nlohmann::json()},
          {"has_lease", HasLease()},
          {"can_commit", CanCommit()},
          {"is_restored",
           status.state().is_restored() && !status.needs_catch_up() && !status.lacks_key_votes()},
          {"is_voting", IsVoting(status)},
          {"is_excluded",
           std::ranges::count(configuration.excluded_nodes(), components_->context.view.self) > 0},
          {"lacks_key_votes", status.lacks_key_votes()},
          {"cluster_id", fmt::format("{:016x}", configuration.identity().cluster_id())},
          {"epoch", configuration.identity().epoch()},
          {"founder", voters.empty() ? nlohmann::json() : nlohmann::json(voters.front())},
          {"voters", voters},
          {"missing_nodes", components_->lease.ListMissingNodes()},
          {"record_count", components_->replica.GetRecords().size()},
          {"unfinished_background_count", components_->replica.GetUnfinishedBackgroundIds().size()},
          {"lost_record_count", components_->audit.CountLostRecords()},
          {"may_have_lost_records", components_->audit.MayHaveLostRecords()},
          {"unavailable_machine_count", components_->context.directory.CountUnavailableMachines()},
          {"is_auditing", components_->audit.IsRunning()},
          {"under_replicated_record_count", components_->repair.CountUnderReplicatedRecords()}};
}

bool Replication::ReachesTwoStores() const {
  return components_->context.directory.CountWritableMachines() >= kCommitMachineCount;
}

bool Replication::CanCommit() const { return HasLease() && ReachesTwoStores(); }

std::vector<NodeId> Replication::ListBlockingFailedStores() const {
  if (ReachesTwoStores()) return {};
  const ReplicationContext& context = components_->context;
  std::vector<NodeId> nodes;
  for (const NodeId& node : context.storage_set.GetMembers()) {
    const wire::StoreStatus& status = context.directory.GetStatus(node);
    if (context.view.IsReachable(node) && status.process_id() != 0 && !status.accepts_writes())
      nodes.push_back(node);
  }
  return nodes;
}

void Replication::PrepareRecord(const wire::ResponseHeader& header) {
  components_->open_records.PrepareRecord(header);
}

void Replication::CreateRecord(SharedHeader header, std::vector<NodeId> compute_nodes) {
  components_->open_records.Create(std::move(header), std::move(compute_nodes));
}

void Replication::OpenRecord(const std::string& response_id) {
  components_->open_records.Open(response_id);
}

void Replication::AppendTokens(const std::string& response_id,
                               std::span<const wire::Token> tokens) {
  components_->open_records.AppendTokens(response_id, tokens);
}

void Replication::CancelRecord(const std::string& response_id) {
  components_->open_records.Cancel(response_id);
}

void Replication::CloseRecord(const std::string& response_id) {
  components_->open_records.Close(response_id);
}

void Replication::FindIdempotentResponse(CallId call_id, const std::string& principal,
                                         const std::string& idempotency_key) {
  components_->open_records.FindIdempotentResponse(call_id, principal, idempotency_key);
}

std::vector<RecordEvent> Replication::TakeEvents() {
  return components_->open_records.TakeEvents();
}

}  // namespace seqsplit
