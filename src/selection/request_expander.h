#pragma once

#include <memory>
#include <mutex>
#include <string>
#include <string_view>
#include <vector>

#include "engine/plan_runner.h"

namespace seqsplit {

using ClauseHeadings = std::vector<std::string>;

// Makes a small chat model rewrite a request, in any language, as the English headings of the
// clauses that it needs. See journal/request-expansion.md. Thread-safe; calls run one at a time.
class RequestExpander {
 public:
  // Loads a draft model, whatever `options.weight_bit_count` is, and prefills the instruction and
  // the examples. Fails as LoadModel, Tokenizer::EncodeChat and PlanRunner::RunTokens do.
  static Result<std::shared_ptr<RequestExpander>> Load(const std::string& name_or_path,
                                                       LoadOptions options);

  const std::shared_ptr<const Model>& GetModel() const { return model_; }

  // Returns up to three headings, which depend only on the model and `request`. Control-token text
  // in `request` stays plain text. Fails as ForwardPass::Resume does.
  Result<ClauseHeadings> ExpandRequest(std::string_view request);

  // Returns whether a checksum has failed, after which every ExpandRequest fails. Does not block.
  bool HasMemoryError() const { return !runtime_.integrity.GetStatus(); }

 private:
  RequestExpander(std::shared_ptr<const Model> model, int thread_count)
      : model_(std::move(model)), runtime_(*model_, thread_count) {}

  Result<TokenId> PredictNextToken(KvCache& cache, std::span<const TokenId> tokens,
                                   int cached_token_count);

  const std::shared_ptr<const Model> model_;
  std::vector<TokenId> prefix_;
  std::mutex mutex_;  // Guards the members below.
  Runtime runtime_;
  PlanRunner prefix_runner_{runtime_};
};

// Returns the first three distinct, non-empty headings of the first line of `answer`, which
// semicolons separate.
ClauseHeadings ParseClauseHeadings(std::string_view answer);

}  // namespace seqsplit
