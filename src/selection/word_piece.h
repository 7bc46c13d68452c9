#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <string>
#include <string_view>
#include <vector>

#include "base/error.h"
#include "base/token_id.h"

namespace seqsplit {

// BERT's uncased tokenizer, with the token IDs of `transformers`. The text of a special token, such
// as "[SEP]", stays plain text. Immutable and thread-safe.
class WordPieceTokenizer {
 public:
  // Parses tokenizer.json. Fails with kUnsupported for another kind of tokenizer, and with
  // kInvalidArgument if it is malformed or a token ID is not below `vocabulary_size`.
  static Result<WordPieceTokenizer> Parse(std::string_view json_text, int vocabulary_size);

  // Returns [CLS], the tokens of `text` and [SEP], truncated to `max_token_count`, at least 2.
  // Invalid UTF-8 is skipped.
  std::vector<TokenId> EncodeText(std::string_view text, int max_token_count) const;

 private:
  // Appends the tokens of `word`, and clears it.
  void FlushWord(std::string& word, std::vector<TokenId>& token_ids) const;

  boost::unordered_flat_map<std::string, TokenId> token_ids_;
};

}  // namespace seqsplit
