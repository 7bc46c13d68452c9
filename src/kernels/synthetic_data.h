#pragma once

// Seeded operands for tests and benchmarks. They are the same on every machine.

#include <cstdint>
#include <span>
#include <vector>

#include "kernels/aligned_buffer.h"
#include "kernels/kv_block.h"
#include "kernels/matrix_view.h"
#include "kernels/packed_matrix.h"

namespace seqsplit {

// Returns roughly normal values with mean 0 and standard deviation 1.
std::vector<float> GenerateNormalValues(size_t count, uint64_t seed);

// Owns the packed form of a float matrix.
class OwnedPackedMatrix {
 public:
  OwnedPackedMatrix(ThreadPool& pool, MatrixView<const float> weights, WeightFormat format);

  const PackedMatrix& GetMatrix() const { return matrix_; }

 private:
  AlignedBuffer<std::byte> bytes_;
  PackedMatrix matrix_;
};

// Owns KV blocks that hold the given rows in order. Any remaining rows are unused.
class OwnedKvBlocks {
 public:
  // `logit_biases` is empty or has one value a row.
  OwnedKvBlocks(MatrixView<const float> keys, MatrixView<const float> values,
                std::span<const float> logit_biases = {});

  const KvBlock& GetBlock(int index) const { return newest_first_.rbegin()[index]; }
  // Returns the blocks before block `index`, newest first.
  std::span<const KvBlock> GetBlocksBefore(int index) const {
    return std::span(newest_first_).last(index);
  }

 private:
  AlignedBuffer<std::byte> bytes_;
  std::vector<KvBlock> newest_first_;
};

}  // namespace seqsplit
