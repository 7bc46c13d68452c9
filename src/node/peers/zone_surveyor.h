#pragma once

#include <functional>
#include <map>

#include "cluster/membership.h"
#include "cluster/zones/zone_survey.h"
#include "node/peers/link_prober.h"

namespace seqsplit {

// Runs the zone survey while this node is the scheduler, one measurement at a time in the whole
// cluster, and serves the scheduler's commands. A parent relays the messages of its workers. Used
// on the event loop's thread only.
class ZoneSurveyor {
 public:
  // `network`, `view` and `prober` must outlive the surveyor. On a storage node, `view` includes
  // the workers.
  ZoneSurveyor(const asio::any_io_executor& executor, PeerNetwork& network, const ClusterView& view,
               LinkProber& prober, std::function<void(ZonesAssigned)> on_zones);

 private:
  asio::awaitable<void> RunSurveys();
  asio::awaitable<void> RunSurvey(NodeId node);
  asio::awaitable<double> MeasureFlows(std::vector<ProbeFlow> flows);
  void AnnounceSurvey();
  void SendSharingCounts();

  void HandleMessage(const NodeId& sender, wire::LinkSurvey message);
  asio::awaitable<void> RunFlow(wire::LinkSurvey command);
  void SendMessage(const NodeId& destination, wire::LinkSurvey message);
  void RouteMessage(const wire::LinkSurvey& message);

  PeerNetwork& network_;
  const ClusterView& view_;
  LinkProber& prober_;
  const std::function<void(ZonesAssigned)> on_zones_;
  asio::steady_timer timer_;
  SurveySchedule schedule_;
  Instant next_announcement_time_;
  uint64_t last_flow_id_ = 0;
  std::map<uint64_t, NodeId> pending_flows_;
  std::vector<double> flow_rates_;
  int running_flow_count_ = 0;
  std::map<NodeId, std::pair<uint64_t, int>> sent_counts_;  // With the node's incarnation.
};

}  // namespace seqsplit
