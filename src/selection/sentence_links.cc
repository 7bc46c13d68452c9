#include "selection/sentence_links.h"

#include <algorithm>
#include <cmath>

#include "kernels/portable_math.h"
#include "selection/section_labels.h"
#include "selection/term_definitions.h"

namespace seqsplit {
namespace {

constexpr int kMaxDefinitionSentenceCount = 5;

}  // namespace

SentenceLinks::SentenceLinks(std::span<const Sentence> sentences, const WordIndex& words)
    : sentences_(sentences), words_(words) {
  IndexSections();
  IndexTerms();
}

void SentenceLinks::IndexSections() {
  std::set<std::string> open_labels;
  for (int index = 0; index < std::ssize(sentences_); ++index) {
    for (const std::string& label : sentences_[index].heading_labels) {
      // A filed contract is itself titled "Exhibit 10.1".
      if (index == 0 && IsAttachmentLabel(label)) continue;
      std::erase_if(open_labels, [&](const std::string& open_label) {
        return !ContinuesSection(open_label, label);
      });
      if (open_labels.insert(label).second) sections_[label].ranges.push_back({index, index + 1});
    }
    for (const std::string& label : open_labels) sections_[label].ranges.back().end = index + 1;
    const std::set<std::string> cited_labels = ListCitedLabels(sentences_[index].text);
    for (const std::string& label : cited_labels) sections_[label].citing_indices.push_back(index);
    citation_counts_.push_back(static_cast<int>(cited_labels.size()));
  }
}

void SentenceLinks::IndexTerms() {
  // A definition ends at the next heading or definition, so the sentences are read backwards.
  int end_index = static_cast<int>(sentences_.size());
  for (int index = end_index - 1; index >= 0; --index) {
    const SentenceRange range{index, std::min(end_index, index + kMaxDefinitionSentenceCount)};
    for (const auto& [term, is_inline] : ListTermDefinitions(sentences_[index].text)) {
      std::vector<Definition>& definitions = terms_[ListWords(term)].definitions;
      if (!definitions.empty() && definitions.back().range.begin == index) continue;
      definitions.push_back(is_inline ? Definition{{index, index + 1}, LinkKind::kInlineDefinition}
                                      : Definition{range});
      if (!is_inline) end_index = index;
    }
    if (sentences_[index].boundary == Boundary::kHeading) end_index = index;
  }
  for (auto& [phrase, term] : terms_) term.use_indices = words_.FindPhrase(phrase);
}

void SentenceLinks::AppendCitationLinks(int source_index, std::vector<Link>& links) const {
  for (const auto& [label, section] : sections_) {
    const bool is_cited = std::ranges::binary_search(section.citing_indices, source_index);
    for (const SentenceRange range : section.ranges) {
      const double length = range.end - range.begin;
      if (range.Contains(source_index)) {
        for (const int index : section.citing_indices) {
          if (range.Contains(index)) continue;
          links.push_back({LinkKind::kCitingSentence, index,
                           1 / (std::sqrt(length) * citation_counts_[index])});
        }
      } else if (is_cited) {
        const double strength =
            ComputePower(length, -0.7) / std::sqrt(citation_counts_[source_index]);
        const LinkKind kind =
            IsAttachmentLabel(label) ? LinkKind::kCitedAttachment : LinkKind::kCitedSection;
        for (int index = range.begin; index < range.end; ++index) {
          links.push_back({kind, index, strength});
        }
      }
    }
  }
}

void SentenceLinks::AppendTermLinks(int source_index, std::vector<Link>& links) const {
  const double log_sentence_count = ComputeLog(static_cast<double>(sentences_.size() + 1));
  // A sentence that defines several of the source's terms counts once.
  std::map<std::pair<LinkKind, int>, double> strengths;
  const auto add_link = [&](LinkKind kind, int index, double strength) {
    double& best_strength = strengths[{kind, index}];
    best_strength = std::max(best_strength, strength);
  };
  for (const auto& [phrase, term] : terms_) {
    const auto use_count = static_cast<double>(term.use_indices.size());
    const bool is_used = std::ranges::binary_search(term.use_indices, source_index);
    for (const auto& [range, kind] : term.definitions) {
      if (range.Contains(source_index)) {
        for (const int index : term.use_indices) {
          if (!range.Contains(index)) add_link(LinkKind::kUseOfTerm, index, 1 / use_count);
        }
      } else if (is_used) {
        const double rarity = 1 - ComputeLog(use_count) / log_sentence_count;
        for (int index = range.begin; index < range.end; ++index) {
          add_link(kind, index, rarity * rarity * ComputePower(0.7, index - range.begin));
        }
      }
    }
  }
  for (const auto& [target, strength] : strengths)
    links.push_back({target.first, target.second, strength});
}

void SentenceLinks::AppendNeighborLinks(int source_index, std::vector<Link>& links) const {
  for (const auto& [kind, limit] : {std::pair{LinkKind::kSameSentence, Boundary::kSentence},
                                    {LinkKind::kSameSection, Boundary::kHeading}}) {
    for (int index = source_index; index > 0 && sentences_[index].boundary < limit; --index) {
      links.push_back({kind, index - 1, 1.0 / (source_index - index + 1)});
    }
    for (int index = source_index + 1;
         index < std::ssize(sentences_) && sentences_[index].boundary < limit; ++index) {
      links.push_back({kind, index, 1.0 / (index - source_index)});
    }
  }
}

std::vector<int> SentenceLinks::ListSectionSentences(const std::string& label) const {
  std::set<int> indices;
  for (const auto& [section_label, section] : sections_) {
    if (section_label != label && !section_label.starts_with(label + '.')) continue;
    for (const SentenceRange range : section.ranges) {
      for (int index = range.begin; index < range.end; ++index) indices.insert(index);
    }
  }
  return {indices.begin(), indices.end()};
}

std::vector<Link> SentenceLinks::ListLinks(int source_index) const {
  std::vector<Link> links;
  AppendCitationLinks(source_index, links);
  AppendTermLinks(source_index, links);
  AppendNeighborLinks(source_index, links);
  const SentenceScores cosines = words_.ComputeSimilarities(source_index);
  for (int index = 0; index < std::ssize(cosines); ++index) {
    if (index == source_index || cosines[index] == 0) continue;
    links.push_back({LinkKind::kSimilarWords, index, cosines[index] * cosines[index]});
  }
  return links;
}

}  // namespace seqsplit
