#include "model/gguf.h"

#include <algorithm>
#include <bit>
#include <cstring>

#include "base/integer_math.h"
#include "base/json_fields.h"

namespace seqsplit {
namespace {

// Bounds the memory of the parsed metadata. The largest vocabularies need about a million values.
constexpr uint64_t kMaxValueCount = 1 << 23;
constexpr uint64_t kMaxTensorCount = 1 << 16;
constexpr int kMaxArrayDepth = 4;
constexpr uint32_t kMaxDimensionCount = 4;

enum class ValueType : uint32_t {
  kUint8,
  kInt8,
  kUint16,
  kInt16,
  kUint32,
  kInt32,
  kFloat32,
  kBool,
  kString,
  kArray,
  kUint64,
  kInt64,
  kFloat64,
};

// Reads consecutive fields. After the first failure it returns zero values.
class HeaderReader {
 public:
  explicit HeaderReader(std::string_view bytes) : remaining_(bytes) {}

  const Status& GetStatus() const { return status_; }
  size_t GetRemainingByteCount() const { return remaining_.size(); }

  void Fail(std::string_view problem) {
    if (status_) status_ = MakeError(ErrorCode::kDataCorrupt, "the GGUF header {}", problem);
    remaining_ = {};
  }

  std::string_view ReadBytes(uint64_t byte_count) {
    if (byte_count > remaining_.size()) Fail("is truncated");
    const std::string_view bytes = remaining_.substr(0, byte_count);
    remaining_.remove_prefix(bytes.size());
    return bytes;
  }

  template <typename Value>
  Value Read() {
    Value value{};
    const std::string_view bytes = ReadBytes(sizeof(value));
    if (status_) std::memcpy(&value, bytes.data(), bytes.size());
    return value;
  }

  std::string ReadString() { return std::string(ReadBytes(Read<uint64_t>())); }

  nlohmann::json ReadValue(ValueType type, int depth = 0) {
    if (++value_count_ > kMaxValueCount) Fail("has too many metadata values");
    switch (type) {
      case ValueType::kUint8:
        return Read<uint8_t>();
      case ValueType::kInt8:
        return Read<int8_t>();
      case ValueType::kUint16:
        return Read<uint16_t>();
      case ValueType::kInt16:
        return Read<int16_t>();
      case ValueType::kUint32:
        return Read<uint32_t>();
      case ValueType::kInt32:
        return Read<int32_t>();
      case ValueType::kUint64:
        return Read<uint64_t>();
      case ValueType::kInt64:
        return Read<int64_t>();
      case ValueType::kFloat32:
        return Read<float>();
      case ValueType::kFloat64:
        return Read<double>();
      case ValueType::kBool:
        return Read<uint8_t>() != 0;
      case ValueType::kString:
        return ReadString();
      case ValueType::kArray:
        return ReadArray(depth + 1);
    }
    Fail("has an unknown value type");
    return nullptr;
  }

 private:
  nlohmann::json ReadArray(int depth) {
    if (depth > kMaxArrayDepth) Fail("nests arrays too deeply");
    const auto type = Read<ValueType>();
    auto array = nlohmann::json::array();
    for (auto count = Read<uint64_t>(); count > 0 && status_; --count) {
      array.push_back(ReadValue(type, depth));
    }
    return array;
  }

