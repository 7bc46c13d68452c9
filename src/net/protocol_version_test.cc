#include "net/protocol_version.h"

#include <gmock/gmock.h>

namespace seqsplit {
namespace {

using testing::HasSubstr;

TEST(ProtocolVersionTest, NodeThatLearnsOfALaterVersionDoesNotOfferIt) {
  const uint32_t max_version = BuildProtocolOffer(0).max_version;
  const ProtocolOffer offer = BuildProtocolOffer(max_version + 1);
  EXPECT_EQ(offer.min_version, max_version);
  EXPECT_EQ(offer.max_version, max_version);
}

TEST(ProtocolVersionTest, BothNodesNameTheOneToUpgradeUnlessTheirRangesOverlap) {
  const ProtocolOffer old_offer{7, 8, "1.0"};
  const ProtocolOffer new_offer{9, 10, "3.0"};
  EXPECT_EQ(DescribeProtocolMismatch("old", old_offer, "next", {8, 9, "2.0"}), "");
  const std::string message = DescribeProtocolMismatch("old", old_offer, "new", new_offer);
  EXPECT_THAT(message, HasSubstr("upgrade old to seqsplit 3.0"));
  EXPECT_EQ(DescribeProtocolMismatch("new", new_offer, "old", old_offer), message);
}

}  // namespace
}  // namespace seqsplit
