// The search for a new request's plan. Closed-form estimates rank every combination of reuse,
// compression, node subset and order; the best few are then routed, simulated and refined.

#include <algorithm>
#include <deque>
#include <map>
#include <tuple>
#include <utility>

#include "cluster/planner/placement_graph.h"
#include "cluster/planner/search.h"
#include "cluster/planner/workload_balance.h"
#include "plan/token_ranges.h"

namespace seqsplit {
namespace {

constexpr int kMaxUnimprovedTaskCounts = 3;
constexpr size_t kSimulatedByScoreCount = 8;
constexpr size_t kSimulatedByTimeCount = 3;
constexpr size_t kRefinedCount = 2;
constexpr size_t kMaxSearchedSiteCount = 3;  // Those with the most idle compute.
// A simulation's cost is proportional to the square of its task count; this bounds their sum.
constexpr int kRefinementFlowCount = 2200;
// A more accurate compression is taken if it costs at most this many times as much.
constexpr double kMaxAccuracyCostFactor = 1.05;

// A plan pays this times the share of its computed tokens that are cached. That duplicates work and
// memory, and a smaller gain may come only from an outdated load report of the node that holds the
// context.
constexpr double kRecomputationPenaltySeconds = 0.5;

// With fewer of its tokens in documents, an unseen prompt gains too little from 7 bits.
constexpr double kMinSevenBitShare = 0.4;

// The most tokens after the last document that the open slice must hold. That suffices for the
// repeated passages and a question.
constexpr int kMaxExactTailTokenCount = 1024;

// The reused part of a plan, and the work that remains.
struct Strategy {
  const CompressionOption* option = nullptr;
  std::vector<TokenRange> closed_slices;
  std::vector<HeldSpan> held_spans;
  std::vector<NodeCapacity> nodes;
  Workload workload;
  std::vector<TokenRange> seven_bit_ranges;
  std::optional<CostModel> seven_bit_cost_model;  // If set, `workload` points to it.
  std::vector<NodeCapacity> seven_bit_nodes;      // If not empty, it replaces PlanSearch::nodes_.
};

struct Candidate {
  const Strategy* strategy = nullptr;
  Layout layout;
  double link_penalty_seconds = 0;
  double score = 0;

  double GetSeconds() const { return layout.back().finish_seconds; }
};

struct RankedProposal {
  std::pair<double, double> rank;
  Proposal proposal;
};

// Returns the sets of nodes that get a search of their own, each as accepts_tasks by node index:
// the wired storage nodes, each site, and all nodes. A search is a heuristic, so only this ensures
// that nodes behind a shared capacity make no plan worse.
std::vector<std::vector<bool>> ListNodeGroups(std::span<const NodeCapacity> nodes) {
  std::vector<std::vector<bool>> groups;
  if (nodes.empty()) return groups;
  const SharedLinks& links = *nodes.front().shared_links;
  const auto add_group = [&](const auto& is_member) {
    std::vector<bool> group(nodes.size());
    for (int index = 0; index < std::ssize(nodes); ++index)
      group[index] = nodes[index].accepts_tasks && is_member(index);
    if (std::ranges::count(group, true) > 0 && std::ranges::count(groups, group) == 0)
      groups.push_back(std::move(group));
  };
  add_group([&](int index) { return !links.HasChannel(index) && !links.HasParent(index); });
  std::map<int, double> site_rates;
  for (int index = 0; index < std::ssize(nodes); ++index) {
    const NodeCapacity& node = nodes[index];
    if (node.accepts_tasks)
      site_rates[links.GetSiteIndex(index)] +=
          node.operations_per_second / (1 + node.start_seconds);
  }
  while (site_rates.size() > kMaxSearchedSiteCount)
    site_rates.erase(
        std::ranges::min_element(site_rates, {}, [](const auto& entry) { return entry.second; }));
  // With one site, this gives all wired nodes.
  for (const auto& [site, rate] : site_rates) {
    add_group([&](int index) {
      return links.GetSiteIndex(index) == site &&
             (site_rates.size() > 1 || !links.HasChannel(index));
    });
  }
  add_group([](int) { return true; });
  return groups;
}

// Joins the slice that holds `position` with all later ones. Their tasks then exchange rows.
void ExtendOpenSlice(int position, Layout& layout) {
  int slice_begin = layout.front().extent.slice_begin;
  for (const LayoutTask& task : layout) {
    if (task.extent.slice_begin <= position) slice_begin = task.extent.slice_begin;
  }
  for (LayoutTask& task : layout) {
    if (task.extent.range.begin >= slice_begin) task.extent = {task.extent.range, slice_begin};
  }
}

class PlanSearch {
 public:
  PlanSearch(const PlannerSettings& settings, const PlannerModels& models,
             std::span<const NodeCapacity> nodes, std::span<const NodeCapacity> group_nodes,
             const NewRequest& request, double limit_seconds, double load_weight)
      : settings_(settings),
        models_(models),
        nodes_(nodes),
        group_nodes_(group_nodes),
        request_(request),
        selection_step_(FindSelectionStep(settings, request)),
        limit_seconds_(limit_seconds),
        load_weight_(load_weight) {}

