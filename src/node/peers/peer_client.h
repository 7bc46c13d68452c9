#pragma once

#include <chrono>
#include <condition_variable>
#include <deque>
#include <mutex>
#include <optional>
#include <stop_token>

#include "node/peers/peer_network.h"

namespace seqsplit {

// Lets one thread other than the event loop's request what it needs from peers, and block
// on the replies. It is constructed on the event loop's thread, or before the loop runs.
class PeerClient {
 public:
  struct Reply {
    NodeId sender;
    wire::PeerMessage message;
    SharedBytes attachment;
  };

  PeerClient(boost::asio::io_context& event_loop, PeerNetwork& network);

  void SendRequest(NodeId peer, wire::PeerMessage request);

  // Sends `request` to every connected peer and returns the replies that arrive within `period`.
  std::vector<Reply> QueryPeers(wire::PeerMessage request, std::chrono::milliseconds period,
                                const std::stop_token& stop);

  // Returns nothing at `deadline`, or once a stop is requested.
  std::optional<Reply> WaitForReply(std::chrono::steady_clock::time_point deadline,
                                    const std::stop_token& stop);

  // Fails with kUnauthenticated if, at the latest query, no peer was connected and one had rejected
  // this node.
  Status CheckAdmission();

 private:
  boost::asio::io_context& event_loop_;
  PeerNetwork& network_;
  // Blocks of other files are for another client. Used on the event loop's thread.
  std::string requested_sha256_;
  std::mutex mutex_;
  std::condition_variable_any has_reply_;
  std::deque<Reply> replies_;
  std::string rejection_;
};

}  // namespace seqsplit
