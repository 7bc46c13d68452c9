#pragma once

#include <memory>
#include <span>
#include <string_view>
#include <vector>

#include "base/error.h"

struct pcre2_real_code_8;

namespace seqsplit {

// One regular expression of a pre-tokenizer. Immutable and thread-safe.
class SplitPattern {
 public:
  // Fails with kUnsupported if PCRE2 rejects `pattern`.
  static Result<SplitPattern> Compile(std::string_view pattern);

  // Returns the matches in each of `texts` and the gaps between them, in order, as views of
  // `texts`, which must be valid UTF-8. Fails with kLimitExceeded if PCRE2 reaches a limit.
  Result<std::vector<std::string_view>> Split(std::span<const std::string_view> texts) const;

 private:
  std::shared_ptr<pcre2_real_code_8> code_;
};

}  // namespace seqsplit
