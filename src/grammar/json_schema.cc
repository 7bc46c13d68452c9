#include "grammar/json_schema.h"

#include <xgrammar/xgrammar.h>

#include <algorithm>
#include <cmath>
#include <nlohmann/json.hpp>
#include <set>

#include "grammar/library_call.h"
#include "grammar/number_range.h"
#include "grammar/schema_pattern.h"

namespace seqsplit {
namespace {

using Json = nlohmann::ordered_json;

constexpr int kMaxElementCount = 2048;
constexpr int kMaxPatternAtomCount = 2048;
// The library's time is cubic in the length of a chain of references.
constexpr size_t kMaxReferenceCount = 128;
// The library expands a range into up to a few hundred rules, and `multipleOf` into thousands.
constexpr int kMaxRangeCount = 256;
constexpr int kRangeCountPerMultiple = 32;
constexpr double kMaxBoundMagnitude = 1e20;
// From this magnitude on, reading a bound as a double can round it.
constexpr double kMinRoundedInteger = 0x1p53;
// The library rounds a larger integer in an enum to a double.
constexpr double kMaxEnumMagnitude = 0x1p63;
// The library recurses once for each byte of a name.
constexpr size_t kMaxPropertyNameBytes = 256;
// The time for each byte of a key is linear in the number of optional properties.
constexpr size_t kMaxObjectPropertyCount = 256;

// Holds the placeholder of a bounded number until the library has checked the schema.
constexpr char kRangeKeyword[] = "x-number-range";

// These constrain no value.
constexpr std::string_view kAnnotations[] = {
    "$comment", "$defs",       "$id",        "$schema",     "contentEncoding", "contentMediaType",
    "default",  "definitions", "deprecated", "description", "discriminator",   "example",
    "examples", "readOnly",    "title",      "writeOnly"};
constexpr std::string_view kLibraryFormats[] = {"duration", "email", "uri", "uri-reference",
                                                "uuid"};

struct BoundKeyword {
  const char* name;
  bool is_lower;
  bool is_exclusive;
};

constexpr BoundKeyword kBoundKeywords[] = {{"minimum", true, false},
                                           {"maximum", false, false},
                                           {"exclusiveMinimum", true, true},
                                           {"exclusiveMaximum", false, true}};

bool HasType(const Json& value, const Json& type) {
  if (type != "integer") return type == value.type_name();
  return value.is_number() && std::trunc(value.get<double>()) == value.get<double>();
}

bool IsUnescapedAscii(char byte) {
  return byte >= ' ' && byte <= '~' && byte != '"' && byte != '\\';
}

bool HasRoundedNumber(const Json& value) {
  if (value.is_structured()) return std::any_of(value.begin(), value.end(), HasRoundedNumber);
  return value.is_number() && std::abs(value.get<double>()) >= kMaxEnumMagnitude;
}

// Most JSON readers round a number to a double, so the range has only doubles within the bounds.
NumberRange ComputeNumberRange(const Json& schema) {
  NumberRange range;
  for (const auto& [name, is_lower, is_exclusive] : kBoundKeywords) {
    if (!schema.contains(name)) continue;
    double bound = schema[name].get<double>();
    if (is_exclusive || std::abs(bound) >= kMinRoundedInteger) {
      bound = std::nextafter(bound, is_lower ? HUGE_VAL : -HUGE_VAL);
    }
    range.minimum = is_lower ? std::max(range.minimum, bound) : range.minimum;
    range.maximum = is_lower ? range.maximum : std::min(range.maximum, bound);
  }
  return range;
}

// Replaces the type "number" with its placeholder in each subschema that has kRangeKeyword.
void InsertRangePlaceholders(Json& value) {
  if (!value.is_structured() || (value.contains("enum") && value["enum"].is_array())) return;
  for (Json& child : value) InsertRangePlaceholders(child);
  if (!value.contains(kRangeKeyword) || !value[kRangeKeyword].is_string()) return;
  Json placeholder = {{"const", value[kRangeKeyword]}};
  if (value["type"].is_string()) {
    value = std::move(placeholder);
    return;
  }
  value.erase(kRangeKeyword);
  std::erase(value["type"].get_ref<Json::array_t&>(), "number");
  value = {{"anyOf", Json::array({std::move(placeholder), value})}};
}

// A schema object that is being rewritten.
struct Subschema {
  // Returns the keyword's value or null, and marks the keyword as enforced.
  const Json* TakeKeyword(const char* keyword) {
    taken_keywords.insert(keyword);
    return input.contains(keyword) ? &input[keyword] : nullptr;
  }

