#pragma once

// A sentence's salience is the probability that an answer of some kind must state it, whatever the
// request's words are. tools/digest_benchmark fits the regressions; see journal/digests.md.

#include <array>
#include <span>
#include <string_view>
#include <vector>

#include "plan/routing_probe.h"
#include "selection/text_embedding.h"
#include "selection/word_index.h"

namespace seqsplit {

// The keys of the regressions in salience_weights.json, and of their labels.
inline constexpr std::array<std::string_view, 4> kSalienceNames = {"key_terms", "risks",
                                                                   "deadlines", "amounts"};

// One element for each of kSalienceNames.
using SalienceWeights = std::array<double, kSalienceNames.size()>;

// Returns one row for each sentence. `embeddings` has one element for each.
std::vector<std::vector<float>> ComputeSalienceFeatures(std::span<const Sentence> sentences,
                                                        PassageEmbeddingSpan embeddings);

// `head` was fitted by FitLogisticRegression.
double ComputeSalience(const ProbeHead& head, std::span<const float> features);

// Returns each sentence's weighted sum of the built-in regressions' saliences.
SentenceScores ComputeSaliences(std::span<const Sentence> sentences,
                                PassageEmbeddingSpan embeddings, const SalienceWeights& weights);

}  // namespace seqsplit
