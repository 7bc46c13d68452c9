#include "simulator/simulated_survey.h"

#include "cluster/node_report.h"

namespace seqsplit::simulator {
namespace {

constexpr Duration kMeasurementTime = std::chrono::milliseconds(350);

}  // namespace

void SimulatedSurvey::SurveyNextNode() {
  Duration duration = kMeasurementTime;
  std::map<NodeId, NodeTopology> changes;
  for (const int index : cluster_.ListRunningNodes()) {
    const ClusterView& view = cluster_.GetNode(index).core->GetComputeView();
    if (view.scheduler != view.self) continue;
    const std::optional<NodeId> node = schedule_.SelectNode(view, Instant(environment_.GetTime()));
    if (!node) break;
    changes = SurveyNode(view, *node, [&](const std::vector<ProbeFlow>& flows) {
      duration += kMeasurementTime;
      std::vector<std::pair<int, int>> ends;
      ends.reserve(flows.size());
      for (const ProbeFlow& flow : flows)
        ends.emplace_back(GetNodeIndex(flow.GetSender()), GetNodeIndex(flow.GetReceiver()));
      RandomStream noise = environment_.CreateStream(RandomPurpose::kSurvey, measurement_count_++);
      return cluster_.GetNetwork().ComputeTotalRate(ends) * noise.DrawInteger(95, 100) / 100;
    });
    break;
  }
  environment_.Schedule(duration, [this, changes] {
    for (const auto& [node, topology] : changes)
      cluster_.PostInput(GetNodeIndex(node), MembershipInput(ZonesAssigned{EncodeZones(topology)}));
    environment_.Schedule(kMeasurementTime, [this] { SurveyNextNode(); });
  });
}

}  // namespace seqsplit::simulator
