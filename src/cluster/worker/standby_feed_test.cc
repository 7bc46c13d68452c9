#include "cluster/worker/standby_feed.h"

#include "cluster/session_test_support.h"

namespace seqsplit {
namespace {

class StandbyFeedTest : public SessionTest {
 protected:
  // Sends an update with `span_count` spans, and handles the standby's reply to it.
  void ExchangeUpdate(int span_count, int complete_span_count, int known_span_count) {
    for (int index = static_cast<int>(session_.spans.size()); index < span_count; ++index) {
      const ContextSpan span{ContextKind::kRows, {index * 64, index * 64 + 64}};
      session_.AddSpan(cache_.PinSpan(IdentifyHeaderSpan(header_, span), origin_));
    }
    core_.now += std::chrono::seconds(1);
    feed_.SendUpdate(origin_, session_, /*rank=*/0, /*ready_standby=*/{});
    wire::StandbyStatus status;
    status.set_copy_id(
        TakeMessage(wire::SessionMessage::kStandbyUpdate).standby_update().copy_id());
    status.set_known_span_count(known_span_count);
    status.set_complete_span_count(complete_span_count);
    feed_.HandleStatus("n1", status);
  }

  wire::ResponseHeader header_ = MakeHeader(1024, 1024);
  SpanOrigin origin_{header_.response_id(), "document", header_.plan()};
  SpanCache cache_{context_};
  SessionSpans session_;
  StandbyFeed feed_{context_, "n1"};
};

TEST_F(StandbyFeedTest, IsReadyOnceTheStandbyHasEverySpan) {
  ExchangeUpdate(3, 0, 3);
  ExchangeUpdate(3, 2, 3);
  EXPECT_FALSE(feed_.IsReady());
  ExchangeUpdate(3, 3, 3);
  EXPECT_TRUE(feed_.IsReady());
}

TEST_F(StandbyFeedTest, BecomesReadyAlthoughEveryUpdateAddsASpan) {
  ExchangeUpdate(3, 0, 3);
  ExchangeUpdate(6, 3, 6);
  ExchangeUpdate(7, 5, 7);
  EXPECT_FALSE(feed_.IsReady());
  ExchangeUpdate(8, 6, 8);
  EXPECT_TRUE(feed_.IsReady());
}

TEST_F(StandbyFeedTest, IsNotReadyWhileTheStandbyHasRefusedForASpan) {
  for (int span_count = 3; span_count < 8; ++span_count) ExchangeUpdate(span_count, 2, 2);
  EXPECT_FALSE(feed_.IsReady());
}

TEST_F(StandbyFeedTest, IsNotReadyAfterTheStandbyLosesItsCopy) {
  ExchangeUpdate(3, 3, 3);
  ExchangeUpdate(3, 0, 0);
  ExchangeUpdate(4, 0, 4);
  EXPECT_FALSE(feed_.IsReady());
}

}  // namespace
}  // namespace seqsplit
