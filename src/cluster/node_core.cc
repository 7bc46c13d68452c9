#include "cluster/node_core.h"

#include <algorithm>
#include <nlohmann/json.hpp>
#include <utility>

#include "base/overloaded.h"
#include "base/worker_id.h"
#include "cluster/envelope_validation.h"
#include "cluster/gateway/gateway.h"
#include "cluster/gateway/request_log.h"
#include "cluster/replication.h"
#include "cluster/sampling_agreement.h"
#include "cluster/scheduler/scheduler.h"
#include "cluster/view_json.h"
#include "cluster/worker/worker.h"
#include "cluster/worker_nodes/worker_registry.h"
#include "cluster/worker_nodes/worker_relay.h"
#include "cluster/worker_nodes/worker_restrictions.h"

namespace seqsplit {

struct NodeCore::Components {
  Components(CoreSettings settings, StoreSnapshot snapshot, Instant now)
      : core{.now = now},
        planner(std::move(settings.planner)),
        membership(core, std::move(settings.membership)),
        replication(core, membership.GetView(),
                    {.retention_period = settings.retention_period,
                     .random_seed = settings.random_seed,
                     .initial_registry_entries = settings.initial_registry_entries,
                     .admission = std::move(settings.admission),
                     .has_seed = settings.has_seed},
                    std::move(snapshot)),
        session{core,
                directory.GetView(),
                planner,
                settings.default_deadline,
                (settings.random_seed * 0x9e3779b97f4a7c15) >> 1,
                settings.balancing,
                settings.retention_period,
                settings.timing,
                settings.min_saving_benefit,
                settings.keeps_spares},
        scheduler(session),
        worker(session),
        gateway(session, replication),
        relay(session, membership, directory, worker,
              std::bind_front(&Components::HandleSessionMessage, this)),
        cluster_settings(std::make_shared<ClusterSettings>(ClusterSettings{
            .deadline = settings.default_deadline,
            .accuracy_floor = planner.GetSettings().accuracy_floor,
            .selection_floor = planner.GetSettings().selection_floor,
            .retention_days = 1.0 * settings.retention_period / std::chrono::days(1),
            .calibration = planner.GetSettings().calibration})) {
    session.is_deleted = [this](const std::string& response_id, const std::string& principal) {
      return replication.IsDeleted(response_id) || replication.IsPurged(principal);
    };
    session.is_blob_deleted = [this](const BlobTag& blob) {
      return blob.blob_id.empty() || replication.IsBlobDeleted(blob.owner_id, blob.blob_id);
    };
    session.read_registry = [this](const std::string& key_prefix) {
      return replication.ListRegistryEntries(key_prefix);
    };
    session.may_use_workers = [this](const wire::ResponseHeader& header) {
      return worker_restrictions.AllowsWorkers(header.principal(), header.cache_scope());
    };
    is_model_replaced = std::move(settings.is_model_replaced);
    ApplySettings(std::move(settings.initial_registry_entries));
    ApplyRegistry();
  }

  void HandleInput(Tick) {
    membership.HandleTick();
    directory.CopyMembers();
    replication.HandleTick();
    relay.HandleTick(replication.HasLease());
    worker.HandleTick();
    membership.SetWorkerLoad(worker.GetLoad());
    directory.CopyMembers();
    scheduler.HandleTick();
    gateway.HandleTick();
    request_log.EndOrphanedRequests(session.view);
    worker.ExpireUnstoredContexts(std::bind_front(&RequestLog::IsActive, &request_log));
  }

