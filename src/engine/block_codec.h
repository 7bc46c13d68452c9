#pragma once

// The wire encoding of one KV head of one block: a function of its 64 cache rows alone. All
// functions are thread-safe and give the same bits on every machine.
//
// At cache precision, the encoding is the 64 rows. Otherwise it is, for each segment, its mean as a
// cache row and then, unless only means are sent, each row's difference from that mean. With
// clusters, it is their sizes, the block's mean as a cache row, and each cluster mean's difference
// from that. Cache rows are in the Hadamard basis, so differences are close to normally
// distributed. The last word makes SumWords of the encoding 0.

#include <cstddef>

#include "kernels/kv_block.h"
#include "plan/chunk_layout.h"

namespace seqsplit {

// Writes ComputeEncodedBlockSize(encoding, head_size) bytes to `output`, for the rows from
// `first_row` on.
void EncodeBlock(const KvBlock& block, const BlockEncoding& encoding, int head_size, char* output,
                 int first_row = 0);

// Returns whether ComputeEncodedBlockSize bytes from another node decode to rows that attention
// accepts. It does not verify the checksum.
bool IsWellFormedBlock(const char* input, const BlockEncoding& encoding, int head_size);

// Returns how many values MeasureBlock writes.
inline int CountBlockMagnitudes(const BlockEncoding& encoding) {
  return encoding.HasQuantizedRows() ? 2 * encoding.GetRowCount() : 0;
}

// Writes the greatest magnitude of each key and value below cache precision. BlockDecoder needs
// them, and finding them takes a third of the time of decoding.
void MeasureBlock(const char* input, const BlockEncoding& encoding, int head_size,
                  float* magnitudes);

// Collects decoded rows of one attention block, because writing a whole block is much faster than
// writing each row.
class BlockDecoder {
 public:
  explicit BlockDecoder(int head_size) : head_size_(head_size) {}
  BlockDecoder(const BlockDecoder&) = delete;
  BlockDecoder& operator=(const BlockDecoder&) = delete;

  // Reads ComputeEncodedBlockSize bytes, which must outlive the decoder, and adds the rows that
  // they represent, from `first_row` on: one for each token, or one for each mean, with its count
  // bias. Bytes that are not well formed give arbitrary rows. It prefetches as many bytes from
  // `next_input`, which need not be valid.
  void DecodeRows(const char* input, const BlockEncoding& encoding, const float* magnitudes,
                  int first_row, const char* next_input);

  // Returns the rows so far. The others are unused.
  const KvRowViews& FinishRows();

  // Writes the rows so far, and leaves the other rows of `block` unchanged.
  void MergeRowsInto(const KvBlock& block) const;

 private:
  KvRowViews rows_;
  alignas(64) int8_t codes_[2 * kKvBlockRowCount * kMaxHeadSize];  // The keys, then the values.
  int head_size_;
  uint64_t row_mask_ = 0;
};

// Returns the size of one key and one value at cache precision.
inline constexpr int GetCacheRowByteCount(int head_size) { return 2 * (head_size + sizeof(float)); }

// Write and read one row at cache precision, and advance the pointer. Reading returns false if the
// bytes are malformed.
void EncodeCacheRow(const QuantizedKvRow& row, int head_size, char*& output);
[[nodiscard]] bool DecodeCacheRow(const char*& input, int head_size, QuantizedKvRow& row);

// Writes the first `row_count` of `rows` to the rows of `block` from `first_row` on.
void WriteConsecutiveRows(const KvBlock& block, int first_row, const QuantizedKvRows& rows,
                          int row_count);

}  // namespace seqsplit
