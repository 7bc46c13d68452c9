#include "api/api_metrics.h"

namespace seqsplit {

ApiMetrics::ApiMetrics(prometheus::Registry& registry)
    : requests(prometheus::BuildCounter()
                   .Name("seqsplit_http_requests_total")
                   .Help("HTTP requests. Status 499 means that the client left before a response.")
                   .Register(registry)),
      errors(prometheus::BuildCounter()
                 .Name("seqsplit_http_errors_total")
                 .Help("Refusals and failures, by error code.")
                 .Register(registry)),
      open_connections(prometheus::BuildGauge()
                           .Name("seqsplit_http_open_connections")
                           .Help("Open client connections.")
                           .Register(registry)
                           .Add({})),
      first_token_seconds(
          prometheus::BuildHistogram()
              .Name("seqsplit_http_first_token_seconds")
              .Help("Time from a request's last byte to its first committed token.")
              .Register(registry)
              .Add({}, prometheus::Histogram::BucketBoundaries{0.1, 0.2, 0.3, 0.5, 0.8, 1, 1.5, 2,
                                                               3, 4, 8, 16, 60})),
      delivered_tokens(prometheus::BuildCounter()
                           .Name("seqsplit_http_response_tokens_total")
                           .Help("Committed tokens read for clients, replays on resume included.")
                           .Register(registry)
                           .Add({})) {}

}  // namespace seqsplit
