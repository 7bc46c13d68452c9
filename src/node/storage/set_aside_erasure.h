#pragma once

#include <boost/asio/io_context.hpp>
#include <filesystem>
#include <thread>

#include "cluster/node_core.h"

namespace seqsplit {

// Erases the records in a node's set-aside stores that the cluster has deleted or that have
// expired, which a merge would omit too. It has a thread of its own, because the disk can hang.
class SetAsideErasure {
 public:
  // `core` is used on the thread of `event_loop`. Both must outlive this object.
  SetAsideErasure(std::filesystem::path data_directory, boost::asio::io_context& event_loop,
                  const NodeCore& core);

 private:
  Result<std::vector<bool>> SelectErasedRecords(std::vector<wire::RecordMetadata> records,
                                                const std::stop_token& stop_token) const;
  void RunLoop(const std::stop_token& stop_token) const;

  const std::filesystem::path data_directory_;
  boost::asio::io_context& event_loop_;
  const NodeCore& core_;
  std::jthread thread_;
};

}  // namespace seqsplit
