#include "citations/word_search.h"

#include <utf8proc.h>

#include <algorithm>
#include <array>
#include <cctype>

#include "citations/amounts.h"
#include "selection/text_pattern.h"

namespace seqsplit {
namespace {

constexpr size_t kMaxOmittedWordCount = 300;

// Its group is the mark of a selected one.
constexpr char kTypedBox[] = R"(\[(?:(?: |\xC2\xA0){1,6}|_{1,3}|[ _]{0,3}([xX])[ _]{0,3})\])";

constexpr std::u32string_view kMinusKey = U"-";
// Any other symbol is a word.
constexpr std::u32string_view kDecorations = U"|=−⁄®™©●○▪◦■◆◇►▶➢➤─│\uFFFD";
// Between two digits, these make a fraction, a date, a ratio or a time.
constexpr std::u32string_view kNumberSeparators = U"/⁄:";

bool StartsWithDigit(std::string_view text) {
  return !text.empty() && text[0] >= '0' && text[0] <= '9';
}

bool IsSign(char32_t code_point, utf8proc_category_t category) {
  return code_point == '%' || code_point == U'‰' ||
         ((category == UTF8PROC_CATEGORY_SM || category == UTF8PROC_CATEGORY_SO) &&
          !kDecorations.contains(code_point));
}

// Returns whether the "(" between `before` and `after` marks a negative number: "$(5)" or "(5)%".
bool OpensLoss(std::string_view before, std::string_view after) {
  static const TextPattern kPercentage(R"(^[\d.,]{1,20}+[ |]{0,3}\)[ |]{0,3}%)");
  before = before.substr(0, before.find_last_not_of(" |") + 1);
  return StartsWithDigit(after) && (before.ends_with('$') || before.ends_with("€") ||
                                    before.ends_with("£") || kPercentage.OccursIn(after));
}

// `rest` follows the character, which follows no letter or digit.
bool IsMinusSign(utf8proc_int32_t code_point, std::string_view rest) {
  static const TextPattern kNumber(R"(^(?:\$|€|£)?\.?\d)");
  return std::u32string_view(U"-−–‐‑‒").contains(static_cast<char32_t>(code_point)) &&
         kNumber.OccursIn(rest);
}

// Appends the digit groups and decimals at the start of `rest` to the number `word`, so that
// "5,000" matches "5000.00" but no part of "5,000,000".
void ExtendNumber(TextWord& word, std::string_view& rest) {
  while (rest.starts_with(',') || rest.starts_with('.')) {
    const std::string_view group = rest.substr(0, rest.find_first_not_of("0123456789", 1));
    if (group.size() == 1) return;
    const bool is_thousands = group[0] == ',' && group.size() == 4;
    if (group != ".00") word.key.append(group.begin() + is_thousands, group.end());
    word.source = {word.source.begin(), group.end()};
    rest.remove_prefix(group.size());
  }
}

// Returns whether two consecutive words are one term, as in "non-exclusive", "can't" and "1/2".
bool FormOneTerm(const TextWord& first, const TextWord& second) {
  const std::string_view gap(first.source.end(), second.source.begin());
  const auto is_separator = [](const TextWord& word) {
    return kNumberSeparators.contains(word.key);
  };
  static const TextPattern kHyphen(R"(^(?:-|‐|‑|\xC2\xAD)(?:\r?\n[ \t]*)?\z)");
  if (gap == "'" || gap == "’") return second.key == U"t";
  return kHyphen.OccursIn(gap) || (first.key == U"non" && !gap.contains('.')) ||
         is_separator(first) || is_separator(second) ||
         (gap == "–" && StartsWithDigit(first.source) && StartsWithDigit(second.source));
}

// Returns whether `match`, a part of `words`, lacks the sign or another part of a number or term.
bool CutsTerm(std::span<const TextWord> words, std::span<const TextWord> match) {
  const auto is_continued = [&](const TextWord& word) {
    return StartsWithDigit(word.source) &&
           ContinuesNumber({words.front().source.begin(), words.back().source.end()}, word.source);
  };
  const auto lacks_sign_marker = [&](const TextWord& word) {
    return !word.sign_marker.empty() && (word.sign_marker.begin() < match.front().source.begin() ||
                                         word.sign_marker.begin() >= match.back().source.end());
  };
  if (is_continued(match.back()) || std::ranges::any_of(match, lacks_sign_marker)) return true;
  if (match.end() != words.end() && FormOneTerm(match.back(), *match.end())) return true;
  if (match.data() == words.data()) return false;
  const TextWord& previous = match.data()[-1];
  return previous.key == kMinusKey || FormOneTerm(previous, match.front()) ||
         (StartsWithDigit(match.front().source) && is_continued(previous));
}

// Returns the marks of TextWord::marks_before or, with `step` 1, of `marks_after`, from the byte
// `offset` of `text` to the next word or line.
uint16_t ReadMarks(std::string_view text, size_t offset, int step) {
  constexpr int kMaxScannedByteCount = 64;
  constexpr size_t kMarkByteCount = std::string_view("●").size();
  uint16_t marks = 0;
  for (int count = 0, shift = 0; count < kMaxScannedByteCount && shift < 16 && offset < text.size();
       ++count, offset += step) {
    const auto byte = static_cast<uint8_t>(text[offset]);
    const bool starts_symbol = byte == 0xE2;
    if (std::isalnum(byte) != 0 || byte == '\n' || (byte > 0xC2 && !starts_symbol)) break;
    if (!starts_symbol) continue;
    const std::string_view symbol = text.substr(offset, kMarkByteCount);
    const bool is_filled = std::string_view("●◆■◉⬤").contains(symbol);
    if (!is_filled && !std::string_view("○◇□◯").contains(symbol)) continue;
    marks |= (is_filled ? 2 : 1) << shift;
    shift += 2;
  }
  return marks;
}

// Either side can have further marks, because a quotation can omit or add bullets.
bool HaveSameMarks(uint16_t first, uint16_t second) {
  for (; first != 0 && second != 0; first >>= 2, second >>= 2) {
    if ((first & 3) != (second & 3)) return false;
  }
  return true;
}

// Removes the spaces and markup at the end of `text`. Spaces also replace a tracked deletion.
void RemoveFiller(std::string_view& text) {
  for (size_t size = 0; size != text.size();) {
    size = text.size();
    text = text.substr(0, text.find_last_not_of(" \t\r\n\f*_[|") + 1);
    for (const std::string_view space : {"\u00A0", "\u2009", "\u202F"}) {
      if (text.ends_with(space)) text.remove_suffix(space.size());
    }
  }
}

// Removes a currency such as "US $" or "EUR", and the filler around it, from the end of `text`.
// Returns whether there was one.
bool RemoveCurrency(std::string_view& text) {
  constexpr size_t kMaxCurrencyByteCount = 12;
  static const TextPattern kCurrency(
      R"((?:(?:\b[A-Z][A-Za-z.]{0,3} ?)?(?:\$|€|£|¥|₹)|\b(?:USD|CAD|AUD|EUR|GBP|CHF))\z)");
  RemoveFiller(text);
  const auto currency =
      kCurrency.FindFirstMatch(text, text.size() - std::min(text.size(), kMaxCurrencyByteCount));
  if (!currency) return false;
  text.remove_suffix((*currency)[0].size());
  RemoveFiller(text);
  return true;
}

// Returns whether the dash at the end of `prefix` can subtract the number before `after`. A hyphen
// before an amount mostly separates it from its label, and one that starts a line is a bullet.
bool CanBeSubtracted(std::string_view prefix, std::string_view after) {
  constexpr size_t kMaxContextByteCount = 12;
  static const TextPattern kDash(R"([\w)%](?: |\xC2\xA0)?(?:(−)|-|–|‐|‑|‒)(?: |\xC2\xA0)?\z)");
  static const TextPattern kRate(R"(^(?: |\xC2\xA0)?(?:%|(?i:per ?cent|bps?\b|basis point)))");
  const auto dash =
      kDash.FindFirstMatch(prefix, prefix.size() - std::min(prefix.size(), kMaxContextByteCount));
  return dash && (!(*dash)[1].empty() || kRate.OccursIn(after));
}

// Sets the fields of `word` that depend on the punctuation around it in `text`.
void ReadPunctuation(std::string_view text, TextWord& word) {
  const size_t offset = word.source.begin() - text.begin();
  word.marks_before = ReadMarks(text, offset - 1, -1);
  word.marks_after = ReadMarks(text, offset + word.source.size(), 1);
  if (!StartsWithDigit(word.source)) return;
  std::string_view before = text.substr(0, offset);
  const std::string_view after(word.source.end(), text.end());
  const bool has_currency = RemoveCurrency(before);
  // RemoveCurrency has also removed the border of the cell.
  const size_t amount_offset = text.find_first_not_of(" \t|", before.size());
  const std::string_view prefix = text.substr(0, std::min(amount_offset, offset));
  word.has_detached_minus = HasDetachedMinus(prefix, after);
  const SignMarker marker = FindSignMarker(prefix, after);
  if (!marker.is_operator) word.sign_marker = marker.source;
  word.has_negative_marker = marker.IsNegative();
  word.can_be_subtracted = CanBeSubtracted(prefix, after);
  word.follows_word = !before.empty() && (std::isalnum(static_cast<uint8_t>(before.back())) != 0 ||
                                          before.ends_with('%'));
  static const TextPattern kDashAfter(R"(^(?: ?(?:€|%))?(?:-|−|–|‐|‑|‒))");
  word.adjoins_dash = kDashAfter.OccursIn(after) ||
                      std::ranges::any_of(std::array{"-", "−", "–", "‐", "‑", "‒"},
                                          [&](const char* dash) { return before.ends_with(dash); });
  word.is_parenthesized = EndsWithOpeningParenthesis(before);
  if (!word.is_parenthesized) return;
  static const TextPattern kUnit(R"(^[] *_]*+(?:%|€)[] *_]*+(?:\)|）))");
  static const TextPattern kEnd(R"(^[] *_]*+[A-Za-z]{0,8}[] *_]*+(?:\)|）))");
  static const TextPattern kCellEnd(R"(^ *+\) *+(?:[|\t\r\n]|\z))");
  const bool is_amount = has_currency || word.source.contains(',');
  word.is_enclosed_amount = (is_amount && kEnd.OccursIn(after)) || kUnit.OccursIn(after);
  // Any other number is a label or a telephone's area code, unless it fills a row's later cell.
  const bool starts_row = before == "| (" || before.ends_with("\n| (") || before.ends_with("\f| (");
  word.is_loss = (word.is_enclosed_amount || (!starts_row && kCellEnd.OccursIn(after))) &&
                 EndsWithLossParenthesis(before);
}

// A quotation has no table around its parentheses, so any amount in them can be a loss.
bool MatchesQuotedWord(const TextWord& word, const TextWord& quoted) {
  const auto is_retyped_tick = [](const TextWord& tick, const TextWord& box) {
    return tick.key == U"☑" && box.key == U"☒" && box.source.starts_with('[');
  };
  if (is_retyped_tick(word, quoted) || is_retyped_tick(quoted, word)) return true;
  return word.key == quoted.key && (!word.is_loss || quoted.is_parenthesized) &&
         (!word.has_detached_minus || quoted.adjoins_dash) &&
         (!word.can_be_subtracted || !quoted.follows_word) &&
         (!quoted.is_enclosed_amount || word.is_parenthesized) &&
         HaveSameMarks(word.marks_before, quoted.marks_before) &&
         HaveSameMarks(word.marks_after, quoted.marks_after);
}

// Returns the number of the first `words` that spell `quoted`, or 0. An invisible character can
// divide a word, but some PDFs also have one in place of a hyphen or a space.
size_t CountMatchingWords(std::span<const TextWord> words, const TextWord& quoted) {
  static const TextPattern kInvisibleGap(
      R"(^(?:\xC2\xAD(?:\r?\n[ \t]*+)?|\xE2\x80[\x8B-\x8D]|\xE2\x81\xA0|\xEF\xBB\xBF){1,4}+\z)");
  if (words.empty()) return 0;
  if (MatchesQuotedWord(words[0], quoted)) return 1;
  std::u32string_view rest = quoted.key;
  for (size_t index = 0; index < words.size() && rest.starts_with(words[index].key); ++index) {
    const std::string_view source = words[index].source;
    if (StartsWithDigit(source) ||
        (index > 0 && !kInvisibleGap.OccursIn({words[index - 1].source.end(), source.begin()})))
      break;
    rest.remove_prefix(words[index].key.size());
    if (!rest.empty()) continue;
    return HaveSameMarks(words[0].marks_before, quoted.marks_before) &&
                   HaveSameMarks(words[index].marks_after, quoted.marks_after) && index > 0
               ? index + 1
               : 0;
  }
  return 0;
}

// Returns the first `words` if they match `fragment`, and otherwise none.
std::span<const TextWord> MatchPrefix(std::span<const TextWord> words,
                                      std::span<const TextWord> fragment) {
  size_t match_size = 0;
  for (const TextWord& quoted : fragment) {
    const size_t word_count = CountMatchingWords(words.subspan(match_size), quoted);
    if (word_count == 0) return {};
    match_size += word_count;
  }
  return words.first(match_size);
}

// Expands Latin ligatures, and composes letters with their accents.
void NormalizeKey(std::u32string& key) {
  constexpr char32_t kFirstCombiningMark = 0x300, kFirstLigature = U'ﬀ';
  constexpr std::array kLigatures = {U"ff", U"fi", U"fl", U"ffi", U"ffl", U"st", U"st"};
  if (std::ranges::max(key) < kFirstCombiningMark) return;
  std::vector<utf8proc_int32_t> codes;
  for (const char32_t& code : key) {
    const bool is_ligature = code >= kFirstLigature && code < kFirstLigature + kLigatures.size();
    const std::u32string_view letters =
        is_ligature ? kLigatures[code - kFirstLigature] : std::u32string_view(&code, 1);
    codes.insert(codes.end(), letters.begin(), letters.end());
  }
  const utf8proc_ssize_t size =
      utf8proc_normalize_utf32(codes.data(), std::ssize(codes), UTF8PROC_COMPOSE);
  key.assign(codes.begin(), codes.begin() + size);
}

std::span<const TextWord> FindWords(std::span<const TextWord> all_words,
                                    std::span<const TextWord> searched_words,
                                    std::span<const TextWord> fragment) {
  for (size_t index = 0; index + fragment.size() <= searched_words.size(); ++index) {
    const std::span<const TextWord> match = MatchPrefix(searched_words.subspan(index), fragment);
    if (!match.empty() && !CutsTerm(all_words, match)) return match;
  }
  return {};
}

}  // namespace

std::vector<TextWord> ListTextWords(std::string_view text) {
  // A footnote marker, unlike a number in a draft's brackets, touches the text before it. The
  // second alternative is the marker of a quoted line.
  static const TextPattern kMarkup(R"((?m)(?<=[\w.,;:")\]]|”)\[\d{1,3}\]|^(?:>++ )+|^>++\r?$)");
  static const TextPattern kBox(std::string(R"(\G(?:(?<![A-Za-z])\[\]|)") + kTypedBox + ")");
  std::vector<TextWord> words;
  for (std::string_view rest : kMarkup.SplitText(text)) {
    for (bool is_in_word = false, follows_term = false; !rest.empty();) {
      if (const auto box = rest[0] == '[' ? kBox.FindFirstMatch(text, rest.begin() - text.begin())
                                          : std::nullopt) {
        words.push_back({.key = (*box)[1].empty() ? U"☐" : U"☒", .source = (*box)[0]});
        rest.remove_prefix((*box)[0].size());
        is_in_word = follows_term = false;
        continue;
      }
      utf8proc_int32_t code_point = 0;
      const auto byte_count = std::max<utf8proc_ssize_t>(
          1, utf8proc_iterate(reinterpret_cast<const utf8proc_uint8_t*>(rest.data()),
                              std::ssize(rest), &code_point));
      const utf8proc_category_t category = utf8proc_category(code_point);
      const std::string_view after = rest.substr(byte_count);
      const bool is_minus = (!follows_term && IsMinusSign(code_point, after)) ||
                            (code_point == '(' && OpensLoss({text.begin(), rest.begin()}, after));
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
          category == UTF8PROC_CATEGORY_NL || separates_digits || IsSign(code_point, category)) {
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
  for (TextWord& word : words) {
    NormalizeKey(word.key);
    ReadPunctuation(text, word);
    // The converter writes the unit "m²" as "m^2".
    if (word.key != U"2" && word.key != U"3") continue;
    const std::string_view prefix(text.begin(), word.source.begin());
    if (prefix.size() > 1 && prefix.ends_with('^') &&
        !StartsWithDigit(prefix.substr(prefix.size() - 2))) {
      word.key = word.key == U"2" ? U"²" : U"³";
    }
  }
  return words;
}

std::vector<std::vector<TextWord>> ListFragments(std::string_view quotation) {
  static const TextPattern kOmission(std::string(R"(\. ?\. ?\.|…|\w*[a-z]\[ \]|\w*(?!)") +
                                     kTypedBox + R"()\[[^\]\d]*\]\w*)");
  std::vector<std::vector<TextWord>> fragments;
  for (const std::string_view part : kOmission.SplitText(quotation)) {
    if (auto words = ListTextWords(part); !words.empty()) fragments.push_back(std::move(words));
  }
  return fragments;
}

std::vector<std::string_view> FindFragments(std::span<const TextWord> words,
                                            std::span<const std::vector<TextWord>> fragments) {
  const std::span<const TextWord> all_words = words;
  std::vector<std::string_view> matches;
  while (!fragments.empty()) {
    const std::span<const TextWord> first = FindWords(all_words, words, fragments.front());
    if (first.empty()) break;
    std::span<const TextWord> last = first;
    for (const std::vector<TextWord>& fragment : fragments.subspan(1)) {
      const std::span<const TextWord> rest(last.end(), words.end());
      last = FindWords(all_words,
                       rest.first(std::min(rest.size(), kMaxOmittedWordCount + fragment.size())),
                       fragment);
      if (last.empty()) break;
    }
    if (!last.empty()) matches.emplace_back(first.front().source.begin(), last.back().source.end());
    words = {last.empty() ? first.begin() + 1 : last.end(), words.end()};
  }
  return matches;
}

}  // namespace seqsplit
