#include "cluster/sampling_agreement.h"

#include <gtest/gtest.h>

namespace seqsplit {
namespace {

TEST(SamplingAgreementTest, GrammarHasTheLowestNumberRuleVersionOfTheNodes) {
  ClusterView view;
  view.nodes["a"] = {.can_compute = true, .number_rule_version = 1};
  view.nodes["b"] = {};  // It has sent no report.
  wire::SamplingSettings sampling;
  LimitNumberRuleVersion(view, sampling);
  EXPECT_FALSE(sampling.has_grammar());
  sampling.mutable_grammar()->set_number_rule_version(1);
  LimitNumberRuleVersion(view, sampling);
  EXPECT_EQ(sampling.grammar().number_rule_version(), 1);
  view.nodes["b"].can_compute = true;
  LimitNumberRuleVersion(view, sampling);
  EXPECT_EQ(sampling.grammar().number_rule_version(), 0);
}

}  // namespace
}  // namespace seqsplit
