#include "documents/converter/latin_alphabets.h"

#include <unicode/uchar.h>
#include <unicode/ulocdata.h>
#include <unicode/uniset.h>

#include <algorithm>
#include <map>
#include <vector>

#include "documents/converter/symbol_fonts.h"

namespace seqsplit {
namespace {

// Returns ICU's lower-case alphabets of the languages that the Latin code pages serve.
std::vector<icu::UnicodeSet> LoadAlphabets() {
  std::vector<icu::UnicodeSet> alphabets;
  for (const std::string_view language :
       {"af", "ca", "cs", "da", "de", "es", "et", "fi", "fo", "fr", "hr", "hu",
        "is", "it", "lt", "lv", "nb", "nl", "pl", "pt", "ro", "sk", "sv", "tr"}) {
    UErrorCode status = U_ZERO_ERROR;
    const icu::LocalULocaleDataPointer data(ulocdata_open(std::string(language).c_str(), &status));
    icu::UnicodeSet& alphabet = alphabets.emplace_back();
    ulocdata_getExemplarSet(data.getAlias(), alphabet.toUSet(), 0, ULOCDATA_ES_STANDARD, &status);
    // The code pages have these letters only with a cedilla.
    if (language == "ro") alphabet.addAll(u"şţ");
  }
  return alphabets;
}

}  // namespace

size_t CountMisplacedCharacters(std::string_view text) {
  // Other code pages have letters in the positions of these symbols.
  constexpr std::u32string_view kSymbols = U"³¹±¶¼½¾¿¡£¥¦¨¬¯¸ˇ˘˛˝";
  static const std::vector<icu::UnicodeSet> kAlphabets = LoadAlphabets();
  const std::u32string codes = U"  " + ConvertToUtf32(text) + U"  ";
  const auto get_code = [&](size_t index) { return static_cast<UChar32>(codes[index]); };
  std::map<UChar32, size_t> letter_counts;
  size_t symbol_count = 0;
  bool is_capitalized = false;
  for (size_t index = 2; index + 2 < codes.size(); ++index) {
    const UChar32 code = get_code(index);
    const bool follows_letter = u_isalpha(get_code(index - 1));
    if (!follows_letter) is_capitalized = u_isupper(code);
    if (code < 0x80) continue;
    if (u_islower(code) && !is_capitalized && codes[index] >= U'ß' && codes[index] <= U'ž')
      ++letter_counts[code];
    symbol_count += kSymbols.contains(code) && follows_letter && u_islower(get_code(index + 1));
    // ISO 8859-15 has the euro sign in this position.
    symbol_count += code == U'¤' && std::ranges::any_of(codes.substr(index - 2, 5), u_isdigit);
  }
  size_t min_foreign_count = SIZE_MAX;
  for (const icu::UnicodeSet& alphabet : kAlphabets) {
    size_t foreign_count = 0;
    for (const auto& [letter, count] : letter_counts)
      foreign_count += alphabet.contains(letter) ? 0 : count;
    min_foreign_count = std::min(min_foreign_count, foreign_count);
  }
  return 2 * symbol_count + min_foreign_count;
}

}  // namespace seqsplit
