#include "extraction/field_extraction.h"

#include <algorithm>
#include <utility>

#include "documents/document.h"
#include "extraction/list_merge.h"
#include "extraction/value_source.h"
#include "selection/text_pattern.h"
#include "tokenizer/utf8.h"

namespace seqsplit {
namespace {

using nlohmann::json;

constexpr size_t kMinPartByteCount = 256;

// Returns an offset near the middle of `text`: after a line if possible, or else after a word.
size_t FindSplitOffset(std::string_view text) {
  const std::string_view first_half = text.substr(0, text.size() / 2);
  for (const char separator : {'\n', ' '}) {
    const size_t offset = first_half.rfind(separator) + 1;
    if (offset > first_half.size() / 2) return offset;
  }
  return first_half.size() - MeasurePartialCharacter(first_half);
}

// Returns whether `text` is a model's way of saying that a document lacks a value.
bool StatesAbsence(std::string_view text) {
  static const TextPattern kAbsence(
      R"((?i)^[\s[:punct:]]*(?:null|nil|none|n/?a|unknown|undefined|unspecified|no information)"
      R"(|(?:(?:[a-z ]{1,40} (?:is|are) )?not|none|no [a-z ]{1,40}?) (?:\w+ly )?)"
      R"((?:stated|specified|mentioned|provided|given|found|listed|defined|indicated))"
      R"(|not (?:available|applicable|present))"
      R"(|th(?:e|is) [a-z ]{1,30} does not (?:\w+ly )?(?:state|specify|mention)\b[^\d,;]*)?)"
      R"((?: (?:with)?in th(?:e|is) (?:\w+ )?(?:document|text|contract|agreement|lease))?)"
      R"([\s[:punct:]]*\z)");
  return kAbsence.OccursIn(text);
}

bool IsEmpty(const json& value) { return value.empty() || value == ""; }

int RankField(const json& field) {
  return !IsEmpty(field.at("value")) + !field.at("page").is_null();
}

class DocumentReader {
 public:
  DocumentReader(const FieldSchema& schema, std::string_view text,
                 const AnswerGenerator& generate_answer)
      : schema_(schema), text_(text), generate_answer_(generate_answer) {}

  // `part` is a view of the document's text.
  Result<json> ReadPart(std::string_view part) const {
    const Result<json> answer = RequestAnswer(part);
    if (answer) return LocateValues(part, *answer);
    if (answer.error().code != ErrorCode::kLimitExceeded || part.size() < 2 * kMinPartByteCount)
      return std::unexpected(answer.error());
    const size_t split_offset = FindSplitOffset(part);
    SEQSPLIT_ASSIGN_OR_RETURN(json fields, ReadPart(part.substr(0, split_offset)));
    SEQSPLIT_ASSIGN_OR_RETURN(const json later_fields, ReadPart(part.substr(split_offset)));
    for (const auto& [name, field] : later_fields.items()) {
      fields[name] = MergeFields(name, fields[name], field);
    }
    return fields;
  }

 private:
  // `first` and `second` are the field `name` of two consecutive parts.
  json MergeFields(const std::string& name, const json& first, const json& second) const {
    json result = RankField(second) > RankField(first) ? second : first;
    for (const char* flag : {"is_partial", "is_merged"}) {
      if (first.contains(flag) || second.contains(flag)) result[flag] = true;
    }
    const json& first_value = first.at("value");
    const json& second_value = second.at("value");
    if (IsEmpty(first_value) || IsEmpty(second_value)) return result;
    if (ContainsList(first_value) || ContainsList(second_value)) {
      if (std::optional<json> merged = MergeLists(
              first_value, second_value, schema_.GetValueSchema(name), schema_.GetDefinitions())) {
        result["value"] = *std::move(merged);
        result["is_merged"] = true;
        return result;
      }
    }
    if (first_value != second_value) result["is_partial"] = true;
    return result;
  }

  // An answer that loops or reaches its token limit is incomplete JSON.
  Result<json> RequestAnswer(std::string_view part) const {
    for (const bool is_retry : {false, true}) {
      SEQSPLIT_ASSIGN_OR_RETURN(const std::string text,
                                generate_answer_(schema_.BuildRequest(part, is_retry)));
      json answer = json::parse(text, nullptr, /*allow_exceptions=*/false);
      if (answer.is_object()) return answer;
    }
    return MakeError(ErrorCode::kDataCorrupt,
                     "the model twice ended its answer before the last field");
  }

  // Replaces each statement of absence in `value` with null, and removes it from a list. It stays
  // if the schema of the field `name` lists it, or if `quote` shows that the document says so.
  void ClearAbsentValues(json& value, const std::string& name, std::string_view quote,
                         const ValueSourceFinder& finder) const {
    if (value.is_structured()) {
      for (auto member = value.begin(); member != value.end();) {
        const bool is_listed_text = value.is_array() && member->is_string();
        ClearAbsentValues(*member, name, quote, finder);
        const bool is_removed =
            is_listed_text && member->is_null() && !HasSchemaString(name, "prefixItems");
        member = is_removed ? value.erase(member) : std::next(member);
      }
    } else if (value.is_string() && value != "" &&
               StatesAbsence(value.get_ref<const std::string&>())) {
      const std::string text = value;
      const std::optional<ValueSource> source = finder.FindSource(value, quote);
      const bool is_quoted =
          source && source->quote.size() > text.size() && source->quote.contains(text);
      if (text == "null" || (!is_quoted && !HasSchemaString(name, text))) value = nullptr;
    }
  }

  bool HasSchemaString(const std::string& name, const std::string& text) const {
    return (schema_.GetValueSchema(name).dump() + schema_.GetDefinitions().dump())
        .contains(json(text).dump());
  }

  Result<json> LocateValues(std::string_view part, const json& answer) const try {
    const ValueSourceFinder finder(part);
    json fields;
    for (const std::string& name : schema_.GetNames()) {
      json& field = fields[name] = {
          {"value", answer.at(name).at("value")}, {"page", nullptr}, {"quote", nullptr}};
      if (IsEmpty(field["value"])) continue;
      const std::string quote = answer.at(name).at("verbatim_quote");
      ClearAbsentValues(field["value"], name, quote, finder);
      if (IsEmpty(field["value"])) continue;
      const std::optional<ValueSource> source = finder.FindSource(field["value"], quote);
      if (!source) continue;
      field["page"] = 1 + std::count(text_.begin(), source->value.begin(), kPageBreak);
      field["quote"] = source->quote;
    }
    return fields;
  } catch (const json::exception&) {
    return MakeError(ErrorCode::kDataCorrupt, "the model's answer does not match the schema");
  }

  const FieldSchema& schema_;
  std::string_view text_;
  const AnswerGenerator& generate_answer_;
};

}  // namespace

Result<json> ExtractFields(const FieldSchema& schema, std::string_view document_text,
                           const AnswerGenerator& generate_answer) {
  return DocumentReader(schema, document_text, generate_answer).ReadPart(document_text);
}

}  // namespace seqsplit