  void HandleInput(MessageReceived message) {
    const wire::Envelope& envelope = message.envelope;
    if (const Status status = ValidateEnvelope(envelope, session.GetModel()); !status) {
      return session.AddLogEntry(LogEntry::Level::kError, "a message from node {} is dropped: {}",
                                 message.sender, status.error().message);
    }
    if (IsWorkerId(message.sender)) {
      return relay.HandleWorkerMessage(message.sender, std::move(message.envelope),
                                       std::move(message.attachment));
    }
    if (!replication.AdmitSender(message.sender, envelope)) return;
    if (envelope.follows_loss()) HandleInput(ConnectionReset{message.sender});
    if (envelope.body_case() == wire::Envelope::BODY_NOT_SET) return;
    if (envelope.has_membership()) {
      membership.HandleMessage(message.sender, envelope.membership());
      directory.CopyMembers();
    }
    if (!session.view.nodes.contains(message.sender)) return;
    membership.NoteActivity(message.sender);
    if (envelope.has_replication())
      replication.HandleMessage(message.sender, envelope.replication());
    if (envelope.has_worker_list() || envelope.has_relay()) {
      relay.HandleMemberMessage(message.sender, std::move(message.envelope),
                                std::move(message.attachment));
    } else if (envelope.has_session()) {
      HandleSessionMessage(message.sender, envelope.session(), std::move(message.attachment));
    }
  }

  void HandleSessionMessage(const NodeId& sender, const wire::SessionMessage& message,
                            SharedBytes attachment) {
    if (message.has_request_summary()) {
      const wire::RequestSummary& summary = message.request_summary();
      const UsageCounts counts = request_log.AddSummary(sender, summary, session.GetTime());
      usage_totals.AddCounts(sender, summary.principal(), counts, session.GetTime());
    }
    if (message.has_holdings_query()) AnswerHoldingsQuery(sender, message.holdings_query());
    scheduler.HandleMessage(sender, message);
    gateway.HandleMessage(sender, message);
    worker.HandleMessage(sender, message, std::move(attachment));
  }

  void AnswerHoldingsQuery(const NodeId& sender, const wire::HoldingsQuery& query) {
    wire::HoldingsReply& reply = *session.AddMessage(sender).mutable_holdings_reply();
    reply.set_query_id(query.query_id());
    reply.set_is_gateway(gateway.HasJob(query.response_id()));
    worker.AddHoldings(query, reply);
  }

  void HandleInput(const ConnectionReset& reset) {
    if (!IsWorkerId(reset.peer)) replication.HandleConnectionReset(reset.peer);
    relay.HandleConnectionReset(reset.peer);
    worker.HandleConnectionReset(reset.peer);
  }

  void HandleInput(CallStarted started) {
    const CallId call_id = started.call_id;
    std::visit(
        Overloaded{[&](GenerateCall& call) {
                     call.header.set_cache_scope(worker_restrictions.QualifyCacheScope(
                         call.header.principal(), call.header.cache_scope()));
                     gateway.HandleGenerateCall(call_id, std::move(call));
                   },
                   [&](ResumeCall& call) { gateway.HandleResumeCall(call_id, call); },
                   [&](PrefillCall& call) {
                     call.cache_scope =
                         worker_restrictions.QualifyCacheScope(call.principal, call.cache_scope);
                     gateway.HandlePrefillCall(call_id, call);
                   },
                   [&](PauseFlexCall&) { worker.HandlePauseFlexCall(call_id); },
                   [&](SelectStoredContextsCall& call) {
                     worker.HandleSelectStoredContextsCall(call_id, call);
                   },
                   [&](SaveUsageCall&) { SaveUsage(call_id); },
                   [&](ReadStatusCall& call) {
                     core.outbox.client_events.emplace_back(call_id, ReadStatus(call));
                   },
                   [&](ReadRegistryCall& call) {
                     if (call.requires_lease) return replication.HandleCall(call_id, call);
                     core.outbox.client_events.emplace_back(call_id, ReadLocalRegistry(call));
                   },
                   [&](auto&) { replication.HandleCall(call_id, started.call); }},
        started.call);
  }

  ClientEvent ReadLocalRegistry(const ReadRegistryCall& call) const {
    const RegistryReader& read_registry = session.read_registry;
    if (const Status status = call.check_access ? call.check_access(read_registry) : Status();
        !status)
      return CallFailed{status.error()};
    if (session.HasDeletedBlob(call.context_tags))
      return CallFailed{{ErrorCode::kNotFound, "The file has been deleted."}};
    RegistryRead read{read_registry(call.key_prefix)};
    for (const std::string& key : call.marker_keys) {
      if (replication.HasDeletionMarker(key)) read.marker_keys.push_back(key);
    }
    return read;
  }

