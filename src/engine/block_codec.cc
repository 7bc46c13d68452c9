#include "engine/block_codec.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>
#include <span>
#include <utility>
#include <vector>

#include "engine/gaussian_quantizer.h"
#include "engine/row_clusters.h"
#include "kernels/checksum.h"
#include "kernels/level_rows.h"
#include "kernels/portable_math.h"
#include "kernels/prefetch.h"
#include "kernels/row_operations.h"

namespace seqsplit {
namespace {

static_assert(kBlockTokenCount == kKvBlockRowCount);

// Element i is the bias of a mean of i rows. Any byte is an index.
const std::array<float, 256>& GetLogitBiases() {
  static const auto kBiases = [] {
    std::array<float, 256> biases{};
    for (int row_count = 1; row_count <= kBlockTokenCount; ++row_count) {
      biases[row_count] = static_cast<float>(ComputeLog(row_count));
    }
    return biases;
  }();
  return kBiases;
}

float ReadFloat(const char* input) {
  float value = 0;
  std::memcpy(&value, input, sizeof(value));
  return value;
}

float ReadBfloat16(const char* input) {
  uint16_t bits = 0;
  std::memcpy(&bits, input, sizeof(bits));
  return std::bit_cast<float>(uint32_t{bits} << 16);
}

// Returns whether a received scale is small enough that attention over its row stays finite.
bool IsValidScale(float scale) { return scale >= 0 && scale < 1e12F; }

bool IsValidCacheVector(const char* input, int head_size) {
  return IsValidScale(ReadFloat(input)) &&
         std::memchr(input + sizeof(float), INT8_MIN, head_size) == nullptr;
}

// Calls use_segment(first_row, segment) for each mean and its rows. `encoding` HasQuantizedRows.
template <typename UseSegment>
void ForEachSegment(const char* input, const BlockEncoding& encoding, int head_size,
                    const UseSegment& use_segment) {
  const int row_count = encoding.GetRowCount();
  const bool has_clusters = encoding.HasClusters();
  const int segment_row_count = has_clusters ? row_count : encoding.segment_token_count;
  LevelRows segment = {.bytes = input + (has_clusters ? CountClusterSizeBytes(encoding) : 0),
                       .bit_count = encoding.row_bit_count,
                       .head_size = head_size,
                       .levels = GaussianQuantizer::Get(encoding.row_bit_count).GetLevels()};
  for (int first_row = 0; first_row < row_count; first_row += segment_row_count) {
    segment.row_count = std::min(segment_row_count, row_count - first_row);
    segment.next_bytes = segment.bytes;
    use_segment(first_row, segment);
    segment.bytes += segment.CountBytes();
  }
}

// A constant head size lets the compiler unroll and vectorise the loops over a row.
template <int kHeadSize>
class BlockCodec {
 public:
  static void EncodeCacheRow(const QuantizedKvRow& row, char*& output) {
    EncodeCacheVector(row.key_scale, row.key_codes, output);
    EncodeCacheVector(row.value_scale, row.value_codes, output);
  }

  static bool DecodeCacheRow(const char*& input, QuantizedKvRow& row) {
    return DecodeCacheVector(input, row.key_scale, row.key_codes) &&
           DecodeCacheVector(input, row.value_scale, row.value_codes);
  }

  static void EncodeBlock(const KvBlock& block, const BlockEncoding& encoding, char* output,
                          int first_row) {
    QuantizedKvRows rows;
    block.ReadQuantizedRows(rows);
    const auto own_rows = std::span(rows).subspan(first_row, encoding.token_count);
    if (encoding.row_bit_count == kCacheBitCount) {
      for (const QuantizedKvRow& row : own_rows) EncodeCacheRow(row, output);
      return;
    }
    if (encoding.HasClusters()) return EncodeClusters(rows, encoding, output);
    for (int first = 0; first < encoding.token_count; first += encoding.segment_token_count) {
      const auto segment = own_rows.subspan(
          first, std::min(encoding.segment_token_count, encoding.token_count - first));
      const QuantizedKvRow mean = ComputeMean(segment);
      EncodeCacheRow(mean, output);
      if (encoding.row_bit_count != 0) {
        EncodeDifferences(segment, Dequantize(mean), encoding.row_bit_count, output);
      }
    }
  }

 private:
  struct alignas(64) FloatRow {
    std::array<float, kHeadSize> key;
    std::array<float, kHeadSize> value;
  };

  static void EncodeCacheVector(float scale, const int8_t* codes, char*& output) {
    std::memcpy(output, &scale, sizeof(scale));
    std::memcpy(output + sizeof(scale), codes, kHeadSize);
    output += sizeof(scale) + kHeadSize;
  }

