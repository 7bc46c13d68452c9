#include "node/peers/probe_exchange.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <deque>

namespace seqsplit {
namespace {

using Clock = std::chrono::steady_clock;

constexpr std::chrono::milliseconds kFlowStartDuration(90);
constexpr std::chrono::milliseconds kFlowDuration(260);
// A flow keeps this much of its recent traffic in flight, which covers a Wi-Fi round trip.
constexpr std::chrono::milliseconds kFlowWindow(60);
constexpr size_t kMinFlowProbeCount = 3;
constexpr size_t kFlowProbeBytes = 2 * kMinProbeBytes;

}  // namespace

ProbeExchange::ProbeExchange(const asio::any_io_executor& executor, PeerNetwork& network,
                             const ClusterView& view)
    : network_(network), view_(view), executor_(executor) {
  network.SubscribeToMessages([this](const NodeId& sender, const wire::PeerMessage& message,
                                     const SharedBytes&) { HandleMessage(sender, message); });
}

void ProbeExchange::HandleMessage(const NodeId& sender, const wire::PeerMessage& message) {
  const auto complete_probe = [&](uint64_t probe_id) {
    if (const auto entry = reply_timers_.extract(probe_id)) entry.mapped()->cancel();
  };
  if (message.has_probe_request()) {
    SendProbeData(sender, message.probe_request().probe_id(), message.probe_request().byte_count(),
                  true);
  } else if (message.has_acknowledged_probe_id()) {
    complete_probe(message.acknowledged_probe_id());
  } else if (message.has_probe_data() && message.probe_data().is_requested()) {
    complete_probe(message.probe_data().probe_id());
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
  asio::steady_timer timer(executor_);
  const uint64_t probe_id = StartProbe(is_sending, partner, byte_count, timer);
  const double start_bit_count = CountBits(is_sending);
  const Clock::time_point start_time = Clock::now();
  co_await WaitOnTimer(timer, kProbeTimeout);
  sample.elapsed = Clock::now() - start_time;
  sample.bit_count = CountBits(is_sending) - start_bit_count;
  if (reply_timers_.erase(probe_id) == 0) {
    sample.bit_count = std::max(sample.bit_count, 8.0 * byte_count);
  } else {
    network_.GetTransport().AbortProbes(partner, is_sending);
  }
  spdlog::trace("probe {} {}: {} bytes, {:.0f} in all, {:.1f} ms", is_sending ? "to" : "from",
                partner, byte_count, sample.bit_count / 8, 1000 * sample.elapsed.count());
  co_return sample;
}

asio::awaitable<double> ProbeExchange::RunFlow(bool is_sending, NodeId partner) {
  asio::steady_timer timer(executor_);
  const Clock::time_point start_time = Clock::now();
  std::deque<uint64_t> probe_ids;
  std::deque<Clock::time_point> completion_times;
  const auto remove_completed_probes = [&] {
    for (; !probe_ids.empty() && !reply_timers_.contains(probe_ids.front()); probe_ids.pop_front())
      completion_times.push_back(Clock::now());
    std::erase_if(completion_times, [](auto time) { return Clock::now() - time > kFlowWindow; });
  };
  double rate = 0;
  for (const auto phase_end : {start_time + kFlowStartDuration, start_time + kFlowDuration}) {
    const double start_bit_count = CountBits(is_sending);
    const Clock::time_point phase_start = Clock::now();
    while (Clock::now() < phase_end && view_.IsReachable(partner)) {
      while (probe_ids.size() < kMinFlowProbeCount + completion_times.size())
        probe_ids.push_back(StartProbe(is_sending, partner, kFlowProbeBytes, timer));
      co_await WaitOnTimer(timer, phase_end - Clock::now());
      remove_completed_probes();
    }
    const std::chrono::duration<double> elapsed = Clock::now() - phase_start;
    // A flow that another one starves has not failed, but one whose process was paused has.
    rate = elapsed < kFlowStartDuration
               ? 0
               : std::max((CountBits(is_sending) - start_bit_count) / elapsed.count(), 1.0);
  }
  // The next flow must find the path empty.
  const Clock::time_point timeout_time = Clock::now() + kProbeTimeout;
  while (!probe_ids.empty() && Clock::now() < timeout_time) {
    co_await WaitOnTimer(timer, timeout_time - Clock::now());
    remove_completed_probes();
  }
  for (const uint64_t probe_id : probe_ids) reply_timers_.erase(probe_id);
  if (!probe_ids.empty()) network_.GetTransport().AbortProbes(partner, is_sending);
  co_return view_.IsReachable(partner) ? rate : 0;
}

uint64_t ProbeExchange::StartProbe(bool is_sending, const NodeId& partner, size_t byte_count,
                                   asio::steady_timer& timer) {
  const uint64_t probe_id = ++last_probe_id_;
  reply_timers_[probe_id] = &timer;
  if (is_sending) {
    SendProbeData(partner, probe_id, byte_count, false);
  } else {
    wire::PeerMessage message;
    message.mutable_probe_request()->set_probe_id(probe_id);
    message.mutable_probe_request()->set_byte_count(byte_count);
    network_.Send(partner, Channel::kControl, message);
  }
  return probe_id;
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
