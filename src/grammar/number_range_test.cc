#include "grammar/number_range.h"

#include <gtest/gtest.h>

#include <nlohmann/json.hpp>
#include <random>

#include "grammar/json_schema.h"
#include "grammar/test_support.h"

namespace seqsplit {
namespace {

// Returns a number of at most 9 significant digits, so that comparing doubles is exact.
std::string DrawNumber(std::minstd_rand& generator) {
  const auto draw_digits = [&](size_t count) {
    std::string digits;
    while (digits.size() < count) digits += "00112599"[generator() % 8];
    return digits;
  };
  std::string text = generator() % 3 == 0 ? "-" : "";
  const size_t integer_count = generator() % 4;
  text += integer_count == 0 ? "0" : "1259"[generator() % 4] + draw_digits(integer_count - 1);
  const bool has_fraction = generator() % 3 != 0;
  if (has_fraction) text += "." + draw_digits(1 + generator() % 6);
  if (generator() % 3 != 0 || text.starts_with("0.0") || text.starts_with("-0.0")) return text;
  constexpr const char* kExponents[] = {"e0", "E1", "e+2", "e-1", "e-02", "e-9", "e+012"};
  return text + kExponents[generator() % std::size(kExponents)];
}

TEST(NumberRangeTest, AllowsANumberExactlyIfItIsInTheRange) {
  std::minstd_rand generator(1);
  for (int index = 0; index < 150; ++index) {
    std::vector<std::string> texts(100);
    std::ranges::generate(texts, [&] { return DrawNumber(generator); });
    const auto [low, high] = std::minmax({std::stod(texts[0]), std::stod(texts[1])});
    const bool is_exclusive = index % 2 == 1 && low < high;
    nlohmann::ordered_json schema = {{"type", "number"}};
    if (index % 5 != 0) schema[is_exclusive ? "exclusiveMinimum" : "minimum"] = low;
    if (index % 7 != 0) schema[is_exclusive ? "exclusiveMaximum" : "maximum"] = high;
    SchemaUsage usage;
    const AnswerStructure structure{
        .text_schema = NormalizeSchema(schema, ValueNotation::kJson, usage).value().json_text};
    const Tokenizer tokenizer = Tokenizer::CreateByteTokenizer();
    const wire::Grammar grammar = BuildAnswerGrammar(structure, {}, tokenizer);
    // It keeps the automaton in the cache.
    const GrammarMatcher first_matcher = GrammarMatcher::Compile(grammar, tokenizer).value();
    for (const std::string& text : texts) {
      const double value = std::stod(text);
      if (value == 0 && text.starts_with('-')) continue;
      const bool is_expected = (index % 5 == 0 || value > low || (value == low && !is_exclusive)) &&
                               (index % 7 == 0 || value < high || (value == high && !is_exclusive));
      ASSERT_EQ(IsCompleteAnswer(structure, text), is_expected) << text << " for " << schema.dump();
    }
  }
}

}  // namespace
}  // namespace seqsplit
