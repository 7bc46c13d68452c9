#include "cluster/session/generation.h"

#include <fmt/ranges.h>
#include <xxhash.h>

#include <algorithm>
#include <utility>

#include "cluster/session/request_log.h"
#include "cluster/session/standby_selection.h"

namespace seqsplit {
namespace {

constexpr Duration kRetryInterval = std::chrono::milliseconds(200);
constexpr Duration kMoveTimeout = std::chrono::seconds(20);
// A job predicted to take less than this goes ahead of all other work. A longer one queues behind
// other recoveries, and on a resume behind admitted requests too.
constexpr Duration kMaxUrgentTime = std::chrono::milliseconds(500);
constexpr size_t kMaxMismatchCount = 3;
constexpr int kMaxHedgeCount = 2;
constexpr int kMaxUnspreadSessionCount = 2;
constexpr Duration kHandoverTokenInterval = std::chrono::milliseconds(350);

Duration GetFinishTime(const Placement& placement) {
  return placement.tasks.back().predicted_finish_time;
}

}  // namespace

Generation::Generation(SessionContext& context, SharedHeader header,
                       std::vector<wire::Token> tokens, std::unique_ptr<GatewayJob> job,
                       wire::RequestSummary& summary)
    : context_(context),
      header_(std::move(header)),
      tokens_(std::move(tokens)),
      block_keys_(*header_),
      summary_(summary),
      job_(std::move(job)),
      next_paced_time_(context.GetTime()),
      retry_time_(context.GetTime()) {
  for (const wire::Token& token : tokens_) block_keys_.AppendToken(token.token_id());
  const wire::Plan& plan = header_->plan();
  const std::string& model_hash = context_.GetModel().model_hash;
  if (!IsFinished() &&
      (plan.model_hash() != model_hash || plan.numerics_version() != kNumericsVersion)) {
    error_ = MakeError(ErrorCode::kConflict,
                       "the response was started with model {} at numerics version {}, and cannot "
                       "be continued with model {} at version {}",
                       plan.model_hash(), plan.numerics_version(), model_hash, kNumericsVersion)
                 .error();
  }
  if (job_) SpreadStandby();
  AdvanceState();
}

bool Generation::IsFinished() const {
  return !tokens_.empty() && tokens_.back().finish_reason() != wire::FINISH_REASON_NONE;
}

void Generation::HandleMessage(const NodeId& sender, const wire::SessionMessage& message) {
  if (message.has_token_delivery()) {
    HandleTokens(message.token_delivery());
  } else if (message.has_job_report()) {
    for (GatewayJob* job : {job_.get(), move_ ? move_->job.get() : nullptr}) {
      if (job == nullptr || job->GetId() != message.job_report().job_id()) continue;
      job->HandleReport(sender, message.job_report(), CountReceivedTokens());
    }
  } else if (message.has_holdings_reply() && search_) {
    search_->HandleReply(sender, message.holdings_reply());
  } else if (message.has_move_advice_for_gateway() && job_ &&
             job_->GetId() == message.move_advice_for_gateway().job_id()) {
    StartMove(message.move_advice_for_gateway().target(), "load");
  }
  AdvanceState();
}

void Generation::HandleTokens(const wire::TokenDelivery& delivery) {
  const bool is_from_target = move_ && move_->job && move_->job->GetId() == delivery.job_id();
  if (!job_ || (job_->GetId() != delivery.job_id() && !is_from_target)) return;
  const NodeId sender = is_from_target ? move_->target : job_->GetOwner();
  for (const wire::Token& token : delivery.tokens()) {
    if (token.index() < 0 || token.index() > CountReceivedTokens()) continue;
    if (token.index() == CountReceivedTokens()) paced_tokens_.push_back(token);
    const int64_t paced_index = token.index() - std::ssize(tokens_);
    const wire::Token& first_copy =
        paced_index < 0 ? tokens_[token.index()] : paced_tokens_[paced_index];
    if (token.logits_hash() != first_copy.logits_hash()) {
      return HandleFailure({JobFailure::Kind::kFailed,
                            {sender},
                            fmt::format("the logits hash of token {} differs", token.index())});
    }
    if (is_from_target && move_ && token.index() + 1 >= std::ssize(tokens_)) {
      AdoptJob(std::move(move_->job), move_->reason);
      move_.reset();
    }
    // Once the last token has arrived, no handover is left to hide.
    if (move_ && move_->job && token.finish_reason() == wire::FINISH_REASON_NONE) continue;
    while (std::ssize(tokens_) <= token.index() && !IsFinished()) ReleasePacedToken();
  }
}

int Generation::CountReceivedTokens() const {
  return static_cast<int>(tokens_.size() + paced_tokens_.size());
}

void Generation::ReleasePacedToken() {
  tokens_.push_back(std::move(paced_tokens_.front()));
  paced_tokens_.pop_front();
  block_keys_.AppendToken(tokens_.back().token_id());
  next_paced_time_ = context_.GetTime() + kHandoverTokenInterval;
}

void Generation::HandleTick() {
  if (!paced_tokens_.empty() && !IsFinished() && context_.GetTime() >= next_paced_time_) {
    ReleasePacedToken();
  }
  if (job_) job_->HandleTick();
  if (move_ && move_->job) move_->job->HandleTick();
  AdvanceState();
  if (job_) HedgeLateJob();
}

void Generation::AdvanceState() {
  if (job_) SummarizeJob(*job_, summary_);
  if (job_ && !IsFinished()) {
    if (const std::optional<JobFailure> failure = job_->FindFailure()) HandleFailure(*failure);
  }
  if (IsFinished() || error_) {
    job_.reset();
    move_.reset();
    search_.reset();
    return;
  }
  if (search_ && search_->IsComplete()) FinishSearch();
  if (job_ && move_) AdvanceMove();
  if (job_ && !move_) MaintainStandby();
  if (!job_ && !search_ && context_.GetTime() >= retry_time_) StartSearch({});
}

void Generation::HandleFailure(const JobFailure& failure) {
  context_.AddLogEntry(LogEntry::Level::kWarning, "response {} needs a new placement: node {}: {}",
                       header_->response_id(), fmt::join(failure.nodes, " and "), failure.cause);
  const NodeId standby = job_->IsStandbyReady() ? job_->GetStandby() : NodeId();
  const NodeId owner = job_->GetOwner();
  job_.reset();
  move_.reset();
  search_.reset();
  replacement_reason_ = "failure";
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
    StartSearch(standby);
  }
}

