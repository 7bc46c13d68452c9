#pragma once

#include <memory>
#include <nlohmann/json_fwd.hpp>
#include <span>
#include <string>
#include <vector>

#include "base/error.h"
#include "plan/plan.h"
#include "plan/record.pb.h"

namespace seqsplit {

using SharedHeader = std::shared_ptr<const wire::ResponseHeader>;

inline TokenRange DecodeRange(const wire::TokenRange& range) {
  return {range.begin(), range.end()};
}
wire::TokenRange EncodeRange(TokenRange range);

using WireRanges = google::protobuf::RepeatedPtrField<wire::TokenRange>;
WireRanges EncodeRanges(std::span<const TokenRange> ranges);
std::vector<TokenRange> DecodeRanges(const WireRanges& encoded);

// Neither function validates; see ValidatePlan.
wire::Plan EncodePlan(const Plan& plan);
Plan DecodePlan(const wire::Plan& plan);

// Fails with kUnsupported if the plan or the sampling settings have a field that this release does
// not know, so that it would compute other tokens than the release that wrote them.
Status CheckKnownFields(const wire::ResponseHeader& header);

// Returns the prompt as the client sent it, before any kept_ranges were applied.
std::span<const TokenId> GetWholePromptTokens(const wire::ResponseHeader& header);

// Makes `header` read `ranges` of its whole prompt, or all of it if there are none. The plan's
// slices are left to the caller.
void SetKeptRanges(wire::ResponseHeader& header, std::span<const TokenRange> ranges,
                   std::span<const TokenId> gap_tokens, const TokenInsertion& note = {});

// Returns the share of the whole prompt's positions that the model reads.
double ComputeReadShare(const wire::ResponseHeader& header);

// Returns "resp_" and 32 hexadecimal digits: the hash of every header field except response_id.
std::string ComputeResponseId(const wire::ResponseHeader& header);

// Returns {"plan_id", "index", "token_id", "logits_hash"}.
nlohmann::json FormatTokenJson(const std::string& plan_id, const wire::Token& token);

// Returns the record as `GET /v1/records/ID` serves it and `seqsplit reference` reads it.
nlohmann::json FormatRecordJson(const wire::ResponseHeader& header,
                                std::span<const wire::Token> tokens);

struct Record {
  wire::ResponseHeader header;
  std::vector<wire::Token> tokens;
};

// The inverse of FormatRecordJson. "tokens" is optional. Fails with kInvalidArgument, also for an
// unknown field of the plan.
Result<Record> ParseRecordJson(const nlohmann::json& json);

}  // namespace seqsplit
