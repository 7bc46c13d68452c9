#pragma once

#include <nlohmann/json.hpp>
#include <set>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "extraction/model_request.h"

namespace seqsplit {

inline constexpr size_t kMaxFieldCount = 32;

// The fields to extract from each document, and the request that asks a model for one of them. The
// answer is {"verbatim_quote": TEXT, "value": VALUE}.
class FieldSchema {
 public:
  // Each of `fields` is NAME or NAME: DESCRIPTION. The values are strings or null.
  static Result<FieldSchema> ParseFieldList(std::span<const std::string> fields);
  // The fields are the top-level properties of the JSON schema in `text`. One that is not
  // required can be null.
  static Result<FieldSchema> ParseJsonSchema(std::string_view text);

  Status AddField(const std::string& name, nlohmann::json value_schema, bool is_required);

  // In the user's order.
  const std::vector<std::string>& GetNames() const { return names_; }

  const nlohmann::json& GetValueSchema(const std::string& name) const {
    return value_schemas_.at(name);
  }
  // The root for each "$ref" of a value's schema.
  const nlohmann::json& GetDefinitions() const { return definitions_; }

  // Returns the text that asks for the field `name`: its name and any description.
  std::string FormatQuestion(const std::string& name) const;

  // The answer to such a field is "Yes" or "No", because a model confuses true and false.
  bool IsBoolean(const std::string& name) const {
    return GetValueSchema(name).value("type", nlohmann::json()) == "boolean";
  }

  bool IsRequired(const std::string& name) const { return !optional_names_.contains(name); }

  // A retry follows an answer that did not end, so it penalises repetition and limits the length
  // of strings.
  ModelRequest BuildRequest(const std::string& name, const DocumentView& document,
                            bool is_retry = false) const;

 private:
  std::vector<std::string> names_;
  std::set<std::string> optional_names_;
  nlohmann::json value_schemas_ = nlohmann::json::object();  // By name.
  nlohmann::json definitions_ = nlohmann::json::object();    // "$defs" and "definitions".
};

}  // namespace seqsplit
