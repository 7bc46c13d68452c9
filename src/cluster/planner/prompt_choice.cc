#include "cluster/planner/prompt_choice.h"

#include <algorithm>
#include <cmath>
#include <vector>

#include "cluster/planner/node_capacity.h"

namespace seqsplit {
namespace {

// The refusals that reading more may add for each request: a quarter of the 1% that may miss.
constexpr double kMaxAddedRefusalCount = 0.0025;
// Longer bursts are too rare to matter at any rate that leaves a choice.
constexpr int kMaxBurstLength = 32;

// An exact plan replaces a lossy one if it adds at most this share of the prefill's time, and takes
// at most the other share of the time and of the owner's memory that the lossy plan leaves free.
// See journal/exact-plans-where-loss-gains-little.md.
constexpr double kMaxExactTimeShare = 0.3;
constexpr double kMaxExactSlackShare = 1.0 / 3;

// Returns the probability that a Poisson variable with `mean` is at least `count`.
double ComputePoissonTail(double mean, int count) {
  double tail = 1;
  double probability = std::exp(-mean);
  for (int value = 0; value < count; ++value) {
    tail -= probability;
    probability *= mean / (value + 1);
  }
  return tail;
}

// Returns the expected refusals of requests that each take `service_seconds`, behind work that ends
// after `busy_seconds`. The nth of them is refused if it arrives more than the time limit before
// its predicted first token. It can also be as long as any recent request, such as one that
// needs a whole document.
double PredictRefusalCount(double busy_seconds, double service_seconds,
                           const ExpectedArrivals& arrivals) {
  const double limit_seconds = ConvertToSeconds(arrivals.deadline) / kMinMarginFactor;
  const std::span<const double> samples =
      arrivals.service_seconds.empty() ? std::span(&service_seconds, 1) : arrivals.service_seconds;
  double refusal_count = 0;
  for (int count = 1; count <= kMaxBurstLength; ++count) {
    for (const double sample_seconds : samples) {
      const double window_seconds = busy_seconds + (count - 1) * service_seconds +
                                    std::max(service_seconds, sample_seconds) - limit_seconds;
      if (window_seconds <= 0) continue;
      refusal_count += ComputePoissonTail(arrivals.requests_per_second * window_seconds, count);
    }
  }
  return refusal_count / static_cast<double>(samples.size());
}

// Returns the time for which `proposal` occupies its nodes, times their share of the cluster.
double ComputeOccupiedSeconds(const ClusterView& view, const Proposal& proposal) {
  const std::vector<PlacedTask>& tasks = proposal.placement.tasks;
  const auto node_count = std::ranges::count_if(
      view.nodes, [](const auto& entry) { return entry.second.AcceptsTasks(); });
  const Duration busy_time =
      std::ranges::max_element(tasks, {}, &PlacedTask::predicted_busy_time)->predicted_busy_time;
  return ConvertToSeconds(busy_time * std::ssize(tasks) / std::max(node_count, std::ssize(tasks)));
}

// Returns the fastest exact plan for the prompt of `lossy`, if the limits above permit it. Where
// requests queue, a loss saves time for each of them. A stored context occupies a disk for days.
std::optional<Proposal> ProposeExactPlan(const Planner& planner, const ClusterView& view,
                                         NewRequest request, const Proposal& lossy) {
  const bool is_queued = std::ranges::any_of(lossy.placement.tasks, [&](const PlacedTask& task) {
    return view.nodes.at(task.node).prefill_backlog > Duration();
  });
  // Whoever lowers the floor has chosen speed.
  const bool prefers_speed = planner.GetSettings().accuracy_floor < kDefaultAccuracyFloor;
  if (lossy.calibrated_accuracy >= 1 || is_queued || prefers_speed ||
      !request.required_owner.empty()) {
    return std::nullopt;
  }
  request.accuracy_floor = 1;
  auto exact = planner.ProposePlan(view, request);
  if (!exact) return std::nullopt;
  const Duration lossy_time = lossy.predicted_first_token_time;
  const Duration slack = ScaleDuration(request.deadline, 1 / kMinMarginFactor) - lossy_time;
  const Duration max_added_time =
      std::min(ScaleDuration(lossy.placement.tasks.back().predicted_busy_time, kMaxExactTimeShare),
               ScaleDuration(slack, kMaxExactSlackShare));
  const NodeView& owner = view.nodes.at(exact->placement.tasks.back().node);
  const int64_t lossy_bytes = lossy.placement.cache_bytes;
  const auto free_bytes =
      static_cast<double>(owner.memory_budget_bytes - owner.memory_reserved_bytes -
                          owner.session_memory.cached_bytes - lossy_bytes);
  const auto added_bytes = static_cast<double>(exact->placement.cache_bytes - lossy_bytes);
  // A standby's copy, and so every recovery, also takes longer.
  const Duration added_copy_time =
      ConvertToDuration(8 * added_bytes / std::max(owner.send_bits_per_second, 1.0));
  if (exact->predicted_first_token_time + added_copy_time > lossy_time + max_added_time ||
      (owner.memory_budget_bytes > 0 && added_bytes > kMaxExactSlackShare * free_bytes)) {
    return std::nullopt;
  }
  return *std::move(exact);
}

}  // namespace

std::expected<PromptChoice, Refusal> ChoosePrompt(const Planner& planner, const ClusterView& view,
                                                  std::span<const NewRequest> variants,
                                                  const std::optional<ExpectedArrivals>& arrivals,
                                                  Duration sufficient_time) {
  std::vector<PromptChoice> choices;
  Refusal refusal;
  // A gateway of another release offers a step that this one does not permit with every request.
  std::optional<Refusal> step_refusal;
  bool has_permitted_step = false;
  for (int index = 0; index < std::ssize(variants); ++index) {
    auto proposal = planner.ProposePlan(view, variants[index]);
    if (!proposal && proposal.error().is_step_unpermitted) {
      step_refusal = proposal.error();
      continue;
    }
    has_permitted_step |= !variants[index].selection_step.empty();
    if (proposal) {
      choices.push_back({index, *std::move(proposal)});
    } else if (refusal.error.code != ErrorCode::kBusy ||
               proposal.error().error.code == ErrorCode::kBusy) {
      refusal = std::move(proposal).error();
    }
  }
  if (choices.empty())
    return std::unexpected(step_refusal && !has_permitted_step ? *step_refusal : refusal);
  // The planner reduces the margin only to avoid a refusal, which a faster variant does as well.
  const auto get_time = [](const PromptChoice& choice) {
    return choice.proposal.predicted_first_token_time;
  };
  const Duration min_time = get_time(*std::ranges::min_element(choices, {}, get_time));
  std::erase_if(choices, [&](const PromptChoice& choice) {
    return get_time(choice) >
           std::max(min_time, ScaleDuration(variants[choice.index].deadline, 1 / kMinMarginFactor));
  });

  const auto get_occupied_seconds = [&](const PromptChoice& choice) {
    return ComputeOccupiedSeconds(view, choice.proposal);
  };
  const PromptChoice& fastest = *std::ranges::min_element(choices, {}, get_occupied_seconds);
  for (PromptChoice& choice : choices) choice.service_seconds = get_occupied_seconds(fastest);
  if (!arrivals) {
    const auto sufficient = std::ranges::find_if(choices, [&](const PromptChoice& choice) {
      return choice.proposal.predicted_first_token_time <= sufficient_time;
    });
    return sufficient != choices.end() ? *sufficient : fastest;
  }
  const double backlog_seconds =
      ConvertToSeconds(fastest.proposal.predicted_first_token_time -
                       fastest.proposal.placement.tasks.back().predicted_busy_time);
  const auto predict_refusals = [&](const Proposal& proposal) {
    return PredictRefusalCount(backlog_seconds + ComputeOccupiedSeconds(view, proposal),
                               get_occupied_seconds(fastest), *arrivals);
  };
  const double max_refusal_count = predict_refusals(fastest.proposal) + kMaxAddedRefusalCount;
  const auto leaves_room = [&](const Proposal& proposal) {
    return predict_refusals(proposal) <= max_refusal_count;
  };
  PromptChoice choice = *std::ranges::find_if(choices, leaves_room, &PromptChoice::proposal);
  if (auto exact = ProposeExactPlan(planner, view, variants[choice.index], choice.proposal);
      exact && leaves_room(*exact)) {
    choice.proposal = *std::move(exact);
  }
  return choice;
}

}  // namespace seqsplit
