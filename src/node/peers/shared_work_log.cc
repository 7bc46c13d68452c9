#include "node/peers/shared_work_log.h"

#include <algorithm>

namespace seqsplit {
namespace {

// The longest unit, with its sample, takes about five times the mean.
constexpr double kStallTimeFactor = 8;

}  // namespace

SharedWorkLog::SharedWorkLog(NodeId self, uint64_t incarnation, const std::string& documents_hash)
    : self_(std::move(self)), saved_shares_{{self_, {}}} {
  own_share_.set_incarnation(incarnation);
  own_share_.set_documents_hash(documents_hash);
}

void SharedWorkLog::MergeShares(std::map<NodeId, wire::WorkShare> shares,
                                Incarnations working_nodes) {
  const std::scoped_lock lock(mutex_);
  std::erase_if(shares, [&](const auto& entry) {
    return entry.second.documents_hash() != own_share_.documents_hash();
  });
  for (const auto& [node, share] : shares) {
    for (const auto& [key, result] : share.results()) results_.try_emplace(key, result);
  }
  // This node's results from before a restart stay in its share.
  const wire::WorkShare& saved_share = shares[self_];
  own_share_.mutable_results()->insert(saved_share.results().begin(), saved_share.results().end());
  if (saved_share.cost() > own_share_.cost()) {
    own_share_.set_cost(saved_share.cost());
    own_share_.set_seconds(saved_share.seconds());
  }
  saved_shares_ = std::move(shares);
  working_nodes_ = std::move(working_nodes);
}

std::optional<wire::WorkShare> SharedWorkLog::FindUnsavedShare() const {
  const std::scoped_lock lock(mutex_);
  const wire::WorkShare& saved_share = saved_shares_.at(self_);
  const bool is_claim_valid = saved_share.incarnation() == own_share_.incarnation();
  if (saved_share.results_size() == own_share_.results_size() &&
      (is_claim_valid ? saved_share.claimed_group() : "") == own_share_.claimed_group()) {
    return std::nullopt;
  }
  return own_share_;
}

std::optional<size_t> SharedWorkLog::ClaimUnit(std::span<const UnitSummary> units,
                                               double stalled_seconds,
                                               const std::function<bool(size_t index)>& can_run) {
  const std::scoped_lock lock(mutex_);
  for (const UnitSummary& unit : units) unit_costs_[unit.key] = unit.cost;
  const Totals totals = SumSavedShares();
  const bool is_stalled = stalled_seconds * totals.unit_count > kStallTimeFactor * totals.seconds;
  // Nodes start their searches evenly spaced, so that simultaneous claims rarely collide.
  size_t first_index =
      std::ranges::find(units, own_share_.claimed_group(), &UnitSummary::group) - units.begin();
  if (first_index == units.size()) {
    const size_t rank = std::distance(working_nodes_.begin(), working_nodes_.lower_bound(self_));
    first_index = rank * units.size() / std::max<size_t>(working_nodes_.size(), 1);
  }
  for (size_t offset = 0; offset < units.size(); ++offset) {
    const size_t index = (first_index + offset) % units.size();
    const UnitSummary& unit = units[index];
    if (results_.contains(unit.key) || (!is_stalled && IsClaimedByPeer(unit.group)) ||
        !can_run(index))
      continue;
    own_share_.set_claimed_group(unit.group);
    return index;
  }
  own_share_.clear_claimed_group();
  return std::nullopt;
}

void SharedWorkLog::ReleaseClaim() {
  const std::scoped_lock lock(mutex_);
  own_share_.clear_claimed_group();
}

void SharedWorkLog::StoreResult(const UnitSummary& unit, const nlohmann::json& result,
                                double seconds) {
  const std::string text = result.dump();
  const std::scoped_lock lock(mutex_);
  results_[unit.key] = (*own_share_.mutable_results())[unit.key] = text;
  own_share_.set_cost(own_share_.cost() + unit.cost);
  own_share_.set_seconds(own_share_.seconds() + seconds);
}

std::optional<std::vector<nlohmann::json>> SharedWorkLog::FindResults(
    std::span<const UnitSummary> units) const {
  std::vector<std::string> texts;
  {
    const std::scoped_lock lock(mutex_);
    for (const UnitSummary& unit : units) {
      const auto result = results_.find(unit.key);
      if (result == results_.end()) return std::nullopt;
      texts.push_back(result->second);
    }
  }
  std::vector<nlohmann::json> results(texts.size());
  std::ranges::transform(texts, results.begin(),
                         [](const std::string& text) { return nlohmann::json::parse(text); });
  return results;
}

double SharedWorkLog::SumCompletedCost() const {
  const std::scoped_lock lock(mutex_);
  double completed_cost = 0;
  for (const auto& [key, cost] : unit_costs_) completed_cost += results_.contains(key) ? cost : 0;
  return completed_cost;
}

double SharedWorkLog::EstimateCostRate() const {
  const std::scoped_lock lock(mutex_);
  const Totals totals = SumSavedShares();
  return totals.seconds > 0 ? totals.cost / totals.seconds * working_nodes_.size() : 0;
}

SharedWorkLog::Totals SharedWorkLog::SumSavedShares() const {
  Totals totals;
  for (const auto& [node, share] : saved_shares_) {
    totals.unit_count += share.results_size();
    totals.cost += share.cost();
    totals.seconds += share.seconds();
  }
  return totals;
}

bool SharedWorkLog::IsClaimedByPeer(const std::string& group) const {
  const bool is_own_group = group == own_share_.claimed_group();
  return std::ranges::any_of(working_nodes_, [&](const auto& working_node) {
    const auto& [node, incarnation] = working_node;
    const auto share = saved_shares_.find(node);
    return share != saved_shares_.end() && share->second.incarnation() == incarnation &&
           share->second.claimed_group() == group && (is_own_group ? node < self_ : node != self_);
  });
}

}  // namespace seqsplit
