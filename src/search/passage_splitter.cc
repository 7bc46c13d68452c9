#include "search/passage_splitter.h"

#include <algorithm>
#include <optional>
#include <string>

#include "selection/sentence_splitter.h"
#include "selection/text_pattern.h"
#include "selection/tracked_changes.h"

namespace seqsplit {
namespace {

constexpr size_t kMaxPassageBytes = 600;
// A passage of this size ends before a paragraph or a heading.
constexpr size_t kMinParagraphBytes = 250;
// The encoder reads about as much of a passage.
constexpr size_t kMaxQuotedLineBytes = 2000;

// Returns the start of the line of `offset` if that line quotes an earlier mail, because a passage
// from `offset` would lack its ">". Otherwise, or if the start is too far away, returns `offset`.
size_t FindPassageStart(std::string_view text, size_t offset) {
  const size_t min_offset = offset - std::min(offset, kMaxQuotedLineBytes);
  const size_t line_offset =
      min_offset + (text.substr(min_offset, offset - min_offset).find_last_of("\n\f") + 1);
  const bool starts_line = line_offset > min_offset || min_offset == 0;
  return starts_line && text[line_offset] == '>' ? line_offset : offset;
}

// Returns the start of the word or number that `offset` divides, or else `offset`. A sentence can
// start anywhere in a long run without spaces.
size_t FindTermStart(std::string_view text, size_t offset) {
  constexpr size_t kMaxTermBytes = 64;
  static const TextPattern kTerm(
      R"((?:(?<!\w)-)?\$?(?:[A-Za-z\d]|[\xC3-\xDF][\x80-\xBF])++(?:(?<=\d)[.,]\d++)*+%?)");
  // Any other comma separates two fields.
  static const TextPattern kDigitGroup(R"(^\d{3}(?!\d))");
  if (text[offset - 1] == ',' && !kDigitGroup.OccursIn(text.substr(offset, 4))) return offset;
  const size_t min_offset = offset - std::min(offset, kMaxTermBytes);
  for (const TextPattern::Match& term :
       kTerm.FindAllMatches(text.substr(min_offset, 2 * kMaxTermBytes))) {
    const size_t begin = term[0].begin() - text.begin();
    if (begin >= offset || begin + term[0].size() <= offset) continue;
    // The search can start at a separator or inside a character of a longer term.
    if (begin > min_offset + 1) return begin;
    // Such a term is a row of numbers.
    const size_t comma_offset = term[0].substr(0, offset - begin).rfind(',');
    if (comma_offset != std::string_view::npos) return begin + comma_offset + 1;
  }
  return offset;
}

// False if `next` can continue `previous`, as after an abbreviation or in a list.
bool IsCertainSentenceEnd(const Sentence& previous, const Sentence& next) {
  static const TextPattern kAbbreviation(R"((?:\b[A-Z][a-z]{0,3}|\s\d{1,2})\.\z)");
  static const TextPattern kContinuation(R"(^(?:[a-z\d(*-]|•))");
  if (next.boundary < Boundary::kSentence || previous.source.end() == next.source.begin())
    return false;
  return next.boundary == Boundary::kHeading ||
         (!kContinuation.OccursIn(next.source) &&
          (next.boundary == Boundary::kParagraph || !kAbbreviation.OccursIn(previous.source)));
}

// Returns the number of bytes at the start of `text` that complete an earlier sentence, if white
// space and another sentence follow them. Returns 0 if they introduce a list.
std::optional<size_t> MeasureSentenceRest(std::string_view text) {
  // It stands for the sentence's start. The splitter would join a short rest to the next sentence.
  static const std::string kPrefix = std::string(80, 'x') + " ";
  const std::string padded_text = kPrefix + std::string(text);
  const std::vector<Sentence> sentences = SplitIntoSentences(padded_text);
  const auto last = std::ranges::adjacent_find(sentences, IsCertainSentenceEnd);
  if (last == sentences.end()) return std::nullopt;
  if (last->source.ends_with(':')) return 0;  // The items of a list need that rest too.
  return std::max<size_t>(last->source.end() - padded_text.data(), kPrefix.size()) - kPrefix.size();
}

// Returns the end of the sentence or table row that the page break at `offset` interrupts, or else
// `offset`. A converter writes a break inside a paragraph after a space, not after a line's end.
size_t FindInterruptedSentenceEnd(std::string_view text, size_t offset) {
  constexpr size_t kMaxContextBytes = 1000;
  static const TextPattern kOpenRow(R"((?m)^\|[^\n]*+\z(?<!\|))");
  static const TextPattern kOpenSentence(R"([^\s.!?](?<![.!?]["')]|[.!?]”|[.!?]’) \z)");
  static const TextPattern kEndedLine(R"([.!?:] *+\r?\n\s*+\z)");
  static const TextPattern kLowerCase(R"(^\s*+(?!(?:[a-z]|[ivx]{2,4})[.)]\s)[a-z])");  // No label.
  if (offset == text.size()) return offset;
  const size_t context_size = std::min(offset, kMaxContextBytes);
  const std::string_view before = text.substr(offset - context_size, context_size);
  std::string_view after = text.substr(offset + 1, kMaxContextBytes);
  after = after.substr(0, after.find('\f'));
  if (kOpenRow.OccursIn(before) && after.contains('\n')) return offset + 1 + after.find('\n');
  if (!kOpenSentence.OccursIn(before) &&
      (kEndedLine.OccursIn(before) || !kLowerCase.OccursIn(after)))
    return offset;
  if (const std::optional<size_t> size = MeasureSentenceRest(after))
    return *size == 0 ? offset : offset + 1 + *size;
  return after.size() < kMaxContextBytes ? after.end() - text.begin() : offset;
}

// Splits `text` at its page breaks. One inside a sentence counts at its end, because a half can
// have another meaning. So does one inside a tracked deletion or a comment, because the rest would
// read as current text without its label.
std::vector<std::string_view> SplitAtPageBreaks(std::string_view text) {
  const std::vector<std::string_view> deletions = ListDeletionsAndComments(text);
  std::vector<std::string_view> parts;
  for (size_t begin = 0; begin < text.size();) {
    size_t end = FindInterruptedSentenceEnd(text, std::min(text.find('\f', begin), text.size()));
    for (auto deletion =
             std::ranges::upper_bound(deletions, text.begin() + end, {}, std::ranges::end);
         deletion != deletions.end() && deletion->begin() < text.begin() + end; ++deletion)
      end = std::min(text.find_first_of(" \t\n\f", deletion->end() - text.begin()), text.size());
    parts.push_back(text.substr(begin, end - begin));
    // The white space at `end` can be a no-break space.
    begin = end + (text.substr(end).starts_with("\u00A0") ? 2 : 1);
  }
  return parts;
}

}  // namespace

std::vector<ByteRange> SplitIntoPassages(std::string_view text) {
  std::vector<ByteRange> passages;
  for (const std::string_view page : SplitAtPageBreaks(text)) {
    size_t byte_count = 0;  // Of the last passage, without repeated white space.
    // No passage starts in the rest of a sentence after a page break.
    const size_t page_break_offset =
        page.data() - text.data() + std::min(page.find('\f'), page.size());
    for (const Sentence& sentence : SplitIntoSentences(page)) {
      const size_t begin = sentence.source.data() - text.data();
      if (byte_count == 0) {
        passages.push_back({.begin = begin});
      } else if (begin < page_break_offset &&
                 (byte_count + sentence.text.size() > kMaxPassageBytes ||
                  (byte_count >= kMinParagraphBytes &&
                   sentence.boundary >= Boundary::kParagraph))) {
        const size_t start = FindPassageStart(
            text, passages.back().end == begin ? FindTermStart(text, begin) : begin);
        if (start > passages.back().begin) {
          if (start < begin) passages.back().end = text.find_last_not_of(" \t\r\n", start - 1) + 1;
          passages.push_back({.begin = start});
          byte_count = begin - start;
        }
      }
      passages.back().end = begin + sentence.source.size();
      byte_count += sentence.text.size() + 1;
    }
  }
  return passages;
}

}  // namespace seqsplit