  std::optional<RankedProposal> FindBestProposal() {
    if (!request_.required_owner.empty()) {
      owner_index_ = FindNodeIndex(group_nodes_, request_.required_owner);
      if (!owner_index_ || !group_nodes_[*owner_index_].accepts_tasks) return std::nullopt;
    }
    AddFreshStrategies();
    for (const ReusableContext& reusable : request_.reusable) AddReuseStrategies(reusable);
    std::vector<Candidate> candidates;
    for (const Strategy& strategy : strategies_) AppendCandidates(strategy, candidates);
    KeepPromisingCandidates(candidates);
    if (candidates.empty()) return std::nullopt;

    const auto get_rank = [&](const Candidate& candidate) { return GetRank(candidate); };
    std::ranges::stable_sort(candidates, {}, get_rank);
    candidates.resize(std::min(candidates.size(), kRefinedCount));
    for (Candidate& candidate : candidates) Refine(candidate);
    const Candidate& best = *std::ranges::min_element(candidates, {}, get_rank);
    return RankedProposal{GetRank(best), BuildProposal(RaiseAccuracy(best))};
  }

 private:
  double GetAccuracy(const CompressionOption& option, size_t slice_count) const {
    return LookUpAccuracy(option.settings, static_cast<int>(slice_count),
                          request_.prompt_token_count)
        .value_or(-1);
  }

  double GetAccuracyFloor() const {
    return std::max(settings_.accuracy_floor, request_.accuracy_floor);
  }

  // Returns how many slices can follow `closed_slice_count` others, with every count up to that at
  // or above the floor.
  int CountAllowedSlices(const CompressionOption& option, size_t closed_slice_count) const {
    if (!IsScoredWithSelection(settings_, option, selection_step_)) return 0;
    int count = 0;
    while (count < kMaxParallelTaskCount &&
           GetAccuracy(option, closed_slice_count + count + 1) >= GetAccuracyFloor()) {
      ++count;
    }
    return count;
  }

  int CountFreshSlices(const CompressionOption& option) const {
    const bool has_few_documents =
        CountPositionsWithin(request_.document_ranges,
                             GetSevenBitBounds(request_.prompt_token_count)) <
        kMinSevenBitShare * request_.prompt_token_count;
    return option.HasSevenBitDocuments() && has_few_documents ? 0 : CountAllowedSlices(option, 0);
  }

  // Reused positions keep their precision, and the documents among the others get 7 bits.
  void AssignSevenBitRanges(std::span<const TokenRange> reused_ranges, Strategy& strategy) const {
    const TokenRange computed = strategy.workload.extents.front().range;
    const TokenRange bounds = IntersectRanges(computed, GetSevenBitBounds(computed.end));
    strategy.seven_bit_ranges = ClipRanges(reused_ranges, {0, computed.begin});
    for (const TokenRange document : request_.document_ranges) {
      AppendPositions(IntersectRanges(document, bounds), strategy.seven_bit_ranges);
    }
    for (HeldSpan& held : strategy.held_spans) {
      held.usable_end = std::min(held.usable_end, computed.begin);
    }
    strategy.workload.cost_model = &strategy.seven_bit_cost_model.emplace(
        strategy.option->cost_model, strategy.seven_bit_ranges);
    // The cost model counts fewer operations for 7-bit rows, which the plain kernel does not save.
    const auto is_plain = [](const NodeCapacity& node) {
      return node.view->has_plain_seven_bit_kernel;
    };
    if (std::ranges::none_of(nodes_, is_plain)) return;
    // A task of a split prompt has about this share of attention, which saves nothing anywhere.
    const int task_token_count = std::max<int>(computed.GetLength() / std::ssize(nodes_), 1);
    const TaskExtent task = {{computed.end - task_token_count, computed.end},
                             computed.end - task_token_count};
    const double rate_factor = strategy.workload.cost_model->CountOperations(task) /
                               strategy.option->cost_model.CountOperations(task);
    strategy.seven_bit_nodes = {nodes_.begin(), nodes_.end()};
    for (std::vector<NodeCapacity>* nodes : {&strategy.nodes, &strategy.seven_bit_nodes}) {
      for (NodeCapacity& node : *nodes)
        node.operations_per_second *= is_plain(node) ? rate_factor : 1;
    }
  }

