#include "node/input_queue.h"

#include <sys/eventfd.h>

#include <boost/asio/post.hpp>

namespace seqsplit {

InputQueue::InputQueue(boost::asio::io_context& event_loop,
                       std::function<void(CoreInput)> apply_input)
    : event_loop_(event_loop),
      apply_input_(std::move(apply_input)),
      input_counter_(event_loop, eventfd(0, EFD_CLOEXEC)) {
  AwaitInputs();
}

void InputQueue::AwaitInputs() {
  input_counter_.async_read_some(
      boost::asio::buffer(&signalled_input_count_, sizeof(signalled_input_count_)),
      [this](const boost::system::error_code& error, size_t) {
        if (error) return;
        for (uint64_t index = 0; index < signalled_input_count_; ++index)
          boost::asio::post(event_loop_, [this] { ApplyOldestInput(); });
        AwaitInputs();
      });
}

void InputQueue::PostInput(CoreInput input) {
  {
    const std::lock_guard lock(mutex_);
    inputs_.push_back(std::move(input));
  }
  if (event_loop_.get_executor().running_in_this_thread()) {
    boost::asio::post(event_loop_, [this] { ApplyOldestInput(); });
  } else {
    eventfd_write(input_counter_descriptor_, 1);
  }
}

void InputQueue::ApplyOldestInput() {
  std::unique_lock lock(mutex_);
  CoreInput input = std::move(inputs_.front());
  inputs_.pop_front();
  lock.unlock();
  apply_input_(std::move(input));
}

}  // namespace seqsplit
