#include "cluster/planner/selection_placement.h"

#include <algorithm>
#include <limits>

#include "cluster/planner/cost_model.h"
#include "cluster/planner/node_capacity.h"

namespace seqsplit {
namespace {

// A node embeds one byte of results in the time of this many prefill operations.
constexpr double kOperationsPerEmbeddingByte = 140'000;
constexpr double kEmbeddingBytesPerText = 16'000;
constexpr int kTokensPerText = 40;
// A transfer of a few round trips reaches this share of its link's rate.
constexpr double kUsableLinkShare = 0.7;
// Fewer texts take less time than a round trip.
constexpr size_t kMinTextCountPerNode = 32;
// Parsing, tokenizing, splitting and ranking, which run on one thread of the gateway.
constexpr double kSerialSecondsPerToken = 2.5e-6;
constexpr size_t kTypicalRequestByteCount = 60;
constexpr double kMinRate = 1;  // Replaces a rate that is not measured yet.

double ComputeLinkByteRate(double bits_per_second) {
  return kUsableLinkShare * bits_per_second / 8;
}

double GetBusySeconds(const BusySeconds& busy_seconds, const NodeId& node) {
  const auto found = busy_seconds.find(node);
  return found == busy_seconds.end() ? 0 : found->second;
}

bool IsAvailablePeer(const ClusterView& view, const NodeId& id) {
  return id != view.self && view.nodes.at(id).AcceptsTasks() && !view.nodes.at(id).is_suspected;
}

ModelTaskCost EstimateProbeCost(const ModelShape& shape, int layer_count, size_t row_count) {
  const double byte_count = CountDecodeWeightBytes(shape) * layer_count / shape.layer_count;
  return {2 * byte_count * 8 / shape.weight_bit_count * static_cast<double>(row_count), byte_count};
}

// Bytes of embeddings a second.
struct EmbeddingRates {
  std::vector<std::pair<double, NodeId>> peer_rates;
  double peer_rate_sum = 0;
  double arrival_rate = 0;  // The sum, limited by the gateway's link.
  double total_rate = 0;
};

// Lowers `peer_rates` in proportion, until no channel or uplink carries more than its capacity.
void ApplyZoneLimits(const ClusterView& view, std::vector<std::pair<double, NodeId>>& peer_rates) {
  struct ZoneLoad {
    double capacity = 0;
    std::vector<double*> rates;
  };
  const NodeView& self = view.nodes.at(view.self);
  for (const auto member : {&NodeTopology::channel, &NodeTopology::site}) {
    std::map<std::string_view, ZoneLoad> loads;
    for (auto& [rate, id] : peer_rates) {
      const NodeView& peer = view.nodes.at(id);
      if (member == &NodeTopology::site && peer.topology.site.name == self.topology.site.name)
        continue;
      for (const NodeView* node : {&self, &peer}) {
        const Zone& zone = node->topology.*member;
        if (zone.name.empty()) continue;
        ZoneLoad& load = loads[zone.name];
        load.capacity = std::max(load.capacity, ComputeLinkByteRate(node->GetZoneRate(zone)));
        load.rates.push_back(&rate);
      }
    }
    for (const auto& [name, load] : loads) {
      double rate_sum = 0;
      for (const double* rate : load.rates) rate_sum += *rate;
      if (rate_sum <= load.capacity) continue;
      // A transfer within a channel crosses it twice.
      for (double* rate : std::set(load.rates.begin(), load.rates.end()))
        *rate *= load.capacity / rate_sum;
    }
  }
}

// Each rate is the mean over `interval_seconds`, of which a node's model tasks take a part.
EmbeddingRates ComputeEmbeddingRates(const ClusterView& view, size_t text_count,
                                     const BusySeconds& busy_seconds, double interval_seconds) {
  const auto compute_rate = [&](const NodeId& id) {
    return view.nodes.at(id).operations_per_second / kOperationsPerEmbeddingByte *
           std::max(1 - GetBusySeconds(busy_seconds, id) / interval_seconds, 0.0);
  };
  EmbeddingRates rates;
  for (const auto& [id, node] : view.nodes) {
    if (!IsAvailablePeer(view, id)) continue;
    rates.peer_rates.emplace_back(
        std::min(compute_rate(id), ComputeLinkByteRate(node.send_bits_per_second)), id);
  }
  std::ranges::sort(rates.peer_rates, std::greater());
  rates.peer_rates.resize(
      std::clamp<size_t>(text_count / kMinTextCountPerNode, 1, rates.peer_rates.size() + 1) - 1);
  ApplyZoneLimits(view, rates.peer_rates);
  for (const auto& [rate, id] : rates.peer_rates) rates.peer_rate_sum += rate;
  rates.arrival_rate = std::min(
      rates.peer_rate_sum, ComputeLinkByteRate(view.nodes.at(view.self).receive_bits_per_second));
  rates.total_rate = rates.arrival_rate + compute_rate(view.self);
  return rates;
}

double PredictEmbeddingSeconds(const ClusterView& view, size_t text_count,
                               const BusySeconds& busy_seconds) {
  constexpr int kBisectionStepCount = 12;
  const double byte_count = kEmbeddingBytesPerText * static_cast<double>(text_count + 1);
  double lower_seconds =
      byte_count / std::max(ComputeEmbeddingRates(view, text_count, {}, 1).total_rate, kMinRate);
  double upper_seconds = lower_seconds;
  for (const auto& [id, seconds] : busy_seconds) upper_seconds += seconds;
  for (int step = 0; step < kBisectionStepCount; ++step) {
    const double seconds = (lower_seconds + upper_seconds) / 2;
    const double rate = ComputeEmbeddingRates(view, text_count, busy_seconds, seconds).total_rate;
    (rate * seconds < byte_count ? lower_seconds : upper_seconds) = seconds;
  }
  return upper_seconds;
}

}  // namespace

double ModelTaskCost::PredictSeconds(const NodeView& node) const {
  return std::max(operation_count / std::max(node.operations_per_second, kMinRate),
                  weight_byte_count / std::max(node.memory_bytes_per_second, kMinRate));
}

ModelTaskCost EstimateRequestProbeCost(const ModelShape& shape, size_t request_byte_count) {
  constexpr size_t kTemplateTokenCount = 8;
  return EstimateProbeCost(shape, BuildEmptyRoutingProbe(shape).request_probe.layer_count,
                           kTemplateTokenCount + request_byte_count / 4);
}

ModelTaskCost EstimateLineProbeCost(const ModelShape& shape, size_t line_count) {
  constexpr size_t kTokensPerLine = 16;
  return EstimateProbeCost(shape, BuildEmptyRoutingProbe(shape).line_probe.layer_count,
                           kTokensPerLine * line_count);
}

// Fitted to granite-3.1-1b-a400m at 4 bits.
ModelTaskCost EstimateExpansionCost() {
  return {.operation_count = 130e9, .weight_byte_count = 3e9};
}

ModelTaskPlacement PlaceModelTask(const ClusterView& view, const ModelTaskCost& cost,
                                  const BusySeconds& busy_seconds,
                                  const std::set<NodeId>& excluded_peers) {
  // Multiples of the task's time: for the delay of the gateway's own work, of the embedding by a
  // peer whose link does not limit it, of another request's prefill, and of decode steps.
  constexpr double kGatewayPenalty = 0.75;
  constexpr double kEmbeddingPenalty = 0.25;
  constexpr double kPrefillPenalty = 1;
  constexpr double kDecodePenalty = 0.25;
  ModelTaskPlacement placement{view.self};
  double min_score = std::numeric_limits<double>::infinity();
  for (const auto& [id, node] : view.nodes) {
    if (id != view.self && (!IsAvailablePeer(view, id) || excluded_peers.contains(id))) continue;
    const double embedding_rate =
        std::max(node.operations_per_second / kOperationsPerEmbeddingByte, kMinRate);
    double penalty =
        id == view.self
            ? kGatewayPenalty
            : kEmbeddingPenalty *
                  std::min(ComputeLinkByteRate(node.send_bits_per_second) / embedding_rate, 1.0);
    if (node.GetTotalBacklog() > Duration()) penalty += kPrefillPenalty;
    if (node.generating_session_count > 0) penalty += kDecodePenalty;
    const double task_seconds = cost.PredictSeconds(node);
    const double finish_seconds = GetBusySeconds(busy_seconds, id) + task_seconds +
                                  (id == view.self ? 0 : ConvertToSeconds(node.round_trip_time));
    if (const double score = finish_seconds + penalty * task_seconds; score < min_score) {
      min_score = score;
      placement = {id, finish_seconds};
    }
  }
  return placement;
}

std::vector<EmbeddingShare> DivideEmbeddingWork(const ClusterView& view, size_t text_count,
                                                const BusySeconds& busy_seconds) {
  const EmbeddingRates rates = ComputeEmbeddingRates(
      view, text_count, busy_seconds, PredictEmbeddingSeconds(view, text_count, busy_seconds));
  if (rates.arrival_rate <= 0) return {};
  const double remote_text_count =
      static_cast<double>(text_count) * rates.arrival_rate / rates.total_rate;
  std::vector<EmbeddingShare> shares;
  for (const auto& [rate, id] : rates.peer_rates) {
    const auto count = static_cast<size_t>(remote_text_count * rate / rates.peer_rate_sum);
    if (count > 0) shares.push_back({id, count});
  }
  return shares;
}

Duration PredictSelectionTime(ClusterView view, const ModelShape& shape,
                              const CalibrationTable& calibration, int document_token_count) {
  std::vector<ModelTaskCost> costs;
  if (calibration.routing_probe)
    costs.push_back(EstimateRequestProbeCost(shape, kTypicalRequestByteCount));
  if (!calibration.draft_model_name.empty()) costs.push_back(EstimateExpansionCost());
  double total_seconds = 0;
  for (const auto& [gateway, node] : view.nodes) {
    view.self = gateway;
    BusySeconds busy_seconds;
    double seconds = 0;
    for (const ModelTaskCost& cost : costs) {
      const ModelTaskPlacement placement = PlaceModelTask(view, cost, busy_seconds);
      busy_seconds[placement.node] = placement.finish_seconds;
      seconds = std::max(seconds, placement.finish_seconds);
    }
    total_seconds += std::max(
        seconds,
        PredictEmbeddingSeconds(view, document_token_count / kTokensPerText, busy_seconds));
  }
  return ConvertToDuration(total_seconds / static_cast<double>(view.nodes.size()) +
                           kSerialSecondsPerToken * document_token_count);
}

}  // namespace seqsplit
