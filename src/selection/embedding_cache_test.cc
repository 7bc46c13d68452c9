#include "selection/embedding_cache.h"

#include <gmock/gmock.h>

#include <future>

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

TEST(EmbeddingCacheTest, ShortDocumentPassesLongOneThatIsBeingEmbedded) {
  EmbeddingCache cache(1 << 30);
  std::vector<std::string> long_texts(6400);
  for (size_t index = 0; index < long_texts.size(); ++index)
    long_texts[index] = std::to_string(index);
  std::future<void> short_call;
  bool has_passed = false;
  RequestTexts(cache, long_texts, [&] {
    if (!short_call.valid())
      short_call = std::async(std::launch::async, [&] { RequestTexts(cache, {"a"}); });
    has_passed |= short_call.wait_for(std::chrono::milliseconds(100)) == std::future_status::ready;
  });
  EXPECT_TRUE(has_passed);
}

}  // namespace
}  // namespace seqsplit
