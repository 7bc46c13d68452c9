#include "net/channel_sender.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <boost/asio/write.hpp>

#include "base/worker_id.h"
#include "net/socket_options.h"

namespace seqsplit {
namespace {

using std::chrono::milliseconds;
using std::chrono::steady_clock;

constexpr size_t kMaxQueuedFrameCount = 65536;
constexpr size_t kMaxQueuedControlBytes = size_t{64} << 20;
// Attachments are shared with the context cache, so this bounds delay more than memory.
constexpr size_t kMaxQueuedDataBytes = size_t{4} << 30;
constexpr milliseconds kMinRetryDelay(20);
constexpr milliseconds kRejectedRetryDelay(2000);
// Longer than a worker node's attempt to connect.
constexpr milliseconds kAdoptionTimeout(5000);
// After this long without traffic, the congestion control's estimate of the link is outdated.
constexpr milliseconds kIdlePeriod(500);

size_t CountFrameBytes(const Frame& frame) {
  return frame.header.size() + (frame.attachment ? frame.attachment->size() : 0);
}

void AppendFrameStart(const Frame& frame, std::string& buffer) {
  FramePrefix prefix{.header_size = static_cast<uint32_t>(frame.header.size())};
  if (frame.attachment) prefix.attachment_size = frame.attachment->size();
  buffer += ViewAsBytes(std::span(&prefix, 1));
  buffer += frame.header;
}

}  // namespace

ChannelSender::ChannelSender(TransportState& state, std::string peer, Channel channel)
    : state_(state),
      peer_(std::move(peer)),
      channel_(channel),
      sent_bytes_(state.traffic[peer_].sent_bytes[std::to_underlying(channel)]),
      wake_timer_(state.executor) {}

void ChannelSender::Start(std::function<void()> on_state_change) {
  on_state_change_ = std::move(on_state_change);
  SpawnCoroutine(state_.executor, MaintainConnection(), shared_from_this());
}

void ChannelSender::Stop() {
  is_stopped_ = true;
  if (adopted_connection_) adopted_connection_->Close();
  Reconnect();
}

void ChannelSender::SetEnabled(bool is_enabled) {
  is_enabled_ = is_enabled;
  is_enabled ? RetryNow() : Reconnect();
}

void ChannelSender::Reconnect() {
  if (connection_) connection_->Close();
  DropQueue();
  wake_timer_.cancel();
}

void ChannelSender::DiscardFrames() { is_connected_ ? Reconnect() : DropQueue(); }

void ChannelSender::AdoptConnection(std::shared_ptr<Connection> connection) {
  if (const auto replaced = std::exchange(adopted_connection_, std::move(connection)))
    replaced->Close();
  is_connected_ ? Reconnect() : RetryNow();
}

void ChannelSender::Enqueue(Frame frame) {
  if (frame.header.size() > kMaxFrameHeaderBytes ||
      (frame.attachment && frame.attachment->size() > kMaxFrameAttachmentBytes)) {
    spdlog::error("dropped a message of {} bytes to node {}: it exceeds the frame size limit",
                  CountFrameBytes(frame), peer_);
    Reconnect();
    return;
  }
  queued_bytes_ += CountFrameBytes(frame);
  ++frame_counts_[frame.transfer_id];
  const SendOrder order = frame.order;
  queue_.emplace(order, std::move(frame));
  if (queue_.size() > kMaxQueuedFrameCount ||
      queued_bytes_ >
          (channel_ == Channel::kControl ? kMaxQueuedControlBytes : kMaxQueuedDataBytes)) {
    spdlog::warn("the send queue to node {} overflowed at {} bytes", peer_, queued_bytes_);
    Reconnect();
  } else if (is_connected_ && queue_.size() == 1) {
    wake_timer_.cancel();
  }
}

void ChannelSender::CancelTransfer(uint64_t transfer_id) {
  for (auto next = queue_.begin(); frame_counts_.contains(transfer_id);) {
    while (next->second.transfer_id != transfer_id) ++next;
    RemoveFrame(next++);
  }
}

Frame ChannelSender::RemoveFrame(Queue::iterator position) {
  Frame frame = std::move(queue_.extract(position).mapped());
  queued_bytes_ -= CountFrameBytes(frame);
  if (--frame_counts_.at(frame.transfer_id) == 0) frame_counts_.erase(frame.transfer_id);
  return frame;
}

int64_t ChannelSender::TakeDeliveredByteCount() {
  if (std::cmp_greater_equal(delivered_bytes_, sent_bytes_)) return 0;
  if (!is_connected_ || !connection_->IsOpen()) return 0;
  const int64_t total = sent_bytes_ - CountUnacknowledgedBytes(connection_->GetDescriptor());
  return total - std::exchange(delivered_bytes_, total);
}

void ChannelSender::CheckTrust() {
  if (is_connected_ && !connection_->FindRejection().empty()) Reconnect();
}

asio::awaitable<void> ChannelSender::MaintainConnection() {
  milliseconds retry_delay = kMinRetryDelay;
  while (!is_stopped_) {
    if (is_enabled_) {
      try {
        co_await Connect();
        retry_delay = kMinRetryDelay;
        co_await WriteFrames();
      } catch (const RejectionError& rejection) {
        state_.last_dial_rejection = rejection.what();
        state_.LogRejection(rejection.what());
        retry_delay = kRejectedRetryDelay;
        if (const auto* reported = dynamic_cast<const ReportedRejectionError*>(&rejection))
          ReportEvent(reported->event);
      } catch (const boost::system::system_error& failure) {
        spdlog::trace("channel {} to node {}: {}", std::to_underlying(channel_), peer_,
                      failure.what());
        if (failure.code() == asio::error::connection_refused && channel_ == Channel::kControl) {
          ReportEvent(PeerEvent::kRefused);
        }
      } catch (const std::runtime_error& failure) {
        spdlog::debug("connection to node {}: {}", peer_, failure.what());
      }
      if (connection_) connection_->Close();
      UpdateSegmentSize();
      has_ended_attempt_ = true;
    }
    DropQueue();
    if (std::exchange(is_connected_, false) && !is_stopped_) {
      has_unreported_loss_ = true;
      on_state_change_();
      ReportEvent(PeerEvent::kReset);
    }
    co_await WaitOnTimer(wake_timer_, retry_delay);
    retry_delay = state_.IncreaseRetryDelay(retry_delay);
  }
}

void ChannelSender::UpdateSegmentSize() {
  if (IsWorkerId(peer_)) return;  // A worker node dials all of its connections.
  if (connection_->HasStalled()) {
    follows_stall_ = state_.small_segment_peers.insert(peer_).second;
  } else if (!is_connected_ && channel_ == Channel::kControl) {
    state_.small_segment_peers.erase(peer_);
  }
}

asio::awaitable<void> ChannelSender::DialPeer() {
  connection_ =
      std::make_shared<Connection>(asio::ip::tcp::socket(state_.executor), state_.credentials);
  wire::Hello hello;
  hello.set_channel(std::to_underlying(channel_));
  hello.set_follows_loss(has_unreported_loss_);
  const bool follows_stall = std::exchange(follows_stall_, false);
  const bool uses_small_segments = state_.small_segment_peers.contains(peer_);
  co_await connection_->Dial(address_, peer_, hello, uses_small_segments);
  if (follows_stall && uses_small_segments) {
    spdlog::warn(
        "a connection to node {} stalled, but the next one succeeded at once; it uses segments of "
        "{} bytes, in case the path's MTU is below that of the network interface",
        peer_, kSmallSegmentBytes);
  }
  if (connection_->IsOpen()) state_.on_authentication(connection_);
}

asio::awaitable<void> ChannelSender::WaitForAdoptedConnection() {
  while (!is_stopped_) {
    if (!adopted_connection_) {
      const bool had_frames = !queue_.empty();
      co_await WaitOnTimer(wake_timer_, kAdoptionTimeout);
      if (had_frames && !adopted_connection_) DropQueue();
      continue;
    }
    connection_ = std::exchange(adopted_connection_, nullptr);
    if (!std::exchange(has_unreported_loss_, false) || channel_ == Channel::kProbe) co_return;
    // The hellos have been exchanged, so only the end of the connection can report the loss.
    connection_->Close();
    ReportEvent(PeerEvent::kReset);
  }
  throw std::runtime_error("the channel was stopped");
}

asio::awaitable<void> ChannelSender::Connect() {
  if (IsWorkerId(peer_)) {
    co_await WaitForAdoptedConnection();
  } else {
    co_await DialPeer();
  }
  if (!connection_->IsOpen()) throw std::runtime_error("closed during the handshake");
  source_host_ = connection_->GetStream().next_layer().local_endpoint().address().to_string();
  // The receiver sends nothing more, so the socket becomes readable only when it fails.
  connection_->GetStream().next_layer().async_wait(
      asio::socket_base::wait_read,
      [self = shared_from_this(), connection = connection_](boost::system::error_code error) {
        if (error != asio::error::operation_aborted && connection == self->connection_) {
          self->Reconnect();
        }
      });
  is_connected_ = true;
  state_.last_dial_rejection.clear();
  delivered_bytes_ = sent_bytes_;
  on_state_change_();
  if (std::exchange(has_unreported_loss_, false)) ReportEvent(PeerEvent::kReset);
  if (channel_ == Channel::kControl) ReportEvent(PeerEvent::kConnected);
}

asio::awaitable<void> ChannelSender::WriteFrames() {
  auto last_write_time = steady_clock::now();
  while (connection_->IsOpen()) {
    if (queue_.empty()) {
      co_await WaitOnTimer(wake_timer_, std::chrono::hours(1));
      continue;
    }
    if (channel_ != Channel::kControl && steady_clock::now() - last_write_time > kIdlePeriod) {
      RestartCongestionControl(connection_->GetDescriptor(), min_round_trip_time_);
    }
    // Small frames share a TLS record. An attachment is encrypted straight from its buffer.
    std::string buffer;
    SharedBytes attachment;
    while (!queue_.empty() && !attachment && buffer.size() < kPieceBytes) {
      Frame frame = RemoveFrame(queue_.begin());
      AppendFrameStart(frame, buffer);
      attachment = std::move(frame.attachment);
    }
    co_await WriteBytes(buffer);
    if (attachment) co_await WriteBytes(*attachment);
    last_write_time = steady_clock::now();
  }
}

asio::awaitable<void> ChannelSender::WriteBytes(std::string_view bytes) {
  while (!bytes.empty()) {
    if (channel_ == Channel::kBackground) co_await state_.send_gate.WaitForTurn();
    const size_t byte_count = co_await asio::async_write(
        connection_->GetStream(), asio::buffer(bytes.substr(0, kPieceBytes)), asio::use_awaitable);
    if (channel_ == Channel::kBulk) state_.send_gate.NoteBulkBytes(byte_count);
    sent_bytes_ += byte_count;
    bytes.remove_prefix(byte_count);
  }
}

void ChannelSender::DropQueue() {
  has_unreported_loss_ |= !queue_.empty();
  queue_.clear();
  frame_counts_.clear();
  queued_bytes_ = 0;
}

void ChannelSender::ReportEvent(PeerEvent event) {
  if (channel_ != Channel::kProbe && !is_stopped_) state_.handlers.on_peer_event(peer_, event);
}

}  // namespace seqsplit
