#include "api/requests/request_fields.h"

#include <algorithm>
#include <charconv>

#include "base/json_structure.h"
#include "base/large_input_lock.h"
#include "tokenizer/utf8.h"

namespace seqsplit {
namespace {

using nlohmann::json;

constexpr size_t kMaxQuotedNameBytes = 64;
constexpr size_t kMaxLabelBytes = 1024;
constexpr int kMaxValueCount = 32'768;

// The lexer's buffers take up to five times the size of a string.
std::unique_lock<std::mutex> LockParser(std::string_view body) {
  static std::mutex mutex;
  return LockForLargeInput(mutex, body.size());
}

}  // namespace

ApiStatus CheckStructureLimits(std::string_view text, int max_depth) {
  const JsonStructure structure = ClassifyJsonStructure(text, max_depth, kMaxValueCount);
  if (structure == JsonStructure::kWithinLimits) return {};
  if (structure == JsonStructure::kTooDeep) {
    return MakeApiError(400, "json_too_deep",
                        fmt::format("The request body nests more than {} levels.", max_depth));
  }
  return MakeApiError(400, "json_too_large",
                      fmt::format("The request body has more than {} values.", kMaxValueCount));
}

ApiResult<json> ParseJsonBody(std::string_view body, int max_depth) {
  if (!IsValidUtf8(body)) {
    return MakeApiError(400, "invalid_json", "The request body is not valid UTF-8.");
  }
  SEQSPLIT_RETURN_IF_ERROR(CheckStructureLimits(body, max_depth));
  const auto lock = LockParser(body);
  try {
    json value = json::parse(body);
    if (value.is_object()) return value;
    return MakeApiError(400, "invalid_json", "The request body must be a JSON object.");
  } catch (const json::parse_error& error) {
    return MakeApiError(400, "invalid_json",
                        fmt::format("The request body is not valid JSON at byte {}.", error.byte));
  } catch (const json::out_of_range&) {
    return MakeApiError(400, "invalid_json", "A number in the request body is out of range.");
  }
}

nlohmann::ordered_json ParseParameterInOrder(std::string_view body, const std::string& name) {
  using nlohmann::ordered_json;
  const auto keeps_value = [&](int depth, ordered_json::parse_event_t event, ordered_json& value) {
    return depth != 1 || event != ordered_json::parse_event_t::key || value == name;
  };
  const auto lock = LockParser(body);
  return ordered_json::parse(body, keeps_value)[name];
}

RequestFields::RequestFields(const json& object, std::string path)
    : object_(object), path_(std::move(path)) {
  if (!object.is_object()) RejectValue("", "an object");
}

const json* RequestFields::GetJson(std::string_view name) {
  read_names_.emplace(name);
  const auto entry = object_.find(name);
  return entry == object_.end() || entry->is_null() ? nullptr : &*entry;
}

std::optional<bool> RequestFields::GetBool(std::string_view name) {
  const json* value = GetJson(name);
  if (value == nullptr) return std::nullopt;
  if (value->is_boolean()) return value->get<bool>();
  RejectValue(name, "true or false");
  return std::nullopt;
}

std::optional<std::string> RequestFields::GetString(std::string_view name) {
  const json* value = GetJson(name);
  if (value == nullptr) return std::nullopt;
  if (value->is_string()) return value->get<std::string>();
  RejectValue(name, "a string");
  return std::nullopt;
}

std::string RequestFields::GetLabel(std::string_view name) {
  std::string label = GetString(name).value_or("");
  if (label.size() > kMaxLabelBytes) {
    RejectValue(name, fmt::format("a string of at most {} bytes", kMaxLabelBytes));
  }
  std::ranges::replace_if(label, [](unsigned char byte) { return byte < ' '; }, ' ');
  return label;
}

std::optional<int> RequestFields::GetInteger(std::string_view name, int minimum, int maximum) {
  const json* value = GetJson(name);
  if (value == nullptr) return std::nullopt;
  if (value->is_number()) {
    const auto number = value->get<double>();
    if (number >= minimum && number <= maximum && number == static_cast<int>(number)) {
      return static_cast<int>(number);
    }
  }
  RejectValue(name, fmt::format("an integer from {} to {}", minimum, maximum));
  return std::nullopt;
}

std::optional<double> RequestFields::GetNumber(std::string_view name, double minimum,
                                               double maximum) {
  const json* value = GetJson(name);
  if (value == nullptr) return std::nullopt;
  if (value->is_number() && *value >= minimum && *value <= maximum) return value->get<double>();
  RejectValue(name, fmt::format("a number from {} to {}", minimum, maximum));
  return std::nullopt;
}

void RequestFields::IgnoreFields(std::initializer_list<std::string_view> names) {
  for (const std::string_view name : names) read_names_.emplace(name);
}

void RequestFields::RequireNeutralValue(std::string_view name, const json& neutral_values) {
  const json* value = GetJson(name);
  if (value == nullptr) return;
  if (std::find(neutral_values.begin(), neutral_values.end(), *value) != neutral_values.end())
    return;
  KeepError("unsupported_parameter", name,
            fmt::format("is not supported. Omit it or set it to {}", neutral_values[0].dump()));
}

void RequestFields::RejectValue(std::string_view name, std::string_view requirement) {
  KeepError("invalid_value", name, fmt::format("must be {}", requirement));
}

ApiStatus RequestFields::Finish() {
  if (!status_) return status_;
  for (const auto& [name, value] : object_.items()) {
    if (value.is_null() || read_names_.contains(name)) continue;
    KeepError("unsupported_parameter", name.substr(0, kMaxQuotedNameBytes), "is not supported");
    break;
  }
  return status_;
}

std::string RequestFields::GetFieldPath(std::string_view name) const {
  return fmt::format("{}{}{}", path_, path_.empty() || name.empty() ? "" : ".", name);
}

void RequestFields::KeepError(const char* code, std::string_view name, std::string_view predicate) {
  if (!status_) return;
  const std::string path = GetFieldPath(name);
  status_ = MakeApiError(400, code, fmt::format("Parameter '{}' {}.", path, predicate), path);
}

ApiResult<int> ParseInteger(std::string_view name, std::string_view text, int minimum,
                            int maximum) {
  int value = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), value);
  if (error == std::errc() && end == text.end() && value >= minimum && value <= maximum) {
    return value;
  }
  return MakeApiError(
      400, "invalid_value",
      fmt::format("Parameter '{}' must be an integer from {} to {}.", name, minimum, maximum),
      std::string(name));
}

}  // namespace seqsplit
