#include "node/input_queue.h"

#include <boost/asio/post.hpp>

namespace seqsplit {

void InputQueue::PostInput(CoreInput input) {
  {
    const std::lock_guard lock(mutex_);
    inputs_.push_back(std::move(input));
  }
  boost::asio::post(event_loop_, [this] { ApplyOldestInput(); });
}

void InputQueue::ApplyOldestInput() {
  std::unique_lock lock(mutex_);
  CoreInput input = std::move(inputs_.front());
  inputs_.pop_front();
  lock.unlock();
  apply_input_(std::move(input));
}

}  // namespace seqsplit
