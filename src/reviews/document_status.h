#pragma once

#include "reviews/review_store.h"

namespace seqsplit {

// Makes each row of a table name one file, by its current label, and gives the documents whose file
// is gone a warning. The result is for replies and runs, and is never stored. Blocks.
Review AddDocumentStatus(const ReviewStore& store, Library& library, Review review);

// Returns the stored results of `review`, which is from AddDocumentStatus. A cell that failed while
// its file was missing is omitted once the file is readable again, so that a run fills it. So is
// one whose steps were erased when its row was removed. Blocks.
Result<ReviewResults> ReadCurrentResults(const ReviewStore& store, const Review& review);

}  // namespace seqsplit
