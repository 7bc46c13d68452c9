#include "cluster/worker/worker.h"

#include <algorithm>
#include <functional>
#include <ranges>
#include <tuple>

#include "base/overloaded.h"
#include "cluster/scheduler/session_balance.h"
#include "cluster/worker/standby_selection.h"

namespace seqsplit {
namespace {

constexpr double kDecodeSampleWeight = 0.05;
constexpr double kMinDecodeTimeFactor = 0.25;
constexpr double kMaxDecodeTimeFactor = 8;

}  // namespace

Worker::Worker(SessionContext& context)
    : context_(context),
      cache_(context),
      files_(context, cache_),
      exchange_(context, cache_, files_, std::bind_front(&Worker::BuildLedger, this)),
      standby_copies_(context, cache_, files_, exchange_),
      head_service_(context, cache_, exchange_),
      head_scheduler_(context, {std::bind_front(&Worker::ListHeadCandidates, this),
                                std::bind_front(&Worker::RecordHeadMove, this)}),
      next_reclaim_time_(context.GetTime()) {}

void Worker::HandleMessage(const NodeId& sender, const wire::SessionMessage& message,
                           SharedBytes attachment) {
  switch (message.body_case()) {
    case wire::SessionMessage::kJobAssignment:
      return HandleAssignment(sender, message.job_assignment());
    case wire::SessionMessage::kLeaseRenewal:
      return HandleLeaseRenewal(sender, message.lease_renewal());
    case wire::SessionMessage::kJobRelease:
      kept_outputs_.RemoveSpans({sender, message.job_release().job_id()});
      return RemoveJob({sender, message.job_release().job_id()});
    case wire::SessionMessage::kCacheUpdateAck:
      return cache_.HandleUpdateAck(sender, message.cache_update_ack());
    case wire::SessionMessage::kSpanSubscription:
      exchange_.HandleSubscription(sender, message.span_subscription());
      return exchange_.ReportAbandonedSpan(sender, message.span_subscription(),
                                           std::bind_front(&Worker::IsSpanProvided, this));
    case wire::SessionMessage::kSpanUnsubscription:
      return exchange_.HandleUnsubscription(sender, message.span_unsubscription());
    case wire::SessionMessage::kSpanAbsence:
      return exchange_.HandleAbsence(sender, message.span_absence());
    case wire::SessionMessage::kSpanDelay:
      return exchange_.HandleDelay(sender, message.span_delay());
    case wire::SessionMessage::kSpanChunk:
      if (exchange_.HandleChunk(sender, message.span_chunk(), attachment)) {
        ImportChunks();
      }
      return;
    case wire::SessionMessage::kStandbyUpdate:
      standby_copies_.HandleUpdate(sender, message.standby_update(),
                                   std::bind_front(&Worker::BuildLedger, this));
      if (message.standby_update().has_plan()) ReclaimMemory();
      return;
    case wire::SessionMessage::kStandbyStatus:
      for (auto& [key, job] : jobs_) {
        if (job.GetStandbys().HandleStatus(sender, message.standby_status())) job.SendReport();
      }
      return;
    case wire::SessionMessage::kHoldingsReply:
      for (auto& [key, job] : jobs_) job.HandleHoldingsReply(sender, message.holdings_reply());
      return;
    case wire::SessionMessage::kMoveAdviceForOwner:
      return ForwardMoveAdvice(sender, message.move_advice_for_owner());
    case wire::SessionMessage::kHeadLease:
      return head_service_.HandleLease(sender, message.head_lease(),
                                       BuildLedger().CountFreeBytes());
    case wire::SessionMessage::kHeadLeaseStatus:
      return head_scheduler_.HandleStatus(sender, message.head_lease_status());
    case wire::SessionMessage::kHeadRelease:
      return head_service_.HandleRelease(sender, message.head_release().lease_id());
    case wire::SessionMessage::kHeadMessage:
      head_service_.HandleQuery(sender, message.head_message(), attachment);
      return head_scheduler_.HandleReply(sender, message.head_message(), std::move(attachment));
    default:
      return;
  }
}

void Worker::HandleAssignment(const NodeId& gateway, const wire::JobAssignment& assignment) {
  const JobKey key(gateway, assignment.job_id());
  if (!jobs_.contains(key)) AdoptOrphanedJob(key, assignment);
  if (!jobs_.contains(key)) {
    Status status = CheckDeadlines(assignment);
    if (status) {
      status = jobs_.try_emplace(key, context_, cache_, files_, exchange_, gateway, assignment)
                   .first->second.OpenTasks(assignment);
    }
    bool lacks_input = false;
    if (status) {
      status = CheckLocalInputs(jobs_.at(key));
      lacks_input = !status;
    }
    if (status) status = CheckMemory(jobs_.at(key));
    if (!status) {
      RemoveJob(key);
      return SendFailureReport(key, wire::JobReport::STATE_REFUSED, status.error().message,
                               lacks_input);
    }
    WorkerJob& job = jobs_.at(key);
    if (job.HasSession()) standby_copies_.MarkAsTakenOver(job.GetResponseId());
    if (HasStarvedStreams() && assignment.deadline_us() > 0) job.ClearUrgency();
    job.StartTasks();
  }
  MaintainStandbys();
  jobs_.at(key).SendReport();
  ReclaimMemory();
  AdvanceFileReads();
  UpdateSchedule();
}

void Worker::RemoveJob(const JobKey& key) {
  if (auto entry = jobs_.extract(key)) entry.mapped().StopTasks();
}

void Worker::RemoveJobs(const std::function<bool(const WorkerJob&)>& should_remove) {
  for (auto next = jobs_.begin(); next != jobs_.end();) {
    if (const auto& [key, job] = *next++; should_remove(job)) RemoveJob(key);
  }
}

bool Worker::IsSpanProvided(const SpanPin& span) const {
  return std::ranges::any_of(jobs_,
                             [&](const auto& entry) { return entry.second.ProvidesSpan(span); });
}

// A placement is made from reports of caches, and a span can have been evicted or erased since.
Status Worker::CheckLocalInputs(const WorkerJob& job) const {
  for (const SpanPin& span : job.ListLocalInputs()) {
    if (cache_.IsComplete(*span) || files_.Contains(span->name) || IsSpanProvided(span)) continue;
    return MakeError(ErrorCode::kNotFound, "input [{}, {}) is no longer cached",
                     span->identity.range().begin(), span->identity.range().end());
  }
  return {};
}

void Worker::AdvanceFileReads() {
  const std::set<SpanPin> lost_spans = exchange_.AdvanceFileReads();
  if (lost_spans.empty()) return;
  const auto is_lost = [&](const SpanPin& span) { return lost_spans.contains(span); };
  for (auto next = jobs_.begin(); next != jobs_.end();) {
    const auto& [key, job] = *next++;
    if (std::ranges::none_of(job.ListLocalInputs(), is_lost) || CheckLocalInputs(job)) continue;
    SendFailureReport(key, wire::JobReport::STATE_UNKNOWN, "the file of an input is lost");
    RemoveJob(key);
  }
}

void Worker::HandleSpanFileEvent(const SpanFileEvent& event) {
  std::visit(Overloaded{[&](const SpanFilesFound& found) { files_.HandleFoundFiles(found); },
                        [&](const SpanFileWritten& written) { files_.HandleWriteResult(written); },
                        [&](const SpanFileRead& read) {
                          exchange_.HandleFileRead(read);
                          ImportChunks();
                          AdvanceFileReads();
                        }},
             event);
}

void Worker::HandleSelectStoredContextsCall(CallId call_id, const SelectStoredContextsCall& call) {
  if (call.keys) files_.SelectStoredContexts(*call.keys);
  cache_.PublishChanges();
  context_.core.outbox.client_events.emplace_back(call_id, files_.ListStoredContexts());
}

void Worker::MaintainStandbys() {
  std::vector<OwnedSession> sessions;
  for (auto& [key, job] : jobs_) {
    // An answer of one token never decodes.
    if (!job.HasSession() || job.CountTokens() + job.CountRemainingTokens() <= 1) continue;
    // Nobody waits for a flex answer, so a rare rebuild costs less than a copy of each.
    if (job.GetWorkClass() == wire::WORK_CLASS_FLEX ||
        job.GetResponseId().starts_with(kAuditIdPrefix))
      continue;
    const SessionSpans& session = job.GetSession();
    sessions.push_back({.standbys = &job.GetStandbys(),
                        .memory_bytes = session.CountCopyBytes(),
                        .token_count = job.CountTokens(),
                        .takeover = {session.cache_bytes, session.takeover_operation_count},
                        .is_saved = session.is_saved,
                        .can_be_copied = job.GetStandbys().CanCopySession(session),
                        .has_long_rebuild = session.has_long_rebuild});
  }
  AssignStandbys(context_.view, sessions, context_.keeps_spares);
}

std::map<Worker::JobKey, WorkerJob>::const_iterator Worker::FindOrphanedJob(
    const std::string& response_id, bool is_gateway_lost) const {
  return std::ranges::find_if(jobs_, [&](const auto& entry) {
    const WorkerJob& job = entry.second;
    return job.GetResponseId() == response_id &&
           (is_gateway_lost ? job.HasGenerated() : job.IsOrphaned());
  });
}

void Worker::AddHoldings(const wire::HoldingsQuery& query, wire::HoldingsReply& reply) {
  const Plan plan = DecodePlan(query.plan());
  std::set<std::string> names;
  const auto add_spans = [&](auto& holder) {
    for (auto& span : holder.OfferUsableSpans(query.response_id(), plan, query.block_keys())) {
      if (names.insert(ComputeSpanName(span)).second) *reply.add_spans() = std::move(span);
    }
  };
  add_spans(cache_);
  add_spans(files_);
  if (const std::optional<int> rank = standby_copies_.FindRank(query.response_id()))
    reply.set_standby_rank(*rank);
  // Unless the job is known to be orphaned, only the spans that this node can provide are listed.
  const auto decode = FindOrphanedJob(query.response_id(), /*is_gateway_lost=*/true);
  reply.set_is_decoding(decode != jobs_.end());
  const auto orphan = FindOrphanedJob(query.response_id());
  if (orphan == jobs_.end()) return;
  reply.set_has_orphaned_job(true);
  for (const SessionSpans::Span& span : orphan->second.GetSession().spans) {
    if (!span.pin) *reply.add_spans() = span.identity;
  }
}

void Worker::AdoptOrphanedJob(const JobKey& key, const wire::JobAssignment& assignment) {
  const auto orphan = FindOrphanedJob(assignment.header().response_id(), assignment.adopts_job());
  if (orphan == jobs_.end() || orphan->first.first == key.first) return;
  auto entry = jobs_.extract(orphan);
  if (!entry.mapped().ChangeGateway(key.first, assignment)) return entry.mapped().StopTasks();
  entry.key() = key;
  jobs_.insert(std::move(entry));
}

void Worker::HandleLeaseRenewal(const NodeId& gateway, const wire::LeaseRenewal& renewal) {
  const JobKey key(gateway, renewal.job_id());
  const auto found = jobs_.find(key);
  if (renewal.keeps_only_outputs()) {
    if (found != jobs_.end()) kept_outputs_.AddSpans(key, found->second.ListSessionOutputs());
    kept_outputs_.RenewLease(key);
    RemoveJob(key);
  } else if (found != jobs_.end()) {
    found->second.RenewLease(renewal);
  } else {
    SendFailureReport(key, wire::JobReport::STATE_UNKNOWN, "the node has no such job");
  }
}

void Worker::SendFailureReport(const JobKey& key, wire::JobReport::State state,
                               const std::string& cause, bool lacks_input) {
  wire::JobReport& report = *context_.AddMessage(key.first).mutable_job_report();
  report.set_job_id(key.second);
  report.set_state(state);
  report.set_error_message(cause);
  report.set_lacks_input(lacks_input);
}

// Prefers sessions whose copy on the target is ready, then those that need a copy anyway, then
// those with the most tokens left for each byte to copy.
void Worker::ForwardMoveAdvice(const NodeId& scheduler, const wire::MoveAdvice& advice) {
  if (!context_.view.AcceptsTasks(advice.target())) return;
  const NodeView& target = context_.view.nodes.at(advice.target());
  std::vector<std::tuple<bool, bool, double, JobKey>> candidates;
  for (auto& [key, job] : jobs_) {
    if (!job.IsMovable() ||
        !OutlastsMove(context_.planner, context_.GetSelf(), target, job.CountRemainingTokens()) ||
        !IsLoadMoveRepaid(context_.planner, context_.GetSelf(), target, job.CountTokens()))
      continue;
    const std::vector<NodeId> standbys = job.GetStandbys().ListReadyStandbys();
    candidates.emplace_back(
        std::ranges::count(standbys, advice.target()) > 0, standbys.empty(),
        job.CountRemainingTokens() / static_cast<double>(job.GetSession().CountCopyBytes() + 1),
        key);
  }
  std::ranges::sort(candidates, std::greater());
  int64_t movable_bytes = CountMovableBytes(target);
  int moved_count = 0;
  for (const auto& candidate : candidates) {
    const auto& key = std::get<JobKey>(candidate);
    const int64_t cache_bytes = jobs_.at(key).GetSession().cache_bytes;
    if (cache_bytes > movable_bytes || moved_count++ >= advice.session_count()) continue;
    movable_bytes -= cache_bytes;
    wire::MoveAdvice& forwarded = *context_.AddMessage(key.first).mutable_move_advice_for_gateway();
    forwarded.set_job_id(key.second);
    forwarded.set_target(advice.target());
  }
  if (moved_count == 0) *context_.AddMessage(scheduler).mutable_move_refusal() = advice;
}

std::vector<HeadCandidate> Worker::ListHeadCandidates() const {
  std::vector<HeadCandidate> candidates;
  for (const auto& [key, job] : jobs_) job.AddHeadCandidates(candidates);
  return candidates;
}

void Worker::RecordHeadMove(TaskId task_id, const wire::HeadMove& move) {
  if (WorkerJob* job = FindJob(task_id)) job->RecordHeadMove(move);
}

void Worker::HandleExecutorEvent(ExecutorEvent event) {
  head_service_.HandleExecutorEvent(event);
  head_scheduler_.HandleExecutorEvent(event);
  if (auto* chunk = std::get_if<ChunkProduced>(&event)) {
    if (WorkerJob* job = FindJob(chunk->task_id)) job->HandleChunk(std::move(*chunk));
    ImportChunks();
  } else if (const auto* token = std::get_if<TokenProduced>(&event)) {
    if (WorkerJob* job = FindJob(token->task_id)) job->HandleToken(*token);
  } else if (const auto* end = std::get_if<TaskEnded>(&event)) {
    if (WorkerJob* job = FindJob(end->task_id)) job->HandleTaskEnd(*end);
  } else if (const auto* step = std::get_if<DecodeStepCompleted>(&event)) {
    RecordDecodeStep(*step);
  } else if (const auto* layer = std::get_if<LayerCompleted>(&event)) {
    WorkerJob* job = FindJob(layer->task_id);
    prefill_meter_.HandleTrialLayer(*layer);
    if (const auto sample = job != nullptr ? job->HandleLayer(*layer) : std::nullopt)
      prefill_meter_.RecordProgress(layer->task_id, layer->layer, *sample);
  }
}

void Worker::RecordDecodeStep(const DecodeStepCompleted& step) {
  NodeView self = context_.GetSelf();
  if (self.generating_session_count == 0) return;
  self.decode_time_factor = 1;
  // The reported sessions include those that are still in prefill.
  const Duration predicted_time = context_.planner.PredictDecodeStepTime(
      self, step.session_count,
      self.generating_context_token_count * step.session_count / self.generating_session_count);
  const double factor =
      static_cast<double>(step.compute_us) / static_cast<double>(predicted_time.count());
  decode_time_factor_ +=
      kDecodeSampleWeight *
      (std::clamp(factor, kMinDecodeTimeFactor, kMaxDecodeTimeFactor) - decode_time_factor_);
}

WorkerJob* Worker::FindJob(TaskId task_id) {
  const auto found =
      std::ranges::find_if(jobs_, [&](const auto& entry) { return entry.second.HasTask(task_id); });
  return found == jobs_.end() ? nullptr : &found->second;
}

void Worker::ImportChunks() {
  for (auto& [key, job] : jobs_) job.ImportChunks();
  head_service_.ImportChunks();
}

void Worker::HandleConnectionReset(const NodeId& peer) {
  exchange_.HandleConnectionReset(peer);
  cache_.HandleConnectionReset(peer);
}

void Worker::HandleTick() {
  RemoveJobs(&WorkerJob::HasLeaseExpired);
  UpdateYieldBudgets();
  UpdateSchedule();
  MaintainStandbys();
  TickJobs();
  prefill_meter_.HandleTick(IsIdle(), [&](TaskId task_id) { return FindJob(task_id) != nullptr; });
  standby_copies_.HandleTick();
  kept_outputs_.HandleTick();
  head_service_.HandleTick();
  head_scheduler_.HandleTick();
  exchange_.HandleTick();
  files_.HandleTick();
  AdvanceFileReads();
  if (context_.GetTime() >= next_reclaim_time_ || !BuildLedger().FitsBudget()) ReclaimMemory();
  cache_.PublishChanges();
}

}  // namespace seqsplit
