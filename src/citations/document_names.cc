#include "citations/document_names.h"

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
constexpr size_t kMaxOpeningByteCount = 1500;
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

DocumentNames::DocumentNames(std::span<const std::string_view> documents, std::string_view answer,
                             std::span<const std::string_view> quotations)
    : answer_(answer), mentions_(answer, quotations), texts_(documents.begin(), documents.end()) {
  static const TextPattern kOpening(
      R"(^(?:(?:Document|File)(?: \d+)?: ((.{1,255}?)(?:\.\w{2,5})?)\r?\n)?\s*(?:(.{1,80})\n)?)");
  static const TextPattern kSelfReference(R"(\b(?:[Tt]his|THIS)((?:\s[A-Z][\w-]*+){1,5}))");
  for (const std::string_view document : documents) {
    const auto opening = kOpening.FindFirstMatch(document).value_or(TextPattern::Match());
    const int title_number = ParseAmendmentNumber(opening[3]);
    names_.push_back({ListLowerCaseWords(opening[2]), ListLowerCaseWords(opening[3]),
                      NamesAmendment(opening[0]),
                      title_number > 0 ? title_number : ParseAmendmentNumber(opening[2])});
    file_names_.emplace_back(opening[1]);
    all_words_.insert(names_.back().words.begin(), names_.back().words.end());
    self_description_words_.merge(ListLowerCaseWords(document.substr(0, kMaxOpeningByteCount)));
    for (const TextPattern::Match& reference : kSelfReference.FindAllMatches(document))
      self_description_words_.merge(ListLowerCaseWords(reference[1]));
  }
  for (size_t index = 0; index < documents.size(); ++index) AddEmbeddedAmendments(index);
}

// One file can hold a contract and its amendments. Each starts at its title, or at "This
// Amendment".
void DocumentNames::AddEmbeddedAmendments(size_t document_index) {
  // "Amendment" alone, or "Amendment and Waiver", is also the heading of a contract's clause. A
  // line with a tab or dots is one of a table of contents.
  static const TextPattern kStart(
      R"((?m)(?:^|\f)[ #*]*+(?=[A-Z])(?i:(?:(?:first|second|third|(?:four|fif|six|seven|eigh|nin)th) )"
      R"(|lease |contract )++amendment|amendment (?:no\.? ?\d|#?\d|to (?!this))|amended and restated)"
      R"(|(?:\w++ )?(?:addendum|rider|side letter|deed of variation)\b)[^\n\t.]{0,80}$)"
      R"(|\f[\s#*]*+(?i:amendment)\**$)"
      R"(|^.{0,200}?\b(?:[Tt]his|THIS) (?:[A-Z]\w++ ){0,2})"
      R"((?=[A-Z])(?i:amendment|addendum|rider|supplement|variation|side letter)\b(?: No\. \d)?)");
  const std::string_view document = texts_[document_index];
  Name current = names_[document_index];
  for (const TextPattern::Match& start : kStart.FindAllMatches(document)) {
    const int number = ParseAmendmentNumber(start[0]);
    if (current.is_amendment && (number == 0 || number == current.amendment_number)) continue;
    if (texts_.size() > file_names_.size() && texts_.back().end() == document.end())
      texts_.back() = {texts_.back().begin(), start[0].begin()};
    current = {.words = {}, .is_amendment = true, .amendment_number = number};
    names_.push_back(current);
    texts_.emplace_back(start[0].begin(), document.end());
  }
}

