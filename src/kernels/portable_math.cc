#include "kernels/portable_math.h"

#include <cmath>
#include <limits>
#include <numbers>

namespace seqsplit {

double ComputeExp(double exponent) {
  constexpr int kTermCount = 16;
  if (exponent < -745) return 0;
  if (!(exponent < 710)) return exponent * std::numeric_limits<double>::infinity();
  const double binary_exponent = std::round(exponent * std::numbers::log2e);
  const double remainder = std::fma(-binary_exponent, std::numbers::ln2, exponent);
  double series = 1;
  for (int term = kTermCount; term > 0; --term) series = 1 + series * remainder / term;
  return std::ldexp(series, static_cast<int>(binary_exponent));
}

double ComputeLog(double value) {
  constexpr int kLastPower = 25;
  int binary_exponent = 0;
  double mantissa = std::frexp(value, &binary_exponent);
  if (mantissa < std::numbers::sqrt2 / 2) {
    mantissa *= 2;
    --binary_exponent;
  }
  // ln(mantissa) = 2 artanh(ratio).
  const double ratio = (mantissa - 1) / (mantissa + 1);
  double series = 0;
  for (int power = kLastPower; power > 0; power -= 2) series = series * ratio * ratio + 1.0 / power;
  return binary_exponent * std::numbers::ln2 + 2 * ratio * series;
}

double ComputePower(double base, double exponent) {
  return ComputeExp(exponent * ComputeLog(base));
}

SineCosine ComputeSineCosine(double radians) {
  constexpr int kLastPower = 32;
  const double angle = std::remainder(radians, 2 * std::numbers::pi);
  double sine = 1;
  double cosine = 1;
  for (int power = kLastPower; power > 0; power -= 2) {
    sine = 1 - sine * angle * angle / (power * (power + 1));
    cosine = 1 - cosine * angle * angle / (power * (power - 1));
  }
  return {.sine = sine * angle, .cosine = cosine};
}

}  // namespace seqsplit
