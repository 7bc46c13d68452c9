#include "node/node_metrics.h"

namespace seqsplit {
namespace {

constexpr std::array<const char*, kChannelCount> kLaneNames{"control", "bulk", "background",
                                                            "repair", "probe"};

auto& AddCounterFamily(prometheus::Registry& registry, const char* name, const char* help) {
  return prometheus::BuildCounter().Name(name).Help(help).Register(registry);
}

}  // namespace

prometheus::Family<prometheus::Gauge>& AddGaugeFamily(prometheus::Registry& registry,
                                                      const char* name, const char* help) {
  return prometheus::BuildGauge().Name(name).Help(help).Register(registry);
}

NodeMetrics::NodeMetrics()
    : sent_bytes_(AddCounterFamily(*registry_, "seqsplit_link_sent_bytes_total",
                                   "Bytes sent to a peer, without TLS and TCP overhead")),
      received_bytes_(AddCounterFamily(*registry_, "seqsplit_link_received_bytes_total",
                                       "Bytes received from a peer, without TLS and TCP overhead")),
      link_rate_(AddGaugeFamily(*registry_, "seqsplit_link_bits_per_second",
                                "The measured rate of this node's link")),
      compute_rate_(
          AddGaugeFamily(*registry_, "seqsplit_compute_operations_per_second",
                         "This node's prefill rate, after other programs take their share")),
      is_reachable_(
          AddGaugeFamily(*registry_, "seqsplit_peer_reachable",
                         "1 if messages flow in both directions between this node and a peer")),
      round_trip_time_(AddGaugeFamily(*registry_, "seqsplit_peer_round_trip_seconds",
                                      "The median round-trip time of recent heartbeats")) {}

void NodeMetrics::UpdateValues(const ClusterView& view, const Transport& transport) {
  const NodeView& self = view.nodes.at(view.self);
  link_rate_.Add({{"direction", "send"}}).Set(self.send_bits_per_second);
  link_rate_.Add({{"direction", "receive"}}).Set(self.receive_bits_per_second);
  compute_rate_.Add({}).Set(self.operations_per_second);
  for (const auto& [peer, traffic] : transport.GetTraffic()) {
    PeerTraffic& counted = counted_traffic_[peer];
    for (size_t lane = 0; lane < kChannelCount; ++lane) {
      const auto add_bytes = [&](auto& family, uint64_t byte_count) {
        if (byte_count == 0) return;
        family.Add({{"peer", peer}, {"lane", kLaneNames[lane]}}).Increment(byte_count);
      };
      add_bytes(sent_bytes_, traffic.sent_bytes[lane] - counted.sent_bytes[lane]);
      add_bytes(received_bytes_, traffic.received_bytes[lane] - counted.received_bytes[lane]);
    }
    counted = traffic;
    prometheus::Gauge& is_reachable = is_reachable_.Add({{"peer", peer}});
    prometheus::Gauge& round_trip_time = round_trip_time_.Add({{"peer", peer}});
    if (const auto member = view.nodes.find(peer); member != view.nodes.end()) {
      is_reachable.Set(member->second.is_reachable ? 1 : 0);
      round_trip_time.Set(std::chrono::duration<double>(member->second.round_trip_time).count());
    } else {
      is_reachable_.Remove(&is_reachable);
      round_trip_time_.Remove(&round_trip_time);
    }
  }
}

}  // namespace seqsplit
