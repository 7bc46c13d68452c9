#include "node/peers/probe_exchange.h"

#include <spdlog/spdlog.h>

#include <algorithm>

namespace seqsplit {
namespace {

using Clock = std::chrono::steady_clock;

}  // namespace

ProbeExchange::ProbeExchange(const asio::any_io_executor& executor, PeerNetwork& network,
                             const ClusterView& view)
    : network_(network),
      view_(view),
      send_{asio::steady_timer(executor)},
      receive_{asio::steady_timer(executor)} {
  network.SubscribeToMessages([this](const NodeId& sender, const wire::PeerMessage& message,
                                     const SharedBytes&) { HandleMessage(sender, message); });
}

void ProbeExchange::HandleMessage(const NodeId& sender, const wire::PeerMessage& message) {
  const auto complete_probe = [](PendingProbe& pending, uint64_t probe_id) {
    if (probe_id != pending.probe_id) return;
    pending.probe_id = 0;
    pending.reply_timer.cancel();
  };
  if (message.has_probe_request()) {
    SendProbeData(sender, message.probe_request().probe_id(), message.probe_request().byte_count(),
                  true);
  } else if (message.has_acknowledged_probe_id()) {
    complete_probe(send_, message.acknowledged_probe_id());
  } else if (message.has_probe_data() && message.probe_data().is_requested()) {
    complete_probe(receive_, message.probe_data().probe_id());
  } else if (message.has_probe_data()) {
    wire::PeerMessage reply;
    reply.set_acknowledged_probe_id(message.probe_data().probe_id());
    network_.Send(sender, Channel::kControl, reply);
  }
}

asio::awaitable<ProbeExchange::Sample> ProbeExchange::RunProbe(bool is_sending,
                                                               const NodeId& partner,
                                                               size_t byte_count) {
  Sample sample;
  if (!view_.IsReachable(partner)) co_return sample;
  sample.round_trip_time = view_.nodes.at(partner).round_trip_time;
  PendingProbe& pending = is_sending ? send_ : receive_;
  pending.probe_id = ++last_probe_id_;
  if (is_sending) {
    SendProbeData(partner, pending.probe_id, byte_count, false);
  } else {
    wire::PeerMessage message;
    message.mutable_probe_request()->set_probe_id(pending.probe_id);
    message.mutable_probe_request()->set_byte_count(byte_count);
    network_.Send(partner, Channel::kControl, message);
  }
  const double start_bit_count = CountBits(is_sending);
  const Clock::time_point start_time = Clock::now();
  co_await WaitOnTimer(pending.reply_timer, kProbeTimeout);
  sample.elapsed = Clock::now() - start_time;
  sample.bit_count = CountBits(is_sending) - start_bit_count;
  if (pending.probe_id == 0) {
    sample.bit_count = std::max(sample.bit_count, 8.0 * byte_count);
  } else {
    network_.GetTransport().AbortProbes(partner);
  }
  spdlog::trace("probe {} {}: {} bytes, {:.0f} in all, {:.1f} ms", is_sending ? "to" : "from",
                partner, byte_count, sample.bit_count / 8, 1000 * sample.elapsed.count());
  co_return sample;
}

void ProbeExchange::SendProbeData(const NodeId& peer, uint64_t probe_id, size_t byte_count,
                                  bool is_requested) {
  // One shared block in several frames spares both ends large allocations. The last has the ID.
  static const SharedBytes block = ShareBytes(std::string(kMinProbeBytes / 2, '\0'));
  for (size_t offset = block->size(); offset < std::min(byte_count, kMaxProbeBytes);
       offset += block->size()) {
    network_.Send(peer, Channel::kProbe, {}, block);
  }
  wire::PeerMessage message;
  message.mutable_probe_data()->set_probe_id(probe_id);
  message.mutable_probe_data()->set_is_requested(is_requested);
  network_.Send(peer, Channel::kProbe, message, block);
}

double ProbeExchange::CountBits(bool is_sending) {
  Transport& transport = network_.GetTransport();
  return 8.0 * (is_sending ? transport.CountDeliveredBytes() : transport.CountReceivedBytes());
}

}  // namespace seqsplit
