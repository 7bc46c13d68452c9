#include "selection/document_names.h"

#include <algorithm>
#include <array>
#include <boost/algorithm/string/case_conv.hpp>
#include <numeric>

#include "selection/section_labels.h"
#include "selection/text_pattern.h"

namespace seqsplit {
namespace {

constexpr size_t kMaxSentenceByteCount = 400;
constexpr size_t kMaxPrecedingByteCount = 80;
// A shorter word of a name also occurs in sentences that do not mean the document.
constexpr size_t kMinMentionByteCount = 4;

std::set<std::string> ListLowerCaseWords(std::string_view text) {
  static const TextPattern kWord(R"((?i)(?:[a-z]|[\xC3-\xE1\xE3-\xF4][\x80-\xBF]+)+|[1-9]\d*)");
  std::set<std::string> words;
  for (const TextPattern::Match& word : kWord.FindAllMatches(text)) {
    words.insert(boost::to_lower_copy(std::string(word[0])));
  }
  return words;
}

// Such a word tells two names apart, but names no document by itself.
bool IsAuxiliaryWord(const std::string& word) {
  static const TextPattern kWord(R"(^(?:\d+|[a-z]{1,2}|the|and|for)$)");
  return kWord.OccursIn(word);
}

// The name of such a document usually includes that of the contract, which it is not.
bool NamesAmendment(std::string_view text) {
  static const TextPattern kWord(
      R"((?i)(?<![a-z])(?:amendment|addendum|rider|supplement|variation|side.letter)(?![a-z]))");
  return kWord.OccursIn(text);
}

// Returns 2 for "Second Amendment" and "amendment-2", and 0 if `text` numbers no amendment.
int ParseAmendmentNumber(std::string_view text) {
  static const TextPattern kNumber(
      R"((?i)(?|(?<![a-z])(first|second|third|fourth|fifth|sixth|seventh|eighth|ninth)[ _-]amendment)"
      R"(|amendment[ _-]?(?:no\.? ?|#)?([1-9])(?![\w-]|\.\d)))");
  constexpr std::array kOrdinals = {"first", "second",  "third",  "fourth", "fifth",
                                    "sixth", "seventh", "eighth", "ninth"};
  const auto match = kNumber.FindFirstMatch(text);
  if (!match) return 0;
  const std::string number = boost::to_lower_copy(std::string((*match)[1]));
  if (number.size() == 1) return number[0] - '0';
  return static_cast<int>(std::ranges::find(kOrdinals, number) - kOrdinals.begin()) + 1;
}

// Returns the capitalised name at the end of `before`, as in "Under the Lease, " and "the Lease's
// ".
std::string_view FindPrecedingName(std::string_view before) {
  static const TextPattern kName(
      R"(\b([A-Z]\w*+(?:(?: to the | No\. | )[A-Z\d]\w*+){0,5}?)\**(?:'s|’s|,)? \**\z)");
  const size_t byte_count = std::min(before.size(), kMaxPrecedingByteCount);
  const auto match = kName.FindFirstMatch(before.substr(before.size() - byte_count));
  return match ? (*match)[1] : std::string_view();
}

}  // namespace

DocumentNames::DocumentNames(std::span<const std::string_view> documents) {
  static const TextPattern kOpening(
      R"(^(?:(?:Document|File)(?: \d+)?: (.{1,255}?)(?:\.\w{2,5})?\r?\n)?\s*(?:(.{1,80})\n)?)");
  for (const std::string_view document : documents) {
    const auto opening = kOpening.FindFirstMatch(document).value_or(TextPattern::Match());
    const int title_number = ParseAmendmentNumber(opening[2]);
    names_.push_back({ListLowerCaseWords(opening[1]), NamesAmendment(opening[0]),
                      title_number > 0 ? title_number : ParseAmendmentNumber(opening[1])});
    all_words_.insert(names_.back().words.begin(), names_.back().words.end());
  }
}

// `rest` follows a citation. After its first word, a name has capitalised words, numbers and words
// of the documents' names.
std::string_view DocumentNames::FindStatedName(std::string_view rest) const {
  static const TextPattern kSource(
      R"(^(?: ?\([^()\n]{1,60}\)|(?:,? (?:and|or|to|through|&) |, )\d[\d.]*+)*["”*]*)"
      R"((?:,? of| in) (?:the )?([^\s,;:]++))");
  static const TextPattern kNextWord(R"(^ (?:No\. )?(\w[^\s,;:]*+))");
  const auto source = kSource.FindFirstMatch(rest.substr(0, kMaxSentenceByteCount));
  if (!source) return {};
  std::string_view name = (*source)[1];
  while (!name.ends_with('.') && name.size() < kMaxSentenceByteCount) {
    const auto next = kNextWord.FindFirstMatch({name.end(), rest.end()});
    if (!next) break;
    const std::string_view word = (*next)[1];
    const bool is_known =
        std::ranges::any_of(ListLowerCaseWords(word), [&](const std::string& part) {
          return all_words_.contains(part) && !IsAuxiliaryWord(part);
        });
    if (word.front() >= 'a' && !is_known && !NamesAmendment(word)) break;
    name = {name.begin(), word.end()};
  }
  return name;
}

