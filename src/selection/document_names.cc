#include "selection/document_names.h"

#include <algorithm>
#include <boost/algorithm/string/case_conv.hpp>

#include "selection/text_pattern.h"

namespace seqsplit {
namespace {

constexpr size_t kMaxSentenceByteCount = 400;

std::set<std::string> ListLowerCaseWords(std::string_view text) {
  static const TextPattern kWord(R"([A-Za-z\x80-\xFF]{4,})");
  std::set<std::string> words;
  for (const TextPattern::Match& word : kWord.FindAllMatches(text)) {
    words.insert(boost::to_lower_copy(std::string(word[0])));
  }
  return words;
}

}  // namespace

DocumentNames::DocumentNames(std::span<const std::string_view> documents) {
  static const TextPattern kName(R"(^(?:Document|File)(?: \d+)?: (.{1,255}?)(?:\.\w{2,5})?\r?\n)");
  std::multiset<std::string> all_words;
  for (const std::string_view document : documents) {
    const auto name = kName.FindFirstMatch(document);
    name_words_.push_back(ListLowerCaseWords(name ? (*name)[1] : ""));
    all_words.insert(name_words_.back().begin(), name_words_.back().end());
  }
  for (std::set<std::string>& words : name_words_) {
    std::erase_if(words, [&](const std::string& word) { return all_words.count(word) > 1; });
  }
}

std::optional<size_t> DocumentNames::FindStatedDocument(std::string_view answer,
                                                        std::string_view citation) const {
  static const TextPattern kSource(
      R"(^(?:\(\w+\))*\** (?:of|in) (?:the )?([^\s,;:]++(?: [A-Z]\w*+)*))");
  const auto source = kSource.FindFirstMatch({citation.end(), answer.end()});
  return source ? FindOnlyDocument((*source)[1]) : std::nullopt;
}

std::optional<size_t> DocumentNames::FindMentionedDocument(std::string_view answer,
                                                           std::string_view citation) const {
  static const TextPattern kSentenceEnd(R"([.!?]["”)]? |\n)");
  const size_t offset = citation.begin() - answer.begin();
  const size_t byte_count = std::min(offset, kMaxSentenceByteCount);
  std::string_view before = answer.substr(offset - byte_count, byte_count);
  if (const auto ends = kSentenceEnd.FindAllMatches(before); !ends.empty()) {
    before = {ends.back()[0].end(), before.end()};
  }
  std::string_view after = answer.substr(offset + citation.size(), kMaxSentenceByteCount);
  if (const auto end = kSentenceEnd.FindFirstMatch(after))
    after = {after.begin(), (*end)[0].begin()};
  return FindOnlyDocument(std::string(before).append(" ").append(after));
}

std::optional<size_t> DocumentNames::FindOnlyDocument(std::string_view text) const {
  const std::set<std::string> words = ListLowerCaseWords(text);
  std::optional<size_t> result;
  for (size_t index = 0; index < name_words_.size(); ++index) {
    if (std::ranges::find_first_of(name_words_[index], words) == name_words_[index].end()) continue;
    if (result) return std::nullopt;
    result = index;
  }
  return result;
}

}  // namespace seqsplit
