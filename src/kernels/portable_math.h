#pragma once

// Elementary functions built from IEEE 754 basic operations only. Unlike the C library's, they give
// the same bits on every machine. Their relative error is below 1e-13.

namespace seqsplit {

// Returns e^exponent.
double ComputeExp(double exponent);

// Returns the natural logarithm of a positive, finite `value`.
double ComputeLog(double value);

// Returns base^exponent for a positive `base`.
double ComputePower(double base, double exponent);

struct SineCosine {
  double sine = 0;
  double cosine = 1;
};

// The absolute error is below 1e-9 for angles up to 1e6 radians.
SineCosine ComputeSineCosine(double radians);

}  // namespace seqsplit
