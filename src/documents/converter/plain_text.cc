#include <gmime/gmime.h>
#include <iconv.h>
#include <unicode/ucsdet.h>

#include <algorithm>
#include <array>
#include <cstdint>
#include <map>
#include <set>
#include <span>
#include <vector>

#include "documents/converter/ascii_text.h"
#include "documents/converter/formats.h"
#include "documents/converter/latin_alphabets.h"
#include "documents/converter/markup.h"

namespace seqsplit {
namespace {

struct Conversion {
  std::string text;
  size_t remaining_input_size;
};

// Converts `bytes` to UTF-8. Stops at an invalid byte unless `replace_byte` is given. Has no result
// if `encoding` is unknown.
std::optional<Conversion> ConvertText(std::string_view bytes, const std::string& encoding,
                                      std::string (*replace_byte)(char) = nullptr) {
  constexpr size_t kMaxUtf8BytesPerByte = 4;
  iconv_t converter = iconv_open("UTF-8", encoding.c_str());
  if (reinterpret_cast<intptr_t>(converter) == -1) return std::nullopt;
  std::string text(bytes.size() * kMaxUtf8BytesPerByte, '\0');
  char* input = const_cast<char*>(bytes.data());
  char* output = text.data();
  size_t remaining_input_size = bytes.size();
  size_t remaining_output_size = text.size();
  while (remaining_input_size > 0) {
    iconv(converter, &input, &remaining_input_size, &output, &remaining_output_size);
    if (remaining_input_size == 0 || !replace_byte) break;
    const size_t size = replace_byte(*input++).copy(output, remaining_output_size);
    --remaining_input_size;
    output += size;
    remaining_output_size -= size;
  }
  // windows-1255 and windows-1258 buffer the last character, which a combining mark may follow.
  iconv(converter, nullptr, nullptr, &output, &remaining_output_size);
  iconv_close(converter);
  text.resize(output - text.data());
  return Conversion{std::move(text), remaining_input_size};
}

std::string GetReplacementCharacter(char /*byte*/) { return "\uFFFD"; }

std::string DecodeWindows1252Byte(char byte) {
  return ConvertText({&byte, 1}, "windows-1252", GetReplacementCharacter)->text;
}

// Senders use these labels for supersets, as the WHATWG Encoding Standard records. ASCII and
// unknown labels give UTF-8.
std::string GetEncodingOfLabel(std::string_view label) {
  static const std::map<std::string, std::string> kSupersets = {{"", "UTF-8"},
                                                                {"us-ascii", "UTF-8"},
                                                                {"ascii", "UTF-8"},
                                                                {"utf-8", "UTF-8"},
                                                                {"utf8", "UTF-8"},
                                                                {"ansi_x3.4-1968", "UTF-8"},
                                                                {"latin1", "CP1252"},
                                                                {"iso-8859-1", "CP1252"},
                                                                {"latin-1", "CP1252"},
                                                                {"latin5", "CP1254"},
                                                                {"iso-8859-9", "CP1254"},
                                                                {"tis-620", "CP874"},
                                                                {"iso-8859-11", "CP874"},
                                                                {"gb2312", "GB18030"},
                                                                {"gbk", "GB18030"},
                                                                {"euc-kr", "CP949"},
                                                                {"shift_jis", "CP932"},
                                                                {"shift-jis", "CP932"},
                                                                {"x-sjis", "CP932"},
                                                                {"unicode-1-1-utf-7", "UTF-7"},
                                                                {"x-mac-roman", "MACINTOSH"}};
  g_mime_init();
  std::string name = ConvertToLowerCase(TrimWhiteSpace(label));
  if (!kSupersets.contains(name))
    name = ConvertToLowerCase(g_mime_charset_iconv_name(name.c_str()));
  if (kSupersets.contains(name)) return kSupersets.at(name);
  // The suffix "//IGNORE" would make iconv delete invalid bytes.
  return !name.contains('/') && ConvertText("", name) ? name : "UTF-8";
}

// Returns whether `bytes`, which are valid UTF-8, are more probably text in `encoding`. In UTF-8,
// East Asian text has sequences of three bytes, and the lead bytes 0xC9 to 0xCB start only phonetic
// symbols. In the Latin code pages, they are capital letters, as in "CAFÉ’s". The lead byte 0xDF
// starts only N'Ko letters, and is "ß" there.
bool IsAccidentalUtf8(std::string_view bytes, const std::string& encoding) {
  static const std::set<std::string> kEastAsianEncodings = {"gb18030", "cp936", "cp932", "cp949",
                                                            "cp950",   "big5",  "euc-jp"};
  // "×" before "€", a no-break space, "£" or "¥", and "Ø" before a fraction.
  static const std::set<std::string_view> kSignPairs = {
      "\xD7\x80", "\xD7\xA0", "\xD7\xA3", "\xD7\xA5", "\xD8\xBC", "\xD8\xBD", "\xD8\xBE"};
  const bool is_east_asian = kEastAsianEncodings.contains(ConvertToLowerCase(encoding));
  constexpr size_t kMaxAccidentalCharacterCount = 3;
  std::set<std::string_view> characters;
  for (size_t index = 0; index < bytes.size(); ++index) {
    const unsigned char code = bytes[index];
    if (code < 0xC0) continue;
    const bool is_capital =
        code >= 0xC9 && code <= 0xCB && (index == 0 || !g_ascii_islower(bytes[index - 1]));
    const bool is_latin = is_capital || code == 0xDF || kSignPairs.contains(bytes.substr(index, 2));
    if (is_east_asian ? code <= 0xC3 || code >= 0xE0 : !is_latin) return false;
    characters.insert(bytes.substr(index, 2));
  }
  return characters.size() <= kMaxAccidentalCharacterCount;
}

// Returns whether `word` mixes scripts, has a capital outside ASCII after such a lower-case letter,
// or has four accented Latin letters in a row and no ASCII letter.
bool IsImpossibleWord(std::span<const gunichar> word) {
  constexpr int kMinAccentedLetterCount = 4;
  int accented_count = 0;
  bool has_ascii = false;
  for (size_t index = 0; index < word.size(); ++index) {
    const gunichar code = word[index], previous = word[index > 0 ? index - 1 : 0];
    const GUnicodeScript script = g_unichar_get_script(code);
    has_ascii |= code < 0x80;
    accented_count += code >= 0x80 && script == G_UNICODE_SCRIPT_LATIN;
    const bool changes_script =
        (code < 0x80) != (previous < 0x80) && script != g_unichar_get_script(previous) &&
        g_unichar_get_script(std::max(code, previous)) > G_UNICODE_SCRIPT_INHERITED;
    if (changes_script || (std::min(code, previous) >= 0x80 && g_unichar_islower(previous) &&
                           g_unichar_isupper(code)))
      return true;
  }
  return !has_ascii && accented_count >= kMinAccentedLetterCount;
}

// Japanese and Korean fonts draw the byte 0x5C as their currency sign. It remains a backslash in a
// path or an escape sequence.
void RestoreCurrencySigns(std::string& text, const std::string& encoding) {
  static const std::map<std::string, std::string_view> kSigns = {
      {"cp932", "¥"}, {"windows-31j", "¥"}, {"ms932", "¥"},       {"euc-jp", "¥"},
      {"eucjp", "¥"}, {"cp949", "₩"},       {"iso-2022-jp", "¥"}, {"euc-kr", "₩"}};
  const auto sign = kSigns.find(ConvertToLowerCase(encoding));
  if (sign == kSigns.end()) return;
  std::string result;
  bool is_in_path = false;  // After "C:\" or "\\", up to white space or a closing punctuation mark.
  for (size_t index = 0; index < text.size(); ++index) {
    bool is_sign = false;
    is_in_path = is_in_path && !g_ascii_isspace(text[index]) &&
                 std::ranges::none_of(std::array{"　", "、", "。", "」", "）", ">"},
                                      [&](const char* mark) { return result.ends_with(mark); });
    if (text[index] == '\\') {
      const size_t begin = index + (text[index + 1] == ' ' ? 2 : 1);
      const char next = text[std::min(text.size(), text.find_first_not_of("0123456789,.", begin))];
      is_in_path |= result.ends_with('\\') ||
                    (result.size() >= 2 && result.back() == ':' &&
                     g_ascii_isupper(result[result.size() - 2]) &&
                     (result.size() == 2 || !g_ascii_isalpha(result[result.size() - 3])));
      const bool follows_path = is_in_path || (!result.empty() && g_ascii_isalnum(result.back()) &&
                                               !result.ends_with("JP"));
      const bool is_css_escape =
          std::ranges::any_of(std::array{"content:'", "content:\"", "content: '", "content: \""},
                              [&](const char* prefix) { return result.ends_with(prefix); });
      is_sign = g_ascii_isdigit(text[begin]) && !g_ascii_isalpha(next) &&
                !std::string_view("\\_\"'").contains(next) && !follows_path && !is_css_escape;
    }
    result += is_sign ? sign->second : std::string_view(&text[index], 1);
  }
  text = std::move(result);
}

bool HasOneCharacterPerByte(std::string_view bytes, const std::string& text) {
  return g_utf8_strlen(text.c_str(), -1) == std::ssize(bytes);
}

// Returns whether `bytes` have far fewer misplaced characters in a Latin code page than in `text`,
// which is their decoding in a single-byte encoding.
bool FitsOtherLatinCodePage(std::string_view bytes, const std::string& text) {
  constexpr size_t kMaxSampleBytes = 100'000, kMinMisplacedCount = 2, kMinImprovementFactor = 4;
  bytes = bytes.substr(0, kMaxSampleBytes);
  const std::string_view sample(text.c_str(),
                                g_utf8_offset_to_pointer(text.c_str(), std::ssize(bytes)));
  const size_t count = CountMisplacedCharacters(ReplaceC1Controls(sample));
  return count >= kMinMisplacedCount &&
         std::ranges::any_of(
             std::array{"CP1250", "CP1252", "CP1254", "CP1257", "ISO-8859-2", "ISO-8859-15"},
             [&](const char* encoding) {
               const Result<Document> other = DecodePlainText(bytes, encoding);
               return other && kMinImprovementFactor *
                                       CountMisplacedCharacters(ReplaceC1Controls(other->text)) <
                                   count;
             });
}

// Returns whether `text` is the Western decoding of `bytes`, the usual wrong label, although their
// trigrams are those of a Central European language or of Turkish.
bool HasTrigramsOfOtherCodePage(std::string_view bytes, const std::string& text) {
  // journal/bugs/latin-label-mix-up.md has the measurements. A name has too few trigrams.
  constexpr int kMinConfidence = 40, kMinSpaceCount = 3;
  const auto differs_in = [&](const std::string& encoding) {
    const Result<Document> other = DecodePlainText(bytes, encoding);
    return other && ReplaceC1Controls(other->text) != ReplaceC1Controls(text);
  };
  if (std::ranges::count(bytes, ' ') < kMinSpaceCount || differs_in("CP1252")) return false;
  UErrorCode status = U_ZERO_ERROR;
  const icu::LocalUCharsetDetectorPointer detector(ucsdet_open(&status));
  ucsdet_setText(detector.getAlias(), bytes.data(), static_cast<int32_t>(bytes.size()), &status);
  const UCharsetMatch* match = ucsdet_detect(detector.getAlias(), &status);
  if (!match || ucsdet_getConfidence(match, &status) < kMinConfidence) return false;
  static const std::set<std::string> kEncodings = {"ISO-8859-2", "ISO-8859-9", "windows-1250",
                                                   "windows-1254"};
  const std::string encoding = ucsdet_getName(match, &status);
  return kEncodings.contains(encoding) && differs_in(encoding);
}

bool HasImpossibleWords(const std::string& text) {
  size_t word_count = 0, impossible_count = 0;
  std::vector<gunichar> word;
  for (const char* position = text.c_str(); *position || !word.empty();) {
    const gunichar code = g_utf8_get_char(position);
    if (*position) position = g_utf8_next_char(position);
    if (g_unichar_isalpha(code)) {
      word.push_back(code);
      continue;
    }
    // A short word is possible in most encodings.
    if (word.size() >= 4 && std::ranges::max(word) >= 0x80) {
      ++word_count;
      impossible_count += IsImpossibleWord(word);
    }
    word.clear();
  }
  return 2 * impossible_count > word_count;
}

}  // namespace

bool IsMisdecoded(std::string_view bytes, const std::string& text) {
  return text.size() > bytes.size() && HasOneCharacterPerByte(bytes, text) &&
         (HasImpossibleWords(text) || FitsOtherLatinCodePage(bytes, text) ||
          HasTrigramsOfOtherCodePage(bytes, text));
}

std::optional<std::string> ResolveValidUtf8(std::string_view bytes, const std::string& encoding) {
  const bool is_ascii = std::ranges::all_of(bytes, [](unsigned char code) { return code < 0x80; });
  if (is_ascii || !DecodePlainText(bytes, "UTF-8")) return std::nullopt;
  return IsAccidentalUtf8(bytes, GetEncodingOfLabel(encoding)) && DecodePlainText(bytes, encoding)
             ? encoding
             : "UTF-8";
}

std::optional<std::string> FindTextEncoding(std::string_view bytes, std::string_view label,
                                            const std::string& text_encoding) {
  std::string label_encoding = GetEncodingOfLabel(label);
  if (auto encoding = ResolveValidUtf8(bytes, label_encoding)) return encoding;
  const Result<Document> labelled = DecodePlainText(bytes, label_encoding);
  if (labelled && !IsMisdecoded(bytes, labelled->text)) return label_encoding;
  // A label whose words are possible yields only to an encoding that is not misdecoded too.
  if (const Result<Document> named = DecodePlainText(bytes, text_encoding);
      named &&
      (!labelled || HasImpossibleWords(labelled->text) || !IsMisdecoded(bytes, named->text))) {
    return text_encoding;
  }
  return labelled ? std::optional(label_encoding) : std::nullopt;
}

std::string ReplaceC1Controls(std::string_view text) {
  std::string result;
  for (const char byte : text) {
    if (result.ends_with('\xC2') && (byte & 0xE0) == 0x80) {
      result.pop_back();
      result += DecodeWindows1252Byte(byte);
    } else {
      result += byte;
    }
  }
  return result;
}

std::string DecodeInvalidText(std::string_view bytes, std::string_view label) {
  const std::string encoding = GetEncodingOfLabel(label);
  std::string text =
      ConvertText(bytes, encoding,
                  encoding == "UTF-8" ? DecodeWindows1252Byte : GetReplacementCharacter)
          ->text;
  std::erase(text, '\0');
  return text;
}

Result<Document> DecodePlainText(std::string_view bytes, std::string encoding) {
  constexpr std::string_view kUtf8Mark = "\xEF\xBB\xBF";
  if (bytes.starts_with("\xFF\xFE") || bytes.starts_with("\xFE\xFF")) encoding = "UTF-16";
  if (bytes.starts_with(kUtf8Mark)) {
    encoding = "UTF-8";
    bytes.remove_prefix(kUtf8Mark.size());
  }
  std::optional<Conversion> conversion = ConvertText(bytes, encoding);
  if (!conversion) {
    return MakeError(ErrorCode::kInvalidArgument, "The text encoding '{}' is unknown.", encoding);
  }
  auto& [text, remaining_input_size] = *conversion;
  if (text.contains('\0') || (remaining_input_size > 0 && bytes.contains('\0'))) {
    return MakeError(
        ErrorCode::kUnsupported,
        "The file is neither a known document format nor text in {}: it contains zero bytes.",
        encoding);
  }
  if (remaining_input_size > 0) {
    return MakeError(
        ErrorCode::kInvalidArgument,
        "Line {} of the text file is not valid {}. Save the file as UTF-8, or name its "
        "encoding: \"ANSI\" is windows-1252 in Western Europe and the Americas.",
        std::ranges::count(text, '\n') + 1, encoding);
  }
  RestoreCurrencySigns(text, encoding);
  return Document{.text = RemoveMarks(std::move(text))};
}

}  // namespace seqsplit