  void SaveUsage(CallId call_id) {
    usage_totals.DropStaleCounts(session.GetTime());
    WriteAuditCall call;
    if (replication.HasLease()) call.writes = usage_totals.TakeWrites();
    replication.HandleCall(call_id, call);
  }

  void HandleInput(CallClosed closed) {
    gateway.CloseCall(closed.call_id);
    worker.CloseCall(closed.call_id);
    replication.CloseCall(closed.call_id);
  }

  void HandleInput(ExecutorEvent event) {
    relay.HandleExecutorEvent(event);
    worker.HandleExecutorEvent(std::move(event));
  }

  void HandleInput(StoreEvent event) { replication.HandleStoreEvent(std::move(event)); }
  void HandleInput(MembershipInput input) {
    if (const auto* active = std::get_if<PeerActive>(&input)) relay.NoteActivity(active->peer);
    membership.HandleInput(std::move(input));
    directory.CopyMembers();
  }

  void HandleInput(PeerIdentities identities) {
    replication.SetPeerIdentities(std::move(identities));
  }

  void UpdateAdmissions() {
    for (const AdmittedPeer& peer : replication.UpdateAdmissions()) {
      if (peer.has_lost_messages) HandleInput(ConnectionReset{peer.node});
      membership.HandleInput(PeerConnected{peer.node});
    }
  }

  void HandleInput(const ExternalMemory& memory) { worker.SetExternalMemory(memory); }

  void HandleInput(const SpanFileEvent& event) {
    worker.HandleSpanFileEvent(event);
    if (std::holds_alternative<SpanFilesFound>(event))
      worker.EraseStaleFiles(replication.ListErasures());
  }

  void ApplyErasures(bool has_new_deletion) {
    const std::vector<wire::ContextErasure> erasures = replication.TakeNewErasures();
    core.outbox.purged_principals = replication.TakeNewPurges();
    for (const wire::ContextErasure& erasure : erasures) {
      // Embeddings never reach a worker, so their scope has no prefix.
      core.outbox.erased_scopes.push_back(
          {erasure.principal(), GetUnqualifiedCacheScope(erasure.cache_scope())});
    }
    if (has_new_deletion || !erasures.empty() || !core.outbox.purged_principals.empty()) {
      worker.ApplyErasures(erasures);
      relay.ApplyErasures(erasures);
    }
  }

  // Passes replication's events on until handling them causes no more.
  void DispatchRecordEvents() {
    bool has_new_deletion = false;
    gateway.FinishInput();
    for (auto events = replication.TakeEvents(); !events.empty();
         events = replication.TakeEvents()) {
      for (RecordEvent& event : events) {
        has_new_deletion |= std::holds_alternative<RecordDeleted>(event);
        gateway.HandleRecordEvent(std::move(event));
      }
      gateway.FinishInput();
    }
    ApplyErasures(has_new_deletion);
  }

  void ApplySettings(RegistryEntries entries) {
    if (entries.empty() || entries == applied_setting_entries) return;
    auto updated = std::make_shared<ClusterSettings>(*cluster_settings);
    for (const auto& [key, value] : entries) {
      if (const Status status = ApplySettingEntry(key, value, session.GetModel(), *updated);
          !status) {
        session.AddLogEntry(LogEntry::Level::kError, "{}", status.error().message);
      }
    }
    PlannerSettings planner_settings = planner.GetSettings();
    planner_settings.calibration = updated->calibration;
    planner_settings.accuracy_floor = updated->accuracy_floor;
    planner_settings.selection_floor = updated->selection_floor;
    planner = Planner(std::move(planner_settings));
    session.default_deadline = updated->deadline;
    session.retention_period = updated->GetRetentionPeriod();
    replication.SetRetentionPeriod(updated->GetRetentionPeriod());
    cluster_settings = std::move(updated);
    applied_setting_entries = std::move(entries);
  }

