#include "cluster/gateway/received_tokens.h"

#include <utility>

namespace seqsplit {

ReceivedTokens::ReceivedTokens(const wire::ResponseHeader& header, std::vector<wire::Token> tokens,
                               Instant now)
    : released_(std::move(tokens)), block_keys_(header), release_time_(now) {
  for (const wire::Token& token : released_) block_keys_.AppendToken(token.token_id());
}

bool ReceivedTokens::AddToken(const wire::Token& token) {
  if (token.index() == CountReceived()) withheld_.push_back(token);
  const int withheld_index = token.index() - CountReleased();
  const wire::Token& first_copy =
      withheld_index < 0 ? released_[token.index()] : withheld_[withheld_index];
  return token.logits_hash() == first_copy.logits_hash();
}

void ReceivedTokens::ReleaseThrough(int index, Instant now) {
  while (CountReleased() <= index && !withheld_.empty() && !IsFinished()) {
    released_.push_back(std::move(withheld_.front()));
    withheld_.pop_front();
    block_keys_.AppendToken(released_.back().token_id());
    release_time_ = now;
  }
}

void ReceivedTokens::ReleaseOverdueToken(Instant now, Duration interval) {
  if (now - release_time_ >= interval) ReleaseThrough(CountReleased(), now);
}

bool ReceivedTokens::IsFinished() const {
  return !released_.empty() && released_.back().finish_reason() != wire::FINISH_REASON_NONE;
}

}  // namespace seqsplit