  void AddStrategy(const CompressionOption& option, std::span<const TokenRange> closed_slices,
                   std::vector<HeldSpan> held_spans, int begin, int max_slice_count,
                   std::span<const TokenRange> reused_seven_bit_ranges = {}) {
    const TaskExtent extent{{begin, request_.prompt_token_count},
                            closed_slices.empty() ? 0 : closed_slices.back().end};
    reusable_token_count_ = std::max(reusable_token_count_, begin);
    // Spans at or after `begin` belong to slice boundaries that the new plan may not have.
    std::erase_if(held_spans, [&](const HeldSpan& held) { return held.span.range.begin >= begin; });
    Strategy& strategy = strategies_.emplace_back(
        Strategy{.option = &option,
                 .closed_slices = {closed_slices.begin(), closed_slices.end()},
                 .held_spans = std::move(held_spans),
                 .nodes = {group_nodes_.begin(), group_nodes_.end()},
                 .workload = {.cost_model = &option.cost_model,
                              .extents = {extent},
                              .max_slice_count = max_slice_count,
                              .answer_token_count = std::max(request_.max_answer_token_count, 1)}});
    if (option.HasSevenBitDocuments()) AssignSevenBitRanges(reused_seven_bit_ranges, strategy);
    CountHeldBytes(strategy.held_spans, option.cost_model, extent, strategy.nodes);
  }

  // Omits an option if another allows as many slices with fewer bytes and operations, and
  // boundaries that are as fine.
  void AddFreshStrategies() {
    const int node_count = static_cast<int>(nodes_.size());
    std::vector<int> slice_counts;
    slice_counts.reserve(models_.options.size());
    for (const CompressionOption& option : models_.options) {
      slice_counts.push_back(std::min(CountFreshSlices(option), node_count));
    }
    for (size_t index = 0; index < models_.options.size(); ++index) {
      const CostModel& cost_model = models_.options[index].cost_model;
      const bool has_seven_bits = models_.options[index].HasSevenBitDocuments();
      bool is_dominated = slice_counts[index] < (has_seven_bits ? 1 : 2);
      for (size_t other = 0; other < models_.options.size(); ++other) {
        const CostModel& other_model = models_.options[other].cost_model;
        const bool is_cheaper =
            models_.options[other].HasSevenBitDocuments() == has_seven_bits
                ? other_model.GetSummaryBytesPerToken() < cost_model.GetSummaryBytesPerToken()
                : !has_seven_bits &&
                      other_model.GetSummaryBytesPerToken() <= cost_model.GetSummaryBytesPerToken();
        is_dominated |= slice_counts[other] >= slice_counts[index] && is_cheaper &&
                        other_model.GetAttendedShare() <= cost_model.GetAttendedShare() &&
                        other_model.AllowsPartialBlocks() >= cost_model.AllowsPartialBlocks();
      }
      // The lossless option stays, because it provides the one-slice plan.
      if (is_dominated && index > 0) continue;
      AddStrategy(models_.options[index], {}, {}, 0, slice_counts[index]);
    }
  }

