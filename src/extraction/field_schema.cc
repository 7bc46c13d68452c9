#include "extraction/field_schema.h"

#include <algorithm>
#include <array>
#include <set>
#include <utility>

#include "tokenizer/utf8.h"

namespace seqsplit {
namespace {

using nlohmann::json;

// Without a limit, a small model can copy a whole section.
constexpr int kMaxRetryStringLength = 128;
constexpr int kMaxAnswerTokenCount = 1536;
constexpr double kRetryFrequencyPenalty = 0.3;
constexpr char kRootDefinitionName[] = "seqsplit_root";

std::string TrimSpaces(std::string_view text) {
  text.remove_prefix(std::min(text.find_first_not_of(' '), text.size()));
  return std::string(text.substr(0, text.find_last_not_of(' ') + 1));
}

bool IsFreeText(const json& schema) {
  return schema.value("type", json()) == "string" &&
         std::ranges::none_of(
             std::array{"enum", "const", "format", "pattern", "minLength", "maxLength"},
             [&](const char* key) { return schema.contains(key); });
}

ModelRequest BuildObjectSchema(ModelRequest properties) {
  ModelRequest schema = {{"type", "object"}, {"additionalProperties", false}};
  for (const auto& [name, property] : properties.items()) schema["required"].push_back(name);
  schema["properties"] = std::move(properties);
  return schema;
}

// The request's schema has another root than the user's. Points each reference that is not to a
// definition into the definition kRootDefinitionName, and returns whether there is any.
bool RebaseRootReferences(nlohmann::ordered_json& schema) {
  if (!schema.is_structured()) return false;
  bool has_reference = false;
  for (auto& child : schema) has_reference |= RebaseRootReferences(child);
  if (!schema.contains("$ref") || !schema["$ref"].is_string()) return has_reference;
  auto& pointer = schema["$ref"].get_ref<std::string&>();
  if (!pointer.starts_with('#') || pointer.starts_with("#/$defs/") ||
      pointer.starts_with("#/definitions/")) {
    return has_reference;
  }
  pointer = fmt::format("#/$defs/{}{}", kRootDefinitionName, pointer.substr(1));
  return true;
}

}  // namespace

Status FieldSchema::AddField(const std::string& name, json value_schema, bool is_required) {
  if (name.empty() || value_schemas_.contains(name))
    return MakeError(ErrorCode::kInvalidArgument, "the field name \"{}\" is empty or repeated",
                     name);
  if (!value_schema.is_object())
    return MakeError(ErrorCode::kInvalidArgument, "the schema of field \"{}\" is no object", name);
  if (names_.size() == kMaxFieldCount)
    return MakeError(ErrorCode::kLimitExceeded, "one run extracts at most {} fields",
                     kMaxFieldCount);
  names_.push_back(name);
  if (!is_required) optional_names_.insert(name);
  value_schemas_[name] = std::move(value_schema);
  return {};
}

Result<FieldSchema> FieldSchema::ParseFieldList(std::span<const std::string> fields) {
  FieldSchema schema;
  for (const std::string_view field : fields) {
    if (!IsValidUtf8(field)) return MakeError(ErrorCode::kInvalidArgument, "a field is not UTF-8");
    const size_t colon_offset = field.find(':');
    json value_schema = {{"type", "string"}};
    if (colon_offset != std::string_view::npos)
      value_schema["description"] = TrimSpaces(field.substr(colon_offset + 1));
    SEQSPLIT_RETURN_IF_ERROR(schema.AddField(TrimSpaces(field.substr(0, colon_offset)),
                                             std::move(value_schema), /*is_required=*/false));
  }
  return schema;
}

Result<FieldSchema> FieldSchema::ParseJsonSchema(std::string_view text) try {
  auto root = nlohmann::ordered_json::parse(text);
  if (!root.is_object() || !root["properties"].is_object() || root["properties"].empty())
    return MakeError(ErrorCode::kInvalidArgument,
                     "the schema must be an object with \"properties\"");
  const bool refers_to_root = RebaseRootReferences(root);
  FieldSchema schema;
  const auto required_names = root.value("required", std::set<std::string>());
  for (const auto& [name, value_schema] : root["properties"].items())
    SEQSPLIT_RETURN_IF_ERROR(schema.AddField(name, value_schema, required_names.contains(name)));
  for (const char* key : {"$defs", "definitions"}) {
    if (root.contains(key)) schema.definitions_[key] = root[key];
    root.erase(key);
  }
  if (refers_to_root) schema.definitions_["$defs"][kRootDefinitionName] = root;
  return schema;
} catch (const json::exception& error) {
  return MakeError(ErrorCode::kInvalidArgument, "the schema is malformed: {}", error.what());
}

std::string FieldSchema::FormatQuestion(const std::string& name) const {
  const json description = GetValueSchema(name).value("description", json());
  return description.is_string() ? name + ": " + description.get<std::string>() : name;
}

// The quote precedes the value, and the answer does not repeat the field's name. The instruction is
// in the schema, so that only the question ranks the repeated passages. journal/review-cells.md
// compares this with other layouts.
ModelRequest FieldSchema::BuildRequest(const std::string& name, const DocumentView& document,
                                       bool is_retry) const {
  constexpr char kInstruction[] =
      "Many documents do not address this. In verbatim_quote, copy word for word the one sentence "
      "of the document that answers exactly this question, or give null if there is none. In "
      "value, give the answer in a few words, or null if that sentence does not state it.";
  json quote_schema = {{"type", json::array({"string", "null"})}};
  json value_schema = GetValueSchema(name);
  if (is_retry) quote_schema = {{"type", "string"}, {"maxLength", kMaxRetryStringLength}};
  if (is_retry && IsFreeText(value_schema)) value_schema["maxLength"] = kMaxRetryStringLength;
  if (IsBoolean(name)) {
    value_schema = {{"enum", json::array({"Yes", "No"})}};
    if (!IsRequired(name)) value_schema["enum"].push_back(nullptr);
  } else if (!IsRequired(name) && value_schema.size() == 1 &&
             value_schema.value("type", json()).is_string() && value_schema["type"] != "null") {
    value_schema["type"] = json::array({value_schema["type"], "null"});
  } else if (!IsRequired(name)) {
    value_schema = {{"anyOf", json::array({value_schema, {{"type", "null"}}})}};
  }
  ModelRequest answer_schema = {{"description", kInstruction}};
  answer_schema.update(
      BuildObjectSchema({{"verbatim_quote", quote_schema}, {"value", value_schema}}));
  answer_schema.update(definitions_);
  ModelRequest request =
      BuildDocumentRequest(document, "Question: " + FormatQuestion(name), kMaxAnswerTokenCount);
  request["repeat_passages"] = true;
  request["response_format"] = {
      {"type", "json_schema"},
      {"json_schema", {{"name", "field"}, {"schema", std::move(answer_schema)}}}};
  request["frequency_penalty"] = is_retry ? kRetryFrequencyPenalty : 0;
  return request;
}

}  // namespace seqsplit
