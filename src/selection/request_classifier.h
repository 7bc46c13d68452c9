#pragma once

#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "selection/text_embedding.h"

namespace seqsplit {

struct LabelledRequest {
  std::string text;
  bool needs_whole_document = false;
};

// Parses lines of the form "whole TEXT" and "clause TEXT", and ignores other lines.
std::vector<LabelledRequest> ParseLabelledRequests(std::string_view lines);

// Tells requests about a whole document from questions about clauses. Certain phrases decide alone.
// Otherwise a logistic regression on the embedding and the wording decides, with a threshold that
// counts a doubtful request as one about the whole document. Immutable and thread-safe.
class RequestClassifier {
 public:
  // Trains on request_examples.txt, so it fits any encoder.
  RequestClassifier(ThreadPool& pool, const SentenceEncoder& encoder);

  // `embedding` is that of `request`.
  bool NeedsWholeDocument(std::string_view request, const QueryEmbedding& embedding) const;

 private:
  std::vector<float> ComputeFeatures(std::string_view request,
                                     const QueryEmbedding& embedding) const;

  std::vector<float> mean_direction_;
  std::vector<float> weights_;
};

}  // namespace seqsplit
