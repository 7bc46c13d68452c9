#include "cluster/scheduler/scheduler.h"

#include <algorithm>
#include <numeric>
#include <ranges>
#include <utility>

#include "cluster/planner/node_capacity.h"
#include "cluster/spans/span_identity.h"
#include "cluster/worker_nodes/worker_registry.h"

namespace seqsplit {
namespace {

constexpr Duration kUnlimitedDeadline = std::chrono::hours(1);
// A prefill is long if its last task takes this part of the deadline.
constexpr int kLongPrefillDivisor = 16;
constexpr size_t kOverloadRefusalCount = 6;
constexpr Duration kOverloadWindow = std::chrono::seconds(5);
constexpr double kOverloadErrorFactor = 1.3;
constexpr double kMaxExpectedUtilization = 0.5;

// A node runs the second task while the first waits for chunks. More would only hold memory.
constexpr int kFlexTaskCountPerNode = 2;
constexpr int kInteractiveMemoryDivisor = 4;

// A flex prefill yields its CPU but not its memory. On an idle cluster it may use all of it, so
// that every document within the context limit runs.
void ReserveInteractiveMemory(ClusterView& view) {
  if (std::ranges::none_of(std::views::values(view.nodes), &NodeView::memory_reserved_bytes))
    return;
  for (auto& [id, node] : view.nodes)
    node.memory_reserved_bytes += node.memory_budget_bytes / kInteractiveMemoryDivisor;
}

// A stored context is computed only while no other prefill runs, and only by nodes without a
// session. With half of the nodes or fewer, its lossless last slice would take too much disk space.
// Returns false if `request` must wait.
bool RestrictToIdleNodes(const SessionContext& context, const RecentProposals& proposals,
                         wire::PlanRequest& request) {
  for (const RecentProposals::Entry& entry : proposals.GetEntries()) {
    if (entry.prefill_end_time > context.GetTime()) return false;
  }
  int idle_count = 0;
  int busy_count = 0;
  for (const auto& [id, node] : context.view.nodes) {
    if (!node.AcceptsTasks()) continue;
    const bool is_idle = node.generating_session_count == 0;
    if (!is_idle && id == request.storing_node()) return false;
    if (!is_idle) request.add_excluded_nodes(id);
    ++(is_idle ? idle_count : busy_count);
  }
  return idle_count > busy_count;
}

Duration GetKeptTaskTime(const wire::PlanRequest& request) {
  Duration time{0};
  for (const wire::PlacedTask& task : request.kept_tasks())
    time = std::max(time, Duration(task.predicted_busy_us()));
  return time;
}

wire::PlanReply EncodeRefusal(const Refusal& refusal) {
  wire::PlanReply reply;
  wire::PlanReply::Refusal& encoded = *reply.mutable_refusal();
  encoded.set_error_code(static_cast<int>(refusal.error.code));
  encoded.set_message(refusal.error.message);
  encoded.set_retry_after_us(refusal.retry_after.count());
  encoded.set_suggested_deadline_us(refusal.suggested_deadline.count());
  return reply;
}

wire::PlanReply EncodeBusyRefusal(const std::string& cause, Duration retry_after = kRetryAfter) {
  return EncodeRefusal({{ErrorCode::kBusy, "the cluster is busy, and " + cause}, retry_after});
}

wire::PlanReply EncodeDeferral(const std::string& response_id = {}) {
  wire::PlanReply reply;
  reply.mutable_deferral()->set_response_id(response_id);
  return reply;
}

}  // namespace

void Scheduler::HandleMessage(const NodeId& sender, const wire::SessionMessage& message) {
  if (message.has_cache_update()) directory_.ApplyUpdate(sender, message.cache_update());
  if (const uint64_t update_id = message.cache_update().update_id(); update_id != 0)
    context_.AddMessage(sender).mutable_cache_update_ack()->set_update_id(update_id);
  if (message.has_request_lease()) HandleLease(sender, message.request_lease());
  if (message.has_move_refusal()) balancer_.HandleRefusal(sender, message.move_refusal().target());
  if (message.has_plan_request())
    HandleRequest({sender, message.plan_request().request_number()}, message.plan_request());
  if (message.has_plan_request() || message.has_request_lease()) AnswerWaitingRequests();
}

void Scheduler::HandleRequest(const RequestKey& key, const wire::PlanRequest& request) {
  std::optional<wire::PlanReply> reply = AnswerRequest(key, request);
  if (!reply) return;
  if (reply->has_refusal()) {
    requests_.StopWaiting(key);
    window_.ReleaseSlot(key);
  }
  if (reply->has_deferral()) window_.NoteDeferral(key);
  SendReply(key, request, *std::move(reply));
}

// A refusal frees a slot, which the next tick gives away. That bounds the planning in one input.
void Scheduler::AnswerWaitingRequests() {
  for (const auto& [key, request, has_slot] : window_.TakeDecisions()) {
    if (!context_.view.nodes.contains(key.first)) continue;
    if (has_slot) {
      HandleRequest(key, request);
    } else {
      SendReply(key, request, EncodeBusyRefusal("the requests ahead would take the deadline"));
    }
  }
}

void Scheduler::SendReply(const RequestKey& key, const wire::PlanRequest& request,
                          wire::PlanReply reply) {
  reply.set_request_id(request.request_id());
  *context_.AddMessage(key.first).mutable_plan_reply() = std::move(reply);
}

void Scheduler::HandleLease(const NodeId& gateway, const wire::RequestLease& lease) {
  context_.core.NoteScheduleTime(Duration(lease.admission_order()));
  requests_.HandleLease(gateway, lease);
  proposals_.HandleLease(gateway, lease);
  window_.HandleLease({gateway, lease.request_number()}, lease);
  // Fixed delays dominate the error of a short request.
  if (Duration(lease.predicted_first_token_us()) <= context_.default_deadline / 3) return;
  prediction_errors_.RecordOutcome(context_.GetTime(), gateway, lease.request_number(),
                                   static_cast<double>(lease.first_token_us()) /
                                       static_cast<double>(lease.predicted_first_token_us()));
}

std::optional<wire::PlanReply> Scheduler::AnswerRequest(const RequestKey& key,
                                                        wire::PlanRequest request) {
  for (const RecentProposals::Entry& entry : proposals_.GetEntries()) {
    if (entry.request_key != key || entry.request.request_id() != request.request_id()) continue;
    wire::PlanReply reply;
    *reply.mutable_proposal() = entry.proposal;
    return reply;
  }
  fair_share_.NoteRequest(request.principal());
  const bool is_new = requests_.NotePlanRequest(key);
  if (request.is_admitted())
    return ProposePlan(key, DiscardKeptTasksIfFaster(key, std::move(request)));
  if (!request.storing_node().empty()) {
    const bool can_start =
        !requests_.HasInterruptedStream() && RestrictToIdleNodes(context_, proposals_, request);
    return can_start ? ProposePlan(key, request) : EncodeDeferral();
  }

  const bool can_wait = request.work_class() > wire::WORK_CLASS_DEADLINE;
  if (is_new && !can_wait) arrival_rate_.RecordArrival(context_.GetTime());
  using enum RequestTable::KeyClaim::Outcome;
  const RequestTable::KeyClaim claim = requests_.ClaimRetryKey(key, request);
  const bool is_queued = request.work_class() == wire::WORK_CLASS_FLEX &&
                         claim.outcome == kGranted && request.deadline_us() > 0;
  if (is_queued) requests_.StartWaiting(key, request.work_class(), Duration(request.deadline_us()));
  if (claim.outcome == kDuplicate || requests_.IsWaitingBehindOthers(key) ||
      (is_queued && !NeedsFlexWork()))
    return EncodeDeferral(claim.response_id);
  request.set_is_admitted(claim.outcome == kInherited);
  if (request.is_admitted()) return ProposePlan(key, request);
  if (requests_.HasInterruptedStream()) {
    return can_wait ? EncodeDeferral()
                    : EncodeBusyRefusal("an interrupted answer waits for memory");
  }
  if (!can_wait && !window_.ClaimSlot(key, request)) return std::nullopt;
  return ProposePlan(key, request);
}

bool Scheduler::NeedsFlexWork() const {
  int task_count = 0;
  for (const RecentProposals::Entry& entry : proposals_.GetEntries()) {
    if (entry.request.work_class() == wire::WORK_CLASS_FLEX &&
        entry.prefill_end_time > context_.GetTime())
      task_count += entry.proposal.placement().tasks_size();
  }
  return task_count <
         kFlexTaskCountPerNode * std::ranges::count_if(std::views::values(context_.view.nodes),
                                                       &NodeView::AcceptsTasks);
}

std::vector<SpanDirectory::Match> Scheduler::FindMatches(const ClusterView& view,
                                                         const wire::PlanRequest& request) const {
  std::set<NodeId> ignored_nodes(request.excluded_nodes().begin(), request.excluded_nodes().end());
  ignored_nodes.insert(request.stale_cache_nodes().begin(), request.stale_cache_nodes().end());
  std::vector<SpanDirectory::Match> matches =
      directory_.FindMatches(view, request.block_keys(), ignored_nodes);
  if (request.kept_spans().empty() || !request.has_replaced_plan()) return matches;
  const Plan plan = DecodePlan(request.replaced_plan());
  HoldingSet holdings(plan, request.block_keys());
  for (const SpanDirectory::Match& match : matches) holdings.AddSpans(match.holdings);
  for (const wire::TaskInput& kept : request.kept_spans()) {
    holdings.AddSpan(kept.source(),
                     IdentifySpan(plan, request.block_keys(), DecodeSpan(kept.span())));
  }
  std::erase_if(matches, [&](const SpanDirectory::Match& match) { return match.plan == plan; });
  matches.push_back({plan, std::move(holdings)});
  return matches;
}

Scheduler::Variants Scheduler::ListVariants(const ClusterView& view,
                                            const wire::PlanRequest& request) const {
  Variants variants{.requests = {request}};
  variants.requests.front().clear_shorter_prompts();
  for (const wire::PlanRequest::Prompt& prompt : request.shorter_prompts()) {
    wire::PlanRequest variant = variants.requests.front();
    variant.set_prompt_token_count(prompt.prompt_token_count());
    variant.set_block_keys(prompt.block_keys());
    variant.set_selection_step(prompt.selection_step());
    *variant.mutable_document_ranges() = prompt.document_ranges();
    variants.requests.push_back(std::move(variant));
  }
  for (const wire::PlanRequest& variant : variants.requests) {
    NewRequest& new_request = variants.planner_requests.emplace_back(NewRequest{
        .prompt_token_count = variant.prompt_token_count(),
        .max_answer_token_count = request.max_answer_token_count(),
        .deadline = request.is_admitted() ? kUnlimitedDeadline : Duration(request.deadline_us()),
        .excluded_nodes = {request.excluded_nodes().begin(), request.excluded_nodes().end()},
        .prediction_error_factor = GetErrorFactor() * PredictPreemptionFactor(request),
        .accuracy_floor = request.accuracy_floor(),
        .selection_step = variant.selection_step(),
        .is_urgent = request.is_admitted(),
        .is_background = IsBackground(request.work_class()),
        .document_ranges = DecodeRanges(variant.document_ranges()),
        .required_owner = request.storing_node()});
    for (const SpanDirectory::Match& match :
         variants.matches.emplace_back(FindMatches(view, variant))) {
      new_request.reusable.push_back({match.plan, match.holdings.ListHoldings()});
    }
  }
  return variants;
}

// A kept task saves its completed layers, but occupies a node that could share the remaining work.
wire::PlanRequest Scheduler::DiscardKeptTasksIfFaster(const RequestKey& key,
                                                      wire::PlanRequest request) const {
  if (request.kept_tasks().empty()) return request;
  wire::PlanRequest restart = request;
  restart.mutable_replaced_tasks()->MergeFrom(request.kept_tasks());
  restart.clear_kept_tasks();
  restart.clear_kept_spans();
  const auto predict_time = [&](const wire::PlanRequest& option) {
    const ClusterView view = proposals_.PredictView(key, option, GetDueTime(option));
    const auto proposal =
        context_.planner.ProposePlan(view, ListVariants(view, option).planner_requests.front());
    return proposal ? std::max(proposal->predicted_first_token_time, GetKeptTaskTime(option))
                    : kUnlimitedDeadline;
  };
  return predict_time(restart) < predict_time(request) ? restart : request;
}

// A shorter deadline than the default one passes no admitted request, so that it gains nobody an
// advantage.
Duration Scheduler::GetDueTime(const wire::PlanRequest& request) const {
  if (request.is_admitted() && request.has_due_time_us()) return Duration(request.due_time_us());
  return context_.core.GetScheduleTime() +
         std::max(Duration(request.deadline_us()), context_.default_deadline);
}

// Returns how much longer a request takes because of the short ones that will run ahead of it.
double Scheduler::PredictPreemptionFactor(const wire::PlanRequest& request) const {
  const std::span<const double> service_seconds = arrival_rate_.GetServiceSeconds();
  if (!CanWait(request.work_class()) || service_seconds.empty()) return 1;
  const double utilization = arrival_rate_.GetRequestsPerSecond(context_.GetTime()) *
                             std::reduce(service_seconds.begin(), service_seconds.end()) /
                             static_cast<double>(service_seconds.size());
  return 1 / (1 - std::min(utilization, kMaxExpectedUtilization));
}

// A request that takes no longer than the default deadline does not wait for long reads, whatever
// its own deadline. No request runs ahead of one that it would make late.
Scheduler::Attempt Scheduler::PlanAtBestDueTime(const RequestKey& key,
                                                const wire::PlanRequest& request) const {
  const auto find_displaced = [&](const Attempt& attempt) {
    return attempt.choice && !request.is_admitted()
               ? proposals_.FindDisplacedDueTime(key, request, attempt.due_time,
                                                 attempt.choice->proposal.placement)
               : std::nullopt;
  };
  const auto is_long_read = [&](const RecentProposals::Entry& entry) {
    return entry.request.work_class() == wire::WORK_CLASS_LONG_DEADLINE &&
           entry.prefill_end_time > context_.GetTime();
  };
  if (request.work_class() == wire::WORK_CLASS_LONG_DEADLINE && !request.is_admitted() &&
      std::ranges::any_of(proposals_.GetEntries(), is_long_read)) {
    Attempt early =
        PlanAtDueTime(key, request, context_.core.GetScheduleTime() + context_.default_deadline);
    if (early.choice &&
        early.choice->proposal.predicted_first_token_time <= context_.default_deadline &&
        !find_displaced(early))
      return early;
  }
  Attempt attempt = PlanAtDueTime(key, request, GetDueTime(request));
  while (const std::optional<Duration> due_time = find_displaced(attempt))
    attempt = PlanAtDueTime(key, request, *due_time + Duration(1));
  return attempt;
}

Scheduler::Attempt Scheduler::PlanAtDueTime(const RequestKey& key, const wire::PlanRequest& request,
                                            Duration due_time) const {
  ClusterView view = proposals_.PredictView(key, request, due_time);
  if (request.work_class() == wire::WORK_CLASS_FLEX) ReserveInteractiveMemory(view);
  Variants variants = ListVariants(view, request);
  // Work that can wait yields to new requests, so it need not leave room for them.
  ExpectedArrivals arrivals{.deadline = context_.default_deadline,
                            .service_seconds = arrival_rate_.GetServiceSeconds()};
  if (request.work_class() == wire::WORK_CLASS_DEADLINE)
    arrivals.requests_per_second = arrival_rate_.GetRequestsPerSecond(context_.GetTime());
  // An admitted request has lost time to a fault, so it reads its fastest prompt, unless a longer
  // one leaves half of a re-split's remaining time.
  const Duration sufficient_time(request.has_replaced_plan() ? request.deadline_us() / 2 : 0);
  auto choice =
      ChoosePrompt(context_.planner, view, variants.planner_requests,
                   request.is_admitted() ? std::nullopt : std::optional(arrivals), sufficient_time);
  return {due_time, std::move(view), std::move(variants), std::move(choice)};
}

wire::PlanReply Scheduler::ProposePlan(const RequestKey& key, const wire::PlanRequest& request) {
  const auto [due_time, view, variants, choice] = PlanAtBestDueTime(key, request);
  if (ShouldAwaitRunningPrefill(key, request, choice ? &choice->proposal : nullptr))
    return EncodeDeferral();
  if (!choice) return ReviewRefusal(key, variants, view, choice.error());
  Proposal proposal = choice->proposal;
  // The planner takes the kept spans as complete.
  if (proposal.placement.tasks.front().range.begin > 0) {
    for (Duration* time : {&proposal.predicted_first_token_time,
                           &proposal.placement.tasks.back().predicted_finish_time})
      *time = std::max(*time, GetKeptTaskTime(request));
  }
  if (!ClaimFairShare(request, proposal)) {
    return EncodeBusyRefusal("this key has requests in progress",
                             proposal.placement.tasks.back().predicted_compute_time);
  }

  if (request.work_class() == wire::WORK_CLASS_DEADLINE && !request.is_admitted())
    arrival_rate_.RecordServiceTime(choice->service_seconds);
  const int index = choice->index;
  // The proposal does not name the match that it reuses, so all of them are checked against it.
  HoldingSet holdings(proposal.plan, variants.requests[index].block_keys());
  for (const SpanDirectory::Match& match : variants.matches[index])
    holdings.AddSpans(match.holdings);
  wire::PlanReply reply;
  wire::PlanReply::Proposal& encoded = *reply.mutable_proposal();
  *encoded.mutable_plan() = EncodePlan(proposal.plan);
  *encoded.mutable_placement() = holdings.EncodePlacement(proposal.placement);
  encoded.set_calibrated_accuracy(proposal.calibrated_accuracy);
  encoded.set_cached_token_count(proposal.cached_token_count);
  Duration first_token_time = proposal.predicted_first_token_time;
  if (CanWait(request.work_class()) && !request.is_admitted()) {
    // The gateway refuses a request whose prediction exceeds its deadline.
    first_token_time =
        std::min(ScaleDuration(first_token_time, PredictPreemptionFactor(request)),
                 std::max(first_token_time,
                          ScaleDuration(Duration(request.deadline_us()), 1 / kMinMarginFactor)));
  }
  encoded.set_predicted_first_token_us(first_token_time.count());
  encoded.set_prompt_index(index);
  encoded.set_selection_score(proposal.selection_score);
  encoded.set_due_time_us(due_time.count());
  encoded.set_admission_order(context_.CreateDueTime(Duration()).count());
  encoded.set_inherits_admission(request.is_admitted() && !request.has_replaced_plan());
  requests_.StopWaiting(key);
  proposals_.AddEntry({key, variants.requests[index], encoded}, view, proposal.placement);
  return reply;
}

// A request with a long deadline waits for memory if it could then still be on time. A request is
// called impossible only if the healthy cluster could not serve it either.
wire::PlanReply Scheduler::ReviewRefusal(const RequestKey& key, const Variants& variants,
                                         ClusterView view, const Refusal& refusal) {
  const wire::PlanRequest& request = variants.requests.back();
  const NewRequest& shortest = variants.planner_requests.back();
  const ErrorCode code = refusal.error.code;
  if (code == ErrorCode::kDeadlineUnreachable || code == ErrorCode::kLimitExceeded) {
    view = healthy_rates_.RestoreView(std::move(view));
    if (context_.planner.ProposePlan(view, shortest))
      return EncodeBusyRefusal("a machine or its link is slow or down");
    wire::PlanReply reply = EncodeRefusal(refusal);
    // A longer deadline replaces the compute of an absent worker, but not its memory.
    if (code == ErrorCode::kLimitExceeded && healthy_rates_.RestoreWorkers(view)) {
      const auto proposal = context_.planner.ProposePlan(view, shortest);
      reply.mutable_refusal()->set_fits_absent_worker(proposal ||
                                                      proposal.error().error.code != code);
    }
    if (code == ErrorCode::kLimitExceeded && MayHaveUnknownWorker())
      reply.mutable_refusal()->set_fits_absent_worker(true);
    return reply;
  }
  if (code != ErrorCode::kBusy || !request.storing_node().empty()) return EncodeRefusal(refusal);
  if (request.work_class() > wire::WORK_CLASS_DEADLINE || request.is_admitted()) {
    for (auto& [id, node] : view.nodes) {
      node.generating_session_count = 0;
      node.generating_context_token_count = node.memory_reserved_bytes = 0;
      node.session_memory = {};
    }
    const auto later = context_.planner.ProposePlan(view, shortest);
    if (later && request.deadline_us() > 0) {
      requests_.StartWaiting(key, request.work_class(),
                             Duration(request.deadline_us()) - later->predicted_first_token_time);
      return EncodeDeferral();
    }
  }
  busy_refusal_times_.push_back(context_.GetTime());
  if (busy_refusal_times_.size() > kOverloadRefusalCount) busy_refusal_times_.pop_front();
  return EncodeRefusal(refusal);
}

// No node stores a worker's memory budget, so one that left before this node's start can have any.
bool Scheduler::MayHaveUnknownWorker() const {
  if (!healthy_rates_.IsRecentlyStarted()) return false;
  const auto enrolments = ParseEnrolments(context_.read_registry(std::string(kEnrolmentKeyPrefix)));
  return std::ranges::any_of(std::views::values(enrolments), [&](const wire::Enrolment& enrolment) {
    return enrolment.created_unix_ms() < start_unix_ms_ &&
           enrolment.expiry_unix_ms() > context_.core.unix_ms;
  });
}

// A retry, or the question on an uploaded document, finds the spans of the earlier prefill once
// that has ended. Other work can preempt it, so a short deadline keeps the time for a prefill of
// its own.
bool Scheduler::ShouldAwaitRunningPrefill(const RequestKey& key, const wire::PlanRequest& request,
                                          const Proposal* proposal) const {
  const std::string& keys = request.block_keys();
  if (request.is_admitted() || keys.empty()) return false;
  return std::ranges::any_of(proposals_.GetEntries(), [&](const RecentProposals::Entry& entry) {
    // A projection is up to one progress report old, and the spans are reported after the end.
    const Duration report_delay = proposal ? context_.timing.progress_interval : Duration();
    if (entry.request_key == key ||
        (!entry.is_refused && entry.prefill_end_time + report_delay <= context_.GetTime()))
      return false;
    // The projection of a late prefill is unreliable, so its retry waits for as long as it can.
    const Duration wait_time =
        context_.timing.progress_interval +
        (entry.is_refused ? Duration() : entry.prefill_end_time - context_.GetTime());
    const auto shared_size =
        std::ranges::mismatch(keys, entry.request.block_keys()).in1 - keys.begin();
    const double shared_share = static_cast<double>(shared_size) / static_cast<double>(keys.size());
    const Duration deadline(request.deadline_us());
    if (proposal == nullptr)
      return shared_share > 0.5 && (wait_time < deadline || entry.is_refused);
    const Duration own_time = proposal->predicted_first_token_time;
    // The wait saves only the shared tokens that are not cached yet.
    const double saved_share =
        (static_cast<double>(shared_size) / kKeyByteCount * kBlockTokenCount -
         proposal->cached_token_count) /
        (proposal->plan.slices.back().end - proposal->cached_token_count);
    return wait_time < own_time * std::min(saved_share, shared_share) &&
           (request.work_class() > wire::WORK_CLASS_DEADLINE ||
            wait_time + own_time * kMinMarginFactor < deadline);
  });
}

bool Scheduler::ClaimFairShare(const wire::PlanRequest& request, const Proposal& proposal) {
  if (request.is_admitted() || request.work_class() != wire::WORK_CLASS_DEADLINE) return true;
  const auto prefill_count =
      std::ranges::count_if(proposals_.GetEntries(), [&](const auto& recent) {
        const Duration task_time(
            recent.proposal.placement().tasks().rbegin()->predicted_compute_us());
        return recent.request.principal() == request.principal() &&
               recent.request.work_class() == request.work_class() &&
               task_time > context_.default_deadline / kLongPrefillDivisor &&
               recent.prefill_end_time > context_.GetTime();
      });
  const Duration compute_time =
      std::ranges::max(proposal.placement.tasks, {}, &PlacedTask::predicted_compute_time)
          .predicted_compute_time;
  return fair_share_.AdmitCandidate(
      {.principal = request.principal(),
       .running_prefill_count = static_cast<int>(prefill_count),
       .first_token_time = ScaleDuration(proposal.predicted_first_token_time, GetErrorFactor()),
       .compute_time = ScaleDuration(compute_time, GetErrorFactor())});
}

// Under sustained overload another request always follows, so a wider margin costs no throughput.
double Scheduler::GetErrorFactor() const {
  const Instant now = context_.GetTime();
  const bool is_overloaded = busy_refusal_times_.size() == kOverloadRefusalCount &&
                             now - busy_refusal_times_.front() < kOverloadWindow;
  return std::max(prediction_errors_.GetErrorFactor(now), is_overloaded ? kOverloadErrorFactor : 1);
}

void Scheduler::HandleTick() {
  const Instant now = context_.GetTime();
  if (start_unix_ms_ == 0) start_unix_ms_ = context_.core.unix_ms;
  healthy_rates_.RecordNewWorkers(context_.view, now);
  AnswerWaitingRequests();
  if (now < next_review_time_) return;
  next_review_time_ = now + context_.timing.progress_interval;
  fair_share_.HandleTick();
  requests_.HandleTick();
  proposals_.HandleTick();
  directory_.RemoveFormerMembers(context_.view);
  healthy_rates_.RecordView(context_.view, now);
  balancer_.BalanceSessions();
}

}  // namespace seqsplit
