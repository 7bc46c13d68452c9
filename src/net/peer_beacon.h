#pragma once

// Internal to the transport.

#include <boost/asio/ip/udp.hpp>
#include <set>
#include <string>

#include "net/address.h"
#include "net/coroutine.h"

namespace seqsplit {

// UDP broadcasts through which members find each other after both have changed their addresses. A
// datagram proves nothing: its receiver only dials the sender, and TLS authenticates that.
class PeerBeacon {
 public:
  struct Announcement {
    std::string node_tag;
    std::string address;  // HOST:PORT.
  };

  // Binds the UDP port with the number of the node's TCP port. Throws boost::system::system_error.
  PeerBeacon(const asio::any_io_executor& executor, uint16_t port);

  // Returns a hash, because a laptop also broadcasts on foreign networks.
  static std::string ComputeNodeTag(const std::string& node_id);

  // Announces `node_id` to these ports on every local network. Errors are ignored.
  void BroadcastNodeId(const std::string& node_id, const std::set<uint16_t>& ports);

  asio::awaitable<Announcement> ReceiveAnnouncement();

 private:
  asio::ip::udp::socket socket_;
};

}  // namespace seqsplit
