#include "api/requests/idempotency.h"

#include <algorithm>
#include <cstring>
#include <tuple>

#include "api/answers/record_metadata.h"
#include "api/requests/generation_request.h"
#include "api/requests/request_fields.h"
#include "base/bytes.h"
#include "base/crypto.h"
#include "plan/record.h"

namespace seqsplit {
namespace {

using nlohmann::json;

// These change neither the answer nor its record. A client adds `deadline_ms` after a refusal.
constexpr std::string_view kDeliveryParameters[] = {"deadline_ms", "include_progress", "stream"};
// The order of their keys changes the prompt and the grammar.
constexpr std::string_view kOrderedParameters[] = {"chat_template_kwargs", "response_format",
                                                   "text", "tools"};
constexpr std::string_view kSamplingParameters[] = {"frequency_penalty",
                                                    "logprobs",
                                                    "max_completion_tokens",
                                                    "max_output_tokens",
                                                    "max_tokens",
                                                    "min_p",
                                                    "min_tokens",
                                                    "presence_penalty",
                                                    "repetition_penalty",
                                                    "stop",
                                                    "temperature",
                                                    "top_k",
                                                    "top_logprobs",
                                                    "top_p"};

bool HasDefaultValue(const std::string& name, const json& value) {
  static const json kDefaults = json::parse(R"({
    "background": [false], "echo": [false], "include": [[]], "logit_bias": [{}], "metadata": [{}],
    "n": [1], "parallel_tool_calls": [true], "repeat_passages": [false],
    "response_format": [{"type": "text"}], "service_tier": ["auto", "default"], "store": [true],
    "stream_options": [{}, {"include_usage": false}], "text": [{}, {"format": {"type": "text"}}],
    "scope": ["auto"], "tool_choice": ["auto"], "tools": [[]], "truncation": ["disabled"]})");
  return kDefaults.contains(name) && std::ranges::count(kDefaults[name], value) > 0;
}

// Returns whether only `legacy_normalized_fingerprint` includes the parameter `name`.
bool IsRedundantParameter(const std::string& name, const json& value, bool template_uses_effort) {
  // IsSameRequest compares the effect of the first two. The others accept only neutral values.
  static constexpr std::string_view kNames[] = {"add_generation_prompt",
                                                "continue_final_message",
                                                "best_of",
                                                "function_call",
                                                "functions",
                                                "modalities",
                                                "suffix",
                                                "verbosity"};
  const auto is_default_effort = [&](const json& effort) {
    return !template_uses_effort && effort == "none";
  };
  if (name == "reasoning_effort") return is_default_effort(value);
  if (name == "reasoning") {
    return std::all_of(value.begin(), value.end(), [&](const json& member) {
      return member.is_null() || is_default_effort(member);
    });
  }
  return (name == "chat_template_kwargs" && value.empty()) || std::ranges::count(kNames, name) > 0;
}

bool HasSameSampling(const RequestIdentity& identity, const wire::ResponseHeader& retry,
                     const wire::ResponseHeader& original) {
  if (identity.has_seed && retry.sampling().seed() != original.sampling().seed()) return false;
  // A release with other numerics filled in other sampling defaults.
  if (original.plan().numerics_version() != kNumericsVersion) return true;
  wire::SamplingSettings sampling = retry.sampling();
  sampling.set_seed(original.sampling().seed());
  if (identity.requested_token_limits.contains(original.sampling().max_tokens()))
    sampling.set_max_tokens(original.sampling().max_tokens());
  // The prompt states the schema, and its grammar differs between releases.
  if (sampling.has_grammar() && original.sampling().has_grammar()) {
    *sampling.mutable_grammar() = original.sampling().grammar();
  }
  return sampling.SerializeAsString() == original.sampling().SerializeAsString();
}

// Compares everything that a record without a fingerprint holds of its request.
bool MatchesStoredParameters(const RequestIdentity& identity, const wire::ResponseHeader& retry,
                             const wire::ResponseHeader& original) {
  const auto get_options = [](const wire::ResponseHeader& header) {
    const RecordMetadata metadata = DecodeRecordMetadata(header.api_metadata());
    return std::tuple(metadata.is_stored, metadata.is_background, metadata.includes_usage,
                      metadata.user_metadata, metadata.previous_response_id,
                      metadata.call_syntax.has_value(), metadata.echoed_parameters);
  };
  const bool meets_floor =
      !identity.accuracy_floor || (original.calibrated_accuracy() >= *identity.accuracy_floor &&
                                   ComputeReadShare(original) == 1);
  return meets_floor && get_options(retry) == get_options(original) &&
         HasSameSampling(identity, retry, original) &&
         std::ranges::equal(GetWholePromptTokens(retry), GetWholePromptTokens(original));
}

}  // namespace

RequestIdentity ComputeRequestIdentity(std::string_view path, json body, std::string_view body_text,
                                       bool template_uses_effort) {
  Sha256 hash;
  Sha256 legacy_hash;
  Sha256 normalized_hash;
  hash.Update(path);
  legacy_hash.Update(path);
  normalized_hash.Update(path);
  for (const auto& [name, value] : body.items()) {
    if (value.is_null() || std::ranges::count(kDeliveryParameters, name) > 0) continue;
    const bool is_ordered = std::ranges::count(kOrderedParameters, name) > 0;
    const std::string text =
        json(name).dump() +
        (is_ordered ? ParseParameterInOrder(body_text, name).dump() : value.dump());
    hash.Update(text);
    if (std::ranges::count(kSamplingParameters, name) == 0 && !HasDefaultValue(name, value)) {
      legacy_hash.Update(text);
      if (!IsRedundantParameter(name, value, template_uses_effort)) normalized_hash.Update(text);
    }
  }
  RequestIdentity identity{.fingerprint = EncodeHex(hash.Finish()),
                           .normalized_fingerprint = EncodeHex(normalized_hash.Finish()),
                           .legacy_normalized_fingerprint = EncodeHex(legacy_hash.Finish()),
                           .has_seed = !body["seed"].is_null()};
  if (body["accuracy_floor"].is_number()) identity.accuracy_floor = body["accuracy_floor"];
  return identity;
}

uint64_t DeriveSeed(const RequestIdentity& identity, std::string_view principal_id,
                    std::string_view idempotency_key) {
  const std::string digest = ComputeSha256(
      fmt::format("{}\n{}\n{}", identity.normalized_fingerprint, principal_id, idempotency_key));
  uint64_t seed = 0;
  std::memcpy(&seed, digest.data(), kRandomSeedBytes);
  return seed;
}

bool IsSameRequest(const RequestIdentity& identity, const wire::ResponseHeader& retry,
                   const wire::ResponseHeader& original) {
  const RecordMetadata metadata = DecodeRecordMetadata(original.api_metadata());
  if (metadata.request_fingerprint.empty())
    return MatchesStoredParameters(identity, retry, original);
  return metadata.request_fingerprint == identity.fingerprint ||
         ((metadata.normalized_fingerprint == identity.normalized_fingerprint ||
           metadata.normalized_fingerprint == identity.legacy_normalized_fingerprint) &&
          metadata.continues_last_message.value_or(false) ==
              DecodeRecordMetadata(retry.api_metadata()).continues_last_message.value_or(false) &&
          original.plan().numerics_version() == kNumericsVersion &&
          HasSameSampling(identity, retry, original));
}

}  // namespace seqsplit
