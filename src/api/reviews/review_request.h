#pragma once

// Parses the bodies that define a review or a checklist. Every function fails with status 400.

#include "api/http/api_error.h"
#include "reviews/review.h"

namespace seqsplit {

inline constexpr size_t kMaxReviewDocumentCount = 1000;

// Returns {"name", "columns"}.
ApiResult<nlohmann::json> ParseChecklist(const nlohmann::json& body);

// Returns a review without `id` and `sections`. Each document has only its `id`, its `file_id`, or
// its name, text and warnings. There is none if `body` lacks "documents".
ApiResult<Review> ParseReview(const nlohmann::json& body);

// Returns the `id` of a document or column with the fields in `content`.
std::string ComputeContentId(std::string_view prefix, const nlohmann::json& content);

// Returns the `id` of `document`, from its `file_id`, or else from its name and text.
std::string ComputeDocumentId(const ReviewDocument& document);

}  // namespace seqsplit
