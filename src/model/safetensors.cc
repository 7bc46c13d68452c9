#include "model/safetensors.h"

#include <algorithm>
#include <cstring>

#include "base/json_fields.h"

namespace seqsplit {
namespace {

constexpr uint64_t kMaxHeaderByteCount = 100'000'000;  // The reference implementation's limit.

// Older BERT checkpoints store the 64-bit integers 0, 1, 2, ... under this name. They are no
// weights.
constexpr char kPositionIdsName[] = "embeddings.position_ids";

Result<Tensor> ParseTensor(const std::string& name, const nlohmann::json& entry,
                           std::string_view data) {
  const JsonFields fields(entry, "tensor " + name);
  const auto type_name = fields.Get<std::string>("dtype");
  const auto offsets = fields.Get<std::vector<uint64_t>>("data_offsets");
  Tensor tensor{.shape = fields.Get<std::vector<int64_t>>("shape")};
  if (const Status status = fields.GetStatus(); !status) {
    return MakeError(ErrorCode::kDataCorrupt, "{}", status.error().message);
  }

  static const std::map<std::string, TensorType> kTypes = {
      {"F32", TensorType::kF32}, {"F16", TensorType::kF16}, {"BF16", TensorType::kBf16}};
  if (name == kPositionIdsName && type_name == "I64") {
    tensor.shape.push_back(sizeof(int64_t) / sizeof(float));
  } else if (kTypes.contains(type_name)) {
    tensor.type = kTypes.at(type_name);
  } else {
    return MakeError(ErrorCode::kUnsupported,
                     "tensor {} has dtype {}; only BF16, F16 and F32 are supported", name,
                     type_name);
  }

  const Result<uint64_t> byte_count = ComputeTensorByteCount(tensor.type, tensor.shape);
  if (!byte_count || offsets.size() != 2 || offsets[0] > offsets[1] ||
      offsets[1] - offsets[0] != *byte_count) {
    return MakeError(ErrorCode::kDataCorrupt, "tensor {}: data_offsets do not match its shape",
                     name);
  }
  if (offsets[1] > data.size()) {
    return MakeError(ErrorCode::kDataCorrupt, "the file is truncated before the end of tensor {}",
                     name);
  }
  tensor.bytes = data.substr(offsets[0], *byte_count);
  return tensor;
}

// The format requires that the tensors cover the data with no gap or overlap.
bool CoversExactly(const TensorMap& tensors, std::string_view data) {
  std::vector<std::pair<const char*, size_t>> extents;
  for (const auto& [name, tensor] : tensors) {
    extents.emplace_back(tensor.bytes.data(), tensor.bytes.size());
  }
  std::ranges::sort(extents);
  for (const auto& [begin, byte_count] : extents) {
    if (begin != data.data()) return false;
    data.remove_prefix(byte_count);
  }
  return data.empty();
}

}  // namespace

Result<TensorMap> ParseSafetensors(std::string_view file_bytes) {
  uint64_t header_byte_count = 0;
  if (file_bytes.size() < sizeof(header_byte_count)) {
    return MakeError(ErrorCode::kDataCorrupt, "the file is truncated before its header");
  }
  std::memcpy(&header_byte_count, file_bytes.data(), sizeof(header_byte_count));
  file_bytes.remove_prefix(sizeof(header_byte_count));
  if (header_byte_count > std::min<uint64_t>(file_bytes.size(), kMaxHeaderByteCount)) {
    return MakeError(ErrorCode::kDataCorrupt,
                     "the file is truncated or not in safetensors format: header size {}",
                     header_byte_count);
  }
  const auto header =
      nlohmann::json::parse(file_bytes.substr(0, header_byte_count), nullptr, false);
  if (!header.is_object()) {
    return MakeError(ErrorCode::kDataCorrupt, "the safetensors header is not a JSON object");
  }

  const std::string_view data = file_bytes.substr(header_byte_count);
  TensorMap tensors;
  for (const auto& [name, entry] : header.items()) {
    if (name == "__metadata__") continue;
    SEQSPLIT_ASSIGN_OR_RETURN(tensors[name], ParseTensor(name, entry, data));
  }
  if (!CoversExactly(tensors, data)) {
    return MakeError(ErrorCode::kDataCorrupt, "the tensors overlap or leave bytes unused");
  }
  tensors.erase(kPositionIdsName);
  return tensors;
}

}  // namespace seqsplit
