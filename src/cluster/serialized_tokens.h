#pragma once

#include <span>
#include <string>
#include <vector>

#include "plan/record.pb.h"

namespace seqsplit {

// A sequence of tokens in their wire format. As a message, a token with 20 top_logprobs takes six
// times the memory.
class SerializedTokens {
 public:
  SerializedTokens() = default;
  explicit SerializedTokens(std::span<const wire::Token> tokens);

  void AppendToken(const wire::Token& token);

  int size() const { return static_cast<int>(offsets_.size()) - 1; }
  bool empty() const { return size() == 0; }
  wire::Token operator[](int index) const;

  // Both are for the tokens in [begin, end).
  std::vector<wire::Token> ParseTokens(int begin, int end) const;
  size_t CountBytes(int begin, int end) const { return offsets_[end] - offsets_[begin]; }

  // True if the last token has a finish reason.
  bool IsFinished() const { return is_finished_; }

 private:
  std::string bytes_;
  std::vector<size_t> offsets_{0};  // Token i is in [offsets_[i], offsets_[i + 1]).
  bool is_finished_ = false;
};

// Unlike clear_top_logprobs, this frees their messages.
void FreeTopLogprobs(wire::Token& token);

}  // namespace seqsplit
