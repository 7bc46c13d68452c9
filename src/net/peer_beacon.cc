#include "net/peer_beacon.h"

#include <array>

#include "base/crypto.h"

namespace seqsplit {

using asio::ip::udp;

PeerBeacon::PeerBeacon(const asio::any_io_executor& executor, uint16_t port)
    : socket_(executor, udp::endpoint(udp::v4(), port)) {
  socket_.set_option(asio::socket_base::broadcast(true));
  socket_.non_blocking(true);
}

std::string PeerBeacon::ComputeNodeTag(const std::string& node_id) {
  return ComputeSha256("seqsplit beacon " + node_id);
}

void PeerBeacon::BroadcastNodeId(const std::string& node_id, const std::set<uint16_t>& ports) {
  const std::string tag = ComputeNodeTag(node_id);
  for (const LocalAddress& address : ListLocalAddresses()) {
    if (address.broadcast_host.empty()) continue;
    for (const uint16_t port : ports) {
      boost::system::error_code ignored;
      socket_.send_to(asio::buffer(tag), {asio::ip::make_address(address.broadcast_host), port}, 0,
                      ignored);
    }
  }
}

asio::awaitable<PeerBeacon::Announcement> PeerBeacon::ReceiveAnnouncement() {
  std::array<char, 64> bytes{};
  udp::endpoint sender;
  boost::system::error_code ignored;  // The tag is then empty, and matches no node.
  const size_t byte_count = co_await socket_.async_receive_from(
      asio::buffer(bytes), sender, asio::redirect_error(asio::use_awaitable, ignored));
  Announcement announcement;
  announcement.node_tag.assign(bytes.data(), byte_count);
  announcement.address = fmt::format("{}:{}", sender.address().to_string(), sender.port());
  co_return announcement;
}

}  // namespace seqsplit
