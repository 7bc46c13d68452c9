#include "selection/word_index.h"

#include <algorithm>
#include <boost/unordered/unordered_flat_set.hpp>
#include <cmath>
#include <set>

#include "kernels/portable_math.h"
#include "selection/text_pattern.h"

namespace seqsplit {
namespace {

constexpr size_t kStemByteCount = 5;
constexpr double kBm25Saturation = 1.2;
constexpr double kBm25LengthShare = 0.5;

std::vector<std::string> ListStems(std::span<const std::string> words) {
  static const std::vector<std::string> kFunctionWordList = ListWords(
      "an the of to in on at by for with from and or is are be was were been it this that these "
      "those as if any such what which who whom whose when where why how does do did must may can "
      "shall will would should there under has have had not than then so much many one other");
  static const boost::unordered_flat_set<std::string> kFunctionWords(kFunctionWordList.begin(),
                                                                     kFunctionWordList.end());
  std::vector<std::string> stems;
  for (const std::string& word : words) {
    if ('0' <= word[0] && word[0] <= '9') {
      stems.push_back(word);
    } else if (word.size() > 1 && !kFunctionWords.contains(word)) {
      stems.push_back(word.substr(0, kStemByteCount));
    }
  }
  return stems;
}

// These are rare in other languages.
size_t CountEnglishFunctionWords(std::string_view text) {
  static const TextPattern kWord(
      R"((?i)\b(?:the|of|and|to|or|that|this|shall|with|by|for|be|any|from|not|you|your|are|it|there)"
      R"(|what|which|who|how|when|where|why|does|can|must)\b)");
  return kWord.FindAllMatches(text).size();
}

}  // namespace

std::vector<std::string> ListWords(std::string_view text) {
  // The bytes from C3 to DF start letters; other characters outside ASCII separate words.
  static const TextPattern kWord(
      R"(\([sS]\)(*SKIP)(*FAIL)|\d++(?:[.,]\d++)*+|(?:[A-Za-z]++|[\xC3-\xDF].)++)");
  std::vector<std::string> words;
  for (const TextPattern::Match& match : kWord.FindAllMatches(text)) {
    std::string& word = words.emplace_back(match[0]);
    for (char& byte : word) {
      if ('A' <= byte && byte <= 'Z') byte += 'a' - 'A';
    }
    if (word.size() > 2 && word.ends_with('s')) word.pop_back();
  }
  return words;
}

bool IsEnglishProse(std::string_view text) {
  // Contracts have one in 14 to 25 letters.
  constexpr size_t kMaxLettersPerFunctionWord = 40;
  const size_t letter_count = std::ranges::count_if(text, [](unsigned char byte) {
    return byte > 0xC2 || (byte < 0x80 && std::isalpha(byte) != 0);
  });
  return letter_count < kMaxLettersPerFunctionWord * CountEnglishFunctionWords(text);
}

WordIndex::WordIndex(std::span<const Sentence> sentences) : sentences_(sentences.size()) {
  const auto sentence_count = static_cast<double>(sentences.size());
  double mean_stem_count = 0;
  for (int index = 0; index < std::ssize(sentences); ++index) {
    IndexedSentence& sentence = sentences_[index];
    sentence.words = ListWords(sentences[index].text);
    words_.insert(sentence.words.begin(), sentence.words.end());
    sentence.stems = ListStems(sentence.words);
    mean_stem_count += static_cast<double>(sentence.stems.size()) / sentence_count;
    for (const std::string& stem : sentence.stems) {
      std::vector<Posting>& postings = postings_[stem];
      if (postings.empty() || postings.back().sentence_index != index) postings.push_back({index});
      ++postings.back().weight;
    }
  }
  for (auto& [stem, postings] : postings_) {
    const double rarity =
        ComputeLog((sentence_count + 1) / (static_cast<double>(postings.size()) + 0.5));
    for (auto& [index, weight] : postings) {
      const double length = static_cast<double>(sentences_[index].stems.size()) / mean_stem_count;
      weight *= rarity * (kBm25Saturation + 1) /
                (weight + kBm25Saturation * (1 - kBm25LengthShare + kBm25LengthShare * length));
      sentences_[index].squared_norm += weight * weight;
    }
  }
}

std::span<const WordIndex::Posting> WordIndex::GetPostings(const std::string& stem) const {
  const auto entry = postings_.find(stem);
  return entry == postings_.end() ? std::span<const Posting>() : entry->second;
}

SentenceScores WordIndex::ScoreBm25(std::string_view query) const {
  const std::vector<std::string> stems = ListStems(ListWords(query));
  SentenceScores scores(sentences_.size());
  for (const std::string& stem : std::set(stems.begin(), stems.end())) {
    for (const auto& [index, weight] : GetPostings(stem)) scores[index] += weight;
  }
  return scores;
}

SentenceScores WordIndex::ScoreStemPairs(std::string_view query) const {
  const std::vector<std::string> stems = ListStems(ListWords(query));
  std::set<std::array<std::string, 2>> pairs;
  for (size_t index = 1; index < stems.size(); ++index)
    pairs.insert({{stems[index - 1], stems[index]}});
  SentenceScores scores(sentences_.size());
  for (const auto& pair : pairs) {
    std::vector<int> indices;
    for (const auto& [index, weight] : GetPostings(pair[0])) {
      if (std::ranges::search(sentences_[index].stems, pair)) indices.push_back(index);
    }
    const double rarity = ComputeLog(static_cast<double>(scores.size() + 1) /
                                     static_cast<double>(indices.size() + 1));
    for (const int index : indices) scores[index] += rarity;
  }
  return scores;
}

SentenceScores WordIndex::ComputeSimilarities(int sentence_index) const {
  const IndexedSentence& sentence = sentences_[sentence_index];
  SentenceScores scores(sentences_.size());
  for (const std::string& stem : std::set(sentence.stems.begin(), sentence.stems.end())) {
    const std::span<const Posting> postings = GetPostings(stem);
    const double own_weight =
        std::ranges::lower_bound(postings, sentence_index, {}, &Posting::sentence_index)->weight;
    for (const auto& [index, weight] : postings) {
      scores[index] +=
          own_weight * weight / std::sqrt(sentence.squared_norm * sentences_[index].squared_norm);
    }
  }
  return scores;
}

std::vector<int> WordIndex::FindPhrase(std::span<const std::string> phrase) const {
  const std::vector<std::string> stems = ListStems(phrase);
  if (stems.empty()) return {};
  const std::string rarest_stem = std::ranges::min(
      stems, {}, [&](const std::string& stem) { return GetPostings(stem).size(); });
  std::vector<int> indices;
  for (const auto& [index, weight] : GetPostings(rarest_stem)) {
    if (std::ranges::search(sentences_[index].words, phrase)) indices.push_back(index);
  }
  return indices;
}

bool WordIndex::IsEnglishQuery(std::string_view query,
                               const std::function<size_t(std::string_view)>& count_tokens) const {
  // These are also Polish, Dutch, Danish, Hungarian or Romanian words.
  static const TextPattern kAmbiguousWord(R"((?i)\b(?:to|by|of|for|be|are)\b)");
  if (CountEnglishFunctionWords(query) > kAmbiguousWord.FindAllMatches(query).size()) return true;
  // An acronym can belong to any language. The bytes E2 and F0 start punctuation and symbols.
  static const TextPattern kWord(
      R"(\b[A-Z]{2,5}\b(*SKIP)(*FAIL)|(?:[A-Za-z]|([\xC3-\xDF].)){2,}|([\xE0\xE1\xE3-\xED]..)+)");
  // An English vocabulary also has the short words of other languages.
  constexpr size_t kMaxShortWordByteCount = 3;
  ptrdiff_t english_byte_excess = 0;
  for (const TextPattern::Match& match : kWord.FindAllMatches(query)) {
    const std::string_view word = match[0];
    const bool is_ascii = match[1].empty() && match[2].empty();
    const bool is_short = word.size() <= kMaxShortWordByteCount;
    const size_t token_count = count_tokens(word);
    if (is_ascii && ((token_count == 1 && !is_short) || words_.contains(ListWords(word).front()))) {
      english_byte_excess += std::ssize(word);
    } else if (!is_ascii || is_short || token_count > 2) {
      english_byte_excess -= std::ssize(word);
    }
  }
  return english_byte_excess >= 0;
}

}  // namespace seqsplit
