#include "api/answers/vocabulary_archive.h"

#include <gtest/gtest.h>
#include <sys/stat.h>
#include <unistd.h>

#include <fstream>
#include <future>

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

TEST(VocabularyArchiveTest, HungReadTimesOutAndDoesNotBlockTheCurrentVocabulary) {
  const std::filesystem::path directory =
      fmt::format("{}hung_vocabularies_{}", testing::TempDir(), getpid());
  std::filesystem::create_directory(directory);
  ASSERT_EQ(mkfifo((directory / "earlier.json").c_str(), 0600), 0);
  VocabularyArchive archive(directory, Tokenizer::CreateByteTokenizer());
  const auto find_decoder = [&](const std::string& id) {
    return std::async(std::launch::async, [&archive, id] { return archive.FindDecoder(id); });
  };
  auto earlier = find_decoder("earlier");
  // This returns once the read has begun, which ends when the pipe is closed.
  std::ofstream pipe(directory / "earlier.json");
  auto current = find_decoder(archive.GetCurrentId());
  EXPECT_EQ(current.wait_for(std::chrono::seconds(20)), std::future_status::ready);
  EXPECT_EQ(earlier.wait_for(std::chrono::seconds(20)), std::future_status::ready);
  std::filesystem::remove_all(directory);
  pipe.close();
  EXPECT_EQ(earlier.get().error().status, 503);
}

}  // namespace
}  // namespace seqsplit
