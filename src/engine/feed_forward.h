#pragma once

#include <span>

#include "kernels/linear.h"
#include "model/model.h"

namespace seqsplit {

// Writes the indices of the largest `logits` to `experts`, in descending order of the logits, and
// the softmax of those logits to `weights`, which has the same size. Among equal logits, the lower
// index comes first. Overwrites `logits`.
void SelectExperts(std::span<float> logits, std::span<int> experts, std::span<float> weights);

// Adds the layer's feed-forward output to `hidden` ([row][hidden_size]). A row's result does not
// depend on the other rows: its experts' outputs are added in the order of SelectExperts.
// `activations` is scratch memory. May be called from a task of `pool`. Returns whether the
// matrices that it used passed their checksums.
[[nodiscard]] bool AddFeedForward(ThreadPool& pool, const Model& model, int layer,
                                  MatrixView<float> hidden, QuantizedActivations& activations);

}  // namespace seqsplit
