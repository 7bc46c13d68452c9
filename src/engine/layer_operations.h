#pragma once

// The parts of a layer that treat each row independently. They run loops on the runtime's pool,
// and may be called from its tasks. They report the checksums of the weights to runtime.integrity.

#include <span>

#include "engine/kv_cache.h"
#include "engine/runtime.h"
#include "kernels/matrix_view.h"

namespace seqsplit {

// Where a row of a batch belongs.
struct RowOrigin {
  KvCache* cache = nullptr;
  int position = 0;
};

// Consecutive rows of a batch.
struct BatchRows {
  std::span<const RowOrigin> origins;
  MatrixView<float> hidden;  // [row][hidden_size]
  MatrixView<float> qkv;     // [row][query_size + 2 * kv_size]

  int GetCount() const { return hidden.row_count; }
  BatchRows Slice(int first_row, int count) const {
    return {origins.subspan(first_row, count), hidden.SliceRows(first_row, count),
            qkv.SliceRows(first_row, count)};
  }
};

void EmbedToken(Runtime& runtime, TokenId token_id, std::span<float> hidden);

enum class Projection : uint8_t { kQueries, kKeysAndValues, kAll };

// Computes those columns of rows.qkv from rows.hidden, with RoPE and in the Hadamard basis, and
// writes the keys and values to their caches.
void ProjectQkv(Runtime& runtime, int layer, const BatchRows& rows, Projection projection);

// Adds the projected attention output, which is in the query columns of rows.qkv, and then the
// feed-forward output to rows.hidden.
void ApplyOutputAndFeedForward(Runtime& runtime, int layer, const BatchRows& rows);

void ProjectLogits(Runtime& runtime, MatrixView<const float> hidden, MatrixView<float> logits);

}  // namespace seqsplit
