#include "search/search_terms.h"

#include <sqlite3.h>
#include <utf8proc.h>

#include <algorithm>
#include <array>
#include <memory>
#include <ranges>
#include <utility>

#include "selection/text_pattern.h"
#include "tokenizer/utf8.h"

namespace seqsplit {
namespace {

// In ascending order. Their stems would also match names: that of "does" is "doe".
constexpr auto kFunctionWords = std::to_array<std::string_view>(
    {"a",     "an",    "and", "any",  "are",  "as",    "at",     "be",   "being", "by",    "do",
     "does",  "doing", "for", "from", "has",  "have",  "having", "how",  "if",    "in",    "is",
     "it",    "its",   "of",  "on",   "or",   "shall", "such",   "that", "the",   "their", "theirs",
     "there", "this",  "to",  "was",  "were", "what",  "which",  "who",  "with"});
static_assert(std::ranges::is_sorted(kFunctionWords));

// No other term has these characters, which separate words.
constexpr std::string_view kFunctionWordPrefix = "\u00a7";
constexpr std::string_view kAcronymPrefix = "\u00b6";
constexpr size_t kMaxHangulPrefixLength = 8;

using CodePointRange = std::pair<int32_t, int32_t>;  // With both ends.

// Thai and Lao, Myanmar, Khmer, kana and the unified ideographs, and their extensions.
constexpr auto kUnspacedScripts = std::to_array<CodePointRange>(
    {{0xE00, 0xEFF}, {0x1000, 0x109F}, {0x1780, 0x17FF}, {0x3040, 0x9FFF}, {0x20000, 0x3FFFF}});
// Accents, and the vowel points of Hebrew, Arabic and Syriac.
constexpr auto kBlocksWithOptionalMarks = std::to_array<CodePointRange>({{0x300, 0x36F},
                                                                         {0x483, 0x489},
                                                                         {0x590, 0x74F},
                                                                         {0x8D3, 0x8FF},
                                                                         {0x1AB0, 0x1AFF},
                                                                         {0x1DC0, 0x1DFF},
                                                                         {0xFB1E, 0xFB1E},
                                                                         {0xFE20, 0xFE2F}});

bool IsInRanges(int32_t code_point, std::span<const CodePointRange> ranges) {
  return std::ranges::any_of(ranges, [&](const CodePointRange& range) {
    return code_point >= range.first && code_point <= range.second;
  });
}

bool IsHangulSyllable(int32_t code_point) { return code_point >= 0xAC00 && code_point <= 0xD7A3; }

// Unicode encodes each script's digits in a row, from 0 to 9.
char ConvertDigitToAscii(int32_t code_point) {
  int offset = 0;
  while (utf8proc_category(code_point - offset - 1) == UTF8PROC_CATEGORY_ND) ++offset;
  return static_cast<char>('0' + offset % 10);
}

// Lowercase Latin letters without a Unicode decomposition; the Arabic tatweel, decimal and
// thousands separators; and the Persian forms of kaf and yeh.
constexpr auto kSpellings =
    std::to_array<std::pair<int32_t, std::string_view>>({{U'æ', "ae"},
                                                         {U'ð', "d"},
                                                         {U'ø', "o"},
                                                         {U'þ', "th"},
                                                         {U'đ', "d"},
                                                         {U'ħ', "h"},
                                                         {U'ı', "i"},
                                                         {U'ł', "l"},
                                                         {U'œ', "oe"},
                                                         {0x640, ""},
                                                         {0x66B, "."},
                                                         {0x66C, ","},
                                                         {0x6A9, "\u0643"},
                                                         {0x6CC, "\u064a"}});

// Returns `text` in Normalization Form KD with full case folding outside ASCII, with ASCII digits,
// and without accents and default ignorable characters, such as soft hyphens. FTS5 maps only one
// code point to another.
std::string FoldText(std::string_view text) {
  constexpr auto kOptions = static_cast<utf8proc_option_t>(UTF8PROC_DECOMPOSE | UTF8PROC_COMPAT |
                                                           UTF8PROC_CASEFOLD | UTF8PROC_IGNORE);
  std::string folded;
  folded.reserve(text.size());
  while (!text.empty()) {
    const auto [code_point, byte_count] = DecodeCharacter(text);
    text.remove_prefix(byte_count);
    if (code_point < 0x80) {
      folded += static_cast<char>(code_point);
      continue;
    }
    // A trademark sign or a footnote's superscript digit must not extend the word before it.
    const utf8proc_category_t category = utf8proc_category(code_point);
    const bool is_separate = category == UTF8PROC_CATEGORY_SO || category == UTF8PROC_CATEGORY_NO;
    if (is_separate) folded += ' ';
    std::array<int32_t, 18> parts{};  // The longest compatibility decomposition.
    const auto part_count =
        utf8proc_decompose_char(code_point, parts.data(), std::ssize(parts), kOptions, nullptr);
    for (const int32_t part : parts | std::views::take(part_count)) {
      const auto* spelling = std::ranges::find_if(
          kSpellings, [part](const auto& entry) { return entry.first == part; });
      if (spelling != kSpellings.end()) {
        folded += spelling->second;
      } else if (utf8proc_category(part) == UTF8PROC_CATEGORY_ND) {
        folded += ConvertDigitToAscii(part);
      } else if (utf8proc_category(part) != UTF8PROC_CATEGORY_MN ||
                 !IsInRanges(part, kBlocksWithOptionalMarks)) {
        folded += EncodeCharacter(part);
      }
    }
    if (is_separate) folded += ' ';
  }
  return folded;
}

struct Tokenization {
  std::string_view text;
  TextTerms result;
};

// Returns `text` with spaces around each character of an unspaced script and each run of Hangul, so
// that an adjacent English word is a token of its own.
std::string SeparateScripts(std::string_view text) {
  std::string separated;
  for (bool is_in_hangul = false; !text.empty();) {
    const auto [code_point, byte_count] = DecodeCharacter(text);
    const bool is_unspaced = IsInRanges(code_point, kUnspacedScripts);
    const bool was_in_hangul = std::exchange(is_in_hangul, IsHangulSyllable(code_point));
    if (is_unspaced || is_in_hangul != was_in_hangul) separated += ' ';
    separated += text.substr(0, byte_count);
    if (is_unspaced) separated += ' ';
    text.remove_prefix(byte_count);
  }
  return separated;
}

bool IsWithoutCase(const std::string& term) {
  const int32_t code_point = DecodeCharacter(term).code_point;
  return utf8proc_category(code_point) == UTF8PROC_CATEGORY_LO;
}

int AppendTerms(void* context, int /*flags*/, const char* bytes, int byte_count, int begin,
                int end) {
  auto& [text, result] = *static_cast<Tokenization*>(context);
  const std::string_view word = text.substr(begin, end - begin);
  std::string lowercase_word(word);
  for (char& byte : lowercase_word)
    byte = static_cast<char>(byte >= 'A' && byte <= 'Z' ? byte + ('a' - 'A') : byte);
  if (!std::ranges::binary_search(kFunctionWords, lowercase_word)) {
    if (byte_count > 0) result.terms.emplace_back(bytes, byte_count);
    return SQLITE_OK;
  }
  result.function_word_terms.insert(std::string(kFunctionWordPrefix) + lowercase_word);
  if (word.size() > 1 && std::ranges::all_of(word, [](char byte) { return byte <= 'Z'; }))
    result.function_word_terms.insert(std::string(kAcronymPrefix) + lowercase_word);
  return SQLITE_OK;
}

// FTS5's tokenizer "porter unicode61". Not thread-safe.
class StemmingTokenizer {
 public:
  StemmingTokenizer() {
    sqlite3* connection = nullptr;
    sqlite3_open(":memory:", &connection);
    connection_.reset(connection);
    fts5_api* api = nullptr;
    sqlite3_stmt* statement = nullptr;
    if (sqlite3_prepare_v2(connection, "SELECT fts5(?)", -1, &statement, nullptr) != SQLITE_OK)
      return;
    sqlite3_bind_pointer(statement, 1, static_cast<void*>(&api), "fts5_api_ptr", nullptr);
    sqlite3_step(statement);
    sqlite3_finalize(statement);
    void* context = nullptr;
    if (api == nullptr || api->xFindTokenizer(api, "porter", &context, &functions_) != SQLITE_OK)
      return;
    std::array arguments = {"unicode61", "remove_diacritics", "2"};
    Fts5Tokenizer* tokenizer = nullptr;
    functions_.xCreate(context, arguments.data(), arguments.size(), &tokenizer);
    tokenizer_ = {tokenizer, functions_.xDelete};
  }

