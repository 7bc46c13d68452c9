#pragma once

#include <boost/asio/io_context.hpp>
#include <boost/asio/posix/stream_descriptor.hpp>
#include <deque>
#include <functional>
#include <mutex>

#include "base/inheriting_mutex.h"
#include "cluster/node_core.h"

namespace seqsplit {

// Passes inputs from any thread to the event loop, in the order in which they were posted. Asio
// alone does not: it holds what a handler posts until that handler returns, so a later post from
// another thread can run first. The event loop has work for as long as the queue exists.
class InputQueue {
 public:
  InputQueue(boost::asio::io_context& event_loop, std::function<void(CoreInput)> apply_input);

  void PostInput(CoreInput input);

 private:
  void AwaitInputs();
  void ApplyOldestInput();

  boost::asio::io_context& event_loop_;
  std::function<void(CoreInput)> apply_input_;
  // An eventfd that counts the inputs of other threads. asio::post would wake the event loop while
  // it holds that loop's mutex, and the real-time event loop would preempt it and then block.
  boost::asio::posix::stream_descriptor input_counter_;
  int input_counter_descriptor_ = input_counter_.native_handle();
  uint64_t signalled_input_count_ = 0;
  InheritingMutex mutex_;
  std::deque<CoreInput> inputs_;
};

}  // namespace seqsplit