std::vector<size_t> DocumentNames::ListDocumentIndices() const {
  std::vector<size_t> indices(file_names_.size());
  std::iota(indices.begin(), indices.end(), 0);
  return indices;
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

std::optional<StatedDocuments> DocumentNames::ResolveName(std::string_view name) const {
  static const TextPattern kContract(R"(\b(?:[Ll]ease|Agreement|Contract|[Oo]riginal)\b)");
  static const TextPattern kAmendedContract(R"(^\**(?:Lease\W*$|[Oo]riginal\b))");
  // In lower case, "rider" and "supplement" have other meanings.
  static const TextPattern kDefiniteAmendment(
      R"(^(?!(?:an?|any|each|every|no|such|future)\b).*)"
      R"(\b(?:(?i:amendment|addendum)|Rider|Supplement|Side Letter)\b)");
  std::set<std::string> words = ListLowerCaseWords(name);
  std::erase_if(words, [&](const std::string& word) { return !all_words_.contains(word); });
  if (std::ranges::all_of(words, IsAuxiliaryWord)) words.clear();
  const bool is_amendment = NamesAmendment(name);
  if (words.empty() && !is_amendment && !kContract.OccursIn(name)) return std::nullopt;

  StatedDocuments stated{.indices = ListDocumentIndices()};
  for (size_t index = file_names_.size(); is_amendment && index < names_.size(); ++index)
    stated.indices.push_back(index);
  // Returns false, and keeps all indices, if `predicate` holds for none.
  const auto filter_indices = [&](const auto& predicate) {
    const auto is_rejected = [&](size_t index) { return !predicate(names_[index]); };
    if (std::ranges::all_of(stated.indices, is_rejected)) return false;
    std::erase_if(stated.indices, is_rejected);
    return true;
  };
  if (kDefiniteAmendment.OccursIn(name) && std::ranges::none_of(names_, &Name::is_amendment))
    return StatedDocuments();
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
  if (is_absent) {
    // An amendment can repeat the words of its contract, and of an earlier amendment.
    const auto is_later = [&](const Name& other) { return other.amendment_number > number; };
    return StatedDocuments{.indices = {},
                           .can_be_recited = number == 0 || std::ranges::any_of(names_, is_later)};
  }
  stated.matches_names = !words.empty() && filter_indices([&](const Name& other) {
    return other.words == words && (other.is_amendment || !is_amendment);
  });
  if (stated.matches_names) return stated;
  filter_indices([&](const Name& other) { return other.is_amendment == is_amendment; });
  stated.matches_names = !words.empty() && filter_indices([&](const Name& other) {
    return std::ranges::includes(other.words, words);
  });
  if (!stated.matches_names && ListLowerCaseWords(name).contains("lease") && !is_amendment)
    filter_indices([](const Name& other) { return other.title_words.contains("lease"); });
  return stated;
}

std::optional<std::vector<size_t>> DocumentNames::ResolveMention(
    const DocumentMention& mention) const {
  static const TextPattern kContract(R"(\b(?i:lease|original)\b|^\W*(?:Agreement|Contract)\W*$)");
  static const TextPattern kGenericName(R"((?i)^\W*(?:agreement|contract|document|file)\W*$)");
  std::vector<size_t> indices = ListDocumentIndices();
  if (std::ranges::find(file_names_, mention.name) != file_names_.end()) {
    std::erase_if(indices, [&](size_t index) { return file_names_[index] != mention.name; });
    return indices;
  }
  if (NamesAmendment(mention.name) || kContract.OccursIn(mention.name)) {
    const std::optional<StatedDocuments> stated = ResolveName(mention.name);
    // Without a determiner, "Amendment:" can be the label of a contract's clause.
    if (!stated || (stated->indices.empty() && (stated->can_be_recited || !mention.has_determiner)))
      return std::nullopt;
    return stated->indices;
  }
  // "The pet policy" is not insurance-policy.pdf, so a document must have every word.
  const std::set<std::string> words = ListLowerCaseWords(mention.name);
  std::erase_if(indices, [&](size_t index) {
    const Name& name = names_[index];
    if (kGenericName.OccursIn(mention.name)) return name.words != words;
    return !std::ranges::all_of(words, [&](const std::string& word) {
      return name.words.contains(word) || name.title_words.contains(word);
    });
  });
  if (indices.empty()) return std::nullopt;
  const auto is_amendment = [&](size_t index) { return names_[index].is_amendment; };
  if (!std::ranges::all_of(indices, is_amendment)) std::erase_if(indices, is_amendment);
  return indices;
}

// Returns true for "Guaranty" or "Purchase Agreement" if no document describes itself with such a
// word. An acronym or "Lease" can denote a document with any title.
bool DocumentNames::IsUnknownDocument(std::string_view name) const {
  static const TextPattern kSpecificWord(
      R"(\b(?!Agreement|Contract|Lease|Original|Amended|Main)[A-Z][a-z]{2,}\b)");
  const std::vector<TextPattern::Match> words = kSpecificWord.FindAllMatches(name);
  return EndsWithDocumentNoun(name) && !NamesAmendment(name) && !words.empty() &&
         std::ranges::none_of(words, [&](const TextPattern::Match& word) {
           return self_description_words_.contains(boost::to_lower_copy(std::string(word[0])));
         });
}

// Returns the documents that the narrowest context with a source mentions. An amendment's amount is
// not in its object, as in "the amendment changes the lease by setting a rent of $4,500".
std::optional<StatedDocuments> DocumentNames::FindSourceDocuments(std::string_view citation,
                                                                  CitationKind kind) const {
  const auto is_amendment = [&](size_t index) { return names_[index].is_amendment; };
  std::set<size_t> indices;
  for (const std::string_view context :
       mentions_.ListContexts(citation.begin() - answer_.begin())) {
    std::set<size_t> object_indices;
    bool has_source = false;
    bool has_absent_document = false;
    for (const DocumentMention& mention : ListDocumentMentions(context, file_names_)) {
      const std::optional<std::vector<size_t>> resolved = ResolveMention(mention);
      if (!resolved) continue;
      has_source = has_source || mention.is_source;
      has_absent_document = has_absent_document || resolved->empty();
      const bool is_object =
          !mention.is_source && !mention.is_additional_source && !NamesAmendment(mention.name);
      (is_object ? object_indices : indices).insert(resolved->begin(), resolved->end());
    }
    if (!has_source || kind != CitationKind::kAmount || !std::ranges::all_of(indices, is_amendment))
      indices.merge(object_indices);
    if (!has_source) continue;
    const bool requires_each = AttributesToEachDocument(context);
    if (requires_each && has_absent_document) return StatedDocuments();
    return StatedDocuments{{indices.begin(), indices.end()}, requires_each};
  }
  return std::nullopt;
}

StatedDocuments DocumentNames::FindStatedDocuments(std::string_view citation,
                                                   CitationKind kind) const {
  const bool is_section = kind == CitationKind::kSection;
  static const TextPattern kProperName(R"(^\**[A-Z])");
  if (const std::string_view name = FindStatedName({citation.end(), answer_.end()});
      !name.empty()) {
    std::optional<StatedDocuments> stated =
        is_section && IsUnknownDocument(name) ? StatedDocuments() : ResolveName(name);
    if (stated) {
      stated->phrase = {citation.begin(), name.end()};
      if (!stated->matches_names && !stated->indices.empty())
        stated->indices = ResolveMention({.name = name}).value_or(stated->indices);
      return *stated;
    }
    if (is_section && kProperName.OccursIn(name)) {
      return {ResolveMention({.name = name}).value_or(ListDocumentIndices())};
    }
  } else if (!ListSectionReferences(citation).empty()) {
    const std::string_view preceding = FindPrecedingName({answer_.begin(), citation.begin()});
    std::optional<StatedDocuments> stated = ResolveName(preceding);
    if (stated && (!stated->indices.empty() || stated->can_be_recited)) {
      stated->phrase = std::string(citation).append(" of the ").append(preceding);
      return *stated;
    }
  }
  const std::optional<StatedDocuments> sources = FindSourceDocuments(citation, kind);
  if (!sources) return {ListDocumentIndices()};
  // A term that an amendment replaces, or a section that it leaves, is in the amended document.
  // That document cannot confirm that an amount or a wording is unchanged.
  const size_t offset = citation.begin() - answer_.begin();
  const auto is_amendment = [&](size_t index) { return names_[index].is_amendment; };
  if (sources->indices.empty() || !std::ranges::all_of(sources->indices, is_amendment))
    return *sources;
  if ((is_section && mentions_.CitesUnchangedTerm(offset)) || CitesReplacedTerm(citation)) {
    return {ListDocumentIndices()};
  }
  return *sources;
}

std::optional<size_t> DocumentNames::FindMentionedDocument(std::string_view citation) const {
  static const TextPattern kSentenceEnd(R"([.!?]["”)]? |\n)");
  const size_t offset = citation.begin() - answer_.begin();
  const size_t byte_count = std::min(offset, kMaxSentenceByteCount);
  std::string_view before = answer_.substr(offset - byte_count, byte_count);
  if (const auto ends = kSentenceEnd.FindAllMatches(before); !ends.empty()) {
    before = {ends.back()[0].end(), before.end()};
  }
  std::string_view after = answer_.substr(offset + citation.size(), kMaxSentenceByteCount);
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
