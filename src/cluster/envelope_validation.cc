#include "cluster/envelope_validation.h"

#include <algorithm>
#include <typeinfo>

#include "plan/context.h"
#include "plan/record.h"

namespace seqsplit {
namespace {

using google::protobuf::FieldDescriptor;
using google::protobuf::Message;

constexpr int32_t kMaxInt32Value = 1 << 24;           // The largest position count.
constexpr int64_t kMaxInt64Value = int64_t{1} << 50;  // 35 years in microseconds.
constexpr int kMaxLayerCount = 1024;

bool IsValidPlan(const wire::Plan& encoded, const ModelShape& model) {
  const Plan plan = DecodePlan(encoded);
  // During a change of model, peers send plans for another one.
  const int head_count = plan.model_hash == model.model_hash
                             ? model.GetTotalKvHeadCount()
                             : static_cast<int>(plan.compression.heads.size());
  return !plan.slices.empty() && ValidatePlan(plan, plan.slices.back().end, head_count);
}

bool IsValidSpan(const wire::SpanIdentity& span) {
  return span.kind() < kContextKindCount && span.range().begin() % kBoundaryTokenCount == 0 &&
         span.range().end() % kBoundaryTokenCount == 0;
}

// Returns true if `message` has another type than the parameter of `is_valid`.
template <typename Type>
bool CheckAs(const Message& message, const auto& is_valid) {
  return message.GetDescriptor() != Type::descriptor() ||
         is_valid(static_cast<const Type&>(message));
}

bool HasConsistentFields(const Message& message, const ModelShape& model) {
  return CheckAs<wire::TokenRange>(message,
                                   [](auto& range) { return range.begin() <= range.end(); }) &&
         CheckAs<wire::Plan>(message, [&](auto& plan) { return IsValidPlan(plan, model); }) &&
         CheckAs<wire::SpanIdentity>(message, IsValidSpan) &&
         CheckAs<wire::TaskProgress>(
             message, [](auto& task) { return task.completed_layer_count() <= kMaxLayerCount; }) &&
         CheckAs<wire::SpanProgress>(
             message, [](auto& span) { return span.layer_count() <= kMaxLayerCount; });
}

bool IsInRange(int32_t value) { return value >= 0 && value <= kMaxInt32Value; }

bool IsValidToken(const wire::Token& token) {
  return IsInRange(token.index()) && IsInRange(token.token_id()) &&
         IsInRange(token.finish_reason()) &&
         std::ranges::all_of(token.top_logprobs(), IsInRange, &wire::TokenLogprob::token_id);
}

bool HasValuesInRange(const Message& message, const FieldDescriptor* field) {
  const auto& reflection = *message.GetReflection();
  switch (field->cpp_type()) {
    case FieldDescriptor::CPPTYPE_INT32:
      if (!field->is_repeated()) return IsInRange(reflection.GetInt32(message, field));
      for (int index = reflection.FieldSize(message, field); index-- > 0;) {
        if (!IsInRange(reflection.GetRepeatedInt32(message, field, index))) return false;
      }
      return true;
    case FieldDescriptor::CPPTYPE_INT64: {
      const int64_t value = field->is_repeated() ? 0 : reflection.GetInt64(message, field);
      return value >= -kMaxInt64Value && value <= kMaxInt64Value;
    }
    case FieldDescriptor::CPPTYPE_ENUM:
      return field->is_repeated() || IsInRange(reflection.GetEnumValue(message, field));
    default:
      return true;
  }
}

}  // namespace

Status ValidateMessage(const Message& message, const ModelShape& model) {
  // Reflection on each token would take a third of the event loop's time during a backup.
  if (typeid(message) == typeid(wire::Token) &&
      IsValidToken(static_cast<const wire::Token&>(message)))
    return {};
  const auto& reflection = *message.GetReflection();
  std::vector<const FieldDescriptor*> fields;
  reflection.ListFields(message, &fields);
  for (const FieldDescriptor* field : fields) {
    if (!HasValuesInRange(message, field)) {
      return MakeError(ErrorCode::kInvalidArgument, "{} is out of range", field->full_name());
    }
    if (field->cpp_type() != FieldDescriptor::CPPTYPE_MESSAGE) continue;
    const int count = field->is_repeated() ? reflection.FieldSize(message, field) : 1;
    for (int index = 0; index < count; ++index) {
      SEQSPLIT_RETURN_IF_ERROR(ValidateMessage(
          field->is_repeated() ? reflection.GetRepeatedMessage(message, field, index)
                               : reflection.GetMessage(message, field),
          model));
    }
  }
  if (HasConsistentFields(message, model)) return {};
  return MakeError(ErrorCode::kInvalidArgument, "a {} is malformed", message.GetTypeName());
}

Status ValidateEnvelope(const wire::Envelope& envelope, const ModelShape& model) {
  return ValidateMessage(envelope, model);
}

}  // namespace seqsplit
