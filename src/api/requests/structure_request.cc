#include "api/requests/structure_request.h"

#include <algorithm>
#include <cctype>
#include <set>

#include "grammar/json_schema.h"

namespace seqsplit {
namespace {

using nlohmann::json;
using nlohmann::ordered_json;

constexpr size_t kMaxParameterBytes = 128 * 1024;
constexpr size_t kMaxToolCount = 128;
constexpr size_t kMaxToolNameBytes = 128;
constexpr size_t kMaxWarningCount = 3;

bool IsValidToolName(std::string_view name) {
  return !name.empty() && name.size() <= kMaxToolNameBytes &&
         std::ranges::all_of(name, [](unsigned char byte) {
           return std::isalnum(byte) != 0 || byte == '_' || byte == '-' || byte == '.';
         });
}

bool IsObjectSchema(const ordered_json& schema) {
  constexpr const char* kOverridingKeywords[] = {"$ref",  "const", "enum",
                                                 "anyOf", "oneOf", "allOf"};
  return schema.contains("type") && schema["type"] == "object" &&
         std::ranges::none_of(kOverridingKeywords,
                              [&](const char* keyword) { return schema.contains(keyword); });
}

// Replaces the type "integer" with the equivalent "number" and "multipleOf". A model that reads
// "integer" writes $975.50 as 97550. With "number" it starts the decimals, where the grammar ends
// the value. See journal/bugs/digits-joined-across-a-separator.md.
void RestateIntegerTypes(ordered_json& schema) {
  if (schema.is_array()) std::for_each(schema.begin(), schema.end(), RestateIntegerTypes);
  if (!schema.is_object()) return;
  for (const char* keyword :
       {"items", "prefixItems", "additionalProperties", "anyOf", "oneOf", "allOf"}) {
    if (schema.contains(keyword)) RestateIntegerTypes(schema[keyword]);
  }
  for (const char* keyword : {"properties", "$defs", "definitions"}) {
    if (schema.contains(keyword))
      std::for_each(schema[keyword].begin(), schema[keyword].end(), RestateIntegerTypes);
  }
  if (!schema.contains("type")) return;
  // Iteration over a string value yields that value.
  ordered_json& types = schema["type"];
  const auto type = std::find(types.begin(), types.end(), "integer");
  if (type == types.end() || std::count(types.begin(), types.end(), "number") > 0) return;
  *type = "number";
  schema.emplace("multipleOf", 1);
}

class StructureParser {
 public:
  StructureParser(RequestFields& fields, std::string_view body_text, ApiDialect dialect,
                  ChatOptions& options)
      : fields_(fields), body_text_(body_text), dialect_(dialect), options_(options) {}

  ApiResult<StructureRequest> ParseParameters(const ToolCallSyntax& call_syntax) && {
    structure_.call_syntax = call_syntax;
    structure_.allows_parallel_calls = fields_.GetBool("parallel_tool_calls").value_or(true);
    SEQSPLIT_RETURN_IF_ERROR(dialect_ == ApiDialect::kChat ? ParseResponseFormat() : ParseText());
    SEQSPLIT_RETURN_IF_ERROR(ParseToolChoice());
    SEQSPLIT_RETURN_IF_ERROR(ParseTools());
    if ((structure_.requires_call && structure_.tools.empty()) ||
        (chosen_names_ && chosen_names_->size() != structure_.tools.size())) {
      fields_.RejectValue("tool_choice", "a choice among the functions in 'tools'");
    }
    if (!structure_.text_schema.empty()) {
      // No JSON answer may be read as a call.
      structure_.call_syntax.is_marker_optional = false;
      structure_.call_syntax.can_follow_text = false;
    }
    return std::move(request_);
  }

 private:
  // Chat completions nest an object's details under the name of its type.
  RequestFields OpenDetails(RequestFields& object, const char* type) const {
    if (dialect_ == ApiDialect::kResponses) return object;
    static const json kMissingDetails;
    const json* details = object.GetJson(type);
    return RequestFields(details == nullptr ? kMissingDetails : *details,
                         object.GetFieldPath(type));
  }

  const ordered_json& GetDetails(const ordered_json& object, const char* type) const {
    return dialect_ == ApiDialect::kResponses ? object : object.at(type);
  }

  // Requires that the request has the parameter.
  ApiResult<ordered_json> ReadParameterInOrder(const char* name) {
    return ReadSchemaParameter(*fields_.GetJson(name), body_text_, name);
  }

  ApiResult<NormalizedSchema> ConvertSchema(const ordered_json& schema, const std::string& path,
                                            ValueNotation notation, bool is_strict) {
    Result<NormalizedSchema> result = NormalizeSchema(schema, notation, usage_);
    if (!result) {
      const bool is_too_large = result.error().code == ErrorCode::kLimitExceeded;
      return MakeSchemaError(is_too_large ? "schema_too_large" : "invalid_schema", path,
                             result.error().message);
    }
    for (std::string& message : result->unsupported_constraints) {
      if (is_strict) return MakeSchemaError("unsupported_schema", path, message);
      if (request_.warnings.size() == kMaxWarningCount) break;
      std::ranges::replace_if(message, [](char byte) { return byte < ' ' || byte > '~'; }, '?');
      request_.warnings.push_back(fmt::format("{} is not fully enforced: {}.", path, message));
    }
    return *std::move(result);
  }