StatedDocuments DocumentNames::FindStatedDocuments(std::string_view answer,
                                                   std::string_view citation) const {
  static const TextPattern kContract(R"(\b(?:Lease|Agreement|Contract|[Oo]riginal)\b)");
  static const TextPattern kAmendedContract(R"(^\**(?:Lease\W*$|[Oo]riginal\b))");
  std::string_view name = FindStatedName({citation.end(), answer.end()});
  const bool follows_citation = !name.empty();
  if (!follows_citation && !ListSectionReferences(citation).empty())
    name = FindPrecedingName({answer.begin(), citation.begin()});
  std::set<std::string> words = ListLowerCaseWords(name);
  std::erase_if(words, [&](const std::string& word) { return !all_words_.contains(word); });
  if (std::ranges::all_of(words, IsAuxiliaryWord)) words.clear();

  StatedDocuments stated{.indices = std::vector<size_t>(names_.size())};
  std::iota(stated.indices.begin(), stated.indices.end(), 0);
  // Returns false, and keeps all indices, if `predicate` holds for none.
  const auto filter_indices = [&](const auto& predicate) {
    const auto is_rejected = [&](size_t index) { return !predicate(names_[index]); };
    if (std::ranges::all_of(stated.indices, is_rejected)) return false;
    std::erase_if(stated.indices, is_rejected);
    return true;
  };
  const bool is_amendment = NamesAmendment(name);
  if (words.empty() && !is_amendment && !kContract.OccursIn(name)) return stated;
  const int number = ParseAmendmentNumber(name);
  const bool is_absent =
      number > 0
          ? std::ranges::any_of(names_, &Name::amendment_number) &&
                !filter_indices(
                    [&](const Name& other) { return other.amendment_number == number; }) &&
                !filter_indices([](const Name& other) {
                  return other.is_amendment && other.amendment_number == 0;
                })
          : kAmendedContract.OccursIn(name) && std::ranges::all_of(names_, &Name::is_amendment);
  if (is_absent && follows_citation)
    return {.indices = {}, .phrase = {citation.begin(), name.end()}};
  const auto has_words = [&](const Name& other) {
    return std::ranges::includes(other.words, words);
  };
  stated.matches_names = !words.empty() && filter_indices([&](const Name& other) {
    return other.words == words && (other.is_amendment || !is_amendment);
  });
  if (stated.matches_names) return stated;
  filter_indices([&](const Name& other) { return other.is_amendment == is_amendment; });
  stated.matches_names = !words.empty() && filter_indices(has_words);
  return stated;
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
  const auto is_mentioned = [&](const std::string& word) {
    return word.size() >= kMinMentionByteCount && all_words_.count(word) == 1 &&
           words.contains(word);
  };
  for (size_t index = 0; index < names_.size(); ++index) {
    if (std::ranges::none_of(names_[index].words, is_mentioned)) continue;
    if (result) return std::nullopt;
    result = index;
  }
  return result;
}

}  // namespace seqsplit
