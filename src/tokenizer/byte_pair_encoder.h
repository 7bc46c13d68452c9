#pragma once

#include <array>
#include <boost/unordered/unordered_flat_map.hpp>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "tokenizer/tokenizer_data.h"

namespace seqsplit {

// Applies BPE merges to one piece of pre-tokenized text. Immutable and thread-safe.
class BytePairEncoder {
 public:
  // Fails with kDataCorrupt if a merge names a token that is not in the vocabulary.
  static Result<BytePairEncoder> Create(const TokenizerData& data);

  // Appends the tokens of `piece` in O(n log n) time. As in `transformers`, a byte that has no
  // token is skipped.
  void EncodePiece(std::string_view piece, std::vector<TokenId>& token_ids) const;

 private:
  struct Merge {
    int32_t rank = 0;
    TokenId token_id = 0;
  };

  const Merge* FindMerge(TokenId left, TokenId right) const;

  std::array<std::optional<TokenId>, 256> byte_tokens_;
  boost::unordered_flat_map<uint64_t, Merge> merges_;
  boost::unordered_flat_map<std::string, TokenId> whole_pieces_;  // Empty unless ignores_merges.
};

}  // namespace seqsplit
