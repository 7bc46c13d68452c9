#include "tokenizer/split_pattern.h"

#define PCRE2_CODE_UNIT_WIDTH 8
#include <pcre2.h>

#include <string>

#include "tokenizer/unicode_versions.h"

namespace seqsplit {
namespace {

std::string DescribePcreError(int error_code) {
  PCRE2_UCHAR message[256];
  pcre2_get_error_message(error_code, message, std::size(message));
  return reinterpret_cast<const char*>(message);
}

// Patterns are written for Oniguruma, whose \s is White_Space. PCRE2's also matches U+180E.
std::string TranslatePattern(std::string_view pattern) {
  std::string translation;
  while (!pattern.empty()) {
    const std::string_view unit = pattern.substr(0, pattern[0] == '\\' ? 2 : 1);
    translation += unit == "\\s" ? "\\p{White_Space}" : unit == "\\S" ? "\\P{White_Space}" : unit;
    pattern.remove_prefix(unit.size());
  }
  return translation;
}

}  // namespace

Result<SplitPattern> SplitPattern::Compile(std::string_view pattern) {
  const std::string source = TranslatePattern(pattern);
  int error_code = 0;
  PCRE2_SIZE error_offset = 0;
  pcre2_code* code = pcre2_compile(reinterpret_cast<PCRE2_SPTR>(source.data()), source.size(),
                                   PCRE2_UTF | PCRE2_UCP | PCRE2_NEVER_BACKSLASH_C, &error_code,
                                   &error_offset, nullptr);
  if (code == nullptr) {
    return MakeError(ErrorCode::kUnsupported, "pre-tokenizer pattern {} is not supported: {}",
                     pattern, DescribePcreError(error_code));
  }
  pcre2_jit_compile(code, PCRE2_JIT_COMPLETE);  // On failure, pcre2_match interprets the pattern.
  SplitPattern split_pattern;
  split_pattern.code_.reset(code, pcre2_code_free);
  return split_pattern;
}

Status SplitPattern::Split(std::span<const std::string_view> texts,
                           const PieceConsumer& consume_pieces) const {
  const std::unique_ptr<pcre2_match_data, void (*)(pcre2_match_data*)> match(
      pcre2_match_data_create(1, nullptr), pcre2_match_data_free);
  const PCRE2_SIZE* bounds = pcre2_get_ovector_pointer(match.get());
  std::vector<std::string_view> pieces;
  for (const std::string_view text : texts) {
    const std::string subject = ReplaceRecentCharacters(text);
    size_t offset = 0;
    while (offset < text.size()) {
      const int result =
          pcre2_match(code_.get(), reinterpret_cast<PCRE2_SPTR>(subject.data()), text.size(),
                      offset, PCRE2_NO_UTF_CHECK | PCRE2_NOTEMPTY, match.get(), nullptr);
      if (result == PCRE2_ERROR_NOMATCH) break;
      if (result < 0) {
        return MakeError(ErrorCode::kLimitExceeded, "the text cannot be pre-tokenized: {}",
                         DescribePcreError(result));
      }
      if (bounds[0] > offset) pieces.push_back(text.substr(offset, bounds[0] - offset));
      pieces.push_back(text.substr(bounds[0], bounds[1] - bounds[0]));
      offset = bounds[1];
      if (pieces.size() < kPieceBatchSize) continue;
      SEQSPLIT_RETURN_IF_ERROR(consume_pieces(pieces));
      pieces.clear();
    }
    if (offset < text.size()) pieces.push_back(text.substr(offset));
  }
  return consume_pieces(pieces);
}

}  // namespace seqsplit
