#pragma once

#include <deque>
#include <span>
#include <string>

#include "cluster/serialized_tokens.h"
#include "cluster/spans/span_identity.h"
#include "cluster/types.h"

namespace seqsplit {

// The tokens that a gateway has received for one response. They are withheld until it releases
// them to the record, which lets it slow the stream while a new owner catches up with the old one.
class ReceivedTokens {
 public:
  // `tokens` count as released.
  ReceivedTokens(const wire::ResponseHeader& header, std::span<const wire::Token> tokens,
                 Instant now);

  // Appends the next token, or compares an earlier one with its first copy. Returns false if their
  // logits hashes differ. `token.index()` is at most CountReceived().
  bool AddToken(const wire::Token& token);

  // Releases the received tokens up to and including `index`.
  void ReleaseThrough(int index, Instant now);

  // Releases one token if none has been released for `interval`.
  void ReleaseOverdueToken(Instant now, Duration interval);

  int CountReceived() const { return released_.size() + static_cast<int>(withheld_.size()); }
  int CountReleased() const { return released_.size(); }
  const SerializedTokens& GetReleased() const { return released_; }

  // Of the prompt and the released tokens.
  const BlockKeyChain& GetBlockKeys() const { return block_keys_; }

  // True once the last token is released.
  bool IsFinished() const { return released_.IsFinished(); }

 private:
  SerializedTokens released_;
  std::deque<wire::Token> withheld_;
  BlockKeyChain block_keys_;
  Instant release_time_;
};

}  // namespace seqsplit
