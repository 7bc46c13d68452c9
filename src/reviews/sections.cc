#include "reviews/sections.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <array>

#include "base/large_input_lock.h"
#include "base/request_memory.h"
#include "citations/citation_check.h"
#include "documents/document.h"
#include "selection/text_pattern.h"
#include "selection/tracked_changes.h"
#include "tokenizer/utf8.h"

namespace seqsplit {
namespace {

using nlohmann::json;

constexpr size_t kMaxSectionByteCount = 24'000;  // About 5,000 tokens.
constexpr size_t kMaxNoteGroupByteCount = 64'000;
constexpr size_t kMinInputByteCount = 64;
constexpr int kMaxNoteTokenCount = 1024;
constexpr int kMaxAnswerTokenCount = 4096;
constexpr int kContextTokensPerAnswerToken = 8;

// A token has at least one byte, so an input of this size leaves half of the context in any script.
size_t LimitInputBytes(const Review& review, size_t byte_count) {
  return std::clamp<size_t>(review.context_token_limit / 2, kMinInputByteCount, byte_count);
}

int LimitAnswerTokens(const Review& review, int token_count) {
  return std::min(token_count, review.context_token_limit / kContextTokensPerAnswerToken);
}

constexpr char kDeletionMask = '\0';

// Returns `text` with kDeletionMask after the first byte of each tracked deletion or comment, up to
// its last. A section that started there would read as current text.
std::string MaskDeletions(std::string_view text) {
  std::string masked_text(text);
  for (const std::string_view deletion : ListDeletionsAndComments(text)) {
    std::fill_n(&masked_text[deletion.data() - text.data() + 1], deletion.size() - 2,
                kDeletionMask);
  }
  return masked_text;
}

// Returns the size of the first section of `text`, which is at least 3/4 of `max_byte_count` unless
// a long deletion follows it. `masked_text` is the same range of MaskDeletions' result.
size_t FindSectionSize(std::string_view text, std::string_view masked_text, size_t max_byte_count) {
  static const std::array kBoundaries = {
      TextPattern(R"([\n\f](?= *(?:ARTICLE|Article|SCHEDULE|EXHIBIT|\d{1,3}\.) +[A-Z\d]))"),
      TextPattern(R"(\.\s*[\n\f]|[]|]\n)"), TextPattern(R"(\.\s)"), TextPattern(R"([ \n\f])")};
  if (text.size() <= max_byte_count) return text.size();
  const auto find_boundary = [&](std::string_view source, size_t min_size) -> size_t {
    for (const TextPattern& boundary : kBoundaries) {
      const auto matches =
          boundary.FindAllMatches(source.substr(0, max_byte_count).substr(min_size));
      if (!matches.empty()) return matches.back()[0].end() - source.begin();
    }
    return 0;
  };
  const size_t min_size = max_byte_count / 4 * 3;
  if (const size_t size = find_boundary(masked_text, min_size)) return size;
  if (masked_text[max_byte_count - 1] == kDeletionMask) {
    const size_t deletion_offset = masked_text.find_last_not_of(kDeletionMask, max_byte_count - 1);
    if (deletion_offset > 0 && deletion_offset != std::string_view::npos) return deletion_offset;
  }
  if (const size_t size = find_boundary(text, min_size)) return size;
  return max_byte_count - MeasurePartialCharacter(text.substr(0, max_byte_count));
}

std::string FormatNote(const json& note) {
  const std::string label = note.value("label", "");
  return fmt::format("{}{}\n\n", label.empty() ? "" : "Notes on " + label + ":\n",
                     note.value("text", ""));
}

}  // namespace

void AppendSections(Review& review, size_t document_index, std::string_view text) {
  const std::string masked_text = MaskDeletions(text);
  int page = text.contains(kPageBreak) ? 1 : 0;
  for (size_t begin = 0; begin < text.size();) {
    const size_t end =
        begin + FindSectionSize(text.substr(begin), std::string_view(masked_text).substr(begin),
                                LimitInputBytes(review, kMaxSectionByteCount));
    const int last_page =
        page + static_cast<int>(std::count(&text[begin], &text[end - 1], kPageBreak));
    review.sections.push_back({document_index, begin, end, page, last_page});
    page = last_page + (text[end - 1] == kPageBreak);
    begin = end;
  }
}

std::string FormatSectionLabel(const Review& review, size_t section_index) {
  const DocumentSection& section = review.sections.at(section_index);
  std::string label =
      fmt::format("{}, part {} of {}", review.documents.at(section.document_index).name,
                  section_index + 1, review.sections.size());
  if (section.first_page == 0) return label;
  return section.first_page == section.last_page
             ? fmt::format("{}, page {}", label, section.first_page)
             : fmt::format("{}, pages {}-{}", label, section.first_page, section.last_page);
}

ModelRequest BuildSectionRequest(const Review& review, size_t section_index,
                                 std::string_view document_text) {
  const DocumentSection& section = review.sections.at(section_index);
  return BuildDocumentRequest(
      {FormatSectionLabel(review, section_index),
       document_text.substr(section.begin, section.end - section.begin)},
      fmt::format("Question: {}\n\nThe text above is only one part of a longer document. Write "
                  "brief notes, as a list, of what this part contributes to the answer. Keep "
                  "section numbers, names, amounts, dates and exceptions exact. If it contributes "
                  "nothing, write only \"Nothing relevant.\"",
                  review.question),
      LimitAnswerTokens(review, kMaxNoteTokenCount));
}

std::vector<std::span<const json>> GroupNotes(const Review& review, std::span<const json> notes) {
  std::vector<std::span<const json>> groups;
  while (!notes.empty()) {
    size_t note_count = 0;
    for (size_t byte_count = 0; note_count < notes.size(); ++note_count) {
      byte_count += FormatNote(notes[note_count]).size();
      if (note_count >= 2 && byte_count > LimitInputBytes(review, kMaxNoteGroupByteCount)) break;
    }
    groups.push_back(notes.first(note_count));
    notes = notes.subspan(note_count);
  }
  return groups;
}

ModelRequest BuildMergeRequest(const Review& review, std::span<const json> notes, bool is_final) {
  std::string text;
  for (const json& note : notes) text += FormatNote(note);
  const char* instruction =
      is_final ? "The notes above cover every part of the document, in order. Answer the question "
                 "for the document as a whole, from the first notes to the last. Use only the "
                 "notes, and do not mention them or the parts."
               : "The notes above cover consecutive parts of a longer document. Merge them into "
                 "one shorter list of notes for this question, without repetition. Keep every "
                 "distinct item with its section number.";
  return BuildDocumentRequest(
      {.text = text}, fmt::format("Question: {}\n\n{}", review.question, instruction),
      LimitAnswerTokens(review, is_final ? kMaxAnswerTokenCount : kMaxNoteTokenCount));
}

std::vector<std::string_view> ListQuotations(std::string_view answer) {
  std::vector<std::string_view> quotations;
  for (const Citation& citation : CheckCitations(answer, {})) {
    if (citation.kind == CitationKind::kQuotation &&
        std::ranges::count(quotations, citation.text) == 0)
      quotations.push_back(citation.text);
  }
  return quotations;
}

void RemoveConfirmedQuotations(std::string_view answer, std::string_view document,
                               std::vector<std::string_view>& quotations) {
  // The indexes of prose take 90 to 130 bytes per byte. A refusal would discard a finished answer.
  constexpr int64_t kIndexBytesPerTextByte = 136;
  static std::mutex mutex;
  const std::unique_lock lock = LockForLargeInput(mutex, document.size());
  const RequestMemory::Reservation memory =
      RequestMemory::GetProcessMemory().ReserveBytes(kIndexBytesPerTextByte * std::ssize(document));
  for (const Citation& citation : CheckCitations(answer, {&document, 1})) {
    if (citation.kind == CitationKind::kQuotation && !citation.match.empty())
      std::erase(quotations, citation.text);
  }
}

std::string DescribeQuotationCheck(size_t quotation_count,
                                   std::span<const std::string_view> unconfirmed_quotations) {
  if (quotation_count == 0) return "It has no quotation to check.";
  if (unconfirmed_quotations.empty())
    return fmt::format("The text has each of its {} quotation(s).", quotation_count);
  return fmt::format("{} of its {} quotation(s) were not found in the current text: “{}”.",
                     unconfirmed_quotations.size(), quotation_count,
                     fmt::join(unconfirmed_quotations, "”, “"));
}

std::string DescribeMethod(const Review& review, const ReviewResults& results) {
  std::string method = fmt::format(
      "The model read the text in {} section(s), took notes on each, and answered from the notes. "
      "It can miss details, and terms that depend on another section.",
      review.sections.size());
  const auto truncated_count = std::ranges::count_if(
      results, [](const auto& entry) { return entry.second.value("is_truncated", false); });
  if (truncated_count == 0) return method;
  return fmt::format("{} {} note(s) reached the length limit, so items can be missing.", method,
                     truncated_count);
}

}  // namespace seqsplit
