#include "cluster/node_report.h"

#include <cmath>

namespace seqsplit {
namespace {

// A faulty measurement counts as none, so that its node stays reachable.
float SanitizeRate(float rate) { return std::isfinite(rate) && rate > 0 ? rate : 0; }

}  // namespace

void CopyReport(const wire::NodeReport& report, uint64_t own_engine_hash, NodeView& view) {
  view.incarnation = report.incarnation();
  view.is_draining = report.is_draining();
  view.can_compute = report.engine_hash() == own_engine_hash;
  view.thread_count = report.thread_count();
  view.operations_per_second = SanitizeRate(report.operations_per_second());
  view.memory_bytes_per_second = SanitizeRate(report.memory_bytes_per_second());
  view.decode_time_factor =
      SanitizeRate(report.decode_time_factor()) > 0 ? report.decode_time_factor() : 1;
  view.send_bits_per_second = SanitizeRate(report.send_bits_per_second());
  view.receive_bits_per_second = SanitizeRate(report.receive_bits_per_second());
  view.prefill_backlog = Duration(report.prefill_backlog_us());
  view.generating_session_count = report.generating_session_count();
  view.generating_context_token_count = report.generating_context_token_count();
  view.memory_budget_bytes = report.memory_budget_bytes();
  view.memory_reserved_bytes = report.memory_reserved_bytes();
}

}  // namespace seqsplit
