#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "engine/plan_runner.h"

namespace seqsplit {

// The greedy translation of one request into English, which the sentence encoder needs. See
// journal/request-translation.md. Not thread-safe. `runtime` must outlive it.
class RequestTranslation {
 public:
  RequestTranslation(Runtime& runtime, std::string_view request)
      : runtime_(runtime), runner_(runtime), request_(request) {}

  // Returns an upper bound of the memory of a translation's keys and values.
  static int64_t EstimateCacheBytes(const ModelShape& shape);

  // Generates one token, and returns whether the translation is complete. Fails with kLimitExceeded
  // if a text is too long or the model is uncertain, and as PlanRunner::RunTokens does.
  Result<bool> GenerateToken();

  std::string GetText() const;

 private:
  Status PrefillRequest(const PlanRunner::PositionLogitsCallback& on_logits);

  Runtime& runtime_;
  PlanRunner runner_;
  std::string request_;
  std::vector<TokenId> tokens_;
  double log_probability_ = 0;
};

}  // namespace seqsplit
