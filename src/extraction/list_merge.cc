#include "extraction/list_merge.h"

#include <algorithm>
#include <set>
#include <string>
#include <vector>

namespace seqsplit {
namespace {

using nlohmann::json;
using SchemaList = std::vector<const json*>;

// Ends a cycle of references.
constexpr size_t kMaxSchemaCount = 256;

// Appends the schemas that those in `schemas` refer to, or combine, for a value of `type`. Returns
// false if one enumerates its values, or has several alternatives of that type.
bool ExpandSchemas(SchemaList& schemas, const char* type, const json& root_schema) {
  for (size_t index = 0; index < schemas.size(); ++index) {
    const json& schema = *schemas[index];
    if (index == kMaxSchemaCount || schema.contains("const") || schema.contains("enum"))
      return false;
    if (schema.contains("$ref")) {
      const json::json_pointer pointer(schema["$ref"].get<std::string>().erase(0, 1));
      schemas.push_back(&root_schema.at(pointer));
    }
    for (const std::string_view keyword : {"allOf", "anyOf", "oneOf"}) {
      if (!schema.contains(keyword)) continue;
      const size_t previous_count = schemas.size();
      for (const json& child : schema[keyword]) {
        if (!child.contains("type") || child["type"].is_array() || child["type"] == type)
          schemas.push_back(&child);
      }
      if (keyword != "allOf" && schemas.size() > previous_count + 1) return false;
    }
  }
  return true;
}

bool AppendItems(json& items, const json& later_items, const SchemaList& schemas) {
  std::multiset<json> earlier_items(items.begin(), items.end());
  for (const json& item : later_items) {
    if (earlier_items.extract(item).empty()) items.push_back(item);
  }
  return std::ranges::none_of(schemas, [&](const json* schema) {
    return schema->contains("prefixItems") ||
           (schema->contains("items") && schema->at("items").is_array()) ||
           (schema->contains("maxItems") && schema->at("maxItems") < items.size());
  });
}

SchemaList ListPropertySchemas(const SchemaList& schemas, const std::string& name) {
  SchemaList property_schemas;
  for (const json* schema : schemas) {
    if (schema->contains("properties") && schema->at("properties").contains(name)) {
      property_schemas.push_back(&schema->at("properties").at(name));
    } else if (schema->contains("additionalProperties")) {
      property_schemas.push_back(&schema->at("additionalProperties"));
    }
  }
  return property_schemas;
}

// After a failure, `value` is unspecified.
bool MergeValue(json& value, const json& later_value, SchemaList schemas, const json& root_schema) {
  if (later_value.is_null() || later_value == "") return true;
  if (value.is_null() || value == "") {
    value = later_value;
    return true;
  }
  if (value == later_value) return true;
  if (!value.is_structured() || value.type() != later_value.type() ||
      !ExpandSchemas(schemas, value.type_name(), root_schema)) {
    return false;
  }
  if (value.is_array()) return AppendItems(value, later_value, schemas);
  for (const auto& [name, property] : later_value.items()) {
    if (!value.emplace(name, property).second &&
        !MergeValue(value[name], property, ListPropertySchemas(schemas, name), root_schema)) {
      return false;
    }
  }
  return std::ranges::none_of(schemas, [&](const json* schema) {
    return schema->contains("maxProperties") && schema->at("maxProperties") < value.size();
  });
}

}  // namespace

bool ContainsList(const json& value) {
  return value.is_array() || (value.is_object() && std::ranges::any_of(value, ContainsList));
}

std::optional<json> MergeLists(const json& first, const json& second, const json& schema,
                               const json& root_schema) try {
  json result = first;
  if (!MergeValue(result, second, {&schema}, root_schema)) return std::nullopt;
  return std::make_optional(std::move(result));
} catch (const json::exception&) {  // A "$ref" is no JSON pointer into `root_schema`.
  return std::nullopt;
}

}  // namespace seqsplit
