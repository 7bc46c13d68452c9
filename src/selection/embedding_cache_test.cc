#include "selection/embedding_cache.h"

#include <gmock/gmock.h>

namespace seqsplit {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;

// Returns the texts that were not cached.
std::vector<std::string> RequestTexts(
    EmbeddingCache& cache, const std::vector<std::string>& texts,
    const std::function<void()>& on_embedding = [] {}) {
  std::vector<std::string> missing_texts;
  cache.GetEmbeddings("ann", texts, [&](std::span<const std::string> new_texts) {
    on_embedding();
    missing_texts.assign(new_texts.begin(), new_texts.end());
    return PassageEmbeddings(new_texts.size(), std::make_shared<PassageEmbedding>());
  });
  return missing_texts;
}

TEST(EmbeddingCacheTest, EmbedsEachTextOnceAndEvictsLeastRecentlyUsed) {
  EmbeddingCache cache(2 * MeasureEmbedding({}));
  EXPECT_THAT(RequestTexts(cache, {"a", "b", "a"}), ElementsAre("a", "b"));
  EXPECT_THAT(RequestTexts(cache, {"a", "c"}), ElementsAre("c"));
  EXPECT_THAT(RequestTexts(cache, {"a", "b", "c"}), ElementsAre("b"));
  EXPECT_EQ(cache.GetByteCount(), 2 * MeasureEmbedding({}));
}

TEST(EmbeddingCacheTest, ErasureDuringEmbeddingAffectsOnlyItsScope) {
  EmbeddingCache cache(1 << 20);
  RequestTexts(cache, {"a"}, [&] { cache.EraseScope("ann"); });
  EXPECT_EQ(cache.GetByteCount(), 0);
  RequestTexts(cache, {"a"}, [&] { cache.EraseScope("bob"); });
  EXPECT_THAT(RequestTexts(cache, {"a"}), IsEmpty());
}

}  // namespace
}  // namespace seqsplit
