#include "cluster/zones/zone_setting.h"

#include <gtest/gtest.h>

#include <vector>

namespace seqsplit {
namespace {

using Values = std::vector<std::string>;

TEST(ZoneSettingTest, ParsesAChannelAndASite) {
  EXPECT_EQ(ParseZoneSetting(Values{"none"}).value(), NodeTopology());
  EXPECT_EQ(ParseZoneSetting(Values{"floor-2=1000", "wifi:east"}).value(),
            (NodeTopology{.channel = {"east"}, .site = {"floor-2", 1e9}}));
}

TEST(ZoneSettingTest, RejectsInvalidValues) {
  for (const Values& values : std::vector<Values>{{""},
                                                  {"wifi:"},
                                                  {"a="},
                                                  {"a=0"},
                                                  {"a=nan"},
                                                  {"a=1e99"},
                                                  {"a=1G"},
                                                  {"wlan:a"},
                                                  Values{"a", "b"},
                                                  Values{"none", "wifi:a"}})
    EXPECT_FALSE(ParseZoneSetting(values)) << values.front();
}

}  // namespace
}  // namespace seqsplit