  std::string_view remaining_;
  uint64_t value_count_ = 0;
  Status status_;
};

struct TensorEntry {
  std::string name;
  std::vector<int64_t> shape;
  uint32_t type_id = 0;
  uint64_t offset = 0;
};

TensorEntry ReadTensorEntry(HeaderReader& reader) {
  TensorEntry entry{.name = reader.ReadString()};
  const auto dimension_count = reader.Read<uint32_t>();
  if (dimension_count > kMaxDimensionCount) reader.Fail("has a tensor with over 4 dimensions");
  entry.shape.resize(std::min(dimension_count, kMaxDimensionCount));
  for (int64_t& size : entry.shape) size = reader.Read<int64_t>();
  std::ranges::reverse(entry.shape);  // GGUF lists the innermost dimension first.
  entry.type_id = reader.Read<uint32_t>();
  entry.offset = reader.Read<uint64_t>();
  return entry;
}

std::string GetUnsupportedTypeName(uint32_t type_id) {
  static const std::map<uint32_t, std::string> kNames = {
      {10, "Q2_K"},  {11, "Q3_K"},   {16, "IQ2_XXS"}, {17, "IQ2_XS"}, {18, "IQ3_XXS"},
      {19, "IQ1_S"}, {20, "IQ4_NL"}, {21, "IQ3_S"},   {22, "IQ2_S"},  {23, "IQ4_XS"},
      {29, "IQ1_M"}, {34, "TQ1_0"},  {35, "TQ2_0"},   {39, "MXFP4"}};
  return kNames.contains(type_id) ? kNames.at(type_id) : std::to_string(type_id);
}

Result<Tensor> LocateTensor(const TensorEntry& entry, std::string_view data) {
  using enum TensorType;
  static const std::map<uint32_t, TensorType> kTypes = {
      {0, kF32},  {1, kF16},  {2, kQ4_0}, {3, kQ4_1}, {6, kQ5_0}, {7, kQ5_1},
      {8, kQ8_0}, {12, kQ4K}, {13, kQ5K}, {14, kQ6K}, {30, kBf16}};
  if (!kTypes.contains(entry.type_id)) {
    return MakeError(ErrorCode::kUnsupported,
                     "tensor {} has type {}; the supported types are F32, F16, BF16, Q8_0, Q4_0, "
                     "Q4_1, Q5_0, Q5_1, Q4_K, Q5_K and Q6_K",
                     entry.name, GetUnsupportedTypeName(entry.type_id));
  }
  const TensorType type = kTypes.at(entry.type_id);
  const Result<uint64_t> byte_count = ComputeTensorByteCount(type, entry.shape);
  if (!byte_count) {
    return MakeError(ErrorCode::kDataCorrupt, "tensor {}: {}", entry.name,
                     byte_count.error().message);
  }
  if (entry.offset > data.size() || *byte_count > data.size() - entry.offset) {
    return MakeError(ErrorCode::kDataCorrupt, "the file is truncated before the end of tensor {}",
                     entry.name);
  }
  return Tensor{
      .type = type, .shape = entry.shape, .bytes = data.substr(entry.offset, *byte_count)};
}

}  // namespace

Result<GgufFile> ParseGguf(std::string_view file_bytes) {
  HeaderReader reader(file_bytes);
  if (reader.ReadBytes(4) != "GGUF") {
    return MakeError(ErrorCode::kDataCorrupt,
                     "not a GGUF file; for safetensors weights, pass their directory");
  }
  const auto version = reader.Read<uint32_t>();
  if (reader.GetStatus() && version != 2 && version != 3) {
    return MakeError(ErrorCode::kUnsupported,
                     "GGUF version {} is not supported: it must be 2 or 3, little-endian", version);
  }
  const auto tensor_count = reader.Read<uint64_t>();
  if (tensor_count > kMaxTensorCount) reader.Fail("has too many tensors");

  GgufFile file{.metadata = nlohmann::json::object()};
  for (auto count = reader.Read<uint64_t>(); count > 0 && reader.GetStatus(); --count) {
    const std::string key = reader.ReadString();
    if (file.metadata.contains(key)) reader.Fail("repeats the key " + key);
    file.metadata[key] = reader.ReadValue(reader.Read<ValueType>());
  }
  std::vector<TensorEntry> entries;
  while (entries.size() < tensor_count && reader.GetStatus()) {
    entries.push_back(ReadTensorEntry(reader));
  }
  const JsonFields fields(file.metadata, "GGUF metadata");
  const uint64_t alignment = fields.Get<uint32_t>("general.alignment", 32);
  if (!std::has_single_bit(alignment)) reader.Fail("has an alignment that is not a power of two");
  SEQSPLIT_RETURN_IF_ERROR(reader.GetStatus());

  const uint64_t header_byte_count = file_bytes.size() - reader.GetRemainingByteCount();
  const uint64_t data_offset = RoundUpToMultiple(header_byte_count, alignment);
  const std::string_view data = file_bytes.substr(std::min(data_offset, file_bytes.size()));
  std::ranges::stable_sort(entries, {}, &TensorEntry::offset);
  uint64_t previous_end = 0;
  for (const TensorEntry& entry : entries) {
    if (file.tensors.contains(entry.name)) {
      return MakeError(ErrorCode::kDataCorrupt, "tensor {} is listed twice", entry.name);
    }
    SEQSPLIT_ASSIGN_OR_RETURN(file.tensors[entry.name], LocateTensor(entry, data));
    const size_t byte_count = file.tensors[entry.name].bytes.size();
    if (entry.offset % alignment != 0 || (entry.offset < previous_end && byte_count > 0)) {
      return MakeError(ErrorCode::kDataCorrupt,
                       "tensor {} at offset {} overlaps another or is not aligned to {} bytes",
                       entry.name, entry.offset, alignment);
    }
    previous_end = std::max(previous_end, entry.offset + byte_count);
  }
  return file;
}

}  // namespace seqsplit
