#pragma once

#include <boost/asio/io_context.hpp>
#include <deque>
#include <functional>
#include <mutex>

#include "cluster/node_core.h"

namespace seqsplit {

// Passes inputs from any thread to the event loop, in the order in which they were posted. Asio
// alone does not: it holds what a handler posts until that handler returns, so a later post from
// another thread can run first.
class InputQueue {
 public:
  InputQueue(boost::asio::io_context& event_loop, std::function<void(CoreInput)> apply_input)
      : event_loop_(event_loop), apply_input_(std::move(apply_input)) {}

  void PostInput(CoreInput input);

 private:
  void ApplyOldestInput();

  boost::asio::io_context& event_loop_;
  std::function<void(CoreInput)> apply_input_;
  std::mutex mutex_;
  std::deque<CoreInput> inputs_;
};

}  // namespace seqsplit
