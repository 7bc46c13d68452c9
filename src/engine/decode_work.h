#pragma once

#include <vector>

#include "model/model.h"

namespace seqsplit {

// Returns the matrices that one row reads in the layer.
std::vector<PackedShape> ListUsedMatrices(const Model& model, int index);

// What one row of a decode step needs, for a comparison with the hardware's limits.
struct DecodeWork {
  double byte_count = 0;
  double operation_count = 0;  // Two for each multiply-add, including those in skipped blocks.
};

DecodeWork CountDecodeWork(const Model& model, double context_token_count);

}  // namespace seqsplit