  ApiStatus ParseResponseFormat() {
    const json* format = fields_.GetJson("response_format");
    if (format == nullptr) return {};
    SEQSPLIT_ASSIGN_OR_RETURN(const ordered_json ordered, ReadParameterInOrder("response_format"));
    return ParseFormat(RequestFields(*format, "response_format"), ordered);
  }

  ApiStatus ParseText() {
    const json* value = fields_.GetJson("text");
    if (value == nullptr) return {};
    RequestFields text(*value, "text");
    const json* format = text.GetJson("format");
    text.RequireNeutralValue("verbosity", json::array({"medium"}));
    SEQSPLIT_RETURN_IF_ERROR(text.Finish());
    if (format == nullptr) return {};
    SEQSPLIT_ASSIGN_OR_RETURN(const ordered_json ordered, ReadParameterInOrder("text"));
    return ParseFormat(RequestFields(*format, "text.format"), ordered.at("format"));
  }

  ApiStatus ParseFormat(RequestFields format, const ordered_json& ordered_format) {
    const std::optional<std::string> type = format.GetString("type");
    if (type == "json_schema") {
      SEQSPLIT_RETURN_IF_ERROR(
          ParseSchemaFormat(OpenDetails(format, "json_schema"), ordered_format));
      if (dialect_ == ApiDialect::kResponses) return {};
    } else if (type == "json_object") {
      structure_.text_schema = R"({"type":"object","additionalProperties":true})";
      options_.format_instruction = fmt::format("{}one object.", kFormatInstructionOpening);
    } else if (type != "text") {
      format.RejectValue("type", R"("text", "json_object" or "json_schema")");
    }
    return format.Finish();
  }

  ApiStatus ParseSchemaFormat(RequestFields details, const ordered_json& ordered_format) {
    details.GetString("name");
    details.GetBool("strict");
    const std::optional<std::string> description = details.GetString("description");
    if (const json* value = details.GetJson("schema"); value == nullptr || !value->is_object()) {
      details.RejectValue("schema", "a JSON Schema object");
    }
    SEQSPLIT_RETURN_IF_ERROR(details.Finish());
    ordered_json schema = GetDetails(ordered_format, "json_schema").at("schema");
    SEQSPLIT_ASSIGN_OR_RETURN(NormalizedSchema normalized,
                              ConvertSchema(schema, details.GetFieldPath("schema"),
                                            ValueNotation::kJson, /*is_strict=*/true));
    structure_.text_schema = std::move(normalized.json_text);
    request_.forced_property_count = normalized.property_count;
    RestateIntegerTypes(schema);
    if (description) schema.emplace("description", *description);
    options_.format_instruction =
        fmt::format("{}a value of this schema: {}", kFormatInstructionOpening, schema.dump());
    return {};
  }

  ApiStatus ParseToolChoice() {
    const json* value = fields_.GetJson("tool_choice");
    if (value == nullptr || *value == "auto") return {};
    structure_.requires_call = *value != "none";
    if (*value == "required") return {};
    chosen_names_.emplace();
    if (*value == "none") return {};
    if (!value->is_object()) {
      fields_.RejectValue("tool_choice", R"("none", "auto", "required" or an object)");
      return {};
    }
    RequestFields choice(*value, "tool_choice");
    if (choice.GetString("type") == "allowed_tools") {
      return ParseAllowedTools(OpenDetails(choice, "allowed_tools"));
    }
    structure_.allows_parallel_calls = false;
    return ParseChosenFunction(std::move(choice));
  }

  ApiStatus ParseAllowedTools(RequestFields details) {
    const std::optional<std::string> mode = details.GetString("mode");
    if (mode != "auto" && mode != "required")
      details.RejectValue("mode", R"("auto" or "required")");
    structure_.requires_call = mode == "required";
    const json* tools = details.GetJson("tools");
    if (tools == nullptr || !tools->is_array()) details.RejectValue("tools", "an array");
    SEQSPLIT_RETURN_IF_ERROR(details.Finish());
    for (size_t index = 0; index < tools->size(); ++index) {
      const std::string path = details.GetFieldPath(fmt::format("tools[{}]", index));
      SEQSPLIT_RETURN_IF_ERROR(ParseChosenFunction(RequestFields((*tools)[index], path)));
    }
    return {};
  }

  ApiStatus ParseChosenFunction(RequestFields choice) {
    SEQSPLIT_ASSIGN_OR_RETURN(RequestFields function, OpenFunction(choice));
    chosen_names_->insert(function.GetString("name").value_or(""));
    return function.Finish();
  }

  ApiResult<RequestFields> OpenFunction(RequestFields& object) const {
    if (object.GetString("type") == "function") return OpenDetails(object, "function");
    object.RejectValue("type", R"("function")");
    return std::unexpected(object.Finish().error());
  }

