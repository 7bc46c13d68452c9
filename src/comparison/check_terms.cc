// Finds defined terms that are unused or defined twice.

#include <algorithm>
#include <map>
#include <unordered_map>

#include "comparison/checked_document.h"
#include "selection/section_labels.h"
#include "selection/term_definitions.h"
#include "selection/text_pattern.h"
#include "selection/word_index.h"

namespace seqsplit {
namespace {

struct Definition {
  std::string term;
  const char* position = nullptr;
  bool states_meaning = false;  // False if it only refers to another definition.
  int scope_index = 0;          // Each attachment can define its own terms.
};

using Phrase = std::vector<std::string>;  // A result of ListSingularWords.

// ListWords only removes the "s" of "Parties", "Bonus" and "Bonuses".
Phrase ListSingularWords(std::string_view text) {
  static const std::map<std::string, std::string> kIrregularPlurals = {
      {"addenda", "addendum"},     {"analyse", "analysi"}, {"appendice", "appendix"},
      {"children", "child"},       {"indice", "index"},    {"criteria", "criterion"},
      {"memoranda", "memorandum"}, {"matrice", "matrix"}};
  Phrase words = ListWords(text);
  for (std::string& word : words) {
    if (const auto plural = kIrregularPlurals.find(word); plural != kIrregularPlurals.end())
      word = plural->second;
    if (word.ends_with('e')) word.pop_back();
    while (word.size() > 2 && word.ends_with('s')) word.pop_back();
    if (word.ends_with('y')) word.back() = 'i';
  }
  return words;
}

// Rewrites the terms in single quotation marks and in a table's cell as `"Term" means`.
std::string NormalizeDefinitions(std::string_view sentence) {
  static const TextPattern kTerm(
      R"re(\| (?|(?:"|‘|')([A-Z][^"|]{1,50}?)(?:"|’|'):? \| (?=[a-z]|(?:An?|The|Any|All|Means) ))re"
      R"re(|([A-Z][\w -]{1,50}?):? \| (?=(?i:means|shall mean|has the meaning)\b))((?i)ha(?:s|ve) the mean)?)re"
      R"re(|(?<!\w)(?:‘|')([A-Z](?:(?!‘| ')[^"|]){1,50}?)(?:’|')(?![A-Za-z]))re");
  std::string text;
  const char* begin = sentence.begin();
  for (const auto& [whole, cell, reference, quoted, unused] : kTerm.FindAllMatches(sentence)) {
    text.append(begin, whole.begin());
    text += cell.empty()
                ? fmt::format("\"{}\"", quoted)
                : fmt::format("\"{}\" {}", cell, reference.empty() ? "means " : "has the mean");
    begin = whole.end();
  }
  return text.append(begin, sentence.end());
}

// Quotation marks also enclose titles and product names.
bool IntroducesTerm(std::string_view text_before, std::string_view text_after) {
  static const TextPattern kIntroduction(
      R"((?:\(|\([^()]*(?:\b(?:the|an?|this|each|collectively|together|hereinafter)|,|" (?:and|or)) )"
      R"re(|(?:(?:referred to|known)[\w ]{0,30} as|here(?:in)?after(?: \w+ly)?(?: called)?,?|\((?:\w+ )?called))re"
      R"re( (?:the |an? )?)"\s*$)re");
  static const TextPattern kEnd(R"re(^(?:[,.]\s*"|\s*"\s*(?:[),;.]|and\b|or\b|$)))re");
  static const TextPattern kSectionTitle(R"re(\d\.\d+ \("$)re");
  return kIntroduction.OccursIn(text_before) && kEnd.OccursIn(text_after) &&
         !kSectionTitle.OccursIn(text_before);
}

