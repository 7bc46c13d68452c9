#include "cluster/node_report.h"

#include <algorithm>
#include <cmath>
#include <map>
#include <utility>

namespace seqsplit {
namespace {

// A faulty measurement counts as none, so that its node stays reachable.
float SanitizeRate(float rate) { return std::isfinite(rate) && rate > 0 ? rate : 0; }

}  // namespace

NodeTopology DecodeZones(const wire::NodeZones& zones) {
  return {.channel = {zones.channel(), SanitizeRate(zones.channel_bits_per_second())},
          .site = {zones.site(), SanitizeRate(zones.site_bits_per_second())},
          .source = wire::NodeZones::Source_IsValid(zones.source())
                        ? static_cast<ZoneSource>(zones.source())
                        : ZoneSource::kUnknown};
}

wire::NodeZones EncodeZones(const NodeTopology& topology) {
  wire::NodeZones zones;
  zones.set_source(static_cast<wire::NodeZones::Source>(topology.source));
  zones.set_channel(topology.channel.name);
  zones.set_channel_bits_per_second(topology.channel.bits_per_second);
  zones.set_site(topology.site.name);
  zones.set_site_bits_per_second(topology.site.bits_per_second);
  return zones;
}

void CopyReport(const wire::NodeReport& report, const wire::NodeReport& own_report,
                NodeView& view) {
  view.incarnation = report.incarnation();
  view.is_draining = report.is_draining();
  view.can_compute =
      report.engine_hash() == own_report.engine_hash() && !report.has_disputed_weights() &&
      (report.weights_digest() == own_report.weights_digest() || own_report.has_disputed_weights());
  view.sampling_defaults_hash = report.sampling_defaults_hash();
  view.number_rule_version = report.number_rule_version();
  view.thread_count = report.thread_count();
  view.interleaves_decode = report.interleaves_decode();
  view.has_plain_seven_bit_kernel = report.has_plain_seven_bit_kernel();
  view.operations_per_second = SanitizeRate(report.operations_per_second());
  view.slow_prefill_count = report.slow_prefill_count();
  view.memory_bytes_per_second = SanitizeRate(report.memory_bytes_per_second());
  view.decode_time_factor =
      SanitizeRate(report.decode_time_factor()) > 0 ? report.decode_time_factor() : 1;
  view.send_bits_per_second = SanitizeRate(report.send_bits_per_second());
  view.receive_bits_per_second = SanitizeRate(report.receive_bits_per_second());
  view.topology = DecodeZones(report.zones());
  view.topology.unreachable_peers = {report.unreachable_peers().begin(),
                                     report.unreachable_peers().end()};
  view.prefill_backlog = Duration(report.prefill_backlog_us());
  view.yielding_backlog = Duration(report.yielding_backlog_us());
  view.has_starved_streams = report.has_starved_streams();
  view.generating_session_count = report.generating_session_count();
  view.generating_context_token_count = report.generating_context_token_count();
  view.memory_budget_bytes = report.memory_budget_bytes();
  view.memory_reserved_bytes = report.memory_reserved_bytes();
  view.session_memory = {.stream_bytes = report.memory_stream_bytes(),
                         .final_bytes = report.memory_final_bytes(),
                         .cached_bytes = report.memory_cached_bytes(),
                         .takeover_bytes = {report.memory_takeover_bytes().begin(),
                                            report.memory_takeover_bytes().end()}};
}

bool AreWeightsDisputed(const wire::NodeReport& own_report,
                        std::span<const wire::NodeReport* const> peer_reports) {
  std::map<uint64_t, std::pair<int, int>> support_by_digest;
  const auto add_support = [&](const wire::NodeReport* report) {
    if (report->engine_hash() != own_report.engine_hash()) return;
    auto& [conversion_count, node_count] = support_by_digest[report->weights_digest()];
    conversion_count += report->has_converted_weights() ? 1 : 0;
    ++node_count;
  };
  add_support(&own_report);
  std::ranges::for_each(peer_reports, add_support);
  const auto own_support = support_by_digest.extract(own_report.weights_digest()).mapped();
  return std::ranges::any_of(support_by_digest,
                             [&](const auto& entry) { return entry.second >= own_support; });
}

}  // namespace seqsplit
