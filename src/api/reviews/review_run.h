#pragma once

#include "api/routes/route.h"
#include "reviews/review_store.h"

namespace seqsplit {

struct ReviewDocumentText {
  std::string text;
  std::optional<FileInfo> file;  // Set for a stored file.
};

// Fails with kUnsupported if the document's file has no text. Blocks.
Result<ReviewDocumentText> ReadReviewDocument(const RequestContext& context,
                                              const ReviewStore& store,
                                              const ReviewDocument& document);

// Makes the results that `results` lacks, stores them, and returns the completed review. With
// `is_streamed`, it sends each result as an event.
//
// Each step is a stored chat completion whose Idempotency-Key is a hash of its request. So a run on
// any node, also a concurrent one, adopts the steps of another run instead of repeating them.
RouteResult RunReview(RequestContext& context, const ReviewStore& store, const Review& review,
                      ReviewResults results, bool is_streamed);

}  // namespace seqsplit
