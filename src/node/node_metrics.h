#pragma once

#include <prometheus/counter.h>
#include <prometheus/family.h>
#include <prometheus/gauge.h>
#include <prometheus/registry.h>

#include <memory>

#include "cluster/view.h"
#include "net/transport.h"

namespace seqsplit {

prometheus::Family<prometheus::Gauge>& AddGaugeFamily(prometheus::Registry& registry,
                                                      const char* name, const char* help);

// The Prometheus metrics of a node's links and of its view of the cluster. Not thread-safe; the
// registry is.
class NodeMetrics {
 public:
  NodeMetrics();

  void UpdateValues(const ClusterView& view, const Transport& transport);

  const std::shared_ptr<prometheus::Registry>& GetRegistry() const { return registry_; }

 private:
  std::shared_ptr<prometheus::Registry> registry_ = std::make_shared<prometheus::Registry>();
  prometheus::Family<prometheus::Counter>& sent_bytes_;
  prometheus::Family<prometheus::Counter>& received_bytes_;
  prometheus::Family<prometheus::Gauge>& link_rate_;
  prometheus::Family<prometheus::Gauge>& compute_rate_;
  prometheus::Family<prometheus::Gauge>& is_reachable_;
  prometheus::Family<prometheus::Gauge>& round_trip_time_;
  std::map<NodeId, PeerTraffic> counted_traffic_;
};

}  // namespace seqsplit
