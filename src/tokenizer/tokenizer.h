#pragma once

#include <filesystem>
#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/error.h"
#include "base/token_id.h"
#include "tokenizer/chat.h"
#include "tokenizer/tokenizer_data.h"
#include "tokenizer/tool_call_syntax.h"

namespace seqsplit {

// BPE and a chat template, with the token IDs of `transformers`. Immutable and
// thread-safe. Copies are cheap and share their state. Text that is not valid UTF-8 fails with
// kInvalidArgument.
class Tokenizer {
 public:
  // Fails with kDataCorrupt if `data` is inconsistent. A missing or unsupported chat template fails
  // only the chat functions.
  static Result<Tokenizer> Create(const TokenizerData& data);

  // See BuildByteTokenizerData.
  static Tokenizer CreateByteTokenizer();

  // Adds no start token. Control-token text, such as "<|end_of_text|>", stays plain text.
  Result<std::vector<TokenId>> EncodeText(std::string_view text) const;

  // Returns the tokens of EncodeText with the model's special tokens, such as a start token.
  Result<std::vector<TokenId>> EncodeRawPrompt(std::string_view text) const;

  // Returns the prompt for the assistant's next turn. Control-token text in a message stays plain
  // text. Fails with kInvalidArgument if a role is unknown or the template rejects the messages,
  // and with kUnsupported if the template is missing or needs a feature that is not implemented.
  Result<std::vector<TokenId>> EncodeChat(std::span<const ChatMessage> messages,
                                          const ChatOptions& options = {}) const;

  // Returns the tokens of EncodeChat, with the locations of the messages. Fails as EncodeChat does.
  Result<ChatPrompt> BuildChatPrompt(std::span<const ChatMessage> messages,
                                     const ChatOptions& options = {}) const;

  // Returns whether `options.enable_thinking` changes the prompt for these messages.
  bool HasThinkingSwitch(std::span<const ChatMessage> messages, ChatOptions options) const;

  // Returns whether the chat template reads a variable, or calls a function, with this name.
  bool IsUsedByChatTemplate(std::string_view name) const;

  // Returns how the model writes tool calls after a prompt with ChatOptions::tools_json.
  ToolCallSyntax GetToolCallSyntax() const;

  const SamplingDefaults& GetSamplingDefaults() const;

  // For prefill before the question is known: returns a prefix of EncodeChat's result that text
  // appended to the last message's content does not change. Fails as EncodeChat does.
  Result<std::vector<TokenId>> EncodeChatPrefix(std::span<const ChatMessage> messages,
                                                const ChatOptions& options = {}) const;

  // Returns the token's bytes, which can be part of a character. They are empty for an ID outside
  // the vocabulary, and stay valid as long as any copy of this tokenizer exists.
  std::string_view GetTokenBytes(TokenId token_id) const;

  // Returns the tokens' text, control tokens included. Invalid byte sequences become U+FFFD.
  std::string DecodeTokens(std::span<const TokenId> token_ids) const;

  bool IsControlToken(TokenId token_id) const;
  bool IsEndOfSequence(TokenId token_id) const;
  std::span<const TokenId> GetEndOfSequenceTokens() const;  // In ascending order.
  std::span<const TokenId> GetSuppressedTokens() const;     // They are never sampled.

  // Returns the largest token ID plus one. A model can have more logits than this.
  int GetVocabularySize() const;

 private:
  struct State;

  explicit Tokenizer(std::shared_ptr<const State> state) : state_(std::move(state)) {}

  std::shared_ptr<const State> state_;
};

}  // namespace seqsplit