  ApiStatus ParseTools() {
    const json* tools = fields_.GetJson("tools");
    if (tools == nullptr) return {};
    if (!tools->is_array() || tools->size() > kMaxToolCount) {
      fields_.RejectValue("tools", fmt::format("an array of at most {} tools", kMaxToolCount));
      return {};
    }
    if (tools->empty()) return {};
    SEQSPLIT_ASSIGN_OR_RETURN(const ordered_json ordered_tools, ReadParameterInOrder("tools"));
    ordered_json definitions;
    for (size_t index = 0; index < tools->size(); ++index) {
      RequestFields tool((*tools)[index], fmt::format("tools[{}]", index));
      SEQSPLIT_ASSIGN_OR_RETURN(RequestFields function, OpenFunction(tool));
      SEQSPLIT_ASSIGN_OR_RETURN(ordered_json definition,
                                ParseFunction(std::move(function), ordered_tools.at(index)));
      if (IsShownToModel(definition.at("name").get<std::string>()))
        definitions.push_back({{"type", "function"}, {"function", std::move(definition)}});
    }
    if (!definitions.empty()) options_.tools_json = definitions.dump();
    return {};
  }

  // A model that starts a call of an excluded tool is forced into another call or into silence. If
  // it has no choice, all tools are shown, so that a conversation keeps its cached context.
  bool IsShownToModel(const std::string& name) const {
    return !chosen_names_ || chosen_names_->contains(name) ||
           (structure_.requires_call && chosen_names_->size() == 1);
  }

  // Returns the function's definition as chat templates read it.
  ApiResult<ordered_json> ParseFunction(RequestFields function, const ordered_json& ordered_tool) {
    const std::string name = function.GetString("name").value_or("");
    if (!IsValidToolName(name) || !tool_names_.insert(name).second) {
      function.RejectValue(
          "name",
          fmt::format("unique, and 1 to {} letters, digits, '_', '-' or '.'", kMaxToolNameBytes));
    }
    const std::string description = function.GetString("description").value_or("");
    const bool is_strict = function.GetBool("strict").value_or(false);
    function.RequireNeutralValue("defer_loading", json::array({false}));
    function.RequireNeutralValue("async", json::array({false}));
    function.RequireNeutralValue("allowed_callers", json::array({json::array({"direct"})}));
    function.IgnoreFields({"output_schema"});
    ordered_json parameters = {{"type", "object"}, {"properties", ordered_json::object()}};
    if (const json* value = function.GetJson("parameters"); value != nullptr && !value->empty()) {
      parameters = GetDetails(ordered_tool, "function").at("parameters");
      if (parameters.is_object()) parameters.emplace("type", "object");
    }
    if (!IsObjectSchema(parameters)) {
      function.RejectValue("parameters",
                           "a schema of type \"object\", without $ref, const, enum, "
                           "anyOf, oneOf or allOf at its top level");
    }
    SEQSPLIT_RETURN_IF_ERROR(function.Finish());
    if (!chosen_names_ || chosen_names_->contains(name)) {
      SEQSPLIT_ASSIGN_OR_RETURN(NormalizedSchema schema,
                                ConvertSchema(parameters, function.GetFieldPath("parameters"),
                                              structure_.call_syntax.notation, is_strict));
      structure_.tools.push_back({name, std::move(schema.json_text)});
      if (structure_.requires_call) {
        request_.forced_property_count =
            std::max(request_.forced_property_count, schema.property_count);
      }
    }
    structure_.has_tool_definitions = true;
    RestateIntegerTypes(parameters);
    return ordered_json{{"name", name}, {"description", description}, {"parameters", parameters}};
  }

  RequestFields& fields_;
  const std::string_view body_text_;
  const ApiDialect dialect_;
  ChatOptions& options_;
  StructureRequest request_;
  AnswerStructure& structure_ = request_.structure;
  SchemaUsage usage_;
  std::set<std::string> tool_names_;
  std::optional<std::set<std::string>> chosen_names_;  // Unset if every tool may be called.
};

}  // namespace

ApiResult<StructureRequest> ParseStructureRequest(RequestFields& fields, std::string_view body_text,
                                                  ApiDialect dialect,
                                                  const ToolCallSyntax& call_syntax,
                                                  ChatOptions& options) {
  return StructureParser(fields, body_text, dialect, options).ParseParameters(call_syntax);
}

ApiResult<ordered_json> ReadSchemaParameter(const json& value, std::string_view body_text,
                                            const char* name) {
  if (value.dump().size() > kMaxParameterBytes) {
    return MakeSchemaError("schema_too_large", name,
                           fmt::format("the parameter has more than {} bytes", kMaxParameterBytes));
  }
  return ParseParameterInOrder(body_text, name);
}

std::unexpected<ApiError> MakeSchemaError(const char* code, const std::string& path,
                                          std::string_view cause) {
  return MakeApiError(400, code, fmt::format("The schema in '{}' is refused: {}.", path, cause),
                      path);
}

}  // namespace seqsplit