  // Returns whether the subschema has any of them.
  bool CopyKeywords(std::initializer_list<const char*> keywords) {
    const size_t initial_size = output.size();
    for (const char* keyword : keywords) {
      if (const Json* value = TakeKeyword(keyword)) output[keyword] = *value;
    }
    return output.size() > initial_size;
  }

  const Json& input;
  std::string pointer;
  Json output = Json::object();
  std::set<std::string_view> taken_keywords;
};

// A keyword with a value of the wrong type makes the JSON library throw.
class SchemaNormalizer {
 public:
  SchemaNormalizer(const Json& root, ValueNotation notation, SchemaUsage& usage)
      : root_(root), notation_(notation), usage_(usage) {}

  Result<NormalizedSchema> NormalizeRoot() && {
    Json output = {{"$ref", RegisterReference("#")}};
    // Normalizing a target can append further references.
    for (size_t index = 0; index < references_.size(); ++index) {
      if (index > kMaxReferenceCount) {
        return MakeError(ErrorCode::kLimitExceeded, "it refers to more than {} definitions",
                         kMaxReferenceCount);
      }
      const std::string pointer = references_[index];
      SEQSPLIT_ASSIGN_OR_RETURN(output["$defs"][std::to_string(index)],
                                NormalizeSubschema(*FindTarget(pointer), pointer));
    }
    result_.json_text = output.dump();
    return std::move(result_);
  }

 private:
  const Json* FindTarget(const std::string& pointer) const {
    if (!pointer.starts_with('#')) return nullptr;
    const Json::json_pointer path(pointer.substr(1));
    return root_.contains(path) ? &root_.at(path) : nullptr;
  }

  // Returns the reference by which the output names the subschema at `pointer`.
  std::string RegisterReference(const std::string& pointer) {
    const size_t index = std::ranges::find(references_, pointer) - references_.begin();
    if (index == references_.size()) references_.push_back(pointer);
    return fmt::format("#/$defs/{}", index);
  }

  void ReportKeyword(const Subschema& schema, std::string_view keyword,
                     std::string_view reason = "") {
    result_.unsupported_constraints.push_back(
        fmt::format("'{:.64}' at {:.200} is not supported{}{:.200}", keyword, schema.pointer,
                    reason.empty() ? "" : ": ", reason));
  }

  Status CountElements(size_t count) {
    usage_.element_count += static_cast<int>(count);
    if (usage_.element_count <= kMaxElementCount) return {};
    return MakeError(ErrorCode::kLimitExceeded,
                     "the request has more than {} subschemas and enum values", kMaxElementCount);
  }

  Status CountRanges(int count) {
    usage_.range_count += count;
    if (usage_.range_count <= kMaxRangeCount) return {};
    return MakeError(ErrorCode::kLimitExceeded,
                     "the request has more than {} formats and ranges of numbers, lengths and item "
                     "counts, where "
                     "'multipleOf' counts as {}",
                     kMaxRangeCount, kRangeCountPerMultiple);
  }

  Result<Json> NormalizeSubschema(const Json& input, std::string pointer) {
    SEQSPLIT_RETURN_IF_ERROR(CountElements(1));
    if (input.is_boolean()) return input;
    if (!input.is_object()) {
      return MakeError(ErrorCode::kInvalidArgument, "{:.200} is not an object", pointer);
    }
    Subschema schema{input, std::move(pointer)};
    try {
      SEQSPLIT_RETURN_IF_ERROR(NormalizeKeywords(schema));
    } catch (const Json::exception& error) {
      return MakeError(ErrorCode::kInvalidArgument, "a keyword at {:.200} is malformed: {:.200}",
                       schema.pointer, error.what());
    }
    for (const auto& [keyword, value] : input.items()) {
      const bool is_neutral = std::ranges::count(kAnnotations, keyword) > 0 ||
                              keyword.starts_with("x-") ||
                              (keyword == "uniqueItems" && value == false) ||
                              (keyword == "propertyNames" && value == Json{{"type", "string"}});
      if (!is_neutral && !schema.taken_keywords.contains(keyword)) ReportKeyword(schema, keyword);
    }
    return std::move(schema.output);
  }

