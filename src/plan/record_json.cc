// The JSON form of a record. Floats are written as the shortest decimal that identifies their
// double value, and 64-bit integers as JSON integers, so both round-trip exactly.

#include <algorithm>
#include <array>
#include <charconv>
#include <limits>
#include <nlohmann/json.hpp>
#include <utility>

#include "base/bytes.h"
#include "base/json_fields.h"
#include "plan/compression_json.h"
#include "plan/kept_ranges.h"
#include "plan/record.h"
#include "plan/weight_agreement.h"

namespace seqsplit {
namespace {

using nlohmann::json;

// Plan::kept_ranges has the second name if it drops nothing.
constexpr const char* kKeptRangesKey = "kept_ranges";
constexpr const char* kRepeatingRangesKey = "repeating_ranges";

// Indexed by wire::FinishReason.
constexpr std::array<std::string_view, wire::FinishReason_ARRAYSIZE> kFinishReasonNames = {
    "", "stop", "length", "repetition"};

json FormatRanges(std::span<const TokenRange> ranges) {
  json objects = json::array();
  for (const TokenRange range : ranges) {
    objects.push_back({{"begin", range.begin}, {"end", range.end}});
  }
  return objects;
}

std::vector<TokenRange> ParseRanges(const JsonFields& fields, const std::string& key) {
  std::vector<TokenRange> ranges;
  for (const JsonFields& range : fields.GetObjects(key)) {
    ranges.push_back({range.Get<int>("begin"), range.Get<int>("end")});
  }
  return ranges;
}

json FormatPlan(const wire::ResponseHeader& header) {
  const Plan plan = DecodePlan(header.plan());
  json object = {{"model_hash", plan.model_hash},
                 {"numerics_version", plan.numerics_version},
                 {"slices", FormatRanges(plan.slices)},
                 {"compression", json(FormatCompression(plan.compression))}};
  if (!plan.seven_bit_ranges.empty())
    object["seven_bit_ranges"] = FormatRanges(plan.seven_bit_ranges);
  if (plan.kept_ranges.empty()) return object;
  object[ComputeReadShare(header) < 1 ? kKeptRangesKey : kRepeatingRangesKey] =
      FormatRanges(plan.kept_ranges);
  object["gap_tokens"] = plan.gap_tokens;
  if (const auto& [position, tokens] = plan.excerpt_note; !tokens.empty()) {
    object["excerpt_note"] = {{"position", position}, {"tokens", tokens}};
  }
  return object;
}

Plan ParsePlan(const JsonFields& fields) {
  Plan plan{.model_hash = fields.Get<std::string>("model_hash"),
            .numerics_version = fields.Get<int>("numerics_version"),
            .compression = ParseCompression(fields.GetObject("compression"))};
  plan.slices = ParseRanges(fields, "slices");
  if (fields.Contains("seven_bit_ranges"))
    plan.seven_bit_ranges = ParseRanges(fields, "seven_bit_ranges");
  for (const char* key : {kKeptRangesKey, kRepeatingRangesKey}) {
    if (!fields.Contains(key)) continue;
    plan.kept_ranges = ParseRanges(fields, key);
    plan.gap_tokens = fields.Get<std::vector<TokenId>>("gap_tokens");
  }
  if (fields.Contains("excerpt_note")) {
    const JsonFields note = fields.GetObject("excerpt_note");
    plan.excerpt_note = {note.Get<int>("position"), note.Get<std::vector<TokenId>>("tokens")};
  }
  return plan;
}

json FormatSampling(const wire::SamplingSettings& sampling) {
  json object = {{"temperature", sampling.temperature()},
                 {"top_p", sampling.top_p()},
                 {"seed", sampling.seed()},
                 {"min_tokens", sampling.min_tokens()},
                 {"max_tokens", sampling.max_tokens()},
                 {"stop_strings", sampling.stop_strings()},
                 {"logprobs", sampling.logprobs()},
                 {"top_logprob_count", sampling.top_logprob_count()}};
  // A setting of 0 has no effect and is omitted, so a record of release 0.1.0 keeps its JSON.
  const json optional_settings = {{"top_k", sampling.top_k()},
                                  {"min_p", sampling.min_p()},
                                  {"repetition_penalty", sampling.repetition_penalty()},
                                  {"frequency_penalty", sampling.frequency_penalty()},
                                  {"presence_penalty", sampling.presence_penalty()},
                                  {"loop_token_count", sampling.loop_token_count()},
                                  {"loop_copy_count", sampling.loop_copy_count()}};
  for (const auto& [name, value] : optional_settings.items()) {
    if (value != 0) object[name] = value;
  }
  if (sampling.has_grammar()) {
    object["grammar"] = {{"library", sampling.grammar().library()},
                         {"structural_tag", sampling.grammar().structural_tag()},
                         {"marker_tokens", sampling.grammar().marker_tokens()}};
    if (sampling.grammar().ends_number_at_separator())
      object["grammar"]["ends_number_at_separator"] = true;
    if (const std::string& marker = sampling.grammar().forbidden_call_marker(); !marker.empty())
      object["grammar"]["forbidden_call_marker"] = marker;
    if (const int version = sampling.grammar().number_rule_version(); version != 0)
      object["grammar"]["number_rule_version"] = version;
  }
  return object;
}

wire::Grammar ParseGrammar(const JsonFields& fields) {
  wire::Grammar grammar;
  grammar.set_library(fields.Get<std::string>("library"));
  grammar.set_structural_tag(fields.Get<std::string>("structural_tag"));
  for (const TokenId token_id : fields.Get<std::vector<TokenId>>("marker_tokens")) {
    grammar.add_marker_tokens(token_id);
  }
  if (fields.Contains("ends_number_at_separator"))
    grammar.set_ends_number_at_separator(fields.Get<bool>("ends_number_at_separator"));
  if (fields.Contains("forbidden_call_marker"))
    grammar.set_forbidden_call_marker(fields.Get<std::string>("forbidden_call_marker"));
  if (fields.Contains("number_rule_version"))
    grammar.set_number_rule_version(fields.Get<int>("number_rule_version"));
  return grammar;
}

wire::SamplingSettings ParseSampling(const JsonFields& fields) {
  wire::SamplingSettings sampling;
  sampling.set_temperature(fields.Get<float>("temperature"));
  sampling.set_top_p(fields.Get<float>("top_p"));
  sampling.set_seed(fields.Get<uint64_t>("seed"));
  sampling.set_min_tokens(fields.Get("min_tokens", 0));
  sampling.set_max_tokens(fields.Get<int>("max_tokens"));
  for (const std::string& text : fields.Get<std::vector<std::string>>("stop_strings", {})) {
    sampling.add_stop_strings(text);
  }
  sampling.set_logprobs(fields.Get("logprobs", false));
  sampling.set_top_logprob_count(fields.Get("top_logprob_count", 0));
  sampling.set_top_k(fields.Get("top_k", 0));
  sampling.set_min_p(fields.Get("min_p", 0.0F));
  sampling.set_repetition_penalty(fields.Get("repetition_penalty", 0.0F));
  sampling.set_frequency_penalty(fields.Get("frequency_penalty", 0.0F));
  sampling.set_presence_penalty(fields.Get("presence_penalty", 0.0F));
  sampling.set_loop_token_count(fields.Get("loop_token_count", 0));
  sampling.set_loop_copy_count(fields.Get("loop_copy_count", 0));
  if (fields.Contains("grammar"))
    *sampling.mutable_grammar() = ParseGrammar(fields.GetObject("grammar"));
  return sampling;
}

json FormatStoredToken(const std::string& plan_id, const wire::Token& token, bool has_logprobs) {
  json object = FormatTokenJson(plan_id, token);
  if (token.finish_reason() != wire::FINISH_REASON_NONE &&
      wire::FinishReason_IsValid(token.finish_reason())) {
    object["finish_reason"] = kFinishReasonNames[token.finish_reason()];
  }
  if (!has_logprobs) return object;
  object["logprob"] = token.logprob();
  json& top_logprobs = object["top_logprobs"] = json::array();
  for (const wire::TokenLogprob& entry : token.top_logprobs()) {
    top_logprobs.push_back({{"token_id", entry.token_id()}, {"logprob", entry.logprob()}});
  }
  return object;
}

wire::Token ParseStoredToken(const JsonFields& fields) {
  wire::Token token;
  token.set_index(fields.Get<int>("index"));
  token.set_token_id(fields.Get<int>("token_id"));

  const auto digits = fields.Get<std::string>("logits_hash");
  const char* digits_end = digits.data() + digits.size();
  uint64_t logits_hash = 0;
  if (digits.size() != 16 ||
      std::from_chars(digits.data(), digits_end, logits_hash, 16).ptr != digits_end) {
    fields.Reject("logits_hash", "must be 16 hexadecimal digits");
  }
  token.set_logits_hash(logits_hash);

  const auto finish_reason = fields.Get<std::string>("finish_reason", "");
  if (const auto* name = std::ranges::find(kFinishReasonNames, finish_reason);
      name != kFinishReasonNames.end()) {
    token.set_finish_reason(static_cast<wire::FinishReason>(name - kFinishReasonNames.begin()));
  } else {
    fields.Reject("finish_reason", R"(must be "stop", "length" or "repetition")");
  }

  token.set_logprob(fields.Get("logprob", 0.0F));
  if (!fields.Contains("top_logprobs")) return token;
  for (const JsonFields& entry : fields.GetObjects("top_logprobs")) {
    wire::TokenLogprob& logprob = *token.add_top_logprobs();
    logprob.set_token_id(entry.Get<int>("token_id"));
    // JSON writes the logprob of an excluded token, negative infinity, as null.
    logprob.set_logprob(entry.Get("logprob", -std::numeric_limits<float>::infinity()));
  }
  return token;
}

// A field of `given` is unknown if formatting the parsed value did not write it again.
void RejectUnknownFields(const JsonFields& record, const std::string& path, const json& given,
                         const json& formatted) {
  if (!given.is_object()) return;
  for (const auto& [key, value] : given.items()) {
    const std::string field_path = fmt::format("{}.{}", path, key);
    if (formatted.contains(key)) {
      RejectUnknownFields(record, field_path, value, formatted[key]);
    } else if (value != 0) {  // As in the stored form, a field of 0 is the same as none.
      record.Reject(field_path, "is unknown to this release");
    }
  }
}

wire::WeightAgreement ParseWeightAgreement(const JsonFields& fields) {
  wire::WeightAgreement agreement;
  agreement.set_weight_bit_count(fields.Get<int>("weight_bits"));
  agreement.set_token_agreement(fields.Get<double>("token_agreement"));
  agreement.set_measured_model(fields.Get<std::string>("measured_model"));
  return agreement;
}

}  // namespace

json FormatTokenJson(const std::string& plan_id, const wire::Token& token) {
  return {{"plan_id", plan_id},
          {"index", token.index()},
          {"token_id", token.token_id()},
          {"logits_hash", fmt::format("{:016x}", token.logits_hash())}};
}

json FormatRecordJson(const wire::ResponseHeader& header, std::span<const wire::Token> tokens) {
  const std::string plan_id = ComputePlanId(DecodePlan(header.plan()));
  json token_objects = json::array();
  for (const wire::Token& token : tokens) {
    token_objects.push_back(FormatStoredToken(plan_id, token, header.sampling().logprobs()));
  }
  json record = {{"id", header.response_id()},
                 {"plan_id", plan_id},
                 {"plan", FormatPlan(header)},
                 {"prompt_tokens", GetWholePromptTokens(header)},
                 {"sampling", FormatSampling(header.sampling())},
                 {"calibrated_accuracy", header.calibrated_accuracy()},
                 {"cached_token_count", header.cached_token_count()},
                 {"created_unix_ms", header.created_unix_ms()},
                 {"nonce", EncodeHex(header.nonce())},
                 {"principal", header.principal()},
                 {"idempotency_key", header.idempotency_key()},
                 {"api_metadata", header.api_metadata()},
                 {"tokens", std::move(token_objects)}};
  if (header.selection_score() > 0) record["selection_score"] = header.selection_score();
  if (header.has_weight_agreement()) {
    record["weight_agreement"] = FormatWeightAgreement(header.weight_agreement());
  }
  if (!header.cache_scope().empty()) record["cache_scope"] = header.cache_scope();
  for (const std::string& tag : header.context_tags()) record["context_tags"].push_back(tag);
  return record;
}

Result<Record> ParseRecordJson(const json& json) {
  const JsonFields fields(json, "the record");
  Record record;
  wire::ResponseHeader& header = record.header;
  header.set_response_id(fields.Get<std::string>("id", ""));
  Plan plan = ParsePlan(fields.GetObject("plan"));
  if (fields.Contains("plan_id") && fields.Get<std::string>("plan_id") != ComputePlanId(plan)) {
    fields.Reject("plan_id", "is not the hash of \"plan\"");
  }
  for (const int token_id : fields.Get<std::vector<int>>("prompt_tokens")) {
    header.add_prompt_tokens(token_id);
  }
  const std::vector<TokenRange> kept_ranges = std::exchange(plan.kept_ranges, {});
  const std::vector<TokenId> gap_tokens = std::exchange(plan.gap_tokens, {});
  const TokenInsertion excerpt_note = std::exchange(plan.excerpt_note, {});
  *header.mutable_plan() = EncodePlan(plan);
  SEQSPLIT_RETURN_IF_ERROR(fields.GetStatus());
  SEQSPLIT_RETURN_IF_ERROR(
      ValidateKeptRanges(kept_ranges, header.prompt_tokens_size(), std::ssize(gap_tokens)));
  SetKeptRanges(header, kept_ranges, gap_tokens, excerpt_note);
  RejectUnknownFields(fields, "plan", fields.GetJson("plan"), FormatPlan(header));
  header.set_selection_score(fields.Get("selection_score", 0.0));
  *header.mutable_sampling() = ParseSampling(fields.GetObject("sampling"));
  RejectUnknownFields(fields, "sampling", fields.GetJson("sampling"),
                      FormatSampling(header.sampling()));
  header.set_calibrated_accuracy(fields.Get("calibrated_accuracy", 0.0));
  if (fields.Contains("weight_agreement")) {
    *header.mutable_weight_agreement() = ParseWeightAgreement(fields.GetObject("weight_agreement"));
  }
  header.set_cached_token_count(fields.Get("cached_token_count", 0));
  header.set_created_unix_ms(fields.Get<int64_t>("created_unix_ms", 0));
  const std::optional<std::string> nonce = DecodeHex(fields.Get<std::string>("nonce", ""));
  if (!nonce) fields.Reject("nonce", "must be pairs of hexadecimal digits");
  header.set_nonce(nonce.value_or(""));
  header.set_principal(fields.Get<std::string>("principal", ""));
  header.set_cache_scope(fields.Get<std::string>("cache_scope", ""));
  for (const std::string& tag : fields.Get("context_tags", std::vector<std::string>()))
    header.add_context_tags(tag);
  header.set_idempotency_key(fields.Get<std::string>("idempotency_key", ""));
  header.set_api_metadata(fields.Get<std::string>("api_metadata", ""));
  if (fields.Contains("tokens")) {
    for (const JsonFields& token : fields.GetObjects("tokens")) {
      record.tokens.push_back(ParseStoredToken(token));
    }
  }
  SEQSPLIT_RETURN_IF_ERROR(fields.GetStatus());
  return record;
}

}  // namespace seqsplit
