#pragma once

#include <functional>
#include <memory>
#include <span>
#include <string_view>
#include <vector>

#include "base/error.h"

struct pcre2_real_code_8;

namespace seqsplit {

// Receives the next pieces of a text. A list of all would take up to 16 times the text's size.
using PieceConsumer = std::function<Status(std::span<const std::string_view> pieces)>;
inline constexpr size_t kPieceBatchSize = 4096;

// One regular expression of a pre-tokenizer. Immutable and thread-safe.
class SplitPattern {
 public:
  // Fails with kUnsupported if PCRE2 rejects `pattern`.
  static Result<SplitPattern> Compile(std::string_view pattern);

  // Passes the matches in each of `texts` and the gaps between them to `consume_pieces`, in order,
  // as views of `texts`, which must be valid UTF-8. Fails with kLimitExceeded if PCRE2 reaches a
  // limit.
  Status Split(std::span<const std::string_view> texts, const PieceConsumer& consume_pieces) const;

 private:
  std::shared_ptr<pcre2_real_code_8> code_;
};

}  // namespace seqsplit
