#include "engine/token_tree.h"

#include <gtest/gtest.h>

#include "engine/plan_runner.h"
#include "engine/sampling.h"
#include "engine/test_support.h"

namespace seqsplit {
namespace {

// Returns the logits hash of each row.
std::vector<uint64_t> RunPass(Runtime& runtime, PassSequence sequence) {
  std::vector<uint64_t> hashes(sequence.tokens.size());
  sequence.first_logit_position = sequence.first_position;
  const auto store_hash = [&](int, int position, std::span<const float> logits) {
    hashes[position - sequence.first_position] = HashLogits(logits);
  };
  ForwardPass pass(runtime, {&sequence, 1}, {.on_logits = store_hash});
  while (pass.Resume().value() != Progress::kDone) {
  }
  return hashes;
}

// Each step grows a random tree in two passes, and commits the path of its last node.
void ExpectSequentialLogits(const Model& model) {
  constexpr int kPassRowCount = 7;
  Runtime runtime(model, 2);
  std::vector<TokenId> tokens = BuildRandomTokens(2 * kBlockTokenCount - 12, 1);
  const Plan plan = BuildPlan({static_cast<int>(tokens.size())}, {}, model);
  KvCache cache(runtime, plan, 0);
  RunPass(runtime, {.cache = &cache, .tokens = tokens});
  TokenTree tree(runtime, cache);
  PlanRunner reference(runtime);
  std::mt19937 random(1);
  while (tokens.size() < 2 * kBlockTokenCount + 8) {
    tree.Reset(std::ssize(tokens));
    std::vector<std::vector<TokenId>> sequences;  // By node index.
    for (const int first_index : {0, kPassRowCount}) {
      for (int index = first_index; index < first_index + kPassRowCount; ++index) {
        const int parent_index = index == 0 ? -1 : index - 1 - random() % std::min(index, 4);
        sequences.push_back(index == 0 ? tokens : sequences[parent_index]);
        sequences.back().push_back(random() % 256);
        tree.AddNode(parent_index, sequences.back().back());
      }
      const auto hashes = RunPass(runtime, {.cache = &cache,
                                            .first_position = tree.GetRootPosition() + first_index,
                                            .tokens = tree.GetTokens().subspan(first_index),
                                            .tree = &tree});
      for (int row = 0; row < kPassRowCount; ++row) {
        const std::vector<TokenId>& sequence = sequences[first_index + row];
        uint64_t expected_hash = 0;
        ASSERT_TRUE(reference.RunTokens(
            plan, sequence, std::ssize(sequence) - 1,
            [&](int, std::span<const float> logits) { expected_hash = HashLogits(logits); }));
        ASSERT_EQ(hashes[row], expected_hash) << "node " << first_index + row;
      }
    }
    ASSERT_TRUE(tree.HasBranches());
    tree.CommitPath(tree.GetNodeCount() - 1);
    tokens = sequences.back();
  }
}

TEST(TokenTreeTest, EveryNodeHasTheLogitsOfSequentialDecoding) {
  for (const char* name :
       {"random:tiny", "random:tiny,layers=3,head_size=128,bias=1,qk_norm=1",
        "random:tiny,experts=4,active_experts=2", "random:tiny,window=70", "random:tiny-gemma"}) {
    SCOPED_TRACE(name);
    ExpectSequentialLogits(GetTestModel(name));
  }
}

}  // namespace
}  // namespace seqsplit