  void AddReuseStrategies(const ReusableContext& reusable) {
    const Plan& plan = reusable.plan;
    const auto option = std::ranges::find(
        models_.options, plan.compression,
        [](const CompressionOption& entry) -> const auto& { return entry.settings.compression; });
    if (option == models_.options.end() || plan.slices.empty() ||
        plan.model_hash != settings_.model.model_hash ||
        plan.numerics_version != kNumericsVersion) {
      return;
    }
    const std::vector<HeldSpan> held_spans = GroupHoldings(reusable.holdings, nodes_);
    // The last token is always computed, because its logits are needed.
    const int max_end = GetBlockBegin(request_.prompt_token_count - 1);
    const int summary_end = std::min(FindHeldEnd(held_spans, ContextKind::kSummary, 0), max_end);
    for (size_t closed_count = plan.slices.size(); closed_count-- > 0;) {
      const int slice_begin = plan.slices[closed_count].begin;
      const int halo_begin = std::max(0, slice_begin - plan.compression.halo_token_count);
      if (slice_begin > summary_end ||
          FindHeldEnd(held_spans, ContextKind::kHalo, halo_begin) < slice_begin) {
        continue;
      }
      const int allowed_slice_count = CountAllowedSlices(*option, closed_count);
      if (allowed_slice_count == 0) continue;
      const auto closed_slices = std::span(plan.slices).first(closed_count);
      const bool was_open = closed_count + 1 == plan.slices.size();
      // Rows that saw coarse summaries cannot become the open slice's.
      const int closed_rows_end =
          plan.compression.HasCoarseSummary() ? slice_begin : plan.slices[closed_count].end;
      const int rows_end =
          GetBlockBegin(std::min({FindHeldEnd(held_spans, ContextKind::kRows, slice_begin),
                                  was_open ? max_end : closed_rows_end, max_end}));
      // Either extend the open slice after its held rows, or compute it again as several slices.
      if (rows_end > slice_begin)
        AddStrategy(*option, closed_slices, held_spans, rows_end, 1, plan.seven_bit_ranges);
      if (closed_count > 0) {
        const bool can_close_slices =
            !plan.compression.HasCoarseSummary() ||
            FindHeldEnd(held_spans, ContextKind::kCoarseSummary, 0) >= slice_begin;
        AddStrategy(*option, closed_slices, held_spans, slice_begin,
                    can_close_slices ? allowed_slice_count : 1, plan.seven_bit_ranges);
      }
      return;
    }
  }

  static size_t CountSlices(const Candidate& candidate) {
    size_t count = candidate.strategy->closed_slices.size();
    int slice_begin = -1;
    for (const LayoutTask& task : candidate.layout) {
      count += std::exchange(slice_begin, task.extent.slice_begin) != task.extent.slice_begin;
    }
    return count;
  }

  void UpdateScore(Candidate& candidate) const {
    const int begin = candidate.layout.front().extent.range.begin;
    const double recomputed_share =
        static_cast<double>(reusable_token_count_ - begin) / (request_.prompt_token_count - begin);
    candidate.score = ScoreLayout(candidate.layout, nodes_, load_weight_) +
                      candidate.link_penalty_seconds +
                      kRecomputationPenaltySeconds * recomputed_share;
  }

  // Tries larger task counts until several in a row bring no improvement.
  void AppendCandidates(const Strategy& strategy, std::vector<Candidate>& candidates) const {
    const bool is_fresh = strategy.workload.extents.front().range.begin == 0;
    std::optional<std::pair<double, double>> best_rank;
    int unimproved_count = 0;
    for (const int task_count : ListTaskCounts(strategy.workload, strategy.nodes)) {
      if (best_rank && ++unimproved_count > kMaxUnimprovedTaskCounts) return;
      for (const auto& order :
           ListNodeOrders(strategy.workload, strategy.nodes, task_count, owner_index_)) {
        std::optional<Layout> layout = BalanceWorkload(strategy.workload, strategy.nodes, order);
        if (!layout) continue;
        // Compression has no effect on one slice, so the lossless option provides that plan.
        if (is_fresh && layout->size() == 1 && strategy.option != &models_.options.front() &&
            !strategy.option->HasSevenBitDocuments())
          continue;
        const auto is_duplicate = [&](const Candidate& other) {
          return other.strategy == &strategy &&
                 std::ranges::equal(other.layout, *layout, {}, &LayoutTask::node_index,
                                    &LayoutTask::node_index);
        };
        if (std::ranges::any_of(candidates, is_duplicate)) continue;
        Candidate& candidate = candidates.emplace_back(Candidate{&strategy, *std::move(layout)});
        candidate.link_penalty_seconds =
            ApplySharedLinks(*strategy.workload.cost_model, strategy.nodes, candidate.layout);
        UpdateScore(candidate);
        if (best_rank && GetRank(candidate) >= *best_rank) continue;
        best_rank = GetRank(candidate);
        unimproved_count = 0;
      }
    }
  }

