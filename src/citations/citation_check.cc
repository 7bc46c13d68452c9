#include "citations/citation_check.h"

#include <utf8proc.h>

#include <algorithm>
#include <deque>
#include <functional>
#include <iterator>
#include <optional>
#include <string>

#include "citations/amounts.h"
#include "citations/document_names.h"
#include "selection/section_index.h"
#include "selection/section_labels.h"
#include "selection/text_pattern.h"
#include "selection/tracked_changes.h"

namespace seqsplit {
namespace {

constexpr size_t kMaxOmittedWordCount = 300;
// A shorter table cell would match unrelated text.
constexpr size_t kMinCopiedWordCount = 3;
constexpr size_t kMaxTitleWordCount = 20;

struct Word {
  std::u32string key;  // In lower case.
  std::string_view source;
};

constexpr std::u32string_view kMinusKey = U"-";
constexpr std::u32string_view kSigns = U"%‰<>≤≥≠≈±+×÷☐☑☒";
// Between two digits, these make a fraction, a date, a ratio or a time.
constexpr std::u32string_view kNumberSeparators = U"/⁄:";

bool StartsWithDigit(std::string_view text) {
  return !text.empty() && text[0] >= '0' && text[0] <= '9';
}

// `rest` follows the character, which follows no letter or digit.
bool IsMinusSign(utf8proc_int32_t code_point, std::string_view rest) {
  static const TextPattern kNumber(R"(^(?:\$|€|£)?\.?\d)");
  return (code_point == '-' || code_point == U'−' || code_point == U'–') && kNumber.OccursIn(rest);
}

// Appends the digit groups and decimals at the start of `rest` to the number `word`, so that
// "5,000" matches "5000.00" but no part of "5,000,000".
void ExtendNumber(Word& word, std::string_view& rest) {
  while (rest.starts_with(',') || rest.starts_with('.')) {
    const std::string_view group = rest.substr(0, rest.find_first_not_of("0123456789", 1));
    if (group.size() == 1) return;
    const bool is_thousands = group[0] == ',' && group.size() == 4;
    if (group != ".00") word.key.append(group.begin() + is_thousands, group.end());
    word.source = {word.source.begin(), group.end()};
    rest.remove_prefix(group.size());
  }
}

// A letter of a script without case is a word by itself, because some of those have no spaces.
// A minus sign and each of kSigns and kNumberSeparators are words too.
std::vector<Word> SplitIntoWords(std::string_view text) {
  // A footnote marker, unlike a number in a draft's brackets, touches the text before it. The
  // second alternative is the marker of a quoted line.
  static const TextPattern kMarkup(R"((?m)(?<=[\w.,;:")\]]|”)\[\d{1,3}\]|^(?:>++ )+|^>++\r?$)");
  std::vector<Word> words;
  for (std::string_view rest : kMarkup.SplitText(text)) {
    for (bool is_in_word = false, follows_term = false; !rest.empty();) {
      utf8proc_int32_t code_point = 0;
      const auto byte_count = std::max<utf8proc_ssize_t>(
          1, utf8proc_iterate(reinterpret_cast<const utf8proc_uint8_t*>(rest.data()),
                              std::ssize(rest), &code_point));
      const utf8proc_category_t category = utf8proc_category(code_point);
      const std::string_view after = rest.substr(byte_count);
      const bool is_minus = !follows_term && IsMinusSign(code_point, after);
      const bool separates_digits = is_in_word && StartsWithDigit(words.back().source) &&
                                    StartsWithDigit(after) &&
                                    kNumberSeparators.contains(static_cast<char32_t>(code_point));
      const bool joins_word =
          category == UTF8PROC_CATEGORY_LU || category == UTF8PROC_CATEGORY_LL ||
          category == UTF8PROC_CATEGORY_MN || category == UTF8PROC_CATEGORY_MC ||
          category == UTF8PROC_CATEGORY_ND ||
          (code_point == '.' && !follows_term && StartsWithDigit(after));
      if (joins_word || is_minus || category == UTF8PROC_CATEGORY_LO ||
          category == UTF8PROC_CATEGORY_NO || category == UTF8PROC_CATEGORY_SC ||
          category == UTF8PROC_CATEGORY_NL || separates_digits ||
          kSigns.contains(static_cast<char32_t>(code_point))) {
        if (!joins_word || !is_in_word) words.push_back({.key = {}, .source = rest});
        words.back().key +=
            is_minus ? kMinusKey[0] : static_cast<char32_t>(utf8proc_tolower(code_point));
        words.back().source = {words.back().source.begin(), after.begin()};
      }
      is_in_word = joins_word;
      follows_term =
          joins_word || std::u32string_view(U"%).-").contains(static_cast<char32_t>(code_point));
      rest = after;
      if (category == UTF8PROC_CATEGORY_ND) ExtendNumber(words.back(), rest);
    }
  }
  // The converter writes the unit "m²" as "m^2".
  for (Word& word : words) {
    if (word.key != U"2" && word.key != U"3") continue;
    const std::string_view prefix(text.begin(), word.source.begin());
    if (prefix.size() > 1 && prefix.ends_with('^') &&
        !StartsWithDigit(prefix.substr(prefix.size() - 2))) {
      word.key = word.key == U"2" ? U"²" : U"³";
    }
  }
  return words;
}