  Status NormalizeChild(Subschema& schema, const char* keyword) {
    const Json* child = schema.TakeKeyword(keyword);
    if (child == nullptr) return {};
    SEQSPLIT_ASSIGN_OR_RETURN(schema.output[keyword],
                              NormalizeSubschema(*child, schema.pointer + "/" + keyword));
    return {};
  }

  Status NormalizeChildren(Subschema& schema, const char* keyword, const Json& children) {
    Json& outputs = schema.output[keyword] = Json::array();
    for (const Json& child : children.get_ref<const Json::array_t&>()) {
      const std::string pointer = fmt::format("{}/{}/{}", schema.pointer, keyword, outputs.size());
      SEQSPLIT_ASSIGN_OR_RETURN(outputs.emplace_back(), NormalizeSubschema(child, pointer));
    }
    return {};
  }

  // The library applies only the first of these groups of keywords that a subschema has.
  Status NormalizeKeywords(Subschema& schema) {
    if (const Json* reference = schema.TakeKeyword("$ref")) {
      return NormalizeReference(schema, reference->get<std::string>());
    }
    if (const Json* value = schema.TakeKeyword("const")) {
      return NormalizeEnum(schema, Json::array({*value}));
    }
    if (const Json* values = schema.TakeKeyword("enum")) return NormalizeEnum(schema, *values);
    for (const char* keyword : {"anyOf", "oneOf", "allOf"}) {
      const auto children = schema.input.find(keyword);
      if (children == schema.input.end() || children->empty()) continue;
      const bool is_intersection = (children.key() == "allOf" && children->size() > 1) ||
                                   schema.input.contains("properties");
      if (!is_intersection) return NormalizeAlternatives(schema, keyword);
    }
    return NormalizeTypes(schema);
  }

  Status NormalizeReference(Subschema& schema, const std::string& pointer) {
    if (FindTarget(pointer) == nullptr) {
      return MakeError(ErrorCode::kInvalidArgument,
                       "'$ref' at {:.200} is not a JSON pointer into this schema", schema.pointer);
    }
    schema.output["$ref"] = RegisterReference(pointer);
    return {};
  }

  Status NormalizeEnum(Subschema& schema, Json values) {
    SEQSPLIT_RETURN_IF_ERROR(CountElements(values.size()));
    const Json* types = schema.TakeKeyword("type");
    const Json* listed = schema.input.contains("const") ? schema.TakeKeyword("enum") : nullptr;
    std::erase_if(values.get_ref<Json::array_t&>(), [&](const Json& value) {
      // Iteration over a string value yields that value.
      const auto has_type = [&](const Json& type) { return HasType(value, type); };
      return (types != nullptr && std::none_of(types->begin(), types->end(), has_type)) ||
             (listed != nullptr && std::count(listed->begin(), listed->end(), value) == 0);
    });
    if (values.empty()) {
      return MakeError(ErrorCode::kInvalidArgument, "{:.200} allows no value", schema.pointer);
    }
    if (HasRoundedNumber(values)) {
      ReportKeyword(schema, schema.input.contains("const") ? "const" : "enum",
                    "the magnitude of a number is 2^63 or more");
    }
    schema.output["enum"] = std::move(values);
    return {};
  }

  Status NormalizeAlternatives(Subschema& schema, const char* keyword) {
    const Json& children = *schema.TakeKeyword(keyword);
    const auto repeats_type = [&](const Json& child) {
      return child.contains("type") && child["type"] == schema.input.value("type", Json());
    };
    if (std::all_of(children.begin(), children.end(), repeats_type)) schema.TakeKeyword("type");
    if (std::string_view(keyword) != "oneOf" || is_inlining_) {
      return NormalizeChildren(schema, keyword, children);
    }
    // The library follows no reference when it proves that the alternatives exclude each other.
    Json targets = children;
    for (Json& target : targets) {
      if (target.size() != 1 || !target.contains("$ref")) continue;
      if (const Json* found = FindTarget(target["$ref"])) target = *found;
    }
    is_inlining_ = true;
    Status status = NormalizeChildren(schema, keyword, targets);
    is_inlining_ = false;
    return status;
  }

