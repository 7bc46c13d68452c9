#include "api/search/attribute_filter.h"

#include <algorithm>
#include <map>

#include "api/requests/request_fields.h"

namespace seqsplit {
namespace {

using nlohmann::json;
using Comparison = std::function<bool(const json& attribute, const json& value)>;

bool IsScalar(const json& value) {
  return value.is_string() || value.is_number() || value.is_boolean();
}

bool IsElement(const json& attribute, const json& values) {
  return std::ranges::find(values, attribute) != values.end();
}

template <typename Order>
bool CompareSameType(const json& attribute, const json& value) {
  return (attribute.type() == value.type() || (attribute.is_number() && value.is_number())) &&
         Order()(attribute, value);
}

ApiResult<AttributeFilter> ParseCompoundFilter(RequestFields& fields, bool requires_all) {
  const json* filters = fields.GetJson("filters");
  if (filters == nullptr || !filters->is_array()) {
    fields.RejectValue("filters", "an array of filters");
    return std::unexpected(fields.Finish().error());
  }
  SEQSPLIT_RETURN_IF_ERROR(fields.Finish());
  std::vector<AttributeFilter> parts;
  for (const json& filter : *filters) {
    const std::string path = fields.GetFieldPath(fmt::format("filters[{}]", parts.size()));
    SEQSPLIT_ASSIGN_OR_RETURN(parts.emplace_back(), ParseAttributeFilter(filter, path));
  }
  return [parts = std::move(parts), requires_all](const json& attributes) {
    const auto accepts = [&](const AttributeFilter& part) { return part(attributes); };
    return requires_all ? std::ranges::all_of(parts, accepts) : std::ranges::any_of(parts, accepts);
  };
}

}  // namespace

ApiResult<AttributeFilter> ParseAttributeFilter(const json& filter, const std::string& path) {
  static const std::map<std::string, Comparison> kComparisons = {
      {"eq", std::equal_to()},
      {"ne", std::not_equal_to()},
      {"gt", CompareSameType<std::greater<>>},
      {"gte", CompareSameType<std::greater_equal<>>},
      {"lt", CompareSameType<std::less<>>},
      {"lte", CompareSameType<std::less_equal<>>},
      {"in", IsElement},
      {"nin", std::not_fn(IsElement)}};
  RequestFields fields(filter, path);
  const std::string type = fields.GetString("type").value_or("");
  if (type == "and" || type == "or") return ParseCompoundFilter(fields, type == "and");
  if (!kComparisons.contains(type))
    fields.RejectValue("type", "one of eq, ne, gt, gte, lt, lte, in, nin, and, or");
  const std::optional<std::string> key = fields.GetString("key");
  if (!key) fields.RejectValue("key", "a string");
  const json* given_value = fields.GetJson("value");
  const json value = given_value != nullptr ? *given_value : json();
  if (type == "in" || type == "nin") {
    if (!value.is_array() || !std::ranges::all_of(value, IsScalar))
      fields.RejectValue("value", "an array of strings, numbers or booleans");
  } else if (!IsScalar(value)) {
    fields.RejectValue("value", "a string, a number or a boolean");
  }
  SEQSPLIT_RETURN_IF_ERROR(fields.Finish());
  return [compare = kComparisons.at(type), name = key.value_or(""), value](const json& attributes) {
    return compare(attributes.value(name, json()), value);
  };
}

}  // namespace seqsplit