// Returns whether two consecutive words are one term, as in "non-exclusive", "can't" and "1/2".
bool FormOneTerm(const Word& first, const Word& second) {
  const std::string_view gap(first.source.end(), second.source.begin());
  const auto is_separator = [](const Word& word) { return kNumberSeparators.contains(word.key); };
  static const TextPattern kHyphen(R"(^(?:-|‐|‑|\xC2\xAD)(?:\r?\n[ \t]*)?\z)");
  if (gap == "'" || gap == "’") return second.key == U"t";
  return kHyphen.OccursIn(gap) || (first.key == U"non" && !gap.contains('.')) ||
         is_separator(first) || is_separator(second) ||
         (gap == "–" && StartsWithDigit(first.source) && StartsWithDigit(second.source));
}

// Returns whether `match`, a part of `words`, lacks the sign or another part of a number or term.
bool CutsTerm(std::span<const Word> words, std::span<const Word> match) {
  const auto is_continued = [&](const Word& word) {
    return StartsWithDigit(word.source) &&
           ContinuesNumber(word.source, {word.source.end(), words.back().source.end()});
  };
  if (is_continued(match.back())) return true;
  if (match.end() != words.end() && FormOneTerm(match.back(), *match.end())) return true;
  if (match.data() == words.data()) return false;
  const Word& previous = match.data()[-1];
  return previous.key == kMinusKey || FormOneTerm(previous, match.front()) ||
         (StartsWithDigit(match.front().source) && is_continued(previous));
}

std::span<const Word> FindWords(std::span<const Word> all_words,
                                std::span<const Word> searched_words,
                                std::span<const Word> fragment) {
  for (std::span<const Word> rest = searched_words;;) {
    const std::span<const Word> match =
        std::ranges::search(rest, fragment, {}, &Word::key, &Word::key);
    if (match.empty() || !CutsTerm(all_words, match)) return match;
    rest = {match.begin() + 1, rest.end()};
  }
}

// `fragments` are the parts of a quotation between its omissions. None is empty.
std::string_view FindFragments(std::span<const Word> words,
                               std::span<const std::vector<Word>> fragments) {
  const std::span<const Word> all_words = words;
  while (true) {
    const std::span<const Word> first = FindWords(all_words, words, fragments.front());
    if (first.empty()) return {};
    std::span<const Word> last = first;
    for (const std::vector<Word>& fragment : fragments.subspan(1)) {
      const std::span<const Word> rest(last.end(), words.end());
      last = FindWords(all_words,
                       rest.first(std::min(rest.size(), kMaxOmittedWordCount + fragment.size())),
                       fragment);
      if (last.empty()) break;
    }
    if (!last.empty()) return {first.front().source.begin(), last.back().source.end()};
    words = {first.begin() + 1, words.end()};
  }
}

// Returns the parts of `quotation` between its omissions. A number in brackets is no omission.
std::vector<std::vector<Word>> ListFragments(std::string_view quotation) {
  static const TextPattern kOmission(R"(\. ?\. ?\.|…|\w*\[[^\]\d]*\]\w*)");
  std::vector<std::vector<Word>> fragments;
  for (const std::string_view part : kOmission.SplitText(quotation)) {
    if (auto words = SplitIntoWords(part); !words.empty()) fragments.push_back(std::move(words));
  }
  return fragments;
}

