#include "model/safetensors.h"

#include "model/test_support.h"

namespace seqsplit {
namespace {

using nlohmann::json;
using testing::ElementsAre;

// Returns a file whose header has `value` at the JSON pointer `field`.
std::string BuildFile(const char* field = "/__metadata__/format", const json& value = "pt") {
  json header = json::parse(R"({
    "a": {"dtype": "BF16", "shape": [2, 2], "data_offsets": [0, 8]},
    "b": {"dtype": "F32", "shape": [1], "data_offsets": [8, 12]}})");
  header[json::json_pointer(field)] = value;
  return EncodeSafetensors(
      header, EncodeValue(std::array<uint16_t, 4>{0, 0, 0x3f80, 0xc020}) + EncodeValue(0.1F));
}

TEST(SafetensorsTest, ReadsValues) {
  const std::string file = BuildFile();
  const TensorMap tensors = ParseSafetensors(file).value();
  ASSERT_EQ(tensors.size(), 2);
  std::vector<float> row(2);
  tensors.at("a").ReadRow(1, row);
  EXPECT_THAT(row, ElementsAre(1, -2.5));
  tensors.at("b").ReadRow(0, std::span(row).first(1));
  EXPECT_EQ(row[0], 0.1F);
}

TEST(SafetensorsTest, NamesTheDefect) {
  using enum ErrorCode;
  EXPECT_THAT(ParseSafetensors(BuildFile("/a/dtype", "F8_E4M3")),
              FailsWith(kUnsupported, "F8_E4M3"));
  EXPECT_THAT(ParseSafetensors(BuildFile("/a/shape/0", 3)), FailsWith(kDataCorrupt, "shape"));
  EXPECT_THAT(ParseSafetensors(BuildFile("/a/shape/0", (uint64_t{1} << 62) + 2)),
              FailsWith(kDataCorrupt, "shape"));
  EXPECT_THAT(ParseSafetensors(BuildFile("/b/data_offsets", {12, 16})),
              FailsWith(kDataCorrupt, "truncated"));
  EXPECT_THAT(ParseSafetensors(BuildFile("/b/data_offsets", {4, 8})),
              FailsWith(kDataCorrupt, "overlap"));
  EXPECT_THAT(ParseSafetensors(BuildFile("/b", 1)), FailsWith(kDataCorrupt, "tensor b"));
  EXPECT_THAT(ParseSafetensors("<!DOCTYPE html>"), FailsWith(kDataCorrupt, "not in safetensors"));
}

TEST(SafetensorsTest, AcceptsDeeplyNestedMetadataWithoutStackOverflow) {
  const std::string header =
      R"({"__metadata__":)" + std::string(500000, '[') + std::string(500000, ']') + "}";
  EXPECT_TRUE(ParseSafetensors(EncodeValue<uint64_t>(header.size()) + header));
}

TEST(SafetensorsTest, StaysInBoundsOnMutatedFiles) {
  FuzzTensorParser(BuildFile(), ParseSafetensors);
}

}  // namespace
}  // namespace seqsplit