void Generation::HedgeLateJob() {
  if (hedge_count_ >= kMaxHedgeCount) return;
  const std::optional<JobLateness> lateness = job_->FindLateness();
  const Duration restart_time(job_->GetProgress().GetGeneratingTask().predicted_finish_us());
  if (!lateness || lateness->projected_time < 2 * restart_time + std::chrono::seconds(1)) return;
  // A link with no slow end is shared with other transfers, and a restart would add to them.
  if (lateness->bottleneck.nodes.size() > 1) return;
  ++hedge_count_;
  HandleFailure({JobFailure::Kind::kStalled, lateness->bottleneck.nodes, "its task is late"});
}

void Generation::MaintainStandby() {
  const ClusterView& view = context_.view;
  if (!view.IsReachable(job_->GetOwner())) return;
  if (!view.AcceptsTasks(job_->GetStandby())) {
    job_->SetStandby(SelectStandby(view, job_->GetOwner(), GetSpreadRank()));
  }
  if (!view.AcceptsTasks(job_->GetOwner())) StartMove(job_->GetStandby(), "drain");
}

// The planner's standby needs the smallest copy, but it would be the same for all of an owner's
// sessions, and would take them over one after another.
void Generation::SpreadStandby() {
  const ClusterView& view = context_.view;
  if (view.IsReachable(job_->GetOwner()) &&
      view.nodes.at(job_->GetOwner()).generating_session_count > kMaxUnspreadSessionCount) {
    job_->SetStandby(SelectStandby(view, job_->GetOwner(), GetSpreadRank()));
  }
}

