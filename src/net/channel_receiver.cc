#include "net/channel_receiver.h"

#include <boost/asio/read.hpp>

namespace seqsplit {
namespace {

using std::chrono::steady_clock;

constexpr std::chrono::milliseconds kActivityReportInterval(100);

class FrameReader {
 public:
  FrameReader(TransportState& state, Connection& connection, Channel channel)
      : state_(state),
        connection_(connection),
        channel_(channel),
        peer_(connection.GetPeerHello().node_id()),
        received_bytes_(state.traffic[peer_].received_bytes[std::to_underlying(channel)]) {}

  asio::awaitable<Frame> ReadFrame() {
    FramePrefix prefix;
    co_await asio::async_read(connection_.GetStream(), asio::buffer(&prefix, sizeof(prefix)),
                              asio::use_awaitable);
    received_bytes_ += sizeof(prefix);
    const bool has_attachment = prefix.attachment_size != FramePrefix::kNoAttachment;
    if (prefix.header_size > kMaxFrameHeaderBytes ||
        (has_attachment && prefix.attachment_size > kMaxFrameAttachmentBytes)) {
      throw std::runtime_error("a frame exceeds the size limit");
    }
    activity_report_time_ = steady_clock::now();
    Frame frame;
    frame.header = co_await ReadBytes(prefix.header_size);
    if (has_attachment) frame.attachment = ShareBytes(co_await ReadBytes(prefix.attachment_size));
    co_return frame;
  }

 private:
  asio::awaitable<std::string> ReadBytes(size_t size) {
    std::string bytes;
    bytes.resize_and_overwrite(size, [size](char*, size_t) { return size; });
    for (size_t offset = 0; offset < size;) {
      if (channel_ == Channel::kBackground) co_await state_.receive_gate.WaitForTurn();
      const size_t byte_count = co_await connection_.GetStream().async_read_some(
          asio::buffer(bytes) + offset, asio::use_awaitable);
      offset += byte_count;
      CountBytes(byte_count);
    }
    co_return bytes;
  }

  void CountBytes(size_t byte_count) {
    received_bytes_ += byte_count;
    if (channel_ != Channel::kControl) state_.received_bytes += byte_count;
    if (channel_ == Channel::kBulk) state_.receive_gate.NoteBulkBytes(byte_count);
    if (const auto now = steady_clock::now();
        now - activity_report_time_ > kActivityReportInterval) {
      activity_report_time_ = now;
      state_.handlers.on_peer_event(peer_, PeerEvent::kActive);
    }
  }

  TransportState& state_;
  Connection& connection_;
  const Channel channel_;
  const std::string& peer_;
  uint64_t& received_bytes_;
  steady_clock::time_point activity_report_time_;
};

}  // namespace

asio::awaitable<void> ReceiveFrames(TransportState& state, Connection& connection,
                                    Channel channel) {
  FrameReader reader(state, connection, channel);
  while (true) {
    Frame frame = co_await reader.ReadFrame();
    // A replaced connection can still hold decrypted frames, which must not follow newer ones.
    if (!connection.IsOpen()) co_return;
    state.handlers.on_frame(connection.GetPeerHello().node_id(), std::move(frame));
  }
}

}  // namespace seqsplit
