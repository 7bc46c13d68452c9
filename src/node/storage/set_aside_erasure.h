#pragma once

#include <boost/asio/io_context.hpp>
#include <filesystem>
#include <thread>

#include "cluster/node_core.h"

namespace seqsplit {

// Erases the records in a node's set-aside stores that the cluster has deleted or that have
// expired, which a merge would omit too, and the names of purged matters and people. It has a
// thread of its own, because the disk can hang.
class SetAsideErasure {
 public:
  // `core` is used on the thread of `event_loop`. Both must outlive this object.
  SetAsideErasure(std::filesystem::path data_directory, boost::asio::io_context& event_loop,
                  const NodeCore& core);

 private:
  // Returns the result of `predicate`, a method of the core, for each of `items`.
  template <typename Item>
  Result<std::vector<bool>> QueryCore(bool (NodeCore::*predicate)(const Item&) const,
                                      std::vector<Item> items,
                                      const std::stop_token& stop_token) const;
  Status RedactPurgedEntries(std::vector<wire::CatalogEntry>& entries,
                             const std::stop_token& stop_token) const;
  Status ApplyDeletions(const std::filesystem::path& directory,
                        const std::stop_token& stop_token) const;
  void RunLoop(const std::stop_token& stop_token) const;

  const std::filesystem::path data_directory_;
  boost::asio::io_context& event_loop_;
  const NodeCore& core_;
  std::jthread thread_;
};

}  // namespace seqsplit
