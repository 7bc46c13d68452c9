#include "extraction/field_extraction.h"

#include <algorithm>
#include <boost/algorithm/string/predicate.hpp>
#include <cmath>
#include <future>
#include <utility>

#include "base/exact_json.h"
#include "documents/document.h"
#include "extraction/list_merge.h"
#include "extraction/value_source.h"
#include "selection/text_pattern.h"
#include "tokenizer/utf8.h"

namespace seqsplit {
namespace {

using nlohmann::json;

constexpr size_t kMinPartByteCount = 256;
// Requests with the default deadline run before one with a longer deadline.
constexpr int kVerdictDeadlineMs = 3'600'000;
constexpr int kVerdictTokenCount = 2;  // Markdown emphasis can precede the word.

// With the 8B model, right periods had over 0.99, and half of the wrong ones under 0.97. Right
// Booleans had as little as 0.76, so it does not apply to those. See journal/review-cells.md.
constexpr double kMinConfirmationProbability = 0.98;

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
      R"(|(?:(?:[a-z ]{1,40} (?:is|are) )?not|none|no [a-z -]{1,80}?) (?:\w+ly )?)"
      R"((?:stated|specified|mentioned|provided|given|found|listed|defined|indicated))"
      R"((?: (?:for|regarding) [a-z -]{1,60})?)"
      R"(|not (?:available|applicable|present))"
      R"(|th(?:e|is) [a-z ]{1,30} does not (?:\w+ly )?(?:state|specify|mention)\b[^\d,;]*)?)"
      R"((?: (?:with)?in th(?:e|is) (?:\w+ )?(?:document|text|contract|agreement|lease))?)"
      R"([\s[:punct:]]*\z)");
  return kAbsence.OccursIn(text);
}

bool IsEmpty(const json& value) { return value.empty() || value == ""; }

int RankField(const json& field) {
  if (field.at("status") == "not_found") return field.contains("closest_passage") ? 1 : 0;
  return field.at("status") == "found" ? 3 : 2;
}

json BuildField(const char* status, json value, json page = nullptr, json quote = nullptr) {
  return {{"status", status},
          {"value", std::move(value)},
          {"page", std::move(page)},
          {"quote", std::move(quote)}};
}

std::string FormatValue(const json& value) {
  if (value.is_boolean()) return value == true ? "Yes" : "No";
  return value.is_string() ? value.get<std::string>() : value.dump();
}

class FieldReader {
 public:
  FieldReader(const FieldSchema& schema, const std::string& name, const DocumentView& document,
              const AnswerGenerator& generate_answer)
      : schema_(schema), name_(name), document_(document), generate_answer_(generate_answer) {}

  // `part` is a view of the document's text.
  Result<json> ReadPart(std::string_view part) const {
    const Result<json> answer = RequestAnswer(part);
    if (answer) return CheckAnswer(part, *answer);
    if (answer.error().code != ErrorCode::kLimitExceeded || part.size() < 2 * kMinPartByteCount)
      return std::unexpected(answer.error());
    const size_t split_offset = FindSplitOffset(part);
    SEQSPLIT_ASSIGN_OR_RETURN(const json first, ReadPart(part.substr(0, split_offset)));
    SEQSPLIT_ASSIGN_OR_RETURN(const json second, ReadPart(part.substr(split_offset)));
    return MergeFields(first, second);
  }

