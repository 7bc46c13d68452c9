#include "engine/feed_forward.h"

#include <gmock/gmock.h>

#include <array>
#include <cmath>

namespace seqsplit {
namespace {

TEST(FeedForwardTest, SelectsTheLowerIndexAmongEqualLogits) {
  std::array<float, 5> logits = {-3, 100, 100, 100 + std::log(2.0F), 100};
  std::array<int, 3> experts{};
  std::array<float, 3> weights{};
  SelectExperts(logits, experts, weights);
  EXPECT_THAT(experts, testing::ElementsAre(3, 1, 2));
  EXPECT_THAT(weights, testing::Pointwise(testing::FloatNear(1e-4F), {0.5F, 0.25F, 0.25F}));
}

}  // namespace
}  // namespace seqsplit
