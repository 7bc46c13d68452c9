#pragma once

#include <nlohmann/json.hpp>
#include <set>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/error.h"

namespace seqsplit {

// The fields to extract from each document, and the request that asks a model for them. The answer
// is {NAME: {"value": VALUE, "verbatim_quote": TEXT}, ...}.
class FieldSchema {
 public:
  // Each of `fields` is NAME or NAME: DESCRIPTION. The values are strings or null.
  static Result<FieldSchema> ParseFieldList(std::span<const std::string> fields);
  // The fields are the top-level properties of the JSON schema in `text`. One that is not
  // required can be null.
  static Result<FieldSchema> ParseJsonSchema(std::string_view text);

  // In the user's order.
  const std::vector<std::string>& GetNames() const { return names_; }

  const nlohmann::json& GetValueSchema(const std::string& name) const {
    return value_schemas_.at(name);
  }
  // The root for each "$ref" of a value's schema.
  const nlohmann::json& GetDefinitions() const { return definitions_; }

  // Returns the body of a chat completion request. A retry follows an answer that did not end, so
  // it penalises repetition and limits the length of values.
  nlohmann::json BuildRequest(std::string_view document_text, bool is_retry = false) const;

 private:
  Status AddField(const std::string& name, nlohmann::json value_schema, bool is_required);

  std::vector<std::string> names_;
  std::set<std::string> optional_names_;
  nlohmann::json value_schemas_ = nlohmann::json::object();  // By name.
  nlohmann::json definitions_ = nlohmann::json::object();    // "$defs" and "definitions".
};

}  // namespace seqsplit
