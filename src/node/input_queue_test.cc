#include "node/input_queue.h"

#include <gmock/gmock.h>

#include <boost/asio/post.hpp>
#include <thread>
#include <vector>

namespace seqsplit {
namespace {

TEST(InputQueueTest, CallThatTheEventLoopStartsPrecedesItsCloseByAnotherThread) {
  boost::asio::io_context event_loop(1);
  std::vector<bool> is_start;
  InputQueue queue(event_loop, [&](const CoreInput& input) {
    is_start.push_back(std::holds_alternative<CallStarted>(input));
  });
  boost::asio::post(event_loop, [&] {
    queue.PostInput(CallStarted{1, RetainRecordCall{"response"}});
    std::thread([&] { queue.PostInput(CallClosed{1}); }).join();
  });
  while (is_start.size() < 2) event_loop.run_one();
  EXPECT_THAT(is_start, testing::ElementsAre(true, false));
}

}  // namespace
}  // namespace seqsplit
