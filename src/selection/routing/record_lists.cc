#include "selection/routing/record_lists.h"

#include <algorithm>
#include <set>

#include "selection/text_pattern.h"

namespace seqsplit {
namespace {

// Repetition grows with length, so it is measured in windows of one size.
constexpr size_t kWindowByteCount = 4000;
constexpr size_t kMaxWindowCount = 8;
constexpr size_t kMaxIdentifierOccurrenceCount = 3;

// Most pairs of consecutive words in records repeat an earlier pair. All numbers count as one word.
bool IsRepetitive(std::string_view window) {
  static const TextPattern kWordOrNumber(R"(([A-Za-z]+)|\d[\d.,:/-]*)");
  const std::vector<TextPattern::Match> words = kWordOrNumber.FindAllMatches(window);
  std::set<std::pair<std::string_view, std::string_view>> distinct_pairs;
  for (size_t index = 1; index < words.size(); ++index)
    distinct_pairs.emplace(words[index - 1][1], words[index][1]);
  return 2 * distinct_pairs.size() < words.size();
}

bool IsRecordList(std::string_view document) {
  const size_t window_count =
      std::clamp<size_t>(document.size() / kWindowByteCount, 1, kMaxWindowCount);
  size_t repetitive_count = 0;
  for (size_t index = 0; index < window_count; ++index) {
    if (IsRepetitive(document.substr(index * document.size() / window_count, kWindowByteCount)))
      ++repetitive_count;
  }
  return 2 * repetitive_count > window_count;
}

bool HasRecordIdentifier(std::string_view document, std::string_view request) {
  static const TextPattern kIdentifier(R"(\b[\w:-]*\d\d[\w:-]*\b)");
  return std::ranges::any_of(kIdentifier.FindAllMatches(request), [&](const auto& identifier) {
    size_t count = 0;
    for (size_t offset = document.find(identifier[0]); offset != std::string_view::npos;
         offset = document.find(identifier[0], offset + 1)) {
      if (++count > kMaxIdentifierOccurrenceCount) return false;
    }
    return count > 0;
  });
}

}  // namespace

bool MayNeedEveryRecord(std::string_view document, std::string_view request) {
  return IsRecordList(document) && !HasRecordIdentifier(document, request);
}

}  // namespace seqsplit
