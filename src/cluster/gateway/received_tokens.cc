#include "cluster/gateway/received_tokens.h"

namespace seqsplit {

ReceivedTokens::ReceivedTokens(const wire::ResponseHeader& header,
                               std::span<const wire::Token> tokens, Instant now)
    : released_(tokens), block_keys_(header), release_time_(now) {
  for (const wire::Token& token : tokens) block_keys_.AppendToken(token.token_id());
}

bool ReceivedTokens::AddToken(const wire::Token& token) {
  if (token.index() == CountReceived()) withheld_.push_back(token);
  const int withheld_index = token.index() - CountReleased();
  return token.logits_hash() == (withheld_index < 0 ? released_[token.index()].logits_hash()
                                                    : withheld_[withheld_index].logits_hash());
}

void ReceivedTokens::ReleaseThrough(int index, Instant now) {
  while (CountReleased() <= index && !withheld_.empty() && !IsFinished()) {
    released_.AppendToken(withheld_.front());
    block_keys_.AppendToken(withheld_.front().token_id());
    withheld_.pop_front();
    release_time_ = now;
  }
}

void ReceivedTokens::ReleaseOverdueToken(Instant now, Duration interval) {
  if (now - release_time_ >= interval) ReleaseThrough(CountReleased(), now);
}

}  // namespace seqsplit
