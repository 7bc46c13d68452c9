#include "calibration/statistics.h"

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

}  // namespace seqsplit