  void ApplyWorkerRestrictions() {
    const WorkerRestrictions updated(
        ListRestrictedScopes(std::bind_front(&Replication::ListRegistryEntries, &replication)),
        replication.HashRegistryEntries(std::string(kWorkerExclusionKeyPrefix)));
    // No later deletion would find the contexts of the earlier scopes by their document.
    if (updated.GetExclusionHash() != worker_restrictions.GetExclusionHash())
      worker.EraseAllContexts();
    if (std::exchange(worker_restrictions, updated) != updated) relay.ApplyErasures({});
  }

  void ApplyRegistry() {
    const uint64_t revision = replication.GetRegistryRevision();
    if (std::exchange(applied_registry_revision, revision) == revision) return;
    ApplySettings(replication.ListRegistryEntries(std::string(kSettingKeyPrefix)));
    session.is_model_replaced =
        is_model_replaced &&
        is_model_replaced(std::bind_front(&Replication::ListRegistryEntries, &replication));
    for (const auto& [key, value] : replication.ListRegistryEntries(std::string(kRemovalKeyPrefix)))
      membership.RemoveMember(key.substr(kRemovalKeyPrefix.size()));
    directory.CopyMembers();
    ApplyWorkerRestrictions();
    relay.SetExclusions(
        ListActiveEntries(replication.ListRegistryEntries(std::string(kWorkerExclusionKeyPrefix))));
  }

  // The search runs again only when the memory of the computing nodes has changed.
  int FindContextLimit(const ReadStatusCall& call) {
    const bool counts_workers = worker_restrictions.AllowsWorkers(
        call.principal, worker_restrictions.QualifyCacheScope(call.principal, call.cache_scope));
    std::vector<int64_t> budgets;
    for (const auto& [node, state] : session.view.nodes) {
      if (state.AcceptsTasks()) budgets.push_back(state.memory_budget_bytes);
    }
    if (std::exchange(context_limit_budgets, budgets) != budgets) context_token_limits = {};
    std::optional<int>& limit = context_token_limits[counts_workers ? 1 : 0];
    if (!limit) limit = planner.FindContextLimit(session.view, counts_workers);
    return *limit;
  }

  bool IsReady() const {
    const ClusterView& view = session.view;
    return replication.CanCommit() && !replication.IsBeingRestored() &&
           view.IsReachable(view.scheduler) && !session.GetSelf().is_draining &&
           !session.is_model_replaced && !AreSamplingDefaultsDisputed(view);
  }

  StatusRead ReadStatus(const ReadStatusCall& call) {
    const ClusterView& view = session.view;
    const bool is_ready = IsReady();
    nlohmann::json status = FormatViewJson(view);
    directory.SeparateWorkers(status);
    status["is_ready"] = is_ready;
    if (AreSamplingDefaultsDisputed(view)) status["model_error"] = kDisputedDefaultsMessage;
    status["model_hash"] = session.GetModel().model_hash;
    status["numerics_version"] = kNumericsVersion;
    status.update(FormatSettingsJson(*cluster_settings));
    status["storage"] = replication.DescribeStatus();
    status["cache_bytes"] = worker.GetCache().CountBytes();
    status["span_file_bytes"] = worker.GetFiles().CountBytes();
    status["span_file_written_bytes"] = worker.GetFiles().CountWrittenBytes();
    status["stored_context_bytes"] = worker.GetFiles().CountStoredContextBytes();
    if (call.includes_requests) {
      status["requests"] = request_log.FormatRequests();
      status.update(usage_totals.FormatTotals(replication.ListAuditValues(kUsageKeyPrefix)));
    }
    return {is_ready, status.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace),
            FindContextLimit(call)};
  }

