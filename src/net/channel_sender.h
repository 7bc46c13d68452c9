#pragma once

#include <chrono>
#include <functional>
#include <map>
#include <memory>
#include <string>

#include "net/transport_state.h"

namespace seqsplit {

// The queue and the connection of one channel to one peer. Internal to the transport, and always
// owned by a shared_ptr.
class ChannelSender : public std::enable_shared_from_this<ChannelSender> {
 public:
  ChannelSender(TransportState& state, std::string peer, Channel channel);

  // Keeps a connection open until Stop. `on_state_change` runs when one opens or fails.
  void Start(std::function<void()> on_state_change);
  void Stop();

  // While it is disabled, the channel opens no connection and drops what was queued.
  void SetEnabled(bool is_enabled);
  void SetAddress(std::string address) { address_ = std::move(address); }
  void SetMinRoundTripTime(std::chrono::microseconds time) { min_round_trip_time_ = time; }

  // Ends the wait before the next attempt to connect.
  void RetryNow() { wake_timer_.cancel(); }

  // Fails the current connection, which drops the queue.
  void Reconnect();
  // Like Reconnect, but lets a dial continue, because it has carried no frame.
  void DiscardFrames();

  // Replaces the connection of a channel to a worker node with one that the worker has opened.
  void AdoptConnection(std::shared_ptr<Connection> connection);

  void Enqueue(Frame frame);
  void CancelTransfer(uint64_t transfer_id);
  const std::string& GetAddress() const { return address_; }
  // Returns the local IP address of the latest connection.
  const std::string& GetSourceHost() const { return source_host_; }
  bool IsConnected() const { return is_connected_; }
  // True once the first attempt to connect has succeeded or failed.
  bool HasFinishedFirstDial() const { return is_connected_ || has_ended_attempt_; }
  bool IsUnused() const { return !is_connected_ && !adopted_connection_ && queue_.empty(); }

  // Returns the bytes that the peer has acknowledged since the previous call.
  int64_t TakeDeliveredByteCount();

  // Fails the current connection if the trust no longer accepts it.
  void CheckTrust();

 private:
  using Queue = std::multimap<SendOrder, Frame>;

  asio::awaitable<void> MaintainConnection();
  asio::awaitable<void> Connect();
  void UpdateSegmentSize();  // After a connection or a dial has ended.
  asio::awaitable<void> DialPeer();
  asio::awaitable<void> WaitForAdoptedConnection();
  asio::awaitable<void> WriteFrames();
  asio::awaitable<void> WriteBytes(std::string_view bytes);
  Frame RemoveFrame(Queue::iterator position);
  void DropQueue();
  void ReportEvent(PeerEvent event);

  TransportState& state_;
  const std::string peer_;
  const Channel channel_;
  uint64_t& sent_bytes_;
  std::string address_;
  std::string source_host_;
  std::chrono::microseconds min_round_trip_time_{0};
  std::function<void()> on_state_change_;
  asio::steady_timer wake_timer_;
  std::shared_ptr<Connection> connection_;
  std::shared_ptr<Connection> adopted_connection_;  // Not yet in use.
  // The copies of a few long answers queue tens of thousands of frames.
  Queue queue_;
  std::map<uint64_t, int> frame_counts_;  // By transfer ID.
  size_t queued_bytes_ = 0;
  int64_t delivered_bytes_ = 0;
  bool is_enabled_ = false;
  bool is_connected_ = false;
  bool follows_stall_ = false;  // The next dial is the first with small segments.
  bool has_ended_attempt_ = false;
  bool is_stopped_ = false;
  bool has_unreported_loss_ = false;
};

}  // namespace seqsplit
