#pragma once

#include <prometheus/counter.h>
#include <prometheus/family.h>
#include <prometheus/gauge.h>
#include <prometheus/histogram.h>
#include <prometheus/registry.h>

namespace seqsplit {

// The HTTP API's metrics, which `registry` owns. No label value comes from a request. Thread-safe.
struct ApiMetrics {
  explicit ApiMetrics(prometheus::Registry& registry);

  prometheus::Family<prometheus::Counter>& requests;  // Labels: route, status.
  prometheus::Family<prometheus::Counter>& errors;    // Label: code.
  prometheus::Gauge& open_connections;
  prometheus::Histogram& first_token_seconds;
  prometheus::Counter& delivered_tokens;
};

}  // namespace seqsplit
