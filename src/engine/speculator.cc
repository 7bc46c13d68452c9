#include "engine/speculator.h"

#include <algorithm>
#include <chrono>
#include <cmath>
#include <functional>
#include <limits>
#include <utility>

#include "engine/executor_task.h"

namespace seqsplit {
namespace {

double CountSecondsSince(ExecutorClock::time_point start_time) {
  return std::chrono::duration<double>(ExecutorClock::now() - start_time).count();
}

// Returns the time of a draft pass as a multiple of that with one row.
double CountPassUnits(size_t row_count) {
  constexpr double kRowCountExponent = 0.4;
  return std::pow(static_cast<double>(row_count), kRowCountExponent);
}

Proposals CollectProposals(Speculator::Proposers proposers) {
  Proposals proposals(proposers.size());
  std::ranges::transform(proposers, proposals.begin(), &TokenProposer::ProposeTokens);
  return proposals;
}

}  // namespace

void Speculator::SetDraftSettings(DraftSettings settings) {
  if (settings.model != settings_.model)
    draft_ = settings.model ? std::make_shared<DraftRuntime>(settings, runtime_.pool) : nullptr;
  settings_ = std::move(settings);
}

void Speculator::AssignDraftModel(Proposers proposers) {
  if (draft_ && !draft_->runtime.integrity.GetStatus()) {
    draft_->counters->has_memory_error = true;
    draft_ = nullptr;
  }
  for (int index = 0; index < std::ssize(proposers); ++index)
    proposers[index]->SetDraftRuntime(index < settings_.max_session_count ? draft_ : nullptr);
}

Speculator::DraftPass Speculator::PlanDraftPass(Proposers proposers, bool assumes_contexts) const {
  StepCosts costs = {proposal_cost_.EstimateRelativeCost(std::ssize(proposers)), spent_cost_};
  Proposals proposals = CollectProposals(proposers);
  const ProposalSelection current = SelectProposalLengths(proposals, costs);
  DraftPass plan;
  size_t row_count = 0;
  for (size_t index = 0; index < proposers.size(); ++index) {
    TokenProposer& proposer = *proposers[index];
    if (!(assumes_contexts ? proposer.HasDraftRuntime() : proposer.CanDraft())) continue;
    TokenProposer::DraftRows rows =
        proposer.SelectDraftRows(proposals[index], current.lengths[index]);
    if (rows.node_indices.empty()) continue;
    proposals[index] = rows.expected_proposal;
    row_count += rows.node_indices.size();
    plan.proposers.push_back(&proposer);
    plan.rows.push_back(std::move(rows));
  }
  costs.drafting += pass_cost_.GetUnitCost() * CountPassUnits(row_count);
  if (SelectProposalLengths(proposals, costs).speedup <= current.speedup) return {};
  return plan;
}

// It takes at most the time of one step, divided by the number of sessions that wait for it.
Resumable Speculator::ReadContexts(Proposers proposers) {
  const auto session_count = static_cast<double>(proposers.size());
  const double token_cost = read_cost_.GetUnitCost() * session_count;
  const std::vector<TokenProposer*> readers = PlanDraftPass(proposers, true).proposers;
  const double max_seconds = settings_.measures_costs ? plain_step_seconds_ / session_count
                                                      : std::numeric_limits<double>::infinity();
  double seconds = 0;
  double token_count = 0;
  for (TokenProposer* proposer : readers) {
    DraftContext* context = proposer->SelectContextToRead(token_cost);
    while (context != nullptr && !context->IsReady() && seconds < max_seconds) {
      const auto start_time = ExecutorClock::now();
      token_count += context->ResumeReading();
      seconds += CountSecondsSince(start_time);
      if (Status status = draft_->runtime.integrity.GetStatus(); !status) co_return status;
      co_yield Progress::kRunnable;
    }
  }
  // A pass of few rows waits for the weights, so it overstates the cost of a token.
  if (token_count >= kBlockTokenCount || seconds >= max_seconds)
    RecordCost(read_cost_, seconds, token_count);
  co_return Status();
}

Resumable Speculator::RunDraftPass(DraftPass plan) {
  std::vector<PassSequence> sequences;
  size_t row_count = 0;
  for (size_t index = 0; index < plan.proposers.size(); ++index) {
    sequences.push_back(plan.proposers[index]->StartDraftPass(plan.rows[index]));
    row_count += sequences.back().tokens.size();
  }
  const auto accept_logits = [&](int index, int position, std::span<const float> logits) {
    plan.proposers[index]->AcceptDraftLogits(
        position, logits.first(std::min<size_t>(logits.size(), runtime_.shape.vocabulary_size)));
  };
  ForwardPass pass(draft_->runtime, sequences, {.on_logits = accept_logits});
  double seconds = 0;
  while (true) {
    const auto start_time = ExecutorClock::now();
    const Result<Progress> progress = pass.Resume();
    seconds += CountSecondsSince(start_time);
    if (!progress) co_return std::unexpected(progress.error());
    if (*progress == Progress::kDone) break;
    co_yield Progress::kRunnable;
  }
  RecordCost(pass_cost_, seconds, CountPassUnits(row_count));
  spent_cost_ += pass_cost_.GetUnitCost() * CountPassUnits(row_count);
  co_return Status();
}

Resumable Speculator::DraftTokens(Proposers proposers) {
  if (!draft_ || plain_step_seconds_ == 0 || std::ssize(proposers) > kMaxDraftSessionCount)
    co_return Status();
  for (Resumable work = ReadContexts(proposers);;) {
    const Result<Progress> progress = work.Resume();
    if (!progress) co_return std::unexpected(progress.error());
    if (*progress == Progress::kDone) {
      DraftPass plan = PlanDraftPass(proposers, false);
      if (plan.proposers.empty()) co_return Status();
      work = RunDraftPass(std::move(plan));
    }
    co_yield Progress::kRunnable;
  }
}

Proposals Speculator::SelectProposals(Proposers proposers, bool shares_threads) {
  const int session_count = std::ssize(proposers);
  const StepCosts costs = {shares_threads ? proposal_cost_.EstimateSharedCost(session_count)
                                          : proposal_cost_.EstimateRelativeCost(session_count),
                           std::exchange(spent_cost_, 0)};
  Proposals proposals = CollectProposals(proposers);
  const ProposalSelection selection = SelectProposalLengths(proposals, costs);
  for (int index = 0; index < session_count; ++index)
    proposals[index].resize(selection.lengths[index]);
  return proposals;
}

void Speculator::RecordCost(DraftCost& cost, double seconds, double unit_count) const {
  if (settings_.measures_costs && unit_count > 0)
    cost.RecordSample(seconds / unit_count / plain_step_seconds_);
}

double Speculator::RecordStep(const ProposalCost::Step& step, bool shared_threads) {
  if (!shared_threads && settings_.measures_costs) proposal_cost_.RecordStep(step);
  const double plain_seconds =
      step.seconds /
      (1 + step.proposed_count * proposal_cost_.EstimateRelativeCost(step.session_count));
  if (!shared_threads) plain_step_seconds_ = plain_seconds;
  pass_cost_.DecayToPrior();
  read_cost_.DecayToPrior();
  return plain_seconds;
}

}  // namespace seqsplit