  static bool DecodeCacheVector(const char*& input, float& scale, int8_t* codes) {
    const char* vector = std::exchange(input, input + sizeof(scale) + kHeadSize);
    scale = ReadFloat(vector);
    std::memcpy(codes, vector + sizeof(scale), kHeadSize);
    return IsValidCacheVector(vector, kHeadSize);
  }

  static FloatRow Dequantize(const QuantizedKvRow& row) {
    FloatRow result;
    for (int index = 0; index < kHeadSize; ++index) {
      result.key[index] = row.key_scale * row.key_codes[index];
      result.value[index] = row.value_scale * row.value_codes[index];
    }
    return result;
  }

  static void Quantize(const FloatRow& row, QuantizedKvRow& result) {
    result.key_scale = QuantizeRow(row.key, result.key_codes);
    result.value_scale = QuantizeRow(row.value, result.value_codes);
  }

  static QuantizedKvRow ComputeMean(std::span<const QuantizedKvRow> segment) {
    FloatRow mean = {};
    for (const QuantizedKvRow& row : segment) {
      const float key_scale = row.key_scale / segment.size();
      const float value_scale = row.value_scale / segment.size();
      for (int index = 0; index < kHeadSize; ++index) {
        mean.key[index] += key_scale * row.key_codes[index];
        mean.value[index] += value_scale * row.value_codes[index];
      }
    }
    QuantizedKvRow result;
    Quantize(mean, result);
    return result;
  }

  static void EncodeDifferences(std::span<const QuantizedKvRow> segment, const FloatRow& mean,
                                int bit_count, char*& output) {
    const GaussianQuantizer& quantizer = GaussianQuantizer::Get(bit_count);
    for (const QuantizedKvRow& row : segment) {
      FloatRow difference = Dequantize(row);
      for (int index = 0; index < kHeadSize; ++index) {
        difference.key[index] -= mean.key[index];
        difference.value[index] -= mean.value[index];
      }
      quantizer.EncodeRow(difference.key, output);
      quantizer.EncodeRow(difference.value, output);
    }
  }

