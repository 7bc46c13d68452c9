#pragma once

#include <map>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "selection/sentence_splitter.h"
#include "selection/word_index.h"

namespace seqsplit {

// What the target of a link is to its source.
enum class LinkKind {
  kCitedSection,
  kCitedAttachment,
  kCitingSentence,    // It cites the source's section, as an amendment does.
  kDefinition,        // "Term" means ...
  kInlineDefinition,  // ... (the "Term")
  kUseOfTerm,
  kSameSentence,
  kSameSection,
  kSimilarWords,
};

struct Link {
  LinkKind kind = LinkKind::kSameSection;
  int target_index = 0;
  double strength =
      0;  // In (0, 1]. It is lower for long sections, common terms and far neighbours.
};

// The references between the sentences of some documents. Immutable and thread-safe.
class SentenceLinks {
 public:
  // `words` indexes `sentences`. Both must outlive this object.
  SentenceLinks(std::span<const Sentence> sentences, const WordIndex& words);

  std::vector<Link> ListLinks(int source_index) const;

  // Returns the indices of the sentences of each section with `label`, and of its subsections.
  std::vector<int> ListSectionSentences(const std::string& label) const;

 private:
  struct SentenceRange {
    int begin = 0;
    int end = 0;

    bool Contains(int index) const { return begin <= index && index < end; }
  };
  struct Section {
    std::vector<SentenceRange> ranges;  // A table of contents or an exhibit can repeat a label.
    std::vector<int> citing_indices;
  };
  struct Definition {
    SentenceRange range;
    LinkKind kind = LinkKind::kDefinition;
  };
  struct Term {
    std::vector<Definition> definitions;
    std::vector<int> use_indices;  // Ascending.
  };

  void IndexSections();
  void IndexTerms();
  void AppendCitationLinks(int source_index, std::vector<Link>& links) const;
  void AppendTermLinks(int source_index, std::vector<Link>& links) const;
  void AppendNeighborLinks(int source_index, std::vector<Link>& links) const;

  std::span<const Sentence> sentences_;
  const WordIndex& words_;
  std::map<std::string, Section> sections_;  // By label.
  std::vector<int> citation_counts_;         // The labels that each sentence cites.
  std::map<std::vector<std::string>, Term> terms_;
};

}  // namespace seqsplit
