#include "calibration/statistics.h"

#include <algorithm>
#include <boost/math/distributions/normal.hpp>
#include <boost/math/distributions/students_t.hpp>
#include <cmath>
#include <limits>

namespace seqsplit {

Estimate EstimateMean(std::span<const DocumentTotals> documents) {
  DocumentTotals total;
  int document_count = 0;
  for (const DocumentTotals& document : documents) {
    total.sum += document.sum;
    total.count += document.count;
    document_count += document.count > 0 ? 1 : 0;
  }
  const double mean = total.count > 0 ? total.sum / total.count : 0;
  if (document_count < 2) return {mean, std::numeric_limits<double>::infinity()};
  double squared_residual = 0;
  for (const DocumentTotals& document : documents) {
    squared_residual += std::pow(document.sum - mean * document.count, 2);
  }
  const double standard_error =
      std::sqrt(squared_residual * document_count / (document_count - 1)) / total.count;
  return {mean, standard_error * quantile(boost::math::students_t(document_count - 1), 0.975)};
}

Estimate EstimateShare(std::span<const DocumentTotals> documents) {
  Estimate estimate = EstimateMean(documents);
  double item_count = 0;
  for (const DocumentTotals& document : documents) item_count += document.count;
  const double standard_error =
      std::sqrt(estimate.mean * (1 - estimate.mean) / std::max(item_count, 1.0));
  estimate.margin =
      std::max(estimate.margin, standard_error * quantile(boost::math::normal(), 0.975));
  return estimate;
}

PairedOutcomes& PairedOutcomes::operator+=(const PairedOutcomes& other) {
  count += other.count;
  reference_correct_count += other.reference_correct_count;
  lost_count += other.lost_count;
  gained_count += other.gained_count;
  return *this;
}

double ComputeLossUpperBound(const PairedOutcomes& outcomes) {
  const double count = outcomes.count + 2;
  const double loss = (outcomes.lost_count - outcomes.gained_count) / count;
  const double changed_share = (outcomes.lost_count + outcomes.gained_count + 1) / count;
  const double standard_error = std::sqrt((changed_share - loss * loss) / count);
  return std::min(loss + standard_error * quantile(boost::math::normal(), 0.95), 1.0);
}

double RoundToFiveDecimals(double value) { return std::round(value * 1e5) / 1e5; }

}  // namespace seqsplit
