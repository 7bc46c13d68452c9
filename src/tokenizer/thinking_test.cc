#include "tokenizer/thinking.h"

#include <gtest/gtest.h>

namespace seqsplit {
namespace {

void ExpectSplit(const std::optional<ThinkingMarkers>& markers, std::string_view text,
                 const SplitText& expected) {
  for (size_t chunk_size = 1; chunk_size <= text.size(); ++chunk_size) {
    ThinkingSplitter splitter(markers);
    SplitText total;
    for (size_t offset = 0; offset < text.size(); offset += chunk_size) {
      const bool is_last = offset + chunk_size >= text.size();
      const SplitText part = splitter.AppendText(text.substr(offset, chunk_size), is_last);
      total.thinking += part.thinking;
      total.answer += splitter.TrimAnswerEnd(part.answer, is_last);
    }
    EXPECT_EQ(total.thinking, expected.thinking) << text << " in chunks of " << chunk_size;
    EXPECT_EQ(total.answer, expected.answer) << text << " in chunks of " << chunk_size;
  }
}

TEST(ThinkingSplitterTest, SplitsAlikeAtEveryTokenBoundary) {
  const auto qwen = FindThinkingMarkers("<think>");
  ExpectSplit(qwen, "<think>\na </th b\n</think>\n\nYes. \n", {"a </th b", "Yes. \n"});
  ExpectSplit(qwen, "<think>cut </thi", {"cut </thi", ""});
  ExpectSplit(qwen, "<table> <think>a</think>", {"", "<table> <think>a</think>"});
  ExpectSplit(qwen, "<thi", {"", "<thi"});
  ExpectSplit(ThinkingMarkers{"", "</think>"}, "opened</think>Yes", {"opened", "Yes"});
  ExpectSplit(std::nullopt, " <think>a</think>b", {"", " <think>a</think>b"});
  const auto granite = FindThinkingMarkers("<think></think> <response></response>");
  ExpectSplit(granite, "<think>a</think><response>b <c></response>", {"a", "b <c>"});
  ExpectSplit(granite, "<think>a</think>b", {"a", "b"});
}

TEST(ThinkingSplitterTest, RemovesTheEndMarkerOnlyAtTheEndOfTheAnswer) {
  const auto granite = FindThinkingMarkers("<think></think> <response></response>");
  ExpectSplit(granite, "<response>\"a </response>\"\n</response>\n", {"", "\"a </response>\""});
  ExpectSplit(granite, "<response>a</response> </response>", {"", "a</response>"});
  ExpectSplit(granite, "<response>a </response> </resp", {"", "a </response> </resp"});
}

TEST(ThinkingSplitterTest, AcceptsAControlTokenOnlyWhereItIsAMarker) {
  ThinkingSplitter splitter(FindThinkingMarkers("<channel|>"));
  EXPECT_TRUE(splitter.IsMarkerToken("<|channel>"));
  EXPECT_FALSE(splitter.IsMarkerToken("<channel|>"));
  EXPECT_EQ(splitter.AppendText("<|channel>thought\na", false).thinking, "a");
  EXPECT_TRUE(splitter.IsMarkerToken("<channel|>"));
  EXPECT_EQ(splitter.AppendText("<channel|>b", false).answer, "b");
  EXPECT_FALSE(splitter.IsMarkerToken("<channel|>"));
}

}  // namespace
}  // namespace seqsplit
