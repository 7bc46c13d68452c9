#include "extraction/value_source.h"

#include <algorithm>
#include <nlohmann/json.hpp>

#include "citations/amounts.h"
#include "citations/number_words.h"
#include "extraction/value_conflicts.h"
#include "selection/tracked_changes.h"

namespace seqsplit {
namespace {

using nlohmann::json;

// Text identifies a passage only if it has about four words.
constexpr size_t kMinDistinctByteCount = 24;
// A quote is cut at its length limit, or is a heading, so the value can be this far outside it.
constexpr ptrdiff_t kContextWordCount = 40;
constexpr size_t kMaxPassageCount = 16;

void AppendScalars(const json& value, std::vector<json>& scalars) {
  if (value.is_structured()) {
    for (const json& member : value) AppendScalars(member, scalars);
  } else if (value.is_number() || (value.is_string() && value != "")) {
    scalars.push_back(value);
  }
}

// Returns the key of the word that continues the number `word` of `words`, as "million" does, or an
// empty key. Without a currency, "m", "mm" and "millimetres" are units.
std::u32string_view GetContinuation(std::span<const TextWord> words, const TextWord& word) {
  if (&word == &words.back() || !IsNumber(word) ||
      !ContinuesNumber({words.front().source.begin(), words.back().source.end()}, word.source))
    return {};
  const std::u32string_view next_key = (&word)[1].key;
  const bool has_currency =
      &word != words.data() && std::u32string_view(U"$€£").contains((&word)[-1].key);
  const bool is_unit = next_key == U"m" || next_key == U"mm" ||
                       (next_key.starts_with(U"milli") && !next_key.starts_with(U"millio") &&
                        !next_key.starts_with(U"millia"));
  return is_unit && !has_currency ? U"" : next_key;
}

// Returns whether the continuation of `word`, if it has one, also follows `other_word`, after any
// separator, as in "415 555" and "415-555".
bool SharesContinuation(std::span<const TextWord> words, const TextWord& word,
                        std::span<const TextWord> other_words, const TextWord& other_word) {
  const std::u32string_view continuation = GetContinuation(words, word);
  auto rest = other_words.subspan(&other_word - other_words.data() + 1);
  if (!rest.empty() && rest[0].key == U"/") rest = rest.subspan(1);
  return continuation.empty() || (!rest.empty() && rest[0].key == continuation);
}

// Returns a view of `passage`, which is empty unless the passage states `scalar`.
std::string_view FindScalar(std::string_view passage, const json& scalar) {
  std::string text = scalar.is_string() ? scalar.get<std::string>() : scalar.dump();
  if (HasDateOrSignConflict(passage, text)) return {};
  if (const auto matches = FindFragments(ListTextWords(passage), ListFragments(text));
      !matches.empty())
    return matches[0];
  const auto find_amount = [amounts = ListAmounts(passage)](const Amount& amount) {
    const auto match =
        std::ranges::find_if(amounts, std::bind_front(&Amount::IsConfirmedBy, &amount));
    return match == amounts.end() ? std::string_view() : match->text;
  };
  // A bare number can be an amount with a magnitude, such as "$2 million".
  if (text.find_first_not_of("0123456789.,") == std::string::npos) {
    for (const char* symbol : {"$", "€", "£"}) {
      for (const Amount& amount : ListAmounts(symbol + text)) {
        if (const std::string_view match = find_amount(amount); !match.empty()) return match;
      }
    }
  }
  std::vector<std::string_view> required_matches;
  for (const Amount& amount : ListAmounts(text)) {
    required_matches.push_back(find_amount(amount));
    std::fill_n(&text[amount.text.data() - text.data()], amount.text.size(), ' ');
  }
  std::vector<std::string_view> other_matches;
  const std::vector<TextWord> passage_words = ListNormalizedWords(passage);
  const std::vector<TextWord> value_words = ListNormalizedWords(text);
  for (const TextWord& word : value_words) {
    if (word.key == U"/") continue;
    const auto match = std::ranges::find_if(passage_words, [&](const TextWord& other) {
      return other.key == word.key && SharesContinuation(passage_words, other, value_words, word) &&
             SharesContinuation(value_words, word, passage_words, other);
    });
    const bool is_required = IsNumber(word) || (word.source[0] >= 'A' && word.source[0] <= 'Z');
    (is_required ? required_matches : other_matches)
        .push_back(match == passage_words.end() ? "" : match->source);
  }
  const size_t missing_count = std::erase(other_matches, "");
  if (std::ranges::count(required_matches, "") > 0 || missing_count > other_matches.size())
    return {};
  return !required_matches.empty() ? required_matches[0]
         : !other_matches.empty()  ? other_matches[0]
                                   : "";
}

// Halves are tried because a text can end inside a word, or differ from the document in one word.
std::vector<std::string_view> ListSearchTexts(std::string_view text) {
  const std::vector<TextWord> words = ListTextWords(text);
  if (words.empty()) return {};
  const size_t offset = words[words.size() / 2].source.data() - text.data();
  if (std::min(offset, text.size() - offset) < kMinDistinctByteCount) return {text};
  return {text, text.substr(0, offset), text.substr(offset)};
}

bool IsSentenceBoundary(const TextWord& word, const TextWord& next_word) {
  const std::string_view gap(word.source.end(), next_word.source.begin());
  return gap.contains("。") || gap.find_first_of(" \n\f", gap.find('.')) != std::string_view::npos;
}

CompactText CompactCurrentText(std::string_view text) {
  std::string padded_text = AcceptChanges(text);
  ExtractComments(padded_text);
  return RemovePadding(padded_text, text);
}

}  // namespace

ValueSourceFinder::ValueSourceFinder(std::string_view document)
    : document_(document),
      current_text_(CompactCurrentText(document)),
      words_(ListTextWords(current_text_.text)) {}

std::optional<ValueSource> ValueSourceFinder::FindSource(const json& value,
                                                         std::string_view quote) const {
  const auto get_document_view = [&](std::string_view part) {
    return current_text_.GetSourceView(part, document_);
  };
  std::vector<json> scalars;
  AppendScalars(value, scalars);
  const auto is_absent = [&](const json& scalar) {
    return FindScalar(current_text_.text, scalar).empty();
  };
  if (scalars.size() > 1 && std::ranges::any_of(scalars, is_absent)) return std::nullopt;
  const std::string current_quote = CompactCurrentText(quote).text;
  std::vector<std::string_view> texts = ListSearchTexts(current_quote);
  const size_t quote_text_count = texts.size();
  // One word, such as "5%", can occur anywhere.
  if (const auto* text = value.get_ptr<const std::string*>(); text && text->contains(' '))
    std::ranges::copy(ListSearchTexts(*text), std::back_inserter(texts));
  for (size_t index = 0; index < texts.size(); ++index) {
    std::vector<std::string_view> passages = FindFragments(words_, ListFragments(texts[index]));
    passages.resize(std::min(passages.size(), kMaxPassageCount));
    for (const std::string_view passage : passages) {
      std::string_view match = scalars.empty() ? passage : "";
      const std::string_view surroundings = ExtendPassage(passage, /*stops_at_sentence_end=*/false);
      // The passage can start after a number's sign.
      if (value.is_string() && HasDateOrSignConflict(surroundings, value.get<std::string>()))
        continue;
      for (const std::string_view context : {passage, surroundings}) {
        for (auto scalar = scalars.begin(); scalar != scalars.end() && match.empty(); ++scalar)
          match = FindScalar(context, *scalar);
      }
      if (match.empty()) continue;
      const std::string_view sentences = ExtendPassage(
          {std::min(passage.begin(), match.begin()), std::max(passage.end(), match.end())},
          /*stops_at_sentence_end=*/true);
      return ValueSource{get_document_view(sentences), get_document_view(match),
                         index < quote_text_count};
    }
  }
  return std::nullopt;
}

std::string_view ValueSourceFinder::ExtendPassage(std::string_view passage,
                                                  bool stops_at_sentence_end) const {
  const auto find_index = [&](const char* byte) {
    const auto get_begin = [](const TextWord& word) { return word.source.begin(); };
    return std::ranges::lower_bound(words_, byte, {}, get_begin) - words_.begin();
  };
  const auto is_boundary = [&](ptrdiff_t index) {
    return index == 0 || index == std::ssize(words_) ||
           (stops_at_sentence_end && IsSentenceBoundary(words_[index - 1], words_[index]));
  };
  ptrdiff_t begin = find_index(passage.begin());
  ptrdiff_t end = find_index(passage.end());
  for (ptrdiff_t count = 0; count < kContextWordCount; ++count) {
    if (!is_boundary(begin)) --begin;
    if (!is_boundary(end)) ++end;
  }
  return {words_[begin].source.begin(), words_[end - 1].source.end()};
}

}  // namespace seqsplit
