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

// Neither function validates; see ValidatePlan.
wire::Plan EncodePlan(const Plan& plan);
Plan DecodePlan(const wire::Plan& plan);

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

// The inverse of FormatRecordJson. "tokens" is optional. Fails with kInvalidArgument.
Result<Record> ParseRecordJson(const nlohmann::json& json);

}  // namespace seqsplit