// True after the term of `"Affiliate" of a party means`.
bool PrecedesQualifiedVerb(std::string_view text_after) {
  static const TextPattern kVerb(
      R"re(^,?",? (?:of|in|for|with|when|on|at|as)\b[^".;:()]{0,70}?(?<!any|other|by|such|all) )re"
      R"re((?:means|(?:shall|will) mean)\b)re");
  return kVerb.OccursIn(text_after);
}

bool StatesMeaning(const TermDefinition& definition, std::string_view text_after) {
  static const TextPattern kMeans(R"(^[,. ]*"?[^:"]{0,70}?\b(?:means|(?:shall|will) mean)\b)");
  return definition.is_inline || kMeans.OccursIn(text_after);
}

std::map<Phrase, std::vector<Definition>> ListDefinitions(const CheckedDocument& document) {
  std::map<Phrase, std::vector<Definition>> definitions;
  int scope_index = 0;
  for (const Sentence& sentence : document.sentences) {
    if (std::ranges::any_of(sentence.heading_labels, IsAttachmentLabel)) ++scope_index;
    const std::string normalized_text = NormalizeDefinitions(sentence.text);
    const std::string_view text = normalized_text;
    for (const TermDefinition& definition : ListTermDefinitions(text)) {
      const std::string_view text_after(definition.term.end(), text.end());
      const bool is_form_label = text_after.starts_with(':');
      if (is_form_label || (definition.is_inline && !PrecedesQualifiedVerb(text_after) &&
                            !IntroducesTerm({text.begin(), definition.term.begin()}, text_after)))
        continue;
      const size_t offset = sentence.source.find(definition.term);
      definitions[ListSingularWords(definition.term.substr(0, definition.term.find('(')))]
          .push_back({std::string(definition.term),
                      sentence.source.begin() + (offset == std::string_view::npos ? 0 : offset),
                      StatesMeaning(definition, text_after), scope_index});
    }
  }
  return definitions;
}

// Counts the occurrences of many phrases in one pass over a text.
class PhraseCounter {
 public:
  void AddPhrase(const Phrase& phrase) {
    std::string prefix;
    for (const std::string& word : phrase) counts_.try_emplace(prefix += word + ' ');
  }

  void CountOccurrences(std::span<const std::string> words) {
    for (; !words.empty(); words = words.subspan(1)) {
      std::string prefix;
      for (const std::string& word : words) {
        const auto entry = counts_.find(prefix += word + ' ');
        if (entry == counts_.end()) break;
        ++entry->second;
      }
    }
  }

  size_t GetCount(const Phrase& phrase) const {
    std::string key;
    for (const std::string& word : phrase) key += word + ' ';
    return counts_.at(key);
  }

 private:
  std::unordered_map<std::string, size_t> counts_;  // Of each phrase and each of its prefixes.
};

}  // namespace

std::vector<UnlocatedFinding> CheckTerms(const CheckedDocument& document) {
  const std::map<Phrase, std::vector<Definition>> definitions_by_phrase = ListDefinitions(document);
  PhraseCounter counter;
  for (const auto& [phrase, definitions] : definitions_by_phrase) counter.AddPhrase(phrase);
  counter.CountOccurrences(ListSingularWords(document.text));

  std::vector<UnlocatedFinding> findings;
  for (const auto& [phrase, definitions] : definitions_by_phrase) {
    if (const Definition& first = definitions.front();
        counter.GetCount(phrase) <= definitions.size()) {
      findings.push_back({FindingType::kUnusedTerm, first.term,
                          fmt::format("\"{}\" is defined but not used.", first.term),
                          first.position});
    }
    // By the exact term, because "Party" and "Parties" are often defined together.
    std::map<std::pair<int, std::string_view>, const char*> first_positions;
    for (const auto& [term, position, states_meaning, scope_index] : definitions) {
      if (!states_meaning) continue;
      const char* first_position =
          first_positions.try_emplace({scope_index, term}, position).first->second;
      if (first_position == position) continue;
      findings.push_back({FindingType::kDuplicateTerm, term,
                          fmt::format("\"{}\" is already defined ({}).", term,
                                      FormatLocation(document.outline.GetLocation(first_position))),
                          position});
    }
  }
  return findings;
}

}  // namespace seqsplit
