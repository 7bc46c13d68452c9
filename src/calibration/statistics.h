#pragma once

#include <span>

namespace seqsplit {

// The totals of one document. Its items are not independent of each other.
struct DocumentTotals {
  double sum = 0;
  double count = 0;
};

// A mean with its 95% confidence interval.
struct Estimate {
  double mean = 0;
  double margin = 0;  // Half the interval's width; infinite with fewer than two documents.
};

// Returns the mean over all items, with Student's t interval for a ratio over independent
// documents. Documents without items are ignored.
Estimate EstimateMean(std::span<const DocumentTotals> documents);

}  // namespace seqsplit
