#pragma once

#include <cstdint>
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

// In increasing order of what the model must read.
enum class RequestScope : uint8_t {
  kClause,
  kProbablyClause,  // Selection also needs evidence of the request's subject in the document.
  kUncertain,
  kWholeDocument,
};

// Returns the words of `request` that can name the topic of a clause, separated by spaces.
std::string ExtractSubject(std::string_view request);

// Returns whether `request` has a phrase that by itself asks for the whole document.
bool NamesWholeDocumentTask(std::string_view request);

// Parses lines of the form "whole TEXT" and "clause TEXT", and ignores other lines.
std::vector<LabelledRequest> ParseLabelledRequests(std::string_view lines);

// Tells requests about a whole document from questions about clauses. Certain phrases decide alone.
// Otherwise a logistic regression on the embedding, the wording and the nearest examples decides,
// and only a wide margin or a question for one fact gives kClause. Immutable and thread-safe.
class RequestClassifier {
 public:
  // Trains on request_examples.txt, so it fits any encoder.
  RequestClassifier(ThreadPool& pool, const SentenceEncoder& encoder);

  // `embedding` is that of `request`.
  RequestScope ClassifyRequest(std::string_view request, const QueryEmbedding& embedding) const;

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
