#include "search/passage_splitter.h"

#include <ranges>

#include "selection/sentence_splitter.h"

namespace seqsplit {
namespace {

constexpr size_t kMaxPassageBytes = 600;
// A passage of this size ends before a paragraph or a heading.
constexpr size_t kMinParagraphBytes = 250;

}  // namespace

std::vector<ByteRange> SplitIntoPassages(std::string_view text) {
  std::vector<ByteRange> passages;
  for (const auto page : std::views::split(text, '\f')) {
    size_t byte_count = 0;  // Of the last passage, without repeated white space.
    for (const Sentence& sentence : SplitIntoSentences({page.begin(), page.end()})) {
      const size_t begin = sentence.source.data() - text.data();
      if (byte_count == 0 || byte_count + sentence.text.size() > kMaxPassageBytes ||
          (byte_count >= kMinParagraphBytes && sentence.boundary >= Boundary::kParagraph)) {
        passages.push_back({.begin = begin});
        byte_count = 0;
      }
      passages.back().end = begin + sentence.source.size();
      byte_count += sentence.text.size() + 1;
    }
  }
  return passages;
}

}  // namespace seqsplit
