#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <span>

namespace seqsplit {

inline constexpr int kKvBlockRowCount = 64;
// A head size is a power of two in this range.
inline constexpr int kMinHeadSize = 64;
inline constexpr int kMaxHeadSize = 512;

// One key and one value at cache precision: key[i] = key_scale * key_codes[i]. Only the first
// head_size codes are used, and each is in [-127, 127]. Scales are finite and not negative.
struct QuantizedKvRow {
  float key_scale = 0;
  float value_scale = 0;
  int8_t key_codes[kMaxHeadSize];
  int8_t value_codes[kMaxHeadSize];
};

using QuantizedKvRows = std::array<QuantizedKvRow, kKvBlockRowCount>;

// A view of kKvBlockRowCount keys and values of one KV head, in memory that it does not own. The
// bytes hold no pointer and are the same on every instruction set. Different rows may be written
// from different threads, but not while attention reads the block.
class KvBlock {
 public:
  // Returns a multiple of 64.
  static size_t GetByteCount(int head_size);

  KvBlock() = default;
  // `data` is aligned to 64 and has GetByteCount(head_size) bytes.
  KvBlock(std::byte* data, int head_size) : data_(data), head_size_(head_size) {}

  // Marks every row unused, so that attention ignores it. Required for new memory, unless every row
  // is written before attention reads the block.
  void Clear() const;

  // Quantises `key` and `value` with QuantizeRow and stores them. `logit_bias` is added to the
  // scaled logit of the row: ln(token count) for a segment mean.
  void WriteRow(int row, std::span<const float> key, std::span<const float> value,
                float logit_bias = 0) const;
  // Writing the result of ReadQuantizedRow reproduces that row exactly.
  void WriteQuantizedRow(int row, const QuantizedKvRow& source, float logit_bias = 0) const;

  void ReadRow(int row, std::span<float> key, std::span<float> value) const;
  QuantizedKvRow ReadQuantizedRow(int row) const;

  // Equal to WriteQuantizedRow and ReadQuantizedRow for every row, but faster. `logit_biases` is
  // empty or has one element for each row.
  void WriteQuantizedRows(const QuantizedKvRows& source,
                          std::span<const float> logit_biases = {}) const;
  void ReadQuantizedRows(QuantizedKvRows& destination) const;

  // Returns whether the block passes its checksum.
  bool IsIntact() const;

  std::byte* GetData() const { return data_; }

 private:
  std::byte* data_ = nullptr;
  int head_size_ = 0;
};

}  // namespace seqsplit