  // Candidates within the time limit rank by score, and the others after them by time.
  std::pair<double, double> GetRank(const Candidate& candidate) const {
    return {std::max(candidate.GetSeconds(), limit_seconds_), candidate.score};
  }

  // Simulates and keeps the best by score, and the fastest of the others in case the deadline is
  // close. Candidates that lack memory do not count.
  void KeepPromisingCandidates(std::vector<Candidate>& candidates) const {
    std::vector<Candidate> kept;
    const auto keep_best = [&](size_t count, auto get_key) {
      std::ranges::stable_sort(candidates, {}, get_key);
      auto next = candidates.begin();
      for (count += kept.size(); kept.size() < count && next != candidates.end(); ++next) {
        if (Simulate(*next)) kept.push_back(std::move(*next));
      }
      candidates.erase(candidates.begin(), next);
    };
    keep_best(kSimulatedByScoreCount, &Candidate::score);
    keep_best(kSimulatedByTimeCount, &Candidate::GetSeconds);
    candidates = std::move(kept);
  }

  Plan BuildPlan(const Candidate& candidate) const {
    const Strategy& strategy = *candidate.strategy;
    Plan plan{.model_hash = settings_.model.model_hash,
              .slices = strategy.closed_slices,
              .compression = strategy.option->settings.compression,
              .seven_bit_ranges = strategy.seven_bit_ranges};
    for (const LayoutTask& task : candidate.layout) {
      if (plan.slices.empty() || plan.slices.back().begin != task.extent.slice_begin) {
        plan.slices.push_back({.begin = task.extent.slice_begin});
      }
      plan.slices.back().end = task.extent.range.end;
    }
    return plan;
  }

  PlacementGraph BuildGraph(const Plan& plan, const Candidate& candidate) const {
    const Strategy& strategy = *candidate.strategy;
    return {plan,
            *strategy.workload.cost_model,
            strategy.seven_bit_nodes.empty() ? nodes_ : strategy.seven_bit_nodes,
            strategy.held_spans,
            candidate.layout,
            strategy.workload.answer_token_count};
  }

  // Returns false if the session or its standby lacks memory, or a route has no connection.
  bool Simulate(Candidate& candidate) const {
    // No mean may stand for the question or its repeated passages. Selected passages keep the
    // layout that they were scored with.
    if (selection_step_ == nullptr && !request_.document_ranges.empty() &&
        !candidate.strategy->option->cost_model.AllowsPartialBlocks()) {
      ExtendOpenSlice(std::max(request_.document_ranges.back().end,
                               request_.prompt_token_count - kMaxExactTailTokenCount),
                      candidate.layout);
    }
    const PlacementGraph graph = BuildGraph(BuildPlan(candidate), candidate);
    candidate.layout = graph.GetLayout();
    candidate.link_penalty_seconds = graph.ComputeLinkPenaltySeconds();
    UpdateScore(candidate);
    return graph.AreRoutesConnected() && graph.HasMemoryForSession();
  }

  void Refine(Candidate& candidate) const {
    const Strategy& strategy = *candidate.strategy;
    const auto try_layout = [&](const Layout& layout) {
      Candidate variant{&strategy, layout};
      if (!Simulate(variant) || GetRank(variant) >= GetRank(candidate)) return false;
      candidate = std::move(variant);
      return true;
    };
    const int task_count = static_cast<int>(candidate.layout.size());
    RefineLayout(strategy.workload, strategy.nodes, candidate.layout,
                 kRefinementFlowCount / (task_count * task_count), try_layout);
  }

  double GetAccuracy(const Candidate& candidate) const {
    return GetAccuracy(*candidate.strategy->option, CountSlices(candidate));
  }

