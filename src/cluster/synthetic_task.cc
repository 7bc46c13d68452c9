#include "cluster/synthetic_task.h"

#include <algorithm>
#include <vector>

#include "plan/record.h"

namespace seqsplit {

wire::ResponseHeader BuildGreedyHeader(const ModelShape& shape,
                                       std::span<const TokenId> prompt_tokens,
                                       int max_token_count) {
  wire::ResponseHeader header;
  header.mutable_prompt_tokens()->Assign(prompt_tokens.begin(), prompt_tokens.end());
  *header.mutable_plan() =
      EncodePlan({.model_hash = shape.model_hash, .slices = {{0, header.prompt_tokens_size()}}});
  header.mutable_sampling()->set_top_p(1);
  header.mutable_sampling()->set_max_tokens(max_token_count);
  return header;
}

StartTask BuildSyntheticTask(const ModelShape& shape, int token_count) {
  token_count = std::min(token_count, shape.max_position_count - 1);
  std::vector<TokenId> tokens(token_count);
  for (int position = 0; position < token_count; ++position) {
    tokens[position] = position % shape.vocabulary_size;
  }
  const auto header = std::make_shared<wire::ResponseHeader>(BuildGreedyHeader(shape, tokens, 1));
  return {.task_id = 1, .header = header, .range = {0, token_count}, .generates = true};
}

}  // namespace seqsplit
