#include "model/weight_converter.h"

#include <algorithm>
#include <atomic>
#include <bit>
#include <cstring>
#include <new>

#include "base/bytes.h"
#include "base/crypto.h"
#include "base/integer_math.h"
#include "base/resource_limits.h"
#include "model/weight_checksums.h"
#include "plan/plan.h"

namespace seqsplit {
namespace {

// Raise it with any change to the order or the contents of the sections.
constexpr int kLayoutVersion = 3;

size_t AlignToCacheLine(size_t byte_count) {
  return RoundUpToMultiple(byte_count, kCacheLineByteCount);
}

bool AreAllFinite(std::span<const float> values) {
  uint32_t carries = 0;  // An exponent of all ones carries into the sign bit.
  for (const float value : values) {
    carries |= (std::bit_cast<uint32_t>(value) & 0x7f800000) + 0x00800000;
  }
  return carries >> 31 == 0;
}

}  // namespace

int64_t WeightConverter::Source::MapIndex(int64_t index) const {
  if (interleaved_head_size == 0) return index;
  const int64_t index_in_head = index % interleaved_head_size;
  const int pair_count = interleaved_head_size / 2;
  return index - index_in_head + 2 * (index_in_head % pair_count) + index_in_head / pair_count;
}

WeightConverter::WeightConverter(const Checkpoint& checkpoint, WeightFormat format,
                                 ModelWeights& weights)
    : checkpoint_(checkpoint),
      format_(format),
      weights_(weights),
      channel_scales_(checkpoint.layers.size()) {
  const int head_size = checkpoint.has_interleaved_rope ? checkpoint.config.shape.head_size : 0;
  AddEmbedding(checkpoint.embedding, weights.embedding);
  weights.layers.resize(checkpoint.layers.size());
  for (size_t index = 0; index < checkpoint.layers.size(); ++index) {
    const LayerTensors& source = checkpoint.layers[index];
    LayerWeights& layer = weights.layers[index];
    ChannelScales& scales = channel_scales_[index];
    AddVector({{&source.attention_norm, 0, &scales.attention_input}}, layer.attention_norm);
    AddMatrix({{&source.query, head_size}, {&source.key, head_size}, {&source.value}}, format,
              layer.qkv, &scales.attention_input);
    AddVector(
        {{&source.query_bias, head_size}, {&source.key_bias, head_size}, {&source.value_bias}},
        layer.qkv_bias);
    AddVector({{&source.query_norm, head_size}}, layer.query_norm);
    AddVector({{&source.key_norm, head_size}}, layer.key_norm);
    AddMatrix({{&source.attention_output}}, format, layer.attention_output);
    AddVector({{&source.attention_output_bias}}, layer.attention_output_bias);
    AddVector({{&source.feed_forward_norm, 0, &scales.feed_forward_input}},
              layer.feed_forward_norm);
    if (!source.router.shape.empty()) {
      AddMatrix({{&source.router}}, WeightFormat::kInt8, layer.router, &scales.feed_forward_input);
    }
    layer.experts.resize(source.experts.size());
    scales.down_inputs.resize(source.experts.size());
    for (size_t expert = 0; expert < source.experts.size(); ++expert) {
      const auto& [gate, up, down] = source.experts[expert];
      const std::vector<float>* down_input = &scales.down_inputs[expert];
      AddMatrix({{&gate}}, format, layer.experts[expert].gate, &scales.feed_forward_input);
      AddMatrix({{&up, 0, down_input}}, format, layer.experts[expert].up,
                &scales.feed_forward_input);
      AddMatrix({{&down}}, format, layer.experts[expert].down, down_input);
    }
  }
  AddVector({{&checkpoint.output_norm}}, weights.output_norm);
  AddMatrix({{&checkpoint.output_head}}, WeightFormat::kInt8, weights.output_head);
  AddChecksums();
}

Status WeightConverter::Allocate() {
  const size_t memory_byte_count = ReadMemoryLimitBytes();
  const auto error = MakeError(
      ErrorCode::kLimitExceeded,
      "cannot allocate {:.2f} GB for the weights: this process may use {:.2f} GB of memory{}",
      byte_count_ / 1e9, memory_byte_count / 1e9,
      format_ == WeightFormat::kInt8 ? "; --weight-bits 4 needs less" : "");
  constexpr size_t kMinProcessBytes = size_t{64} << 20;  // The program and the tokenizer.
  if (byte_count_ + kMinProcessBytes > memory_byte_count) return error;
  try {
    weights_.memory.Reset(byte_count_);
  } catch (const std::bad_alloc&) {
    return error;
  }
  for (const Section& section : sections_) section.set_view(&weights_.memory[section.offset]);
  return {};
}

Status WeightConverter::Convert(ThreadPool& pool) {
  for (size_t index = 0; index < channel_scales_.size(); ++index) {
    ChannelScales scales = ComputeChannelScales(pool, checkpoint_.layers[index]);
    channel_scales_[index].attention_input = std::move(scales.attention_input);
    channel_scales_[index].feed_forward_input = std::move(scales.feed_forward_input);
    // The sections point to the elements.
    std::ranges::move(scales.down_inputs, channel_scales_[index].down_inputs.begin());
  }
  for (const Section& section : sections_) {
    std::byte* data = &weights_.memory[section.offset];
    if (!section.write(pool, {data, section.byte_count})) {
      return MakeError(ErrorCode::kDataCorrupt, "the weights contain an infinite or NaN value");
    }
    std::fill(data + section.byte_count, data + AlignToCacheLine(section.byte_count), std::byte{});
  }
  return {};
}

std::string WeightConverter::ComputeLayoutHash(ThreadPool& pool) const {
  Sha256 hash;
  hash.Update(fmt::format("{} {} {} {}", kLayoutVersion, kPackedMatrixVersion, kNumericsVersion,
                          byte_count_));
  // Packing a probe detects a change in the kernels that did not raise their version.
  for (const WeightFormat format : {WeightFormat::kInt8, format_}) {
    const PackedShape shape{.output_count = 200, .input_count = 4160, .format = format};
    const Tensor probe{.type = TensorType::kRandom, .random_radius = 1};
    AlignedBuffer<std::byte> bytes(shape.GetByteCount());
    PackMatrix(
        pool, shape, [&](int index, std::span<float> row) { probe.ReadRow(index, row); }, bytes);
    hash.Update(ViewAsBytes(std::span(bytes)));
  }
  return EncodeHex(hash.Finish().substr(0, 8));
}

void WeightConverter::AddSection(Section section) {
  section.offset = byte_count_;
  byte_count_ += AlignToCacheLine(section.byte_count);
  sections_.push_back(std::move(section));
}

void WeightConverter::AddChecksums() {
  const size_t count = CountWeightChecksums(weights_);
  const auto set_view = [this, count](const std::byte* data) {
    weights_.checksums = {reinterpret_cast<const uint32_t*>(data), count};
  };
  const auto write = [this, count](ThreadPool& pool, std::span<std::byte> bytes) {
    ComputeWeightChecksums(pool, weights_, {reinterpret_cast<uint32_t*>(bytes.data()), count});
    return true;
  };
  AddSection({.byte_count = count * sizeof(uint32_t), .set_view = set_view, .write = write});
}

void WeightConverter::AddEmbedding(const Tensor& source, Tensor& embedding) {
  embedding = source;
  if (source.type == TensorType::kRandom) return;
  const auto set_view = [&](const std::byte* data) {
    embedding.bytes = {reinterpret_cast<const char*>(data), source.bytes.size()};
  };
  const auto write = [&](ThreadPool& pool, std::span<std::byte> bytes) {
    constexpr int64_t kTaskRowCount = 1024;
    const int64_t row_count = source.shape[0];
    std::atomic<bool> is_finite = true;
    pool.ParallelFor(DivideRoundingUp(row_count, kTaskRowCount), [&](int task) {
      const int64_t first_row = task * kTaskRowCount;
      const Tensor rows =
          source.SliceRows(first_row, std::min(kTaskRowCount, row_count - first_row));
      std::memcpy(&bytes[rows.bytes.data() - source.bytes.data()], rows.bytes.data(),
                  rows.bytes.size());
      std::vector<float> row(rows.shape[1]);
      for (int64_t index = 0; index < rows.shape[0]; ++index) {
        rows.ReadRow(index, row);
        if (!AreAllFinite(row)) is_finite = false;
      }
    });
    return is_finite.load();
  };
  AddSection({.byte_count = source.bytes.size(), .set_view = set_view, .write = write});
}

void WeightConverter::AddVector(const std::vector<Source>& sources,
                                std::span<const float>& vector) {
  if (sources.front().tensor->shape.empty()) return;
  size_t value_count = 0;
  for (const Source& source : sources) value_count += source.tensor->shape[0];
  const auto set_view = [&vector, value_count](const std::byte* data) {
    vector = {reinterpret_cast<const float*>(data), value_count};
  };
  const auto write = [sources](ThreadPool&, std::span<std::byte> bytes) {
    auto* destination = reinterpret_cast<float*>(bytes.data());
    for (const Source& source : sources) {
      std::vector<float> values(source.tensor->shape[0]);
      source.tensor->ReadRow(0, values);
      if (!AreAllFinite(values)) return false;
      for (int64_t index = 0; index < std::ssize(values); ++index) {
        *destination++ = values[source.MapIndex(index)] / source.GetDivisor(index);
      }
    }
    return true;
  };
  AddSection({.byte_count = value_count * sizeof(float), .set_view = set_view, .write = write});
}

void WeightConverter::AddMatrix(const std::vector<Source>& sources, WeightFormat format,
                                PackedMatrix& matrix,
                                const std::vector<float>* column_multipliers) {
  matrix.shape = {.input_count = static_cast<int>(sources.front().tensor->shape[1]),
                  .format = format};
  for (const Source& source : sources) matrix.shape.output_count += source.tensor->shape[0];
  const auto write = [sources, column_multipliers, shape = matrix.shape](
                         ThreadPool& pool, std::span<std::byte> bytes) {
    std::atomic<bool> is_finite = true;
    const auto read_row = [&](int64_t index, std::span<float> row) {
      auto source = sources.begin();
      for (; index >= source->tensor->shape[0]; ++source) index -= source->tensor->shape[0];
      source->tensor->ReadRow(source->MapIndex(index), row);
      if (column_multipliers != nullptr) {
        const float factor = 1 / source->GetDivisor(index);
        for (size_t column = 0; column < row.size(); ++column) {
          row[column] *= (*column_multipliers)[column] * factor;
        }
      }
      if (AreAllFinite(row)) return;
      is_finite = false;
      std::ranges::fill(row, 0);  // Quantising such a value is undefined.
    };
    PackMatrix(pool, shape, read_row, bytes);
    return is_finite.load();
  };
  AddSection({.byte_count = matrix.shape.GetByteCount(),
              .set_view = [&matrix](const std::byte* data) { matrix.data = data; },
              .write = write});
}

}  // namespace seqsplit