  Result<TextTerms> ListTerms(std::string_view text) {
    Tokenization tokenization{text};
    if (!tokenizer_ ||
        functions_.xTokenize(tokenizer_.get(), &tokenization, FTS5_TOKENIZE_DOCUMENT, text.data(),
                             static_cast<int>(text.size()), AppendTerms) != SQLITE_OK) {
      return MakeError(ErrorCode::kInternal, "SQLite's FTS5 tokenizer is missing or has failed");
    }
    return std::move(tokenization.result);
  }

 private:
  std::unique_ptr<sqlite3, int (*)(sqlite3*)> connection_{nullptr, sqlite3_close};
  fts5_tokenizer functions_{};
  std::unique_ptr<Fts5Tokenizer, void (*)(Fts5Tokenizer*)> tokenizer_{nullptr, nullptr};
};

Result<TextTerms> ListWordTerms(const std::string& folded) {
  thread_local StemmingTokenizer tokenizer;
  // Composition restores Hangul syllables and voiced kana.
  const bool is_ascii = std::ranges::all_of(folded, [](unsigned char byte) { return byte < 0x80; });
  return tokenizer.ListTerms(is_ascii ? folded : SeparateScripts(NormalizeToNfc(folded)));
}

}  // namespace

Result<TextTerms> ExtractTerms(std::string_view text) {
  // Groups of two digits are the Indian notation. FoldText has replaced no-break spaces.
  static const TextPattern kGroupedNumber(
      R"((?<!\d)[1-9]\d{0,2}+(?:(?:,\d\d){1,5},\d{3}|([,.']|\xE2\x80\x99)\d{3}(?:\1\d{3}){0,5})"
      R"(|(?: \d{3}){1,6}(?![,.]\d{3}))(?!\d))");
  const std::string folded = FoldText(text);
  SEQSPLIT_ASSIGN_OR_RETURN(TextTerms result, ListWordTerms(folded));
  std::vector<std::string>& terms = result.terms;
  for (size_t index = 0, word_count = terms.size(); index < word_count; ++index) {
    constexpr size_t kSyllableBytes = 3;
    if (!IsHangulSyllable(DecodeCharacter(terms[index]).code_point)) continue;
    const size_t end = std::min(terms[index].size(), (kMaxHangulPrefixLength + 1) * kSyllableBytes);
    for (size_t size = kSyllableBytes; size < end; size += kSyllableBytes)
      terms.push_back(terms[index].substr(0, size));
  }
  for (const TextPattern::Match& match : kGroupedNumber.FindAllMatches(folded))
    std::erase_if(terms.emplace_back(match[0]), [](char byte) { return byte < '0' || byte > '9'; });
  return result;
}

Result<std::vector<std::string>> ListDehyphenatedTerms(std::string_view text) {
  // A letter has at most two bytes, which covers Latin, Greek and Cyrillic.
  static const TextPattern kHyphenatedWord(
      R"((?<![A-Za-z])((?:[A-Za-z]|[\xC3-\xD3][\x80-\xBF]){1,40}+))"
      R"((?:-|\xE2\x80\x90|\xC2\xAD(?=[\r\n]))(?:\r?\n[ \t]*+)?+(?=((?1))))");
  std::string words;
  for (const TextPattern::Match& match : kHyphenatedWord.FindAllMatches(text))
    words.append(match[1]).append(match[2]).append(" ");
  SEQSPLIT_ASSIGN_OR_RETURN(TextTerms result, ListWordTerms(FoldText(words)));
  return std::move(result.terms);
}

Result<std::vector<std::string>> ListQueryTerms(std::span<const std::string> texts) {
  std::vector<std::string> distinct_terms;
  const auto add_term = [&](const std::string& term) {
    if (std::ranges::count(distinct_terms, term) == 0) distinct_terms.push_back(term);
  };
  for (const std::string& text : texts) {
    SEQSPLIT_ASSIGN_OR_RETURN(const TextTerms result, ExtractTerms(text));
    std::ranges::for_each(result.terms, add_term);
    // In a query that is all in capitals, "IT" can be the pronoun.
    const bool can_have_acronyms =
        std::ranges::any_of(result.terms, IsWithoutCase) ||
        std::ranges::any_of(text, [](char byte) { return byte >= 'a' && byte <= 'z'; });
    for (const std::string& term : result.function_word_terms) {
      if (term.starts_with(kAcronymPrefix)) {
        if (can_have_acronyms) add_term(term);
      } else if (result.terms.empty()) {
        add_term(term);
        add_term(std::string(kAcronymPrefix) + term.substr(kFunctionWordPrefix.size()));
      }
    }
  }
  return distinct_terms;
}

std::string SplitCompoundName(std::string_view name) {
  std::string words;
  utf8proc_category_t previous = UTF8PROC_CATEGORY_ZS;
  for (size_t offset = 0; offset < name.size();) {
    const auto [code_point, byte_count] = DecodeCharacter(name.substr(offset));
    const utf8proc_category_t category = utf8proc_category(code_point);
    if ((category == UTF8PROC_CATEGORY_LU && previous == UTF8PROC_CATEGORY_LL) ||
        (category == UTF8PROC_CATEGORY_ND) != (previous == UTF8PROC_CATEGORY_ND))
      words += ' ';
    words += name.substr(offset, byte_count);
    offset += byte_count;
    previous = category;
  }
  return words;
}

Result<size_t> CountSearchWords(std::string_view text) {
  SEQSPLIT_ASSIGN_OR_RETURN(const TextTerms result, ListWordTerms(FoldText(text)));
  return result.terms.size();
}

}  // namespace seqsplit
