#include "selection/routing/probe_features.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "selection/text_pattern.h"
#include "tokenizer/utf8.h"

namespace seqsplit {

// An instruction, a blank line, and lines of the form "ANSWER REQUEST".
std::string_view GetScopePromptText();

namespace {

constexpr std::string_view kLinePrompt =
    "A user pasted a document into a chat, and added a request and some facts. Is the following "
    "line a part of the document, or did the user write it?\n\nLine:\n";
constexpr size_t kMaxLineTokenCount = 20;
constexpr size_t kMaxLineByteCount = 1000;

// The instruction is in a user message, because some templates reject a system message.
std::vector<ChatMessage> BuildScopeChat(std::string request) {
  static const TextPattern kExample(R"((?m)^(part|whole) (.+))");
  const std::string_view prompt = GetScopePromptText();
  std::vector<ChatMessage> messages;
  for (const TextPattern::Match& example : kExample.FindAllMatches(prompt)) {
    messages.push_back({"user", std::string(example[2])});
    messages.push_back({"assistant", std::string(example[1])});
  }
  messages.front().content.insert(0, prompt.substr(0, prompt.find("\n\n") + 2));
  messages.push_back({"user", std::move(request)});
  return messages;
}

ChatOptions BuildFixedDateOptions() { return {.unix_time_s = 1'750'075'200}; }

}  // namespace

std::string NormalizeSpaces(std::string_view text) {
  static const TextPattern kSpaces(R"(\s+)");
  return ReplaceInvalidUtf8(fmt::to_string(fmt::join(kSpaces.SplitText(text), " ")));
}

std::string FormatInstructionInput(std::string_view system_text) {
  return fmt::format("(Instructions: {}) Who pays the freight?", system_text);
}

Result<ProbeFeatureReader> ProbeFeatureReader::Create(Runtime& runtime, ProbeInput input,
                                                      int layer_count) {
  const Tokenizer& tokenizer = runtime.model.tokenizer;
  SEQSPLIT_ASSIGN_OR_RETURN(
      std::vector<TokenId> prefix,
      input == ProbeInput::kLine
          ? tokenizer.EncodeRawPrompt(kLinePrompt)
          : tokenizer.EncodeChatPrefix(BuildScopeChat(""), BuildFixedDateOptions()));
  if (prefix.empty())
    return MakeError(ErrorCode::kUnsupported, "the chat template prints no earlier message");
  SEQSPLIT_ASSIGN_OR_RETURN(HiddenStateReader states,
                            HiddenStateReader::Create(runtime, prefix, layer_count));
  return ProbeFeatureReader(tokenizer, input, std::move(prefix), std::move(states));
}

int64_t ProbeFeatureReader::EstimateCacheBytes(const ModelShape& shape, ProbeInput input,
                                               int layer_count) {
  const int max_prompt_token_count = input == ProbeInput::kLine ? 64 : 768;
  return HiddenStateReader::EstimateCacheBytes(shape, max_prompt_token_count, layer_count);
}

Result<std::vector<TokenId>> ProbeFeatureReader::EncodeInput(std::string_view text) const {
  if (input_ == ProbeInput::kLine) {
    SEQSPLIT_ASSIGN_OR_RETURN(
        std::vector<TokenId> tokens,
        tokenizer_.EncodeText(NormalizeSpaces(text.substr(0, kMaxLineByteCount)) + '\n'));
    tokens.resize(std::min(tokens.size(), kMaxLineTokenCount));
    return tokens;
  }
  SEQSPLIT_ASSIGN_OR_RETURN(
      std::vector<TokenId> tokens,
      tokenizer_.EncodeChat(BuildScopeChat(NormalizeSpaces(text)), BuildFixedDateOptions()));
  const auto [prefix_end, suffix_begin] = std::ranges::mismatch(prefix_, tokens);
  if (prefix_end != prefix_.end() || suffix_begin == tokens.end())
    return MakeError(ErrorCode::kUnsupported, "the chat template rewrites earlier messages");
  tokens.erase(tokens.begin(), suffix_begin);
  if (tokens.size() > HiddenStateReader::kMaxBatchRowCount) {
    return MakeError(ErrorCode::kLimitExceeded, "the request has {} tokens; the probe reads {}",
                     tokens.size(), HiddenStateReader::kMaxBatchRowCount);
  }
  return tokens;
}

Result<std::vector<std::vector<float>>> ProbeFeatureReader::ComputeFeatures(
    std::span<const std::vector<TokenId>> sequences) const {
  std::vector<std::vector<float>> features;
  while (!sequences.empty()) {
    const size_t count = HiddenStateReader::CountBatchSequences(sequences);
    SEQSPLIT_ASSIGN_OR_RETURN(auto states, states_.ComputeStates(sequences.first(count)));
    for (HiddenState& state : states) {
      features.push_back(std::move(state.mean_row));
      if (input_ == ProbeInput::kRequest)
        features.back().insert(features.back().end(), state.last_row.begin(), state.last_row.end());
    }
    sequences = sequences.subspan(count);
  }
  return features;
}

}  // namespace seqsplit
