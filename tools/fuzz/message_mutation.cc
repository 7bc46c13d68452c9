#include "fuzz/message_mutation.h"

#include <google/protobuf/reflection.h>

#include <array>
#include <limits>

#include "fuzz/fuzz_target.h"

namespace seqsplit::fuzz {
namespace {

using google::protobuf::FieldDescriptor;
using google::protobuf::Message;

int DrawByte(std::mt19937& random) { return static_cast<int>(random() % 256); }

// Returns a boundary value, a power of two, or a value near `value`.
template <typename Value>
Value MutateValue(const Value& value, int selector) {
  using Limits = std::numeric_limits<Value>;
  if constexpr (std::is_same_v<Value, bool>) {
    return !value;
  } else if constexpr (std::is_floating_point_v<Value>) {
    return std::array<Value, 8>{0,
                                -1,
                                Limits::min(),
                                Limits::max(),
                                Limits::infinity(),
                                Limits::quiet_NaN(),
                                value * 1000,
                                value / 1000}[selector % 8];
  } else if constexpr (std::is_integral_v<Value>) {
    const auto bits = static_cast<uint64_t>(value);
    const uint64_t power = uint64_t{1} << (selector / 4 % (8 * sizeof(Value)));
    const auto max = static_cast<uint64_t>(Limits::max());
    const std::array<uint64_t, 4> boundaries = {0, ~uint64_t{0}, max, max + 1};
    return static_cast<Value>(
        std::array{boundaries[selector / 4 % 4], power, bits + power, bits - power}[selector % 4]);
  } else {
    return std::array<Value, 8>{"",
                                "n0",
                                "n1",
                                "n2",
                                "n99",
                                value + value,
                                value.substr(value.size() / 2),
                                value + "0"}[selector % 8];
  }
}

template <typename Value, typename Get, typename Set>
void MutateScalar(Message& message, const FieldDescriptor* field, int index, int selector, Get get,
                  Set set) {
  const auto& reflection = *message.GetReflection();
  if (!field->is_repeated()) {
    (reflection.*set)(&message, field,
                      MutateValue<Value>((reflection.*get)(message, field), selector));
    return;
  }
  const auto values = reflection.GetMutableRepeatedFieldRef<Value>(&message, field);
  if (index == values.size()) values.Add(Value());
  values.Set(index, MutateValue<Value>(values.Get(index), selector));
}

void MutateField(Message& message, const FieldDescriptor* field, int index, int selector) {
  using Reflection = google::protobuf::Reflection;
  const auto mutate = [&](auto get, auto set) {
    using Value = decltype((message.GetReflection()->*get)(message, field));
    MutateScalar<Value>(message, field, index, selector, get, set);
  };
  switch (field->cpp_type()) {
    case FieldDescriptor::CPPTYPE_INT32:
      return mutate(&Reflection::GetInt32, &Reflection::SetInt32);
    case FieldDescriptor::CPPTYPE_INT64:
      return mutate(&Reflection::GetInt64, &Reflection::SetInt64);
    case FieldDescriptor::CPPTYPE_UINT64:
      return mutate(&Reflection::GetUInt64, &Reflection::SetUInt64);
    case FieldDescriptor::CPPTYPE_FLOAT:
      return mutate(&Reflection::GetFloat, &Reflection::SetFloat);
    case FieldDescriptor::CPPTYPE_DOUBLE:
      return mutate(&Reflection::GetDouble, &Reflection::SetDouble);
    case FieldDescriptor::CPPTYPE_BOOL:
      return mutate(&Reflection::GetBool, &Reflection::SetBool);
    case FieldDescriptor::CPPTYPE_ENUM:
      return mutate(&Reflection::GetEnumValue, &Reflection::SetEnumValue);
    case FieldDescriptor::CPPTYPE_STRING:
      return mutate(&Reflection::GetString, &Reflection::SetString);
    default:
      CheckInvariant(false);
  }
}

}  // namespace

void MutateMessage(Message& message, std::mt19937& random) {
  const auto& reflection = *message.GetReflection();
  std::vector<const FieldDescriptor*> fields;
  reflection.ListFields(message, &fields);
  // An absent field is selected less often, because it replaces the body if it is in a oneof.
  const int field_selector = DrawByte(random);
  if (fields.empty() || field_selector >= 224) {
    fields.resize(message.GetDescriptor()->field_count());
    for (int index = 0; index < std::ssize(fields); ++index) {
      fields[index] = message.GetDescriptor()->field(index);
    }
  }
  if (fields.empty()) return;
  const FieldDescriptor* field = fields[field_selector % fields.size()];
  const int action = DrawByte(random);
  const int size = field->is_repeated() ? reflection.FieldSize(message, field) : 0;
  const int index = action % (size + 1);  // `size` appends an element.
  if (action >= 248) {
    reflection.ClearField(&message, field);
  } else if (action >= 232 && index < size) {
    reflection.SwapElements(&message, field, index, size - 1);
    if (action >= 240) reflection.RemoveLast(&message, field);
  } else if (field->cpp_type() != FieldDescriptor::CPPTYPE_MESSAGE) {
    MutateField(message, field, index, DrawByte(random));
  } else if (!field->is_repeated()) {
    MutateMessage(*reflection.MutableMessage(&message, field), random);
  } else {
    if (index == size) reflection.AddMessage(&message, field);
    MutateMessage(*reflection.MutableRepeatedMessage(&message, field, index), random);
  }
}

}  // namespace seqsplit::fuzz