// Each function returns a view of the document, which is empty if it lacks the citation.
class DocumentIndex {
 public:
  // Amounts are read from `amount_text`, whose source offsets are offsets in `document`.
  DocumentIndex(std::string_view document, const CompactText& amount_text)
      : words_(SplitIntoWords(document)),
        sections_(document),
        amounts_(ListAmounts(amount_text.text)) {
    for (Amount& amount : amounts_) {
      const size_t offset = amount.text.data() - amount_text.text.data();
      const size_t begin = amount_text.GetSourceOffset(offset);
      const size_t end = amount_text.GetSourceOffset(offset + amount.text.size() - 1) + 1;
      amount.text = document.substr(begin, end - begin);
    }
  }
  DocumentIndex(std::string_view padded_text, std::string_view original_text)
      : DocumentIndex(padded_text, RemovePadding(padded_text, original_text)) {}

  std::string_view FindQuotation(std::span<const std::vector<Word>> fragments) const {
    return FindFragments(words_, fragments);
  }
  bool HasTitle(std::string_view title) const {
    const auto opening = std::span(words_).first(std::min(words_.size(), kMaxTitleWordCount));
    return !FindWords(words_, opening, SplitIntoWords(title)).empty();
  }
  std::string_view FindSection(const std::string& label) const {
    return sections_.FindSection(label);
  }
  std::string_view FindAmount(const Amount& amount) const {
    const auto match =
        std::ranges::find_if(amounts_, std::bind_front(&Amount::IsConfirmedBy, &amount));
    return match == amounts_.end() ? std::string_view() : match->text;
  }

 private:
  std::vector<Word> words_;
  SectionIndex sections_;
  std::vector<Amount> amounts_;
};

using MatchFinder = std::function<std::string_view(const DocumentIndex&)>;

// A document with its tracked changes accepted, and its comments in a separate index.
class CurrentDocument {
 public:
  CurrentDocument(std::string_view document, bool includes_comments)
      : document_(document),
        current_text_(AcceptChanges(document)),
        comment_text_(ExtractComments(current_text_)),
        current_index_(current_text_, document),
        comment_index_(includes_comments ? std::string_view(comment_text_) : "", document) {}
  CurrentDocument(const CurrentDocument&) = delete;
  CurrentDocument& operator=(const CurrentDocument&) = delete;

  // Returns a view of the original document.
  std::string_view FindMatch(const MatchFinder& find_match, bool includes_deletions = false) const {
    if (const std::string_view match = find_match(current_index_); !match.empty())
      return document_.substr(match.data() - current_text_.data(), match.size());
    if (const std::string_view match = find_match(comment_index_); !match.empty())
      return document_.substr(match.data() - comment_text_.data(), match.size());
    if (!includes_deletions || current_text_ == document_) return {};
    if (!redline_index_) {
      std::string previous_text = RejectChanges(document_);
      ExtractComments(previous_text);
      redline_index_.emplace(document_, RemovePadding(previous_text, document_));
    }
    return find_match(*redline_index_);
  }

 private:
  std::string_view document_;
  std::string current_text_;
  std::string comment_text_;
  DocumentIndex current_index_;
  DocumentIndex comment_index_;
  mutable std::optional<DocumentIndex> redline_index_;
};

// Returns whether `answer` presents its part `citation` as text that a change has removed.
bool CitesDeletedText(std::string_view answer, std::string_view citation) {
  constexpr size_t kMaxContextByteCount = 200;
  static const std::string kRemoval =
      R"(\b(?:delet(?:ed|es|ion)|struck|removed|replac(?:ed|es)|previously|formerly|originally)\b)";
  static const TextPattern kBefore("(?i)(?:" + kRemoval + R"((?:[^.\n]|\.(?! ))*)\z)");
  static const TextPattern kAfter(R"((?i)^(?:[^.\n]|\.(?! ))*?)" + kRemoval);
  const size_t offset = citation.begin() - answer.begin();
  const size_t byte_count = std::min(offset, kMaxContextByteCount);
  return citation.contains("[deleted: ") || citation.contains("[inserted: ") ||
         kBefore.OccursIn(answer.substr(offset - byte_count, byte_count)) ||
         kAfter.OccursIn(answer.substr(offset + citation.size(), kMaxContextByteCount));
}

