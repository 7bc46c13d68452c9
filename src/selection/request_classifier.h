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

// Returns whether `request` has a phrase that by itself asks for the whole document.
bool NamesWholeDocumentTask(std::string_view request);

// Parses lines of the form "whole TEXT" and "clause TEXT", and ignores other lines.
std::vector<LabelledRequest> ParseLabelledRequests(std::string_view lines);

// Tells requests about a whole document from questions about clauses. Certain phrases decide alone.
// Otherwise a logistic regression on the embedding, the wording and the nearest examples decides,
// with a threshold that counts a doubtful request as one about the whole document. Immutable and
// thread-safe.
class RequestClassifier {
 public:
  // Trains on request_examples.txt, so it fits any encoder.
  RequestClassifier(ThreadPool& pool, const SentenceEncoder& encoder);

  // `embedding` is that of `request`.
  bool NeedsWholeDocument(std::string_view request, const QueryEmbedding& embedding) const;

 private:
  // In training, an example is not its own neighbour.
  std::vector<float> ComputeFeatures(std::string_view request, const QueryEmbedding& embedding,
                                     const LabelledRequest* excluded_example = nullptr) const;

  std::vector<LabelledRequest> examples_;
  PassageEmbeddings example_embeddings_;
  std::vector<float> mean_direction_;
  std::vector<float> weights_;
};

}  // namespace seqsplit
