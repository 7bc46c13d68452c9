#include "api/vocabulary_archive.h"

#include <gtest/gtest.h>
#include <unistd.h>

#include "base/file.h"

namespace seqsplit {
namespace {

TEST(VocabularyArchiveTest, DecodesAnEarlierVocabularyOrRefuses) {
  const std::filesystem::path directory =
      fmt::format("{}vocabularies_{}", testing::TempDir(), getpid());
  const VocabularyArchive earlier(directory, Tokenizer::CreateByteTokenizer());
  ASSERT_TRUE(earlier.SaveCurrentVocabulary());
  TokenizerData swapped = BuildByteTokenizerData();
  std::swap(swapped.vocabulary['a'], swapped.vocabulary['b']);
  const Tokenizer current = Tokenizer::Create(swapped).value();

  VocabularyArchive archive(directory, current);
  const std::vector<TokenId> tokens = {'a', 0xC3, 0xA9, 257};
  const Tokenizer decoder = archive.FindDecoder(earlier.GetCurrentId()).value();
  EXPECT_EQ(decoder.DecodeTokens(tokens), "aé<|im_end|>");
  EXPECT_TRUE(decoder.IsControlToken(256) && decoder.IsEndOfSequence(257));
  EXPECT_EQ(archive.FindDecoder(archive.GetCurrentId())->DecodeTokens(tokens), "bé<|im_end|>");

  ASSERT_TRUE(WriteFileAtomically(directory / (earlier.GetCurrentId() + ".json"), "{}"));
  EXPECT_EQ(VocabularyArchive(directory, current).FindDecoder(earlier.GetCurrentId()).error().code,
            "vocabulary_missing");
  std::filesystem::remove_all(directory);
}

}  // namespace
}  // namespace seqsplit
