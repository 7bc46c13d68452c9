#include "documents/converter/number_format.h"

#include <fmt/core.h>
#include <unicode/rbnf.h>

#include <map>
#include <memory>

#include "documents/converter/symbol_fonts.h"

namespace seqsplit {
namespace {

constexpr int kMaxFormattedNumber = 3999;

// After the last letter, each letter is doubled, then tripled, and so on.
const std::map<std::string_view, std::u32string_view> kAlphabets = {
    {"lowerLetter", U"abcdefghijklmnopqrstuvwxyz"},
    {"upperLetter", U"ABCDEFGHIJKLMNOPQRSTUVWXYZ"},
    {"russianLower", U"абвгдежзиклмнопрстуфхцчшщыэюя"},
    {"russianUpper", U"АБВГДЕЖЗИКЛМНОПРСТУФХЦЧШЩЫЭЮЯ"},
    {"chicago", U"*†‡§"},
    {"hebrew2", U"אבגדהוזחטיכלמנסעפצקרשת"},
    {"arabicAlpha", U"أبتثجحخدذرزسشصضطظعغفقكلمنهوي"},
    {"arabicAbjad", U"أبجدهوزحطيكلمنسعفصقرشتثخذضظغ"},
    {"aiueo", U"ｱｲｳｴｵｶｷｸｹｺｻｼｽｾｿﾀﾁﾂﾃﾄﾅﾆﾇﾈﾉﾊﾋﾌﾍﾎﾏﾐﾑﾒﾓﾔﾕﾖﾗﾘﾙﾚﾛﾜｦﾝ"},
    {"aiueoFullWidth",
     U"アイウエオカキクケコサシスセソタチツテトナニヌネノ"
     U"ハヒフヘホマミムメモヤユヨラリルレロワヲン"},
    {"iroha", U"ｲﾛﾊﾆﾎﾍﾄﾁﾘﾇﾙｦﾜｶﾖﾀﾚｿﾂﾈﾅﾗﾑｳヰﾉｵｸﾔﾏｹﾌｺｴﾃｱｻｷﾕﾒﾐｼヱﾋﾓｾｽﾝ"},
    {"irohaFullWidth",
     U"イロハニホヘトチリヌルヲワカヨタレソツネナラム"
     U"ウヰノオクヤマケフコエテアサキユメミシヱヒモセスン"},
    {"ganada", U"가나다라마바사아자차카타파하"},
    {"chosung", U"ㄱㄴㄷㄹㅁㅂㅅㅇㅈㅊㅋㅌㅍㅎ"},
    {"thaiLetters", U"กขคงจฉชซฌญฎฏฐฑฒณดตถทธนบปผฝพฟภมยรลวศษสหฬอฮ"}};

const std::map<std::string_view, std::u32string_view> kDigits = {
    {"decimalFullWidth", U"０１２３４５６７８９"},
    {"decimalFullWidth2", U"０１２３４５６７８９"},
    {"hindiNumbers", U"०१२३४५६७८९"},
    {"thaiNumbers", U"๐๑๒๓๔๕๖๗๘๙"},
    {"ideographDigital", U"〇一二三四五六七八九"},
    {"japaneseDigitalTenThousand", U"〇一二三四五六七八九"},
    {"taiwaneseDigital", U"○一二三四五六七八九"},
    {"koreanDigital", U"영일이삼사오육칠팔구"}};

// Numbers past the end of a sequence are decimal.
const std::map<std::string_view, std::u32string_view> kSequences = {
    {"decimalEnclosedCircle", U"①②③④⑤⑥⑦⑧⑨⑩⑪⑫⑬⑭⑮⑯⑰⑱⑲⑳"},
    {"decimalEnclosedCircleChinese", U"①②③④⑤⑥⑦⑧⑨⑩"},
    {"ideographTraditional", U"甲乙丙丁戊己庚辛壬癸"},
    {"ideographZodiac", U"子丑寅卯辰巳午未申酉戌亥"}};

struct IcuRuleSet {
  icu::URBNFRuleSetTag tag;
  const char* locale;
  const char* name;
};

const std::map<std::string_view, IcuRuleSet> kRuleSets = {
    {"upperRoman", {icu::URBNF_NUMBERING_SYSTEM, "", "%roman-upper"}},
    {"lowerRoman", {icu::URBNF_NUMBERING_SYSTEM, "", "%roman-lower"}},
    {"hebrew1", {icu::URBNF_NUMBERING_SYSTEM, "", "%hebrew-item"}},
    {"ordinal", {icu::URBNF_ORDINAL, "en", "%digits-ordinal"}},
    {"cardinalText", {icu::URBNF_SPELLOUT, "en", "%spellout-numbering"}},
    {"ordinalText", {icu::URBNF_SPELLOUT, "en", "%spellout-ordinal"}},
    {"chineseCounting", {icu::URBNF_SPELLOUT, "zh", "%spellout-numbering"}},
    {"chineseCountingThousand", {icu::URBNF_SPELLOUT, "zh", "%spellout-numbering"}},
    {"chineseLegalSimplified", {icu::URBNF_SPELLOUT, "zh", "%spellout-cardinal-financial"}},
    {"taiwaneseCounting", {icu::URBNF_SPELLOUT, "zh_Hant", "%spellout-numbering"}},
    {"taiwaneseCountingThousand", {icu::URBNF_SPELLOUT, "zh_Hant", "%spellout-numbering"}},
    {"ideographLegalTraditional", {icu::URBNF_SPELLOUT, "zh_Hant", "%spellout-cardinal-financial"}},
    {"japaneseCounting", {icu::URBNF_SPELLOUT, "ja", "%spellout-numbering"}},
    {"koreanCounting", {icu::URBNF_SPELLOUT, "ko", "%spellout-numbering"}},
    {"hindiCounting", {icu::URBNF_SPELLOUT, "hi", "%spellout-numbering"}},
    {"thaiCounting", {icu::URBNF_SPELLOUT, "th", "%spellout-numbering"}},
    {"vietnameseCounting", {icu::URBNF_SPELLOUT, "vi", "%spellout-numbering"}}};

std::string ApplyRuleSet(int number, const IcuRuleSet& rule_set) {
  static std::map<const IcuRuleSet*, std::unique_ptr<icu::RuleBasedNumberFormat>> formatters;
  UErrorCode status = U_ZERO_ERROR;
  auto& formatter = formatters[&rule_set];
  if (!formatter) {
    formatter = std::make_unique<icu::RuleBasedNumberFormat>(rule_set.tag, rule_set.locale, status);
  }
  icu::UnicodeString formatted;
  icu::FieldPosition position;
  std::string text;
  formatter->format(number, rule_set.name, formatted, position, status).toUTF8String(text);
  return U_SUCCESS(status) ? text : std::to_string(number);
}

}  // namespace

std::string FormatListNumber(int number, std::string_view format) {
  if (format == "none") return {};
  if (format == "decimalZero") return fmt::format("{:02}", number);
  if (format == "hex") return fmt::format("{:X}", number);
  if (format == "numberInDash") return fmt::format("- {} -", number);
  if (format == "decimalEnclosedParen") return fmt::format("({})", number);
  std::string text = std::to_string(number);
  if (number < 1 || number > kMaxFormattedNumber) return text;
  const size_t index = number - 1;
  if (kAlphabets.contains(format)) {
    const std::u32string_view letters = kAlphabets.at(format);
    text =
        ConvertToUtf8(std::u32string(index / letters.size() + 1, letters[index % letters.size()]));
  } else if (kSequences.contains(format) && index < kSequences.at(format).size()) {
    text = ConvertToUtf8(kSequences.at(format).substr(index, 1));
  } else if (kDigits.contains(format)) {
    std::u32string digits;
    for (const char digit : text) digits += kDigits.at(format)[digit - '0'];
    text = ConvertToUtf8(digits);
  } else if (kRuleSets.contains(format)) {
    text = ApplyRuleSet(number, kRuleSets.at(format));
    if (format.ends_with("Text")) text[0] = static_cast<char>(std::toupper(text[0]));
  }
  return text;
}

const char* GetFormatOfFirstNumber(char first_number) {
  static const std::map<char, const char*> kFormats = {
      {'a', "lowerLetter"}, {'A', "upperLetter"}, {'i', "lowerRoman"}, {'I', "upperRoman"}};
  return kFormats.contains(first_number) ? kFormats.at(first_number) : "decimal";
}

}  // namespace seqsplit
