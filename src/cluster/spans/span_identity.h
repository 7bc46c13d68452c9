#pragma once

// Content addresses of spans. A span's bytes are determined by its kind and range, by the model,
// numerics, compression and slice boundaries before it (its layout key), by the 7-bit positions up
// to its end, and by all tokens up to the end of its last block (its block keys). Block keys
// include the cache scope, so only one group shares a span. After the shared blocks of a header
// with a PrivateTag, they also include that tag's scope.

#include <string>
#include <string_view>
#include <vector>

#include "cluster/context_tags.h"
#include "cluster/session.pb.h"
#include "plan/context.h"

namespace seqsplit {

inline constexpr size_t kKeyByteCount = 16;

// A hash chain over tokens, with one key for each whole block.
class BlockKeyChain {
 public:
  explicit BlockKeyChain(const wire::ResponseHeader& header);
  // The chain of the prompt, without the known tokens. A PrivateTag applies only through the keys
  // that the gateway has copied to `assignment`, because release 0.3.0 ignores it in a header.
  explicit BlockKeyChain(const wire::JobAssignment& assignment);

  void AppendToken(TokenId token);

  // Drops the keys of the blocks that begin at or after `position`, which is positive. If there are
  // any, AppendToken then gives no valid key.
  void DropLaterKeys(int position);

  // Returns the concatenated keys.
  const std::string& GetKeys() const { return keys_; }

  // Every span that is computed from these tokens depends on the block with this key.
  std::string GetFirstBlockKey() const { return keys_.substr(0, kKeyByteCount); }

  // Sets the fields of `assignment` from which the chain is restored without the prompt's tokens.
  void CopyToAssignment(wire::JobAssignment& assignment) const;

 private:
  BlockKeyChain(const wire::ResponseHeader& header, const std::optional<PrivateTag>& private_tag);

  std::string previous_key_;
  std::vector<TokenId> partial_block_;
  std::string keys_;
};

// Returns the identity of `span` under `plan`. `block_keys` covers the span.
wire::SpanIdentity IdentifySpan(const Plan& plan, std::string_view block_keys,
                                const ContextSpan& span);

ContextSpan DecodeSpan(const wire::SpanIdentity& identity);

// Returns the identity of the part of the span before `end`, which is a result of FindUsableEnd.
wire::SpanIdentity CutSpan(wire::SpanIdentity identity, int end);

// Returns the hash under which caches hold the span.
std::string ComputeSpanName(const wire::SpanIdentity& identity);

// Returns the position up to which the span was computed from the tokens of `block_keys`: its begin
// if no block was, or if `identity` is malformed.
int FindMatchingEnd(const wire::SpanIdentity& identity, std::string_view block_keys);

// Returns FindMatchingEnd if the span also fits `plan`, and otherwise its begin. The result is
// before any position that `plan` gives another precision.
int FindUsableEnd(const wire::SpanIdentity& identity, const Plan& plan,
                  std::string_view block_keys);

}  // namespace seqsplit
