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

// The outcomes of the same tests under a reference and under a candidate.
struct PairedOutcomes {
  int count = 0;
  int reference_correct_count = 0;
  int lost_count = 0;    // Correct only under the reference.
  int gained_count = 0;  // Correct only under the candidate.

  PairedOutcomes& operator+=(const PairedOutcomes& other);
};

// Returns the one-sided 95% upper bound on (lost_count - gained_count) / count, at most 1. Half a
// test is added to each of the four outcomes, so that a few tests without a loss prove nothing.
double ComputeLossUpperBound(const PairedOutcomes& outcomes);

// As EstimateMean, for items that are 0 or 1. The margin is at least that of independent items,
// because a few documents can have nearly equal shares by chance.
Estimate EstimateShare(std::span<const DocumentTotals> documents);

// Returns the mean over all items, with Student's t interval for a ratio over independent
// documents. Documents without items are ignored.
Estimate EstimateMean(std::span<const DocumentTotals> documents);

// Keeps a table's file short.
double RoundToFiveDecimals(double value);

}  // namespace seqsplit