size_t Generation::GetSpreadRank() const {
  return XXH3_64bits(header_->response_id().data(), header_->response_id().size());
}

void Generation::StartMove(const NodeId& target, std::string reason) {
  if (move_ || job_->IsInPrefill() || target == job_->GetOwner() ||
      !context_.view.AcceptsTasks(target) || mismatched_nodes_.contains(target)) {
    return;
  }
  move_ = {.target = target, .reason = std::move(reason), .start_time = context_.GetTime()};
  job_->SetStandby(target);
}

void Generation::AdvanceMove() {
  if (context_.GetTime() - move_->start_time > kMoveTimeout ||
      !context_.view.AcceptsTasks(move_->target) || (move_->job && move_->job->FindFailure())) {
    move_.reset();
    search_.reset();
    retry_time_ = context_.GetTime() + kRetryInterval;
  } else if (!move_->job && !search_ && job_->IsStandbyReady() &&
             context_.GetTime() >= retry_time_) {
    StartSearch(move_->target);
  }
}

void Generation::StartSearch(const NodeId& sufficient_node) {
  std::set<NodeId> ignored_nodes = avoided_nodes_;
  // After a second mismatch any cached span may be the cause, so everything is recomputed.
  for (const auto& [node, state] : context_.view.nodes) {
    if (mismatched_nodes_.size() > 1 || mismatched_nodes_.contains(node)) {
      ignored_nodes.insert(node);
    }
  }
  search_.emplace(context_, *header_, block_keys_.GetKeys(), sufficient_node,
                  std::move(ignored_nodes));
}

void Generation::FinishSearch() {
  has_other_gateway_ = search_->HasOtherGateway();
  const HoldingSet& holdings = search_->GetHoldings();
  Result<Placement> placement =
      PlaceResponse(holdings, move_ ? move_->target : holdings.FindLargestHolder(GetSpreadRank()));
  // The node with most of the spans usually gives the next token soonest. The planner alone weighs
  // each node's sessions too, which a later move can balance.
  // A small predicted gain is ignored, because simultaneous resumes would all choose one node.
  if (!move_) {
    Result<Placement> other = PlaceResponse(holdings, std::nullopt);
    if (!placement ||
        (other && GetFinishTime(*other) + kMaxUrgentTime < GetFinishTime(*placement))) {
      placement = std::move(other);
    }
  }
  std::unique_ptr<GatewayJob> job = placement ? StartJob(holdings, *placement) : nullptr;
  search_.reset();
  avoided_nodes_.clear();
  if (!job) {
    retry_time_ = context_.GetTime() + kRetryInterval;
  } else if (move_) {
    move_->job = std::move(job);
  } else {
    AdoptJob(std::move(job), replacement_reason_);
    SpreadStandby();
  }
}

Result<Placement> Generation::PlaceResponse(const HoldingSet& holdings,
                                            std::optional<NodeId> required_owner) const {
  const int prompt_token_count = header_->prompt_tokens_size();
  PlacementRequest request{.plan = DecodePlan(header_->plan()),
                           .token_count = prompt_token_count + static_cast<int>(tokens_.size()),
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
  if (GetFinishTime(placement) > kMaxUrgentTime) {
    assignment.set_admission_order(context_.core.unix_ms);
    if (replacement_reason_ == "resume" && !move_) {
      assignment.set_work_class(wire::WORK_CLASS_DEADLINE);
    }
  }
  *assignment.mutable_header() = *header_;
  assignment.mutable_known_tokens()->Add(tokens_.begin(), tokens_.end());
  return std::make_unique<GatewayJob>(context_, std::move(assignment),
                                      holdings.EncodePlacement(placement));
}

void Generation::AdoptJob(std::unique_ptr<GatewayJob> job, const std::string& reason) {
  job_ = std::move(job);
  SummarizeReplacement(*job_, reason, static_cast<int>(tokens_.size()), summary_);
}

}  // namespace seqsplit
