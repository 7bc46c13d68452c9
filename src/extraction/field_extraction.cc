#include "extraction/field_extraction.h"

#include <algorithm>
#include <utility>

#include "citations/citation_check.h"
#include "documents/document.h"
#include "extraction/list_merge.h"
#include "tokenizer/utf8.h"

namespace seqsplit {
namespace {

using nlohmann::json;

constexpr size_t kMinPartByteCount = 256;
// Text identifies a passage only if it has about four words.
constexpr size_t kMinDistinctByteCount = 24;

// Returns an offset near the middle of `text`: after a line if possible, or else after a word.
size_t FindSplitOffset(std::string_view text) {
  const std::string_view first_half = text.substr(0, text.size() / 2);
  for (const char separator : {'\n', ' '}) {
    const size_t offset = first_half.rfind(separator) + 1;
    if (offset > first_half.size() / 2) return offset;
  }
  return first_half.size() - MeasurePartialCharacter(first_half);
}

// A long value goes first, because a small model's quote can be about something else. Halves are
// tried because a text can end inside a word, or differ from the document in one word.
std::string_view FindSource(std::string_view part, std::string_view quote, const json& value) {
  std::string_view value_text;
  if (value.is_string()) value_text = value.get_ref<const std::string&>();
  std::vector<std::string_view> candidates;
  for (const std::string_view text : {value_text, quote}) {
    if (text.size() >= kMinDistinctByteCount) candidates.push_back(text);
    if (const size_t offset = FindSplitOffset(text); offset >= kMinDistinctByteCount)
      candidates.insert(candidates.end(), {text.substr(0, offset), text.substr(offset)});
  }
  // One word, such as "5%", can occur anywhere.
  if (value_text.contains(' ')) candidates.push_back(value_text);
  candidates.push_back(quote);
  return FindFirstQuotation(part, candidates);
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

  Result<json> LocateValues(std::string_view part, const json& answer) const try {
    json fields;
    for (const std::string& name : schema_.GetNames()) {
      const json& value = answer.at(name).at("value");
      json& field = fields[name] = {{"value", value}, {"page", nullptr}, {"quote", nullptr}};
      if (IsEmpty(value)) continue;
      const std::string_view source = FindSource(
          part, answer.at(name).at("verbatim_quote").get_ref<const std::string&>(), value);
      if (source.empty()) continue;
      field["page"] = 1 + std::count(text_.begin(), source.begin(), kPageBreak);
      field["quote"] = source;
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
