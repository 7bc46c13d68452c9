#pragma once

#include <array>
#include <bitset>
#include <boost/unordered/unordered_flat_map.hpp>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "tokenizer/split_pattern.h"
#include "tokenizer/tokenizer_data.h"

namespace seqsplit {

// Applies BPE merges to one piece of pre-tokenized text. Immutable and thread-safe.
class BytePairEncoder {
 public:
  // Fails with kDataCorrupt if a merge names a token that is not in the vocabulary, or if a
  // SentencePiece vocabulary cannot encode every byte.
  static Result<BytePairEncoder> Create(const TokenizerData& data);

  // Appends the tokens of `piece` in O(n log n) time. As in `transformers`, a byte that has no
  // token is skipped.
  void EncodePiece(std::string_view piece, std::vector<TokenId>& token_ids) const;

  // Splits valid UTF-8 between all characters that no merge joins, so that the pieces' tokens equal
  // those of the whole text. Requires a SentencePiece vocabulary, which has no pre-tokenizer.
  Status SplitBetweenMerges(std::string_view text, const PieceConsumer& consume_pieces) const;

 private:
  struct Merge {
    int32_t rank = 0;
    TokenId token_id = 0;
  };

  using TokenIds = boost::unordered_flat_map<std::string_view, TokenId>;

  void IndexByteLevelTokens(const TokenizerData& data, const TokenIds& token_ids);
  Status IndexSentencePieceTokens(const TokenizerData& data, const TokenIds& token_ids);
  const Merge* FindMerge(TokenId left, TokenId right) const;

  // Calls `visit` with each token of `piece` before the merges.
  template <typename Visitor>
  void VisitInitialTokens(std::string_view piece, Visitor visit) const;

  std::array<std::optional<TokenId>, 256> byte_tokens_;
  boost::unordered_flat_map<int32_t, TokenId> character_tokens_;  // Only for SentencePiece.
  // Whether a merge joins a token that ends with the first byte to one that starts with the second.
  // Only for SentencePiece.
  std::array<std::bitset<256>, 256> is_joined_;
  boost::unordered_flat_map<uint64_t, Merge> merges_;
  boost::unordered_flat_map<std::string, TokenId> whole_pieces_;  // Empty unless ignores_merges.
};

}  // namespace seqsplit
