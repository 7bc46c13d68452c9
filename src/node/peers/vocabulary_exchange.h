#pragma once

#include <boost/asio/thread_pool.hpp>
#include <chrono>
#include <filesystem>
#include <map>
#include <optional>
#include <set>
#include <string>

#include "node/peers/peer_network.h"

namespace seqsplit {

// Gives every node each file of every peer's VocabularyArchive, so that a record of an earlier
// model outlasts the nodes that served it. Used on the event loop's thread; files are read and
// written on a thread of its own.
class VocabularyExchange {
 public:
  VocabularyExchange(boost::asio::io_context& event_loop, PeerNetwork& network,
                     std::filesystem::path directory);

  // Reads the directory, and sends its list to the peers, which request what they lack.
  void AnnounceFiles();

 private:
  struct Request {
    NodeId peer;
    std::chrono::steady_clock::time_point deadline;
  };

  void SendList(const NodeId& peer);
  void RequestMissingFiles();
  void SendFile(const NodeId& peer, const std::string& id);
  void StoreFile(const SharedBytes& contents);
  std::filesystem::path GetPath(const std::string& id) const;
  std::set<std::string> ListIntactFiles();

  boost::asio::io_context& event_loop_;
  PeerNetwork& network_;
  const std::filesystem::path directory_;
  std::optional<std::set<std::string>> ids_;  // Unset until the directory has been read.
  std::map<NodeId, wire::VocabularyList> peer_lists_;
  std::map<std::string, Request> requests_;  // By vocabulary ID.
  // The modification time at which each file had its hash. Used on the file thread.
  std::map<std::string, std::filesystem::file_time_type> verified_times_;
  boost::asio::thread_pool file_thread_{1};
};

}  // namespace seqsplit
