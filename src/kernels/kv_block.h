#pragma once

#include <algorithm>
#include <array>
#include <cstddef>
#include <cstdint>
#include <limits>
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

inline constexpr float kUnusedRowBias = std::numeric_limits<float>::lowest();

// The fields of a QuantizedKvRow and a logit bias, for each row of a block. It does not own the
// codes.
struct alignas(64) KvRowViews {
  // Makes attention ignore the row.
  void MarkRowUnused(int row);
  QuantizedKvRow CopyRow(int row, int head_size) const;

  const int8_t* key_codes[kKvBlockRowCount];
  const int8_t* value_codes[kKvBlockRowCount];
  float key_scales[kKvBlockRowCount];
  float value_scales[kKvBlockRowCount];
  float logit_biases[kKvBlockRowCount];
};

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

  // Equal to WriteQuantizedRow and ReadQuantizedRow for every row, but faster.
  void WriteQuantizedRows(const QuantizedKvRows& source) const;
  void WriteQuantizedRows(const KvRowViews& source) const;
  void ReadQuantizedRows(QuantizedKvRows& destination) const;

  // Omits the checksums. For KvBlockLoader.
  void WriteTransientRows(const KvRowViews& source) const;

  // Returns whether the block passes its checksum.
  bool IsIntact() const;

  std::byte* GetData() const { return data_; }

 private:
  std::byte* data_ = nullptr;
  int head_size_ = 0;
};

// Produces blocks that are held in another form, for one use each.
class KvBlockLoader {
 public:
  // Overwrites `destination`, whose checksums need not be valid afterwards. Returns whether the
  // source passed its own checksum. May run on several threads at once.
  virtual bool LoadBlock(int kv_head, int block_index, const KvBlock& destination) const = 0;

 protected:
  ~KvBlockLoader() = default;
};

// A view of blocks in memory, followed by blocks of a loader.
class KvBlockList {
 public:
  KvBlockList() = default;
  // NOLINTBEGIN(google-explicit-constructor): it is a view, as std::span is.
  KvBlockList(const KvBlock& block) : stored_blocks_(&block, 1) {}
  KvBlockList(std::span<const KvBlock> blocks) : stored_blocks_(blocks) {}
  // NOLINTEND(google-explicit-constructor)
  KvBlockList(std::span<const KvBlock> blocks, const KvBlockLoader& loader, int kv_head,
              int loaded_count)
      : stored_blocks_(blocks), loader_(&loader), kv_head_(kv_head), loaded_count_(loaded_count) {}

  int GetCount() const { return GetStoredCount() + loaded_count_; }
  std::span<const KvBlock> GetStoredBlocks() const { return stored_blocks_; }

  // Returns the blocks [begin, end).
  KvBlockList Slice(int begin, int end) const {
    const int stored_begin = std::min(begin, GetStoredCount());
    const int stored_count = std::min(end, GetStoredCount()) - stored_begin;
    KvBlockList part = *this;
    part.stored_blocks_ = stored_blocks_.subspan(stored_begin, stored_count);
    part.first_loaded_index_ += begin - stored_begin;
    part.loaded_count_ = end - begin - stored_count;
    return part;
  }

  // As KvBlockLoader::LoadBlock, for an `index` past the stored blocks.
  bool LoadBlock(int index, const KvBlock& destination) const {
    return loader_->LoadBlock(kv_head_, first_loaded_index_ + index - GetStoredCount(),
                              destination);
  }

 private:
  int GetStoredCount() const { return static_cast<int>(stored_blocks_.size()); }

  std::span<const KvBlock> stored_blocks_;
  const KvBlockLoader* loader_ = nullptr;
  int kv_head_ = 0;
  int first_loaded_index_ = 0;
  int loaded_count_ = 0;
};

}  // namespace seqsplit
