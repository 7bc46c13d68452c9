#include "cluster/replication.h"

#include <algorithm>
#include <nlohmann/json.hpp>

#include "cluster/replication/location_announcer.h"
#include "cluster/replication/record_calls.h"
#include "cluster/replication/record_repair.h"
#include "cluster/replication/storage_admission.h"

namespace seqsplit {

struct Replication::Components {
  Components(CoreContext& core, const ClusterView& view, const ReplicationSettings& settings,
             StoreSnapshot snapshot)
      : context(core, view, settings, snapshot),
        replica(context, std::move(snapshot.records)),
        repair(context, replica),
        announcer(context, replica),
        sync(context, settings.joins_cluster,
             [this](Instant time) { return repair.IsRepairedUpTo(time); }),
        admission(context, sync),
        open_records(context, sync),
        calls(context, sync, open_records) {
    if (!settings.joins_cluster || !context.catalog.ListRegistry("").empty()) {
      MergeInitialEntries(settings.initial_registry_entries);
    }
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
    for (const std::string& response_id : context.catalog.TakeNewDeletions()) {
      replica.Erase(response_id);
      open_records.ReportDeletion(response_id);
    }
  }

  void UpdateRoster() {
    context.roster.Update();
    sync.HandleRosterChange();
  }

  void Poll() {
    if (context.roster.IsOutdated()) UpdateRoster();
    admission.Poll();
    calls.Poll();
    ApplyDeletions();
    open_records.Poll();
    repair.Poll();
  }

  ReplicationContext context;
  Replica replica;
  RecordRepair repair;
  LocationAnnouncer announcer;
  CatalogSync sync;
  StorageAdmission admission;
  OpenRecords open_records;
  RecordCalls calls;
};

Replication::Replication(CoreContext& context, const ClusterView& view,
                         ReplicationSettings settings, StoreSnapshot snapshot)
    : components_(std::make_unique<Components>(context, view, settings, std::move(snapshot))) {}

Replication::~Replication() = default;

void Replication::HandleTick() {
  Components& parts = *components_;
  if (parts.context.store.HandleTick()) {
    parts.context.catalog.SaveAll();
    parts.replica.RetryFailedErasures();
  }
  parts.context.messenger.RemoveEndedSubscriptions();
  parts.context.catalog.DropExpiredMarkers();
  parts.replica.EraseExpiredRecords();
  parts.UpdateRoster();
  parts.sync.HandleTick();
  parts.repair.UpdatePendingRepairs();
  parts.announcer.HandleTick();
  parts.Poll();
}

void Replication::HandleMessage(const NodeId& sender, const wire::ReplicationMessage& message) {
  Components& parts = *components_;
  if (!parts.context.view.nodes.contains(sender)) return;
  parts.context.catalog.Merge(message.catalog_entries());
  parts.ApplyDeletions();
  const ReplyAddress address{sender, message.request_id(), message.is_repair()};
  switch (message.body_case()) {
    case wire::ReplicationMessage::kWriteRequest:
      parts.replica.HandleWrite(address, message.write_request());
      break;
    case wire::ReplicationMessage::kLocationUpdate:
      parts.replica.HandleLocationUpdate(message.location_update());
      break;
    case wire::ReplicationMessage::kLookupRequest:
      parts.replica.HandleLookup(address, message.lookup_request().response_id());
      break;
    case wire::ReplicationMessage::kListRequest:
      parts.replica.HandleList(address, message.list_request());
      break;
    case wire::ReplicationMessage::kChangeRequest:
      parts.replica.HandleChange(address, message.catalog_entries());
      break;
    case wire::ReplicationMessage::kSyncRequest:
      parts.sync.HandleRequest(address, message.sync_request());
      break;
    case wire::ReplicationMessage::kSyncReply:
      parts.sync.HandleReply(sender, message);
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

void Replication::HandleSeedIdentified(const NodeId& node, bool is_only_seed) {
  components_->sync.AddSeed(node, is_only_seed);
}

void Replication::SetRetentionPeriod(Duration retention_period) {
  components_->context.clock.SetRetentionPeriod(retention_period);
}

void Replication::HandleCall(CallId call_id, const ClientCall& call) {
  components_->calls.Start(call_id, call);
  components_->Poll();
}

void Replication::CloseCall(CallId call_id) { components_->calls.Close(call_id); }

std::vector<std::pair<std::string, std::string>> Replication::ListRegistryEntries(
    const std::string& key_prefix) const {
  return components_->context.catalog.ListRegistry(key_prefix);
}

uint64_t Replication::GetRegistryRevision() const {
  return components_->context.catalog.GetRegistryRevision();
}

bool Replication::HasLease() const { return components_->sync.HasLease(); }

bool Replication::IsIdle() const { return components_->open_records.IsIdle(); }

bool Replication::IsBeingRestored() const {
  const ReplicationContext& context = components_->context;
  const wire::StoreStatus& status = context.store.GetStatus();
  // A repeated restoration runs on every node at once, so it must not make them all unready.
  return status.accepts_writes() && context.store.IsReplacement() &&
         std::ranges::all_of(context.view.nodes, [](const auto& entry) {
           return entry.second.is_reachable || !entry.second.stores_records;
         });
}

nlohmann::json Replication::DescribeStatus() const {
  const LocalStore& store = components_->context.store;
  return {{"storage_duty", store.GetStatus().accepts_writes()},
          {"storage_failure",
           store.GetFailure() ? nlohmann::json(store.GetFailure()->message) : nlohmann::json()},
          {"has_lease", HasLease()},
          {"is_restored", store.GetStatus().state().is_restored()},
          {"record_count", components_->replica.GetRecords().size()},
          {"under_replicated_record_count", components_->repair.CountUnderReplicatedRecords()}};
}

bool Replication::CanCommit() const {
  return HasLease() &&
         components_->context.directory.CountWritableMachines() >= kCommitMachineCount;
}

void Replication::CreateRecord(SharedHeader header, std::vector<NodeId> compute_nodes) {
  components_->open_records.Create(std::move(header), std::move(compute_nodes));
}

void Replication::OpenRecord(const std::string& response_id) {
  components_->open_records.Open(response_id);
}

void Replication::AppendToken(const std::string& response_id, const wire::Token& token) {
  components_->open_records.AppendToken(response_id, token);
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
