#include "link_relay/frame_loss.h"

#include <gmock/gmock.h>

#include <set>

#include "base/bytes.h"

namespace seqsplit {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;

// Builds a TCP offload frame from hexadecimal fields (RFC 791, RFC 9293). The segment size is 2.
std::string BuildFrame(const std::string& total_length, const std::string& ip_checksum,
                       const std::string& sequence_number, const std::string& flags,
                       const std::string& pseudo_header_sum, const std::string& payload) {
  const std::string virtio_header = "01013600020022001000";
  const std::string ethernet_header = "0200000000010200000000020800";
  const std::string ip_header =
      "4500" + total_length + "000040004006" + ip_checksum + "0a4d00010a4d0002";
  const std::string tcp_header =
      "00010002" + sequence_number + "0000000050" + flags + "ffff" + pseudo_header_sum + "0000";
  return DecodeHex(virtio_header + ethernet_header + ip_header + tcp_header).value() + payload;
}

std::string BuildWholeFrame() {
  return BuildFrame("002f", "262d", "fffffffe", "19", "14be", "aabbccd");
}

std::vector<std::string> DropPackets(const std::string& frame, const std::set<int>& lost_indices) {
  int index = 0;
  return ApplyLoss(frame, [&] { return lost_indices.contains(index++); });
}

TEST(FrameLossTest, KeepsOrDropsWholeFrame) {
  EXPECT_THAT(DropPackets(BuildWholeFrame(), {}), ElementsAre(BuildWholeFrame()));
  EXPECT_THAT(DropPackets(BuildWholeFrame(), {0, 1, 2, 3}), IsEmpty());
  const std::string ordinary_frame(100, '\0');
  EXPECT_THAT(DropPackets(ordinary_frame, {1}), ElementsAre(ordinary_frame));
  EXPECT_THAT(DropPackets(ordinary_frame, {0}), IsEmpty());
}

TEST(FrameLossTest, SplitsOffloadFrameAroundLostSegment) {
  EXPECT_THAT(DropPackets(BuildWholeFrame(), {1}),
              ElementsAre(BuildFrame("002a", "2632", "fffffffe", "10", "14b9", "aa"),
                          BuildFrame("002b", "2631", "00000002", "19", "14ba", "ccd")));
  EXPECT_THAT(DropPackets(BuildWholeFrame(), {0, 3}),
              ElementsAre(BuildFrame("002c", "2630", "00000000", "10", "14bb", "bbcc")));
}

}  // namespace
}  // namespace seqsplit