class CitationLookup {
 public:
  CitationLookup(std::string_view answer, std::span<const std::string_view> quotations,
                 std::span<const std::string_view> documents)
      : answer_(answer),
        names_(documents, answer, quotations),
        whole_document_count_(documents.size()) {
    static const TextPattern kCommentMention(
        R"((?i)\b(?:comment|annotat|reviewer|(?:suggest|propose?)(?:s|ed)\b))");
    const bool includes_comments = kCommentMention.OccursIn(answer);
    for (const std::string_view text : names_.GetTexts())
      documents_.emplace_back(text, includes_comments);
  }

  // A citation that the answer ascribes to one document is not found in another. If that name fits
  // several documents, each must have the citation.
  Citation FindCitation(CitationKind kind, std::string_view text,
                        const MatchFinder& find_match) const {
    const bool includes_deletions =
        CitesDeletedText(answer_, text) || names_.CitesReplacedTerm(text);
    const StatedDocuments stated = names_.FindStatedDocuments(text, kind);
    std::vector<std::string_view> matches(documents_.size());
    // An amendment can cite a section of a contract that the prompt lacks, and repeat its words.
    for (size_t index = 0; stated.indices.empty() && index < whole_document_count_; ++index) {
      if (kind == CitationKind::kSection && !stated.phrase.empty()) {
        matches[index] = documents_[index].FindMatch([&](const DocumentIndex& document) {
          return document.FindQuotation(ListFragments(stated.phrase));
        });
      } else if (stated.can_be_recited) {
        matches[index] = documents_[index].FindMatch(find_match, includes_deletions);
      }
    }
    for (const size_t index : stated.indices) {
      matches[index] = documents_[index].FindMatch(find_match, includes_deletions);
      if (matches[index].empty() && stated.matches_names) return {kind, text};
    }
    if (const auto index = names_.FindMentionedDocument(text); index && !matches[*index].empty()) {
      return {kind, text, matches[*index]};
    }
    std::erase(matches, "");
    return {kind, text, matches.empty() ? std::string_view() : matches.front(), matches.size() > 1};
  }

  // Returns no value if `text` has no word.
  std::optional<Citation> FindQuotation(std::string_view text) const {
    const std::vector<std::vector<Word>> fragments = ListFragments(text);
    if (fragments.empty()) return std::nullopt;
    return FindCitation(CitationKind::kQuotation, text, [&](const DocumentIndex& document) {
      return document.FindQuotation(fragments);
    });
  }

 private:
  std::string_view answer_;
  DocumentNames names_;
  std::deque<CurrentDocument> documents_;  // Of each text of `names_`.
  size_t whole_document_count_;
};

struct Statute {
  std::string_view title;
  std::vector<std::string> phrases;  // How a document can cite the section.
};

// Returns the statute that `answer` names directly after or before its section `reference`.
std::optional<Statute> FindStatute(std::string_view answer, std::string_view reference) {
  constexpr size_t kMaxContextByteCount = 200;
  static const TextPattern kAfter(
      R"(^(?:\(\w+\)|(?:,? (?:and|or|to|through|&) |, )\d[\d.]*+)*\** of (?:the )?\**)"
      R"(((?:\(?[A-Z\d](?:[\w.'-]|’)*+\)? (?:(?:and|of|with|for|on) )?){0,8})"
      R"((?:Act|Code|Regulations?|Statutes?|Law|GDPR|UCC))\b)");
  static const TextPattern kBefore(
      R"(\b((?:[A-Z]\w+ )?(?:Act|Code)|U\.?S\.?C\.?|C\.?F\.?R\.?|GDPR|UCC) \z)");
  const std::string_view rest(reference.end(), answer.end());
  if (const auto after = kAfter.FindFirstMatch(rest.substr(0, kMaxContextByteCount)))
    return Statute{(*after)[1], {std::string(reference.begin(), (*after)[0].end())}};
  const size_t byte_count =
      std::min<size_t>(reference.begin() - answer.begin(), kMaxContextByteCount);
  const auto before = kBefore.FindFirstMatch({reference.begin() - byte_count, reference.begin()});
  if (!before) return std::nullopt;
  const std::string title((*before)[1]);
  const std::string number(reference.substr(reference.find_last_of(' ') + 1));
  return Statute{(*before)[1], {title + " " + number, title + " Section " + number}};
}

struct TableCell {
  std::string_view heading;  // Of its column.
  std::string_view text;
};

