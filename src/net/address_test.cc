#include "net/address.h"

#include <gtest/gtest.h>

namespace seqsplit {
namespace {

TEST(AddressTest, RoundTripsNamesAndBothIpVersions) {
  for (const char* text : {"office-pc:7400", "10.0.0.2:1", "[fd00::2]:65535"}) {
    EXPECT_EQ(FormatHostPort(ParseHostPort(text).value()), text);
  }
}

TEST(AddressTest, RejectsMalformedAddresses) {
  for (const char* text : {"", "host", ":80", "host:", "host:65536", "host:80x", "fd00::2:80"}) {
    EXPECT_FALSE(ParseHostPort(text)) << text;
  }
}

}  // namespace
}  // namespace seqsplit