  Status NormalizeTypes(Subschema& schema) {
    std::set<std::string> types;
    if (const Json* names = schema.TakeKeyword("type")) {
      for (const Json& name : *names) types.insert(name.get<std::string>());
    } else if (schema.input.contains("properties")) {
      types = {"object"};
    } else if (schema.input.contains("items")) {
      types = {"array"};
    }
    if (types.empty()) return {};
    if (types.contains("number")) types.erase("integer");
    schema.output["type"] = types.size() == 1 ? Json(*types.begin()) : Json(types);
    if (types.contains("integer") || types.contains("number")) {
      SEQSPLIT_RETURN_IF_ERROR(NormalizeNumber(schema, types.contains("number")));
    }
    if (types.contains("string")) SEQSPLIT_RETURN_IF_ERROR(NormalizeString(schema));
    if (types.contains("array")) SEQSPLIT_RETURN_IF_ERROR(NormalizeArray(schema));
    if (types.contains("object")) SEQSPLIT_RETURN_IF_ERROR(NormalizeObject(schema));
    return {};
  }

  Status NormalizeNumber(Subschema& schema, bool allows_fraction) {
    bool has_range = false;
    for (const BoundKeyword& keyword : kBoundKeywords) {
      if (std::abs(schema.input.value(keyword.name, 0.0)) <= kMaxBoundMagnitude) {
        has_range |= schema.CopyKeywords({keyword.name});
      } else {
        schema.TakeKeyword(keyword.name);
        ReportKeyword(schema, keyword.name,
                      fmt::format("its magnitude exceeds {}", kMaxBoundMagnitude));
      }
    }
    if (allows_fraction && has_range) {
      const NumberRange range = ComputeNumberRange(schema.output);
      if (BuildNumberPattern(range).empty()) {
        return MakeError(ErrorCode::kInvalidArgument, "{:.200} allows no number", schema.pointer);
      }
      schema.output[kRangeKeyword] = FormatNumberRange(range);
    }
    return CountRanges(schema.CopyKeywords({"multipleOf"}) ? kRangeCountPerMultiple : has_range);
  }

  // A string has a pattern, a format or a range of lengths, because none can be intersected.
  Status NormalizeString(Subschema& schema) {
    if (const Json* pattern = schema.TakeKeyword("pattern")) {
      return NormalizeStringPattern(schema, pattern->get<std::string>());
    }
    if (const Json* format = schema.TakeKeyword("format")) {
      SEQSPLIT_RETURN_IF_ERROR(CountRanges(1));
      const auto name = format->get<std::string>();
      if (const auto pattern = FindFormatPattern(name)) {
        schema.output["pattern"] = *pattern;
      } else if (std::ranges::count(kLibraryFormats, name) > 0) {
        schema.output["format"] = name;
      } else {
        ReportKeyword(schema, "format", fmt::format("'{}' is not a known format", name));
      }
      return {};
    }
    if (notation_ != ValueNotation::kJson) return {};
    const Json* min_length = schema.TakeKeyword("minLength");
    const Json* max_length = schema.TakeKeyword("maxLength");
    if (min_length == nullptr && max_length == nullptr) return {};
    SEQSPLIT_RETURN_IF_ERROR(CountRanges(1));
    SEQSPLIT_ASSIGN_OR_RETURN(
        schema.output["pattern"],
        BuildLengthPattern(
            min_length == nullptr ? 0 : min_length->get<int64_t>(),
            max_length == nullptr ? std::nullopt : std::optional(max_length->get<int64_t>())));
    return {};
  }

  Status NormalizeStringPattern(Subschema& schema, const std::string& pattern) {
    const Result<int> atom_count = CountPatternAtoms(pattern);
    usage_.pattern_atom_count += atom_count.value_or(0);
    if (usage_.pattern_atom_count > kMaxPatternAtomCount) {
      return MakeError(ErrorCode::kLimitExceeded,
                       "the request's patterns have more than {} characters when their "
                       "repetitions are expanded",
                       kMaxPatternAtomCount);
    }
    const Result<std::string> normalized =
        atom_count ? NormalizePattern(pattern, notation_) : std::unexpected(atom_count.error());
    if (normalized) {
      schema.output["pattern"] = *normalized;
    } else {
      ReportKeyword(schema, "pattern", normalized.error().message);
    }
    return {};
  }