  // Tries each more accurate option on the nodes of `best`. A reused context fixes the option.
  Candidate RaiseAccuracy(const Candidate& best) {
    if (best.layout.front().extent.range.begin > 0) return best;
    std::vector<int> order(best.layout.size());
    std::ranges::transform(best.layout, order.begin(), &LayoutTask::node_index);
    Candidate chosen = best;
    for (const CompressionOption& option : models_.options) {
      const int slice_count = std::min<int>(CountFreshSlices(option), std::ssize(order));
      if (slice_count < 2 || GetAccuracy(option, slice_count) <= GetAccuracy(chosen)) continue;
      AddStrategy(option, {}, {}, 0, slice_count);
      const Strategy& strategy = strategies_.back();
      std::optional<Layout> layout = BalanceWorkload(strategy.workload, strategy.nodes, order);
      if (!layout) continue;
      Candidate candidate{&strategy, *std::move(layout)};
      if (Simulate(candidate) && GetAccuracy(candidate) > GetAccuracy(chosen) &&
          GetRank(candidate).first <= GetRank(best).first &&
          candidate.GetSeconds() <= kMaxAccuracyCostFactor * best.GetSeconds()) {
        chosen = std::move(candidate);
      }
    }
    return chosen;
  }

  Proposal BuildProposal(const Candidate& candidate) const {
    Proposal proposal{.plan = BuildPlan(candidate)};
    proposal.placement = BuildGraph(proposal.plan, candidate).BuildPlacement();
    proposal.calibrated_accuracy = GetAccuracy(candidate);
    proposal.selection_score = GetSelectionScore(selection_step_, proposal.plan.compression);
    proposal.cached_token_count = candidate.layout.front().extent.range.begin;
    proposal.predicted_first_token_time = proposal.placement.tasks.back().predicted_finish_time;
    return proposal;
  }

  const PlannerSettings& settings_;
  const PlannerModels& models_;
  std::span<const NodeCapacity> nodes_;
  // As nodes_, but only one group accepts tasks. The standby can be outside it.
  std::span<const NodeCapacity> group_nodes_;
  const NewRequest& request_;
  const SelectionStep* selection_step_;
  double limit_seconds_;
  double load_weight_;
  std::optional<int> owner_index_;   // Of NewRequest::required_owner.
  int reusable_token_count_ = 0;     // The most of any strategy.
  std::deque<Strategy> strategies_;  // Candidates point into it.
};

}  // namespace

const SelectionStep* FindSelectionStep(const PlannerSettings& settings, const NewRequest& request) {
  for (const SelectionStep& step : settings.calibration.selection_steps) {
    if (step.name == request.selection_step && IsStepPermitted(step, settings.selection_floor)) {
      return &step;
    }
  }
  return nullptr;
}

double GetSelectionScore(const SelectionStep* step, const CompressionSettings& compression) {
  if (step == nullptr) return 0;
  if (!compression.has_seven_bit_documents) return step->score;
  return std::min(step->score, step->seven_bit_score.value_or(0));
}

bool IsScoredWithSelection(const PlannerSettings& settings, const CompressionOption& option,
                           const SelectionStep* selection_step) {
  if (selection_step == nullptr || IsLossless(option.settings.compression)) return true;
  if (option.HasSevenBitDocuments() &&
      !(selection_step->seven_bit_score >= settings.selection_floor.value_or(1))) {
    return false;
  }
  const auto& steps = settings.calibration.compression_steps;
  const auto scored =
      std::ranges::find(steps, selection_step->compression_name, &CalibratedSettings::name);
  return scored != steps.end() &&
         option.cost_model.GetSummaryBytesPerToken() >=
             CostModel(settings.model, scored->compression).GetSummaryBytesPerToken();
}

std::optional<Proposal> SearchPlans(const PlannerSettings& settings, const PlannerModels& models,
                                    std::span<const NodeCapacity> nodes, const NewRequest& request,
                                    Duration time_limit) {
  const double load_weight = ComputeLoadWeight(
      nodes, models.options.front().cost_model.CountOperations({{0, request.prompt_token_count}}));
  std::vector<NodeCapacity> group_nodes(nodes.begin(), nodes.end());
  std::optional<RankedProposal> best;
  for (const std::vector<bool>& group : ListNodeGroups(nodes)) {
    for (size_t index = 0; index < group.size(); ++index)
      group_nodes[index].accepts_tasks = group[index];
    std::optional<RankedProposal> found = PlanSearch(settings, models, nodes, group_nodes, request,
                                                     ConvertToSeconds(time_limit), load_weight)
                                              .FindBestProposal();
    if (found && (!best || found->rank < best->rank)) best = std::move(found);
  }
  if (!best) return std::nullopt;
  return std::move(best->proposal);
}

}  // namespace seqsplit