  static void EncodeClusters(QuantizedKvRows& rows, const BlockEncoding& encoding, char* output) {
    const std::vector<int> sizes = ClusterRows(rows, kHeadSize, encoding.GetRowCount());
    std::fill_n(output, CountClusterSizeBytes(encoding), 0);
    std::ranges::copy(sizes, output);
    output += CountClusterSizeBytes(encoding);
    const QuantizedKvRow quantized_mean = ComputeMean(rows);
    EncodeCacheRow(quantized_mean, output);
    const FloatRow mean = Dequantize(quantized_mean);
    int first = 0;
    for (const int size : sizes) {
      const QuantizedKvRow cluster_mean = ComputeMean(std::span(rows).subspan(first, size));
      EncodeDifferences({&cluster_mean, 1}, mean, encoding.row_bit_count, output);
      first += size;
    }
  }
};

template <int kHeadSize = kMinHeadSize, typename Function>
auto SelectCodec(int head_size, const Function& function) {
  if constexpr (kHeadSize < kMaxHeadSize) {
    if (head_size > kHeadSize) return SelectCodec<2 * kHeadSize>(head_size, function);
  }
  return function(BlockCodec<kHeadSize>());
}

}  // namespace

void EncodeCacheRow(const QuantizedKvRow& row, int head_size, char*& output) {
  SelectCodec(head_size, [&](auto codec) { codec.EncodeCacheRow(row, output); });
}

bool DecodeCacheRow(const char*& input, int head_size, QuantizedKvRow& row) {
  return SelectCodec(head_size, [&](auto codec) { return codec.DecodeCacheRow(input, row); });
}

void WriteConsecutiveRows(const KvBlock& block, int first_row, const QuantizedKvRows& rows,
                          int row_count) {
  if (row_count == kBlockTokenCount) return block.WriteQuantizedRows(rows);
  for (int index = 0; index < row_count; ++index)
    block.WriteQuantizedRow(first_row + index, rows[index]);
}

void EncodeBlock(const KvBlock& block, const BlockEncoding& encoding, int head_size, char* output,
                 int first_row) {
  if (encoding.role == BlockEncoding::Role::kAbsent) return;
  SelectCodec(head_size,
              [&](auto codec) { codec.EncodeBlock(block, encoding, output, first_row); });
  const size_t byte_count = ComputeEncodedBlockSize(encoding, head_size) - sizeof(uint32_t);
  const uint32_t checksum = -SumWords(output, byte_count);
  std::memcpy(output + byte_count, &checksum, sizeof(checksum));
}

bool IsWellFormedBlock(const char* input, const BlockEncoding& encoding, int head_size) {
  bool is_valid = true;
  const auto check_cache_rows = [&](const char* vector, int row_count) {
    for (int index = 0; index < 2 * row_count; ++index, vector += sizeof(float) + head_size)
      is_valid &= IsValidCacheVector(vector, head_size);
  };
  if (!encoding.HasQuantizedRows()) {
    check_cache_rows(input, encoding.GetRowCount());
    return is_valid;
  }
  if (encoding.HasClusters()) {
    for (const uint8_t size : std::span(input, encoding.GetRowCount()))
      is_valid &= size != 0 && size <= kBlockTokenCount;
  }
  ForEachSegment(input, encoding, head_size, [&](int, const LevelRows& segment) {
    check_cache_rows(segment.bytes, 1);
    const char* vector = segment.bytes + GetCacheRowByteCount(head_size);
    const int vector_size = LevelRows::CountVectorBytes(head_size, segment.bit_count);
    for (int index = 0; index < 2 * segment.row_count; ++index, vector += vector_size)
      is_valid &= IsValidScale(ReadBfloat16(vector));
  });
  return is_valid;
}

void MeasureBlock(const char* input, const BlockEncoding& encoding, int head_size,
                  float* magnitudes) {
  if (!encoding.HasQuantizedRows()) return;
  ForEachSegment(input, encoding, head_size, [&](int first_row, const LevelRows& segment) {
    MeasureLevelRows(segment, magnitudes + 2 * first_row);
  });
}

void BlockDecoder::DecodeRows(const char* input, const BlockEncoding& encoding,
                              const float* magnitudes, int first_row, const char* next_input) {
  const int head_size = head_size_;
  const int row_count = encoding.GetRowCount();
  row_mask_ |= UINT64_MAX >> (kKvBlockRowCount - row_count) << first_row;
  const std::array<float, 256>& logit_biases = GetLogitBiases();
  if (encoding.HasClusters()) {
    for (int index = 0; index < row_count; ++index)
      rows_.logit_biases[first_row + index] = logit_biases[static_cast<uint8_t>(input[index])];
  } else {
    std::fill_n(rows_.logit_biases + first_row, row_count,
                encoding.row_bit_count == 0 ? logit_biases[encoding.segment_token_count] : 0);
  }

  if (!encoding.HasQuantizedRows()) {
    const int row_size = GetCacheRowByteCount(head_size);
    for (int row = first_row; row < first_row + row_count; ++row, input += row_size) {
      const char* value = input + row_size / 2;
      rows_.key_scales[row] = ReadFloat(input);
      rows_.key_codes[row] = reinterpret_cast<const int8_t*>(input + sizeof(float));
      rows_.value_scales[row] = ReadFloat(value);
      rows_.value_codes[row] = reinterpret_cast<const int8_t*>(value + sizeof(float));
    }
    for (int offset = 0; offset < row_count * row_size; offset += kCacheLineByteCount)
      PrefetchLine(next_input + offset);
    return;
  }
  int8_t* const key_codes = codes_;
  int8_t* const value_codes = codes_ + kKvBlockRowCount * head_size;
  for (int row = first_row; row < first_row + row_count; ++row) {
    rows_.key_codes[row] = key_codes + row * head_size;
    rows_.value_codes[row] = value_codes + row * head_size;
  }
  ForEachSegment(input, encoding, head_size, [&](int segment_row, LevelRows segment) {
    const int row = first_row + segment_row;
    segment.next_bytes = next_input + (segment.bytes - input);
    RequantizeLevelRows(segment, magnitudes + 2 * segment_row,
                        {rows_.key_scales + row, key_codes + row * head_size},
                        {rows_.value_scales + row, value_codes + row * head_size});
  });
}

const KvRowViews& BlockDecoder::FinishRows() {
  for (uint64_t mask = ~row_mask_; mask != 0; mask &= mask - 1)
    rows_.MarkRowUnused(std::countr_zero(mask));
  return rows_;
}

void BlockDecoder::MergeRowsInto(const KvBlock& block) const {
  for (uint64_t mask = row_mask_; mask != 0; mask &= mask - 1) {
    const int row = std::countr_zero(mask);
    block.WriteQuantizedRow(row, rows_.CopyRow(row, head_size_), rows_.logit_biases[row]);
  }
}

}  // namespace seqsplit