// Returns the cells below the headings of the Markdown tables in `answer`.
std::vector<TableCell> ListTableCells(std::string_view answer) {
  static const TextPattern kTable(R"((?m)^(\|.*)\n\|[-:| ]+\n((?:\|.*\n?)++))");
  static const TextPattern kLineEnd(R"(\n)");
  static const TextPattern kCell(R"(\| *+([^|]*?) *(?=\|))");
  std::vector<TableCell> cells;
  for (const TextPattern::Match& table : kTable.FindAllMatches(answer)) {
    const std::vector<TextPattern::Match> headings = kCell.FindAllMatches(table[1]);
    for (const std::string_view line : kLineEnd.SplitText(table[2])) {
      const std::vector<TextPattern::Match> row = kCell.FindAllMatches(line);
      for (size_t index = 0; index < std::min(row.size(), headings.size()); ++index) {
        cells.push_back({headings[index][1], row[index][1]});
      }
    }
  }
  return cells;
}

}  // namespace

std::vector<Citation> CheckCitations(std::string_view answer,
                                     std::span<const std::string_view> documents) {
  // The last alternative is a Markdown block quotation without quotation marks.
  static const TextPattern kQuotation(
      R"re((?m)(?|(?<![A-Za-z0-9])"((?!\s)(?:[^"\n]|\n(?!\n))+)"|“((?:(?!”|“|\n\n)[\s\S])+)”)re"
      R"re(|(?<![^\s(*])(?:'|‘)([A-Za-z].*?)(?:'|’)(?![A-Za-z])|^> +((?:(?!"|“).)+)$))re");
  static const TextPattern kSectionColumn(
      R"((?i)^\W*(?:section|clause|article|§)(?:\(?s\)?|\W|number|no\b|ref\w*|clause|article)*$)");
  std::vector<Citation> citations;
  const auto add_citation = [&](const Citation& citation) {
    const bool overlaps = std::ranges::any_of(citations, [&](const Citation& other) {
      return citation.text.begin() < other.text.end() && other.text.begin() < citation.text.end();
    });
    if (!overlaps) citations.push_back(citation);
  };
  std::vector<std::string_view> quotations;
  for (const TextPattern::Match& quotation : kQuotation.FindAllMatches(answer))
    quotations.push_back(quotation[1]);
  const CitationLookup lookup(answer, quotations, documents);
  for (const std::string_view quotation : quotations) {
    if (const auto citation = lookup.FindQuotation(quotation)) add_citation(*citation);
  }
  const auto add_sections = [&](const std::vector<SectionReference>& references) {
    for (const SectionReference& reference : references) {
      const std::optional<Statute> statute = FindStatute(answer, reference.text);
      add_citation(lookup.FindCitation(
          CitationKind::kSection, reference.text, [&](const DocumentIndex& document) {
            const std::string_view match = document.FindSection(reference.label);
            if (!statute) return match;
            // The statute is either this document, or one that it cites.
            if (document.HasTitle(statute->title)) return match;
            for (const std::string& phrase : statute->phrases) {
              const std::string_view mention = document.FindQuotation(ListFragments(phrase));
              if (!mention.empty()) return mention;
            }
            return std::string_view();
          }));
    }
  };
  add_sections(ListSectionReferences(answer));
  for (const auto& [heading, text] : ListTableCells(answer)) {
    if (kSectionColumn.OccursIn(heading)) add_sections(ListBareSectionNumbers(text));
    if (SplitIntoWords(text).size() < kMinCopiedWordCount) continue;
    const std::optional<Citation> citation = lookup.FindQuotation(text);
    if (citation && !citation->match.empty()) add_citation(*citation);
  }
  for (const Amount& amount : ListAmounts(answer)) {
    if (!amount.has_leading_symbol) continue;
    add_citation(lookup.FindCitation(
        CitationKind::kAmount, amount.text,
        [&](const DocumentIndex& document) { return document.FindAmount(amount); }));
  }
  std::ranges::sort(citations, {}, [](const Citation& citation) { return citation.text.begin(); });
  return citations;
}

std::string_view FindFirstQuotation(std::string_view document,
                                    std::span<const std::string_view> quotations) {
  const std::string current_text = AcceptChanges(document);
  const std::vector<Word> words = SplitIntoWords(current_text);
  for (const std::string_view quotation : quotations) {
    const std::vector<std::vector<Word>> fragments = ListFragments(quotation);
    const std::string_view match = fragments.empty() ? "" : FindFragments(words, fragments);
    if (!match.empty()) return document.substr(match.data() - current_text.data(), match.size());
  }
  return {};
}

}  // namespace seqsplit
