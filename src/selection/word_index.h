#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <boost/unordered/unordered_flat_set.hpp>
#include <functional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "selection/sentence_splitter.h"

namespace seqsplit {

// One value for each sentence.
using SentenceScores = std::vector<double>;

// Returns the words and numbers of `text`, in lower case and without a plural ending.
std::vector<std::string> ListWords(std::string_view text);

// Returns whether English function words are about as frequent in `text` as in prose.
bool IsEnglishProse(std::string_view text);

// An inverted index of sentences. A stem is a number, or the first five bytes of a word that is not
// a function word. Immutable and thread-safe.
class WordIndex {
 public:
  explicit WordIndex(std::span<const Sentence> sentences);

  SentenceScores ScoreBm25(std::string_view query) const;

  // Sums the inverse document frequencies of the query's pairs of adjacent stems in each sentence.
  SentenceScores ScoreStemPairs(std::string_view query) const;

  // Returns the cosine of each sentence's BM25 weights with those of one sentence.
  SentenceScores ComputeSimilarities(int sentence_index) const;

  // Returns the indices of the sentences that contain `phrase`, a result of ListWords.
  std::vector<int> FindPhrase(std::span<const std::string> phrase) const;

  // Returns whether `query` has an English function word, or no fewer bytes in English words than
  // in foreign ones. `count_tokens` uses an English vocabulary: a word of one token is English, as
  // is one of the sentences, and a word of over two tokens is foreign.
  bool IsEnglishQuery(std::string_view query,
                      const std::function<size_t(std::string_view)>& count_tokens) const;

 private:
  struct Posting {
    int sentence_index = 0;
    double weight = 0;
  };
  struct IndexedSentence {
    std::vector<std::string> words;
    std::vector<std::string> stems;
    double squared_norm = 0;
  };

  std::span<const Posting> GetPostings(const std::string& stem) const;

  std::vector<IndexedSentence> sentences_;
  boost::unordered_flat_set<std::string> words_;
  boost::unordered_flat_map<std::string, std::vector<Posting>> postings_;
};

}  // namespace seqsplit
