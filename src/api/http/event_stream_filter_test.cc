#include "api/http/event_stream_filter.h"

#include <gtest/gtest.h>

#include <algorithm>

namespace seqsplit {
namespace {

constexpr std::string_view kKeepAlive = ": keep-alive\n";
constexpr std::string_view kKeepAliveAndDrain = ": keep-alive\n: draining\n";
constexpr int kKeepAliveCountPerDay = 24 * 3600 * 4;

HttpRequest BuildGoRequest() {
  return {.path = "/v1/chat/completions",
          .headers = {{"user-agent", "Go-http-client/1.1"}, {"cache-control", "no-cache"}}};
}

TEST(EventStreamFilterTest, SendsBytesThroughoutADayInUnder300ShortLines) {
  for (const HttpRequest& request : {HttpRequest(), BuildGoRequest()}) {
    EventStreamFilter filter(request);
    std::string stream;
    for (int index = 0; index < kKeepAliveCountPerDay; ++index) {
      const std::string output = filter.FilterText(index % 8 ? kKeepAlive : kKeepAliveAndDrain);
      ASSERT_FALSE(output.empty());
      stream += output;
    }
    stream += filter.FilterText("id: a:0\ndata: {}\n\n");
    EXPECT_LT(std::ranges::count(stream, '\n'), 300);
    EXPECT_FALSE(stream.contains(std::string(64 << 10, ' ')));
    EXPECT_TRUE(stream.ends_with("\ndata: {}\n\n"));
  }
}

TEST(EventStreamFilterTest, RepeatsAWholeCommentWithinAnEighthOfTheWait) {
  EventStreamFilter filter({});
  for (int count = 1, last_count = 0; count < 10'000; ++count) {
    if (filter.FilterText(kKeepAlive).ends_with(kKeepAlive)) last_count = count;
    ASSERT_LE(count - last_count, count <= 60 ? 0 : count / 8);
  }
}

TEST(EventStreamFilterTest, SendsANewCommentAtOnceAndStartsAgainAfterAnEvent) {
  EventStreamFilter filter({});
  while (filter.FilterText(kKeepAlive) != ":") {
  }
  EXPECT_EQ(filter.FilterText(": draining\n"), "\n: draining\n: keep-alive\n");
  EXPECT_EQ(filter.FilterText(kKeepAlive), ":");
  EXPECT_EQ(filter.FilterText("data: {\"a\""), "\ndata: {\"a\"");
  EXPECT_EQ(filter.FilterText(": 1}\n\n"), ": 1}\n\n");
  EXPECT_EQ(filter.FilterText(kKeepAlive), kKeepAlive);
  EXPECT_EQ(filter.FilterText(kKeepAlive), kKeepAlive);
}

TEST(EventStreamFilterTest, GoClientGetsOnlyDataAndWhiteSpace) {
  EventStreamFilter filter(BuildGoRequest());
  EXPECT_EQ(filter.FilterText(": ab\n"), "    \n");
  EXPECT_EQ(filter.FilterText("id: a:0\ndata: {\""), "data: {\"");
  EXPECT_EQ(filter.FilterText("id\": 1}\n\nid: a"), "id\": 1}\n\n");
  EXPECT_EQ(filter.FilterText(":1\ndata: [DONE]\n\n"), "data: [DONE]\n\n");
}

}  // namespace
}  // namespace seqsplit
