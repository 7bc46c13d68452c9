#include "search/search_terms.h"

#include <sqlite3.h>
#include <utf8proc.h>

#include <algorithm>
#include <array>
#include <memory>
#include <ranges>

#include "selection/text_pattern.h"
#include "tokenizer/utf8.h"

namespace seqsplit {
namespace {

// As Porter's stemmer returns them, in ascending order.
constexpr auto kFunctionWords = std::to_array<std::string_view>(
    {"a",   "an",  "and",  "ani",   "ar",    "as",   "at",  "be",    "by",    "do",
     "doe", "for", "from", "ha",    "have",  "how",  "if",  "in",    "is",    "it",
     "of",  "on",  "or",   "shall", "such",  "that", "the", "their", "there", "thi",
     "to",  "wa",  "were", "what",  "which", "who",  "with"});
static_assert(std::ranges::is_sorted(kFunctionWords));

// Thai, Lao, kana and the unified ideographs.
bool IsUnspacedScript(int32_t code_point) {
  return (code_point >= 0xE00 && code_point <= 0xEFF) ||
         (code_point >= 0x3040 && code_point <= 0x9FFF);
}

// Lowercase Latin letters that have no Unicode decomposition.
constexpr auto kAsciiSpellings =
    std::to_array<std::pair<int32_t, std::string_view>>({{U'æ', "ae"},
                                                         {U'ð', "d"},
                                                         {U'ø', "o"},
                                                         {U'þ', "th"},
                                                         {U'đ', "d"},
                                                         {U'ħ', "h"},
                                                         {U'ı', "i"},
                                                         {U'ł', "l"},
                                                         {U'œ', "oe"}});

// Returns `text` in Normalization Form KD with full case folding, without accents and without
// default ignorable characters, such as soft hyphens. FTS5 maps only one code point to another.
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
          kAsciiSpellings, [part](const auto& entry) { return entry.first == part; });
      if (spelling != kAsciiSpellings.end()) {
        folded += spelling->second;
      } else if (part < 0x300 || part > 0x36F) {  // Not in the block Combining Diacritical Marks.
        folded += EncodeCharacter(part);
      }
    }
    if (is_separate) folded += ' ';
  }
  return folded;
}

int AppendTerms(void* context, int /*flags*/, const char* bytes, int byte_count, int /*begin*/,
                int /*end*/) {
  auto& terms = *static_cast<std::vector<std::string>*>(context);
  std::string_view token(bytes, byte_count);
  if (std::ranges::binary_search(kFunctionWords, token)) return SQLITE_OK;
  for (size_t offset = 0; offset < token.size();) {
    const Character character = DecodeCharacter(token.substr(offset));
    if (!IsUnspacedScript(character.code_point)) {
      offset += character.byte_count;
      continue;
    }
    if (offset > 0) terms.emplace_back(token.substr(0, offset));
    terms.emplace_back(token.substr(offset, character.byte_count));
    token.remove_prefix(offset + character.byte_count);
    offset = 0;
  }
  if (!token.empty()) terms.emplace_back(token);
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

  Result<std::vector<std::string>> ListTerms(std::string_view text) {
    std::vector<std::string> terms;
    if (!tokenizer_ ||
        functions_.xTokenize(tokenizer_.get(), &terms, FTS5_TOKENIZE_DOCUMENT, text.data(),
                             static_cast<int>(text.size()), AppendTerms) != SQLITE_OK) {
      return MakeError(ErrorCode::kInternal, "SQLite's FTS5 tokenizer is missing or has failed");
    }
    return terms;
  }

 private:
  std::unique_ptr<sqlite3, int (*)(sqlite3*)> connection_{nullptr, sqlite3_close};
  fts5_tokenizer functions_{};
  std::unique_ptr<Fts5Tokenizer, void (*)(Fts5Tokenizer*)> tokenizer_{nullptr, nullptr};
};

Result<std::vector<std::string>> ListWordTerms(const std::string& folded) {
  thread_local StemmingTokenizer tokenizer;
  // Composition restores Hangul syllables and voiced kana.
  const bool is_ascii = std::ranges::all_of(folded, [](unsigned char byte) { return byte < 0x80; });
  return tokenizer.ListTerms(is_ascii ? folded : NormalizeToNfc(folded));
}

}  // namespace

Result<std::vector<std::string>> ListSearchTerms(std::string_view text) {
  // Groups of two digits are the Indian notation. FoldText has replaced no-break spaces.
  static const TextPattern kGroupedNumber(
      R"((?<!\d)[1-9]\d{0,2}+(?:(?:,\d\d){1,5},\d{3}|([,.']|\xE2\x80\x99)\d{3}(?:\1\d{3}){0,5})"
      R"(|(?: \d{3}){1,6}(?![,.]\d{3}))(?!\d))");
  const std::string folded = FoldText(text);
  SEQSPLIT_ASSIGN_OR_RETURN(std::vector<std::string> terms, ListWordTerms(folded));
  for (const TextPattern::Match& match : kGroupedNumber.FindAllMatches(folded))
    std::erase_if(terms.emplace_back(match[0]), [](char byte) { return byte < '0' || byte > '9'; });
  return terms;
}

Result<size_t> CountSearchWords(std::string_view text) {
  SEQSPLIT_ASSIGN_OR_RETURN(const std::vector<std::string> terms, ListWordTerms(FoldText(text)));
  return terms.size();
}

}  // namespace seqsplit
