#pragma once

#include <cmath>
#include <concepts>
#include <memory>
#include <nlohmann/json.hpp>
#include <string>
#include <utility>
#include <vector>

#include "base/error.h"

namespace seqsplit {

// Reads typed fields of an untrusted JSON object without exceptions. A missing or mistyped field
// yields a zero value and records an error, so a parser reads every field and then checks GetStatus
// once. A null field counts as absent. The JSON value must outlive this object. Not thread-safe.
class JsonFields {
 public:
  // `source_name`, such as "config.json", starts each error message.
  JsonFields(const nlohmann::json& object, const std::string& source_name)
      : JsonFields(object, source_name + ": ", std::make_shared<Status>()) {
    if (!object.is_object()) {
      *status_ = MakeError(ErrorCode::kInvalidArgument, "{} is not a JSON object", source_name);
    }
  }

  bool Contains(const std::string& key) const { return !GetJson(key).is_null(); }

  // Returns null if the field is absent.
  const nlohmann::json& GetJson(const std::string& key) const {
    static const nlohmann::json kNull;
    const auto iterator = object_->find(key);
    return iterator == object_->end() ? kNull : *iterator;
  }

  // `Value` is bool, an integer or floating-point type, std::string, or a std::vector of those.
  template <typename Value>
  Value Get(const std::string& key) const {
    Value value{};
    if (!Contains(key)) {
      Reject(key, "is missing");
    } else if (!Convert(GetJson(key), value)) {
      Reject(key, "has the wrong type or is out of range");
    }
    return value;
  }

  template <typename Value>
  Value Get(const std::string& key, Value default_value) const {
    return Contains(key) ? Get<Value>(key) : std::move(default_value);
  }

  // Nested objects record their errors in this object.
  JsonFields GetObject(const std::string& key) const {
    if (!GetJson(key).is_object()) Reject(key, "must be an object");
    return {GetJson(key), prefix_ + key + ".", status_};
  }

  std::vector<JsonFields> GetObjects(const std::string& key) const {
    std::vector<JsonFields> objects;
    if (!GetJson(key).is_array()) {
      Reject(key, "must be an array");
      return objects;
    }
    for (const nlohmann::json& element : GetJson(key)) {
      objects.push_back({element, fmt::format("{}{}[{}].", prefix_, key, objects.size()), status_});
    }
    return objects;
  }

  // Records "SOURCE: KEY PROBLEM", unless there is an earlier error.
  void Reject(const std::string& key, std::string_view problem,
              ErrorCode code = ErrorCode::kInvalidArgument) const {
    if (*status_) *status_ = MakeError(code, "{}{} {}", prefix_, key, problem);
  }

  // Returns the first recorded error.
  Status GetStatus() const { return *status_; }

 private:
  JsonFields(const nlohmann::json& object, std::string prefix, std::shared_ptr<Status> status)
      : object_(&object), prefix_(std::move(prefix)), status_(std::move(status)) {}

  template <typename Value>
  static bool Convert(const nlohmann::json& json, Value& value) {
    if constexpr (std::same_as<Value, bool>) {
      if (!json.is_boolean()) return false;
    } else if constexpr (std::same_as<Value, std::string>) {
      if (!json.is_string()) return false;
    } else if constexpr (std::floating_point<Value>) {
      if (!json.is_number() || !std::isfinite(json.get<Value>())) return false;
    } else if (json.is_number_unsigned()) {
      if (!std::in_range<Value>(json.get<uint64_t>())) return false;
    } else if (!json.is_number_integer() || !std::in_range<Value>(json.get<int64_t>())) {
      return false;
    }
    json.get_to(value);
    return true;
  }

  template <typename Element>
  static bool Convert(const nlohmann::json& json, std::vector<Element>& values) {
    if (!json.is_array()) return false;
    for (const nlohmann::json& element : json) {
      if (!Convert(element, values.emplace_back())) return false;
    }
    return true;
  }

  const nlohmann::json* object_;
  std::string prefix_;
  std::shared_ptr<Status> status_;
};

}  // namespace seqsplit
