#include "cluster/gateway/generation.h"

#include <fmt/ranges.h>
#include <xxhash.h>

#include <algorithm>
#include <array>
#include <utility>

#include "cluster/gateway/request_log.h"
#include "cluster/node_draw.h"

namespace seqsplit {
namespace {

constexpr Duration kRetryInterval = std::chrono::milliseconds(200);
constexpr Duration kMoveTimeout = std::chrono::seconds(20);
// A job predicted to take less than this goes ahead of all other work. A longer one queues behind
// other recoveries, and on a resume behind admitted requests too.
constexpr Duration kMaxUrgentTime = std::chrono::milliseconds(500);
constexpr size_t kMaxMismatchCount = 3;
constexpr int kMaxHedgeCount = 2;

Duration GetFinishTime(const Placement& placement) {
  return placement.tasks.back().predicted_finish_time;
}

}  // namespace

Generation::Generation(SessionContext& context, SharedHeader header,
                       std::vector<wire::Token> tokens, std::unique_ptr<GatewayJob> job,
                       wire::RequestSummary& summary)
    : context_(context),
      header_(std::move(header)),
      tokens_(*header_, std::move(tokens), context.GetTime()),
      summary_(summary),
      job_(std::move(job)),
      retry_time_(context.GetTime()) {
  const wire::Plan& plan = header_->plan();
  const std::string& model_hash = context_.GetModel().model_hash;
  if (!tokens_.IsFinished() &&
      (plan.model_hash() != model_hash || plan.numerics_version() != kNumericsVersion)) {
    error_ = MakeError(ErrorCode::kConflict,
                       "the response was started with model {} at numerics version {}, and cannot "
                       "be continued with model {} at version {}",
                       plan.model_hash(), plan.numerics_version(), model_hash, kNumericsVersion)
                 .error();
  }
  AdvanceState();
}

void Generation::AbandonOwner() {
  if (job_ && !job_->IsInPrefill()) job_->AbandonOwner();
}

void Generation::HandleMessage(const NodeId& sender, const wire::SessionMessage& message) {
  if (message.has_token_delivery()) {
    HandleTokens(message.token_delivery());
  } else if (message.has_job_report()) {
    for (GatewayJob* job : {job_.get(), move_ ? move_->job.get() : nullptr}) {
      if (job == nullptr || job->GetId() != message.job_report().job_id()) continue;
      job->HandleReport(sender, message.job_report(), tokens_.CountReceived());
      if (job == job_.get()) SummarizeJob(*job_, summary_);
    }
  } else if (message.has_holdings_reply() && search_) {
    search_->HandleReply(sender, message.holdings_reply());
  } else if (message.has_move_advice_for_gateway() && job_ &&
             job_->GetId() == message.move_advice_for_gateway().job_id()) {
    StartMove(message.move_advice_for_gateway().target(), Reason::kLoad);
  }
  AdvanceState();
}

void Generation::HandleTokens(const wire::TokenDelivery& delivery) {
  const bool is_from_target = move_ && move_->job && move_->job->GetId() == delivery.job_id();
  if (!job_ || (job_->GetId() != delivery.job_id() && !is_from_target)) return;
  const NodeId sender = is_from_target ? move_->target : job_->GetOwner();
  for (const wire::Token& token : delivery.tokens()) {
    if (token.index() < 0 || token.index() > tokens_.CountReceived()) continue;
    if (!tokens_.AddToken(token)) {
      return HandleFailure({JobFailure::Kind::kFailed,
                            {sender},
                            fmt::format("the logits hash of token {} differs", token.index())});
    }
    if (is_from_target && move_ && token.index() + 1 >= tokens_.CountReleased()) CompleteMove();
    // During a handover the old owner's tokens are released slowly, so that the new owner can catch
    // up. Once the last token has arrived, no handover is left to hide.
    if (move_ && move_->job && token.finish_reason() == wire::FINISH_REASON_NONE) continue;
    tokens_.ReleaseThrough(token.index(), context_.GetTime());
  }
}

void Generation::HandleTick() {
  tokens_.ReleaseOverdueToken(context_.GetTime());
  if (job_) job_->HandleTick();
  if (move_ && move_->job) move_->job->HandleTick();
  AdvanceState();
  if (job_) HedgeLateJob();
}

void Generation::AdvanceState() {
  if (job_ && !tokens_.IsFinished()) {
    if (const std::optional<JobFailure> failure = job_->FindFailure()) HandleFailure(*failure);
  }
  if (tokens_.IsFinished() || error_) {
    job_.reset();
    move_.reset();
    search_.reset();
    return;
  }
  if (search_ && search_->IsComplete()) FinishSearch();
  if (job_ && !move_) LeaveFailingOwner();
  if (job_ && move_) AdvanceMove();
  if (!job_ && !search_ && context_.GetTime() >= retry_time_) StartSearch({});
}

void Generation::HandleFailure(const JobFailure& failure) {
  context_.AddLogEntry(LogEntry::Level::kWarning, "response {} needs a new placement: node {}: {}",
                       header_->response_id(), fmt::join(failure.nodes, " and "), failure.cause);
  if (failure.kind == JobFailure::Kind::kLost && move_ && move_->job) return CompleteMove();
  const std::vector<NodeId> standbys = job_->ListReadyStandbys();
  const NodeId owner = job_->GetOwner();
  job_.reset();
  move_.reset();
  search_.reset();
  replacement_reason_ = Reason::kFailure;
  avoided_nodes_ = failure.kind == JobFailure::Kind::kLost ? std::set<NodeId>() : failure.nodes;
  // Of the two ends of a stalled link, the source has the spans and can become the owner.
  if (avoided_nodes_.contains(owner)) avoided_nodes_ = {owner};
  if (failure.kind == JobFailure::Kind::kFailed) {
    mismatched_nodes_.insert(failure.nodes.begin(), failure.nodes.end());
    const bool has_other_node = std::ranges::any_of(context_.view.nodes, [&](const auto& entry) {
      return entry.second.can_compute && !mismatched_nodes_.contains(entry.first);
    });
    if (mismatched_nodes_.size() >= kMaxMismatchCount || !has_other_node) {
      error_ = MakeError(ErrorCode::kDataCorrupt, "generation failed on nodes {}: {}",
                         fmt::join(mismatched_nodes_, ", "), failure.cause)
                   .error();
      return;
    }
  }
  if (failure.kind == JobFailure::Kind::kRefused) {
    retry_time_ = context_.GetTime() + kRetryInterval;
  } else {
    StartSearch(standbys);
  }
}

void Generation::HedgeLateJob() {
  if (hedge_count_ >= kMaxHedgeCount) return;
  const std::optional<JobLateness> lateness = job_->FindLateness();
  const Duration restart_time(job_->GetProgress().GetGeneratingTask().predicted_finish_us());
  // A takeover is late behind other takeovers, and another node would first need its spans.
  if (restart_time <= kMaxUrgentTime) return;
  if (!lateness || lateness->projected_time < 2 * restart_time + std::chrono::seconds(1)) return;
  // A link with no slow end is shared with other transfers, and a restart would add to them.
  if (lateness->bottleneck.nodes.size() > 1) return;
  ++hedge_count_;
  HandleFailure({JobFailure::Kind::kStalled, lateness->bottleneck.nodes, "its task is late"});
}

// A move off a suspected owner starts the takeover early, and is harmless if the owner is alive.
void Generation::LeaveFailingOwner() {
  const ClusterView& view = context_.view;
  const bool is_leaving = !view.AcceptsTasks(job_->GetOwner());
  if (!is_leaving && !view.IsSuspected(job_->GetOwner())) return;
  const Reason reason = is_leaving ? Reason::kDrain : Reason::kFailure;
  for (const NodeId& standby : job_->ListReadyStandbys()) StartMove(standby, reason);
  if (is_leaving) StartMove(job_->GetStandby(), reason);
}

void Generation::StartMove(const NodeId& target, Reason reason) {
  if (move_ || job_->IsInPrefill() || target == job_->GetOwner() ||
      !context_.view.AcceptsTasks(target) || mismatched_nodes_.contains(target)) {
    return;
  }
  move_ = {.target = target, .reason = reason, .start_time = context_.GetTime()};
  job_->SetMoveTarget(target);
}

void Generation::AdvanceMove() {
  if (context_.GetTime() - move_->start_time > kMoveTimeout ||
      !context_.view.AcceptsTasks(move_->target) || (move_->job && move_->job->FindFailure())) {
    job_->SetMoveTarget({});
    move_.reset();
    search_.reset();
    retry_time_ = context_.GetTime() + kRetryInterval;
  } else if (!move_->job && !search_ && context_.GetTime() >= retry_time_) {
    const std::vector<NodeId> standbys = job_->ListReadyStandbys();
    if (std::ranges::count(standbys, move_->target) > 0) {
      StartSearch(standbys);
    } else if (!standbys.empty() && context_.view.IsSuspected(job_->GetOwner())) {
      move_.reset();  // The copy will not finish, and must not delay the takeover.
    }
  }
}

void Generation::CompleteMove() {
  AdoptJob(std::move(move_->job), move_->reason);
  move_.reset();
}

void Generation::StartSearch(const std::vector<NodeId>& ready_standbys) {
  takeover_node_ = ready_standbys.empty() ? NodeId() : ready_standbys.front();
  std::set<NodeId> ignored_nodes = avoided_nodes_;
  // After a second mismatch any cached span may be the cause, so everything is recomputed.
  for (const auto& [node, state] : context_.view.nodes) {
    if (mismatched_nodes_.size() > 1 || mismatched_nodes_.contains(node)) {
      ignored_nodes.insert(node);
    }
  }
  search_.emplace(context_, *header_, tokens_.GetBlockKeys().GetKeys(),
                  std::set(ready_standbys.begin(), ready_standbys.end()), std::move(ignored_nodes));
}

void Generation::FinishSearch() {
  has_other_gateway_ = search_->HasOtherGateway();
  const Result<Placement> placement = SelectPlacement(*search_);
  std::unique_ptr<GatewayJob> job =
      placement ? StartJob(search_->GetHoldings(), *placement) : nullptr;
  search_.reset();
  avoided_nodes_.clear();
  if (!job) {
    retry_time_ = context_.GetTime() + kRetryInterval;
  } else if (move_) {
    move_->job = std::move(job);
  } else {
    AdoptJob(std::move(job), replacement_reason_);
  }
}

Result<Placement> Generation::SelectPlacement(const HoldingsSearch& search) const {
  const HoldingSet& holdings = search.GetHoldings();
  if (move_) return PlaceResponse(holdings, move_->target);
  if (search.GetOrphanedOwner()) return PlaceResponse(holdings, search.GetOrphanedOwner());
  // The node with most of the spans usually gives the next token soonest. The planner alone weighs
  // each node's sessions too, which a later move can balance.
  const size_t rank = XXH3_64bits(header_->response_id().data(), header_->response_id().size());
  const std::optional<NodeId> holder =
      takeover_node_.empty() ? holdings.FindLargestHolder(rank) : takeover_node_;
  Result<Placement> placement = PlaceResponse(holdings, holder ? holder : DrawOwner());
  if (placement && !holder) return placement;
  Result<Placement> other = PlaceResponse(holdings, std::nullopt);
  // A small predicted gain is ignored, because simultaneous resumes would all choose one node.
  const bool is_other_better =
      !placement || (other && GetFinishTime(*other) + kMaxUrgentTime < GetFinishTime(*placement));
  return is_other_better ? other : placement;
}

// Many responses lose all their spans at once, and the planner would give them the same owner.
std::optional<NodeId> Generation::DrawOwner() const {
  const ClusterView& view = context_.view;
  const std::set<NodeId> slow_nodes = view.ListSlowLinkNodes();
  std::vector<NodeId> nodes;
  for (const auto& [node, state] : view.nodes) {
    if (state.AcceptsTasks() && !slow_nodes.contains(node)) nodes.push_back(node);
  }
  if (nodes.empty()) return std::nullopt;
  return DrawNode(nodes, header_->response_id(),
                  [&](const NodeId& node) { return view.nodes.at(node).GetLinkRate(); });
}

Result<Placement> Generation::PlaceResponse(const HoldingSet& holdings,
                                            std::optional<NodeId> required_owner) const {
  const int prompt_token_count = header_->prompt_tokens_size();
  PlacementRequest request{.plan = DecodePlan(header_->plan()),
                           .token_count = prompt_token_count + tokens_.CountReleased(),
                           .max_token_count = prompt_token_count + header_->sampling().max_tokens(),
                           .holdings = holdings.ListHoldings(),
                           .excluded_nodes = avoided_nodes_,
                           .required_owner = std::move(required_owner)};
  request.excluded_nodes.insert(mismatched_nodes_.begin(), mismatched_nodes_.end());
  // The backlog is ignored. A takeover runs ahead of it. A rebuild is spread over all nodes, so
  // that the queues stay level when many gateways place responses at the same moment.
  ClusterView view = context_.view;
  for (auto& [node, state] : view.nodes) state.prefill_backlog = {};
  return context_.planner.PlaceResponse(view, request);
}

std::unique_ptr<GatewayJob> Generation::StartJob(const HoldingSet& holdings,
                                                 const Placement& placement) {
  wire::JobAssignment assignment;
  const bool is_resume = replacement_reason_ == Reason::kResume && !move_;
  if (GetFinishTime(placement) > kMaxUrgentTime) {
    // A rebuild that starts again keeps its position in the queues.
    if (rebuild_token_count_ != tokens_.CountReleased()) rebuild_order_ = context_.core.unix_ms;
    rebuild_token_count_ = tokens_.CountReleased();
    assignment.set_admission_order(rebuild_order_);
    if (is_resume) assignment.set_work_class(wire::WORK_CLASS_DEADLINE);
  } else if (is_resume) {
    assignment.set_admission_order(1);  // Behind the takeovers of streams that were never cut.
  }
  assignment.set_is_balancing(move_ && move_->reason == Reason::kLoad);
  *assignment.mutable_header() = *header_;
  assignment.mutable_known_tokens()->Add(GetTokens().begin(), GetTokens().end());
  wire::Placement encoded = holdings.EncodePlacement(placement);
  if (move_) encoded.add_holders(job_->GetOwner());
  return std::make_unique<GatewayJob>(context_, std::move(assignment), std::move(encoded));
}

void Generation::AdoptJob(std::unique_ptr<GatewayJob> job, Reason reason) {
  constexpr std::array kReasonNames{"resume", "failure", "drain", "load"};
  const char* reason_name = kReasonNames[std::to_underlying(reason)];
  job_ = std::move(job);
  SummarizeReplacement(*job_, reason_name, tokens_.CountReleased(), summary_);
  const JobProgress& progress = job_->GetProgress();
  context_.AddLogEntry(LogEntry::Level::kInfo,
                       "response {} continues at token {} on node {} ({}): {} tasks from position "
                       "{}, predicted to take {} ms",
                       header_->response_id(), tokens_.CountReleased(), job_->GetOwner(),
                       reason_name, progress.GetPlacement().tasks_size(),
                       progress.GetPlacement().tasks(0).range().begin(),
                       progress.GetGeneratingTask().predicted_finish_us() / 1000);
}

}  // namespace seqsplit