 private:
  // `first` and `second` are the results of two consecutive parts.
  json MergeFields(const json& first, const json& second) const {
    json result = RankField(second) > RankField(first) ? second : first;
    for (const char* flag : {"is_partial", "is_merged"}) {
      if (first.contains(flag) || second.contains(flag)) result[flag] = true;
    }
    const json& first_value = first.at("value");
    const json& second_value = second.at("value");
    if (IsEmpty(first_value) || IsEmpty(second_value)) return result;
    if (ContainsList(first_value) || ContainsList(second_value)) {
      if (std::optional<json> merged = MergeLists(
              first_value, second_value, schema_.GetValueSchema(name_), schema_.GetDefinitions())) {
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
    const bool is_whole = part.size() == document_.text.size();
    const DocumentView view = is_whole ? document_ : DocumentView{document_.name, part};
    for (const bool is_retry : {false, true}) {
      SEQSPLIT_ASSIGN_OR_RETURN(const ModelAnswer reply,
                                generate_answer_(schema_.BuildRequest(name_, view, is_retry)));
      json answer = ParseJsonKeepingDigits(reply.text);
      if (answer.is_object()) return answer;
    }
    return MakeError(ErrorCode::kDataCorrupt, "the model twice ended its answer before the value");
  }

  // For an absent clause, a model cites the most similar one, such as the period to cure a breach
  // in place of a notice period. It recognises the difference when it reads only that passage.
  // Returns whether the model confirms `value`.
  Result<bool> RequestVerdict(std::string_view passage, const json& value) const {
    static const TextPattern kNegativeVerdict(R"((?i)^\W*(?:no|wrong)\b)");
    static const TextPattern kPositiveVerdict(R"((?i)^\W*yes\b)");
    // Asked for Yes or No about the proposed answer "No", a model answers the question again.
    const std::string prompt = fmt::format(
        "Passage of a document:\n{}\n\nQuestion: {}\nProposed answer: {}\n\nDoes the passage "
        "expressly give this answer to exactly this question? {}",
        passage, schema_.FormatQuestion(name_), FormatValue(value),
        value.is_boolean()
            ? "Say Right if the proposed answer follows from the passage. Say Wrong if it does "
              "not, or if the passage is about a different matter. Answer Right or Wrong."
            : "Say No if it is about a different matter or situation. Answer Yes or No.");
    // In the flex tier, this short request would wait for every document that is queued before it.
    ModelRequest request = BuildDocumentRequest({}, prompt, kVerdictTokenCount);
    request.erase("service_tier");
    request["deadline_ms"] = kVerdictDeadlineMs;
    request["logprobs"] = true;
    SEQSPLIT_ASSIGN_OR_RETURN(const ModelAnswer answer, generate_answer_(request));
    if (kNegativeVerdict.OccursIn(answer.text)) return false;
    const bool is_uncertain = !value.is_boolean() && kPositiveVerdict.OccursIn(answer.text) &&
                              std::exp(answer.first_token_logprob) < kMinConfirmationProbability;
    return !is_uncertain;
  }

  // Replaces each statement of absence in `value` with null, and removes it from a list. It stays
  // if the field's schema lists it, or if the document says so in `cited_text`.
  void ClearAbsentValues(json& value, std::string_view cited_text) const {
    if (value.is_structured()) {
      for (auto member = value.begin(); member != value.end();) {
        const bool is_listed_text = value.is_array() && member->is_string();
        ClearAbsentValues(*member, cited_text);
        const bool is_removed =
            is_listed_text && member->is_null() && !HasSchemaString("prefixItems");
        member = is_removed ? value.erase(member) : std::next(member);
      }
    } else if (value.is_string() && value != "" &&
               StatesAbsence(value.get_ref<const std::string&>())) {
      const std::string text = value;
      const std::vector<std::vector<TextWord>> fragments = {ListTextWords(text)};
      // A redacted amount, such as "[***]", has no words, and a single dash occurs anywhere.
      const bool is_stated = fragments[0].empty()
                                 ? text.size() > 1 && document_.text.contains(text)
                                 : !FindFragments(ListTextWords(cited_text), fragments).empty();
      if (boost::iequals(text, "null") || (!is_stated && !HasSchemaString(text))) value = nullptr;
    }
  }

  bool HasSchemaString(const std::string& text) const {
    return (schema_.GetValueSchema(name_).dump() + schema_.GetDefinitions().dump())
        .contains(json(text).dump());
  }

  json FormatPassage(const ValueSource& source) const {
    return {{"page", 1 + std::count(document_.text.begin(), source.value.begin(), kPageBreak)},
            {"quote", source.quote}};
  }

  Result<json> CheckAnswer(std::string_view part, const json& answer) const try {
    json value = answer.at("value");
    const json quote_json = answer.value("verbatim_quote", json());
    const std::string quote = quote_json.is_null() || quote_json == "null" ? "" : quote_json;
    if (IsEmpty(value) && quote.empty()) return BuildField("not_found", value);
    if (schema_.IsBoolean(name_) && value.is_string() && value != "") value = value == "Yes";
    const ValueSourceFinder finder(part);
    const std::optional<ValueSource> quote_source = finder.FindSource(nullptr, quote);
    ClearAbsentValues(value, quote_source ? quote_source->quote : "");
    if (IsEmpty(value)) {
      // The quotation can deny the item, as in "No deposit is required".
      json field = BuildField("not_found", value);
      if (quote_source) field["closest_passage"] = FormatPassage(*quote_source);
      return field;
    }

    const std::optional<ValueSource> value_source = finder.FindSource(value, quote);
    // A number that the passage lacks needs no verdict. Other text can be a statement of absence.
    const bool has_digit = value.dump().find_first_of("0123456789") != std::string::npos;
    const std::optional<ValueSource> source =
        value_source || has_digit ? value_source : quote_source;
    if (!source) {
      const bool is_absent = !schema_.IsRequired(name_) && value == false && quote.empty();
      return is_absent ? BuildField("not_found", nullptr) : BuildField("unsupported", value);
    }
    SEQSPLIT_ASSIGN_OR_RETURN(const bool is_confirmed, RequestVerdict(source->quote, value));
    const json passage = FormatPassage(*source);
    if (is_confirmed && value_source)
      return BuildField("found", value, passage.at("page"), passage.at("quote"));
    // A model also rejects right values, so the value stays, with its mark.
    json field = BuildField("unsupported", value);
    field["closest_passage"] = passage;
    return field;
  } catch (const json::exception&) {
    return MakeError(ErrorCode::kDataCorrupt, "the model's answer does not match the schema");
  }

  const FieldSchema& schema_;
  const std::string& name_;
  const DocumentView& document_;
  const AnswerGenerator& generate_answer_;
};

}  // namespace

Result<json> ExtractField(const FieldSchema& schema, const std::string& name,
                          const DocumentView& document, const AnswerGenerator& generate_answer) {
  return FieldReader(schema, name, document, generate_answer).ReadPart(document.text);
}

Result<json> ExtractFields(const FieldSchema& schema, std::string_view document_text,
                           const AnswerGenerator& generate_answer) {
  std::map<std::string, std::future<Result<json>>> futures;
  for (const std::string& name : schema.GetNames()) {
    futures[name] = std::async(std::launch::async, [&] {
      return ExtractField(schema, name, {.text = document_text}, generate_answer);
    });
  }
  json fields;
  for (auto& [name, future] : futures) {
    SEQSPLIT_ASSIGN_OR_RETURN(fields[name], future.get());
  }
  return fields;
}

}  // namespace seqsplit
