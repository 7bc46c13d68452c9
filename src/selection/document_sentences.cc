#include "selection/document_sentences.h"

#include <algorithm>
#include <utility>

#include "selection/text_pattern.h"
#include "tokenizer/utf8.h"

namespace seqsplit {
namespace {

// The sentences that start in this many bytes usually give the title, the date and the parties.
constexpr int kOpeningByteCount = 350;
// These bound the time and the memory of one call.
constexpr size_t kMaxDocumentByteCount = size_t{1} << 20;
constexpr size_t kMaxTurnCount = 64;

}  // namespace

void DocumentSentences::AppendDocument(const DecodedPrompt& prompt, const DocumentRange& document) {
  const std::string_view text = prompt.GetText(document.range);
  const char* counted_end = text.begin();
  static const TextPattern kFirstLine(R"(^\s*.{0,300}\n*)");
  const auto first_line = kFirstLine.FindFirstMatch(text);
  const TokenRange heading{document.range.begin,
                           prompt.FindPosition(first_line ? (*first_line)[0].end() : text.begin())};

  int page = 1;
  int opening_offset = 0;
  TokenRange section_heading;
  size_t section_start_index = sentences.size();
  for (Sentence& sentence : SplitIntoSentences(text)) {
    const char* begin = sentence.source.begin();
    page += static_cast<int>(std::count(std::exchange(counted_end, begin), begin, '\f'));
    TokenRange range = document.range;
    if (sentence.text_offset > 0)
      prompt_sentences.back().passage.range.end = range.begin = prompt.FindPosition(begin);
    if (!sentence.heading_labels.empty()) {
      section_start_index = sentences.size();
      section_heading = sentence.heading.empty()
                            ? TokenRange()
                            : TokenRange{prompt.FindPosition(sentence.heading.begin()),
                                         prompt.FindPosition(&sentence.heading.back()) + 1};
    }
    // The document's own opening follows the user's text.
    if (std::cmp_less(begin - text.begin(), document.kept_front_byte_count))
      opening_offset = sentence.text_offset;
    const bool may_be_request =
        std::cmp_less(text.end() - sentence.source.end(), document.kept_back_byte_count);
    prompt_sentences.push_back(
        {.passage = {range, ReplaceInvalidUtf8(sentence.source), page},
         .is_always_kept =
             sentence.text_offset < opening_offset + kOpeningByteCount || may_be_request,
         .document_heading = heading,
         .section_heading = section_heading,
         .section_start_index = section_start_index});

    texts.push_back(sentence.text);
    sentences.push_back(std::move(sentence));
  }
}

std::expected<DocumentSentences, Selectability> SplitDocuments(const DecodedPrompt& prompt,
                                                               std::span<const UserTurn> turns) {
  constexpr size_t kMinLanguageSampleByteCount = 2000;
  DocumentSentences result;
  size_t byte_count = 0;
  for (const UserTurn& turn : turns) {
    for (const DocumentRange& document : turn.documents) {
      const std::string_view text = prompt.GetText(document.range);
      byte_count += text.size();
      if (byte_count > kMaxDocumentByteCount || turns.size() > kMaxTurnCount)
        return std::unexpected(Selectability::kTooLarge);
      if (text.size() >= kMinLanguageSampleByteCount && !IsEnglishProse(text))
        return std::unexpected(Selectability::kUnfamiliarText);
      result.AppendDocument(prompt, document);
    }
    result.turn_end_indices.push_back(result.sentences.size());
  }
  if (result.sentences.empty()) return std::unexpected(Selectability::kNoDocument);
  return result;
}

}  // namespace seqsplit
