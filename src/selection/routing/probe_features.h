#pragma once

// The inputs of a RoutingProbe. A change of any result needs a new kProbeFeatureVersion.

#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "engine/hidden_states.h"
#include "tokenizer/tokenizer.h"

namespace seqsplit {

enum class ProbeInput : uint8_t { kRequest, kLine };

// Line breaks and indentation say nothing about a request, and would only add tokens.
std::string NormalizeSpaces(std::string_view text);

// Returns a ProbeInput::kRequest that needs the whole document only if `system_text` says so.
std::string FormatInstructionInput(std::string_view system_text);

// Computes the features of short texts: the model's state after a cached prompt and the text. Not
// thread-safe. `runtime` must outlive it.
class ProbeFeatureReader {
 public:
  // Runs the prompt through `layer_count` layers. Fails if the chat template rejects it, and as
  // HiddenStateReader::Create does.
  static Result<ProbeFeatureReader> Create(Runtime& runtime, ProbeInput input, int layer_count);

  // Returns an upper bound of the memory of a reader's keys and values.
  static int64_t EstimateCacheBytes(const ModelShape& shape, ProbeInput input, int layer_count);

  // Only the start of a line is encoded. A request beyond HiddenStateReader::kMaxBatchRowCount
  // fails with kLimitExceeded, because any of its words can decide.
  Result<std::vector<TokenId>> EncodeInput(std::string_view text) const;

  // Returns the features of each result of EncodeInput: its mean state, and a request's last state.
  Result<std::vector<std::vector<float>>> ComputeFeatures(
      std::span<const std::vector<TokenId>> sequences) const;

 private:
  ProbeFeatureReader(Tokenizer tokenizer, ProbeInput input, std::vector<TokenId> prefix,
                     HiddenStateReader states)
      : tokenizer_(std::move(tokenizer)),
        input_(input),
        prefix_(std::move(prefix)),
        states_(std::move(states)) {}

  Tokenizer tokenizer_;
  ProbeInput input_;
  std::vector<TokenId> prefix_;
  HiddenStateReader states_;
};

}  // namespace seqsplit
