#include "model/gguf.h"

#include "model/gguf_checkpoint.h"
#include "model/test_support.h"

namespace seqsplit {
namespace {

using testing::ElementsAre;

std::string EncodeString(const std::string& text) {
  return EncodeValue<uint64_t>(text.size()) + text;
}

std::string EncodePreamble(uint64_t tensor_count, uint64_t key_count, uint32_t version = 3) {
  return "GGUF" + EncodeValue(version) + EncodeValue(tensor_count) + EncodeValue(key_count);
}

// Returns a file with three keys and a Q8_0 tensor of 2 rows and 32 columns.
std::string BuildFile(uint32_t tensor_type = 8, uint32_t alignment = 64) {
  std::string file = EncodePreamble(1, 3);
  file += EncodeString("general.alignment") + EncodeValue<uint32_t>(4) + EncodeValue(alignment);
  file += EncodeString("scale") + EncodeValue<uint32_t>(6) + EncodeValue(0.5F);
  file += EncodeString("names") + EncodeValue<uint32_t>(9) + EncodeValue<uint32_t>(8) +
          EncodeValue<uint64_t>(2) + EncodeString("a") + EncodeString("bc");
  file += EncodeString("weight") + EncodeValue<uint32_t>(2) + EncodeValue<uint64_t>(32) +
          EncodeValue<uint64_t>(2) + EncodeValue(tensor_type) + EncodeValue<uint64_t>(0);
  file.resize((file.size() + 63) / 64 * 64);
  constexpr uint16_t kOneHalf = 0x3800;
  for (const char code : {'\1', '\xfd'}) file += EncodeValue(kOneHalf) + std::string(32, code);
  return file;
}

TEST(GgufTest, ReadsMetadataAndTensors) {
  const std::string bytes = BuildFile();
  const GgufFile file = ParseGguf(bytes).value();
  EXPECT_EQ(file.metadata["scale"], 0.5);
  EXPECT_EQ(file.metadata["names"], nlohmann::json::array({"a", "bc"}));
  const Tensor& tensor = file.tensors.at("weight");
  EXPECT_THAT(tensor.shape, ElementsAre(2, 32));
  std::vector<float> row(32);
  tensor.ReadRow(1, row);
  EXPECT_THAT(row, testing::Each(-1.5F));
}

TEST(GgufTest, NamesTheDefect) {
  using enum ErrorCode;
  EXPECT_THAT(ParseGguf(BuildFile(11)), FailsWith(kUnsupported, "Q3_K"));
  EXPECT_THAT(ParseGguf(BuildFile(12)), FailsWith(kDataCorrupt, "block size 256"));
  EXPECT_THAT(ParseGguf(BuildFile(0)), FailsWith(kDataCorrupt, "truncated"));
  EXPECT_THAT(ParseGguf(BuildFile(8, 0)), FailsWith(kDataCorrupt, "alignment"));
  EXPECT_THAT(ParseGguf(EncodePreamble(0, 0, 1)), FailsWith(kUnsupported, "version 1"));
  EXPECT_THAT(ParseGguf(EncodePreamble(~uint64_t{0}, 0)), FailsWith(kDataCorrupt, "too many"));
  EXPECT_THAT(ParseGguf("PK\3\4"), FailsWith(kDataCorrupt, "not a GGUF file"));

  std::string nested = EncodePreamble(0, 1) + EncodeString("key") + EncodeValue<uint32_t>(9);
  for (int depth = 0; depth < 100000; ++depth) {
    nested += EncodeValue<uint32_t>(9) + EncodeValue<uint64_t>(1);
  }
  EXPECT_THAT(ParseGguf(nested), FailsWith(kDataCorrupt, "nests"));
}

TEST(GgufTest, RejectsAMisalignedOrOverlappingTensor) {
  const auto parse_with_offset = [](uint64_t second_offset) {
    std::string file = EncodePreamble(2, 0);
    for (const auto& [name, offset] : {std::pair{"a", uint64_t{0}}, {"b", second_offset}}) {
      file += EncodeString(name) + EncodeValue<uint32_t>(1) + EncodeValue<uint64_t>(16) +
              EncodeValue<uint32_t>(0) + EncodeValue(offset);
    }
    return ParseGguf(file + std::string(256, '\0'));
  };
  EXPECT_TRUE(parse_with_offset(64));
  EXPECT_THAT(parse_with_offset(32), FailsWith(ErrorCode::kDataCorrupt, "b at offset 32"));
  EXPECT_THAT(parse_with_offset(68), FailsWith(ErrorCode::kDataCorrupt, "b at offset 68"));
}

TEST(GgufTest, StaysInBoundsOnMutatedFiles) {
  FuzzTensorParser(BuildFile(), [](std::string_view bytes) -> Result<TensorMap> {
    SEQSPLIT_ASSIGN_OR_RETURN(GgufFile file, ParseGguf(bytes));
    return std::move(file.tensors);
  });
}

TEST(GgufTest, ListsPartNames) {
  EXPECT_THAT(ListGgufPartNames("m-00002-of-00002.gguf"),
              ElementsAre("m-00001-of-00002.gguf", "m-00002-of-00002.gguf"));
  EXPECT_THAT(ListGgufPartNames("m.gguf"), ElementsAre("m.gguf"));
}

}  // namespace
}  // namespace seqsplit