  Status NormalizeArray(Subschema& schema) {
    if (schema.CopyKeywords({"minItems", "maxItems"})) SEQSPLIT_RETURN_IF_ERROR(CountRanges(1));
    const Json* prefix_items = schema.TakeKeyword("prefixItems");
    if (prefix_items != nullptr) {
      SEQSPLIT_RETURN_IF_ERROR(NormalizeChildren(schema, "prefixItems", *prefix_items));
    }
    schema.output["items"] = prefix_items == nullptr;
    return NormalizeChild(schema, "items");
  }

  Status NormalizeObject(Subschema& schema) {
    const Json* listed_properties = schema.TakeKeyword("properties");
    Json properties = listed_properties == nullptr ? Json::object() : *listed_properties;
    schema.CopyKeywords({"required"});
    // The library ignores a required name that is not a listed property.
    for (const std::string& name : schema.input.value("required", std::vector<std::string>())) {
      if (properties.size() > kMaxObjectPropertyCount) break;
      properties.emplace(name, schema.input.value("additionalProperties", Json(true)));
    }
    if (properties.size() > kMaxObjectPropertyCount) {
      return MakeError(ErrorCode::kLimitExceeded, "{:.200} has more than {} properties",
                       schema.pointer, kMaxObjectPropertyCount);
    }
    result_.property_count += static_cast<int>(properties.size());
    for (const auto& [name, property] : properties.get_ref<const Json::object_t&>()) {
      const std::string pointer = fmt::format("{}/properties/{}", schema.pointer, name);
      if (name.size() > kMaxPropertyNameBytes) {
        return MakeError(ErrorCode::kLimitExceeded, "the name of {:.200} has more than {} bytes",
                         pointer, kMaxPropertyNameBytes);
      }
      if (notation_ == ValueNotation::kGemma && name.find_first_of(":}") != std::string::npos) {
        return MakeError(ErrorCode::kInvalidArgument,
                         "the model's tool calls cannot express the name of {:.200}", pointer);
      }
      SEQSPLIT_ASSIGN_OR_RETURN(schema.output["properties"][name],
                                NormalizeSubschema(property, pointer));
    }
    schema.output["additionalProperties"] = listed_properties == nullptr;
    SEQSPLIT_RETURN_IF_ERROR(NormalizeChild(schema, "additionalProperties"));
    // The library builds the rule for other names from the unescaped bytes of the listed ones.
    for (const auto& [name, property] : properties.items()) {
      if (!std::ranges::all_of(name, IsUnescapedAscii))
        schema.output["additionalProperties"] = false;
    }
    return {};
  }

  const Json& root_;
  const ValueNotation notation_;
  SchemaUsage& usage_;
  std::vector<std::string> references_;
  bool is_inlining_ = false;
  NormalizedSchema result_;
};

}  // namespace

Result<NormalizedSchema> NormalizeSchema(const Json& schema, ValueNotation notation,
                                         SchemaUsage& usage) {
  if (schema.dump().contains(kNumberRangePrefix)) {
    return MakeError(ErrorCode::kInvalidArgument, "the text '{}' is reserved", kNumberRangePrefix);
  }
  SEQSPLIT_ASSIGN_OR_RETURN(NormalizedSchema result,
                            SchemaNormalizer(schema, notation, usage).NormalizeRoot());
  SEQSPLIT_ASSIGN_OR_RETURN(const std::vector<std::string> warnings, CallGrammarLibrary([&] {
                              xgrammar::Grammar::FromJSONSchema(result.json_text);
                            }));
  for (const std::string& warning : warnings) {
    // The text after a semicolon says what the library does instead.
    result.unsupported_constraints.push_back(warning.substr(0, warning.find(';')));
  }
  Json output = Json::parse(result.json_text);
  InsertRangePlaceholders(output);
  result.json_text = output.dump();
  return result;
}

}  // namespace seqsplit