  CoreContext core;
  Planner planner;
  Membership membership;
  WorkerDirectory directory{core, membership};
  Replication replication;
  SessionContext session;
  RequestLog request_log;
  UsageTotals usage_totals{session.view.self,
                           std::bind_front(&Replication::FindAuditValue, &replication)};
  Scheduler scheduler;
  Worker worker;
  Gateway gateway;
  WorkerRelay relay;
  WorkerRestrictions worker_restrictions;
  std::shared_ptr<const ClusterSettings> cluster_settings;
  std::function<bool(const RegistryReader&)> is_model_replaced;
  RegistryEntries applied_setting_entries;
  uint64_t applied_registry_revision = 0;
  std::vector<int64_t> context_limit_budgets;
  std::array<std::optional<int>, 2> context_token_limits;  // Without and with workers.
};

NodeCore::NodeCore(CoreSettings settings, StoreSnapshot snapshot, Instant now)
    : components_(std::make_unique<Components>(std::move(settings), std::move(snapshot), now)) {}

NodeCore::~NodeCore() = default;

Outbox NodeCore::HandleInput(CoreInput input, Instant now, int64_t unix_ms) {
  components_->core.now = now;
  components_->core.unix_ms = unix_ms;
  std::visit([&](auto& value) { components_->HandleInput(std::move(value)); }, input);
  components_->UpdateAdmissions();
  components_->ApplyRegistry();
  components_->DispatchRecordEvents();
  std::vector<OutgoingMessage> messages_to_workers = components_->relay.RouteOutgoingMessages();
  components_->replication.StampOutgoingMessages();
  std::ranges::move(messages_to_workers, std::back_inserter(components_->core.outbox.messages));
  return std::exchange(components_->core.outbox, {});
}

const Membership& NodeCore::GetMembership() const { return components_->membership; }

const ClusterView& NodeCore::GetComputeView() const { return components_->session.view; }

bool NodeCore::IsAdmitted(const NodeId& node) const {
  return components_->replication.IsAdmitted(node);
}

const wire::MemberKeys& NodeCore::GetMemberKeys() const {
  return components_->replication.GetMemberKeys();
}

KeyFingerprints NodeCore::ListUnrecordedKeys() const {
  return components_->replication.ListUnrecordedKeys();
}

const std::map<NodeId, std::string>& NodeCore::GetUnrecordedWorkerExclusions() const {
  return components_->relay.GetUnrecordedExclusions();
}

uint64_t NodeCore::GetWorkerExclusionHash() const {
  return components_->worker_restrictions.GetExclusionHash();
}

const std::shared_ptr<const ClusterSettings>& NodeCore::GetSettings() const {
  return components_->cluster_settings;
}

const Planner& NodeCore::GetPlanner() const { return components_->planner; }

std::vector<std::pair<std::string, std::string>> NodeCore::ListRegistryEntries(
    const std::string& key_prefix) const {
  return components_->replication.ListRegistryEntries(key_prefix);
}

uint64_t NodeCore::GetRegistryRevision() const { return components_->applied_registry_revision; }

int64_t NodeCore::GetClusterTimeMs() const { return components_->replication.GetClusterTimeMs(); }

bool NodeCore::IsErasedOrExpired(const wire::RecordMetadata& record) const {
  return components_->replication.IsErasedOrExpired(record);
}

bool NodeCore::IsPurged(const std::string& principal) const {
  return components_->replication.IsPurged(principal);
}

bool NodeCore::HasLease() const { return components_->replication.HasLease(); }

bool NodeCore::IsReady() const { return components_->IsReady(); }

bool NodeCore::CanCommit() const { return components_->replication.ReachesTwoStores(); }

const std::optional<RejoinRequest>& NodeCore::GetRejoinRequest() const {
  return components_->replication.GetRejoinRequest();
}

int64_t NodeCore::CountCacheBytes() const { return components_->worker.GetCache().CountBytes(); }

int64_t NodeCore::CountUnneededBytes() const {
  return components_->worker.BuildLedger().CountUnneededBytes();
}

bool NodeCore::AwaitsCopies() const { return components_->replication.AwaitsCopies(); }

bool NodeCore::IsIdle() const {
  return components_->worker.IsIdle() && components_->gateway.IsIdle() &&
         components_->replication.IsIdle();
}

}  // namespace seqsplit
