#include "plan/record.h"

#include <gmock/gmock.h>

#include <functional>
#include <nlohmann/json.hpp>
#include <set>

namespace seqsplit {
namespace {

using google::protobuf::FieldDescriptor;
using google::protobuf::Message;

wire::ResponseHeader BuildHeader() {
  wire::ResponseHeader header;
  *header.mutable_plan() =
      EncodePlan({.model_hash = "ab",
                  .slices = {{0, 31}},
                  .compression = {.heads = {{0, 16, 3}}, .coarse_heads = {{0, 32, 2}}}});
  header.mutable_prompt_tokens()->Resize(100, 7);
  SetKeptRanges(header, std::vector<TokenRange>{{0, 30}}, std::vector{3}, {5, {4}});
  *header.mutable_plan()->add_seven_bit_ranges() = EncodeRange({5, 20});
  return header;
}

// Changes each scalar field of `message` and of its nested messages in turn, and calls `visit`.
void ChangeEachField(Message& message, const std::function<void(const std::string&)>& visit) {
  const auto& reflection = *message.GetReflection();
  for (int index = 0; index < message.GetDescriptor()->field_count(); ++index) {
    const FieldDescriptor* field = message.GetDescriptor()->field(index);
    ASSERT_TRUE(!field->is_repeated() || reflection.FieldSize(message, field) > 0)
        << "BuildHeader must set " << field->full_name();
    if (field->cpp_type() == FieldDescriptor::CPPTYPE_MESSAGE) {
      ChangeEachField(field->is_repeated() ? *reflection.MutableRepeatedMessage(&message, field, 0)
                                           : *reflection.MutableMessage(&message, field),
                      visit);
      continue;
    }
    if (field->cpp_type() == FieldDescriptor::CPPTYPE_STRING) {
      reflection.SetString(&message, field, reflection.GetString(message, field) + "0");
    } else if (field->cpp_type() == FieldDescriptor::CPPTYPE_BOOL) {
      reflection.SetBool(&message, field, !reflection.GetBool(message, field));
    } else if (field->cpp_type() != FieldDescriptor::CPPTYPE_INT32) {
      FAIL() << "ChangeEachField lacks the type of " << field->full_name();
    } else if (field->is_repeated()) {
      reflection.SetRepeatedInt32(&message, field, 0,
                                  reflection.GetRepeatedInt32(message, field, 0) + 1);
    } else {
      reflection.SetInt32(&message, field, reflection.GetInt32(message, field) + 1);
    }
    visit(field->full_name());
  }
}

TEST(RecordTest, EveryPlanFieldChangesTheIdAndSurvivesEachEncoding) {
  wire::ResponseHeader header = BuildHeader();
  std::set<std::string> plan_ids = {ComputePlanId(DecodePlan(header.plan()))};
  ChangeEachField(*header.mutable_plan(), [&](const std::string& field_name) {
    SCOPED_TRACE(field_name);
    const std::string expected = header.plan().SerializeAsString();
    EXPECT_TRUE(plan_ids.insert(ComputePlanId(DecodePlan(header.plan()))).second);
    EXPECT_EQ(EncodePlan(DecodePlan(header.plan())).SerializeAsString(), expected);
    const Record parsed = ParseRecordJson(FormatRecordJson(header, {})).value();
    EXPECT_EQ(parsed.header.plan().SerializeAsString(), expected);
  });
  EXPECT_GE(plan_ids.size(), 13);
}

TEST(RecordTest, RefusesAnUnknownFieldThatCanChangeAToken) {
  const std::vector<std::function<Message*(wire::ResponseHeader&)>> message_getters = {
      [](auto& header) { return header.mutable_plan(); },
      [](auto& header) { return header.mutable_plan()->mutable_compression(); },
      [](auto& header) { return header.mutable_plan()->mutable_slices(0); },
      [](auto& header) { return header.mutable_sampling(); }};
  for (const auto& get_message : message_getters) {
    wire::ResponseHeader header = BuildHeader();
    ASSERT_TRUE(CheckKnownFields(header));
    Message* message = get_message(header);
    message->GetReflection()->MutableUnknownFields(message)->AddVarint(99, 1);
    EXPECT_THAT(CheckKnownFields(header).error().message, testing::HasSubstr("field 99"));
  }
}

TEST(RecordTest, EmptyKeptRangesRestoreTheWholePrompt) {
  wire::ResponseHeader header = BuildHeader();
  EXPECT_DOUBLE_EQ(ComputeReadShare(header), 0.3);
  SetKeptRanges(header, {}, {});
  EXPECT_EQ(header.prompt_tokens_size(), 100);
  EXPECT_TRUE(header.plan().gap_tokens().empty());
  EXPECT_EQ(ComputeReadShare(header), 1);
}

}  // namespace
}  // namespace seqsplit
