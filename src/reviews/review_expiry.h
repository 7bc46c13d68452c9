#pragma once

// A temporary review is one that its client deletes when it ends, as `seqsplit ask` does. A killed
// client cannot, so it also expires. Its ID marks it, because release 0.3.0 accepts no other mark.

#include <chrono>
#include <map>

#include "library/library.h"

namespace seqsplit {

std::string GenerateTemporaryReviewId();
bool IsTemporaryReviewId(std::string_view id);

// Returns the Unix time in milliseconds at which each temporary review in a person's `table`
// expires, by its ID: `retention_period` after its last result or renewal. With a period of 0, none
// expires.
std::map<std::string, int64_t> ListReviewExpiryTimes(const FileTable& table,
                                                     std::chrono::milliseconds retention_period);

// Gets a review's ID and its result of ListReviewExpiryTimes.
using ExpiryCheck = std::function<bool(const std::string& review_id, int64_t expiry_unix_ms)>;

// Deletes the person's reviews that have expired by this node's wall clock and that `is_idle`
// accepts, whichever of their keys created them. Blocks.
Status DeleteExpiredReviews(Library& library, const std::string& person_id,
                            std::chrono::milliseconds retention_period, const ExpiryCheck& is_idle);

}  // namespace seqsplit
