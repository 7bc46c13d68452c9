#pragma once

#include <memory>
#include <span>
#include <string>
#include <vector>

#include "tokenizer/chat.h"
#include "tokenizer/jinja_syntax.h"
#include "tokenizer/prompt_text.h"
#include "tokenizer/tokenizer_data.h"

namespace seqsplit {

// A model's Jinja chat template, with the variables that `transformers` gives it. Immutable and
// thread-safe.
class ChatTemplate {
 public:
  // Fails with kUnsupported if the template is missing or its syntax is not implemented.
  static Result<ChatTemplate> Compile(const TokenizerData& data);

  // Renders with add_generation_prompt set. Fails as Tokenizer::EncodeChat does.
  Result<PromptText> Render(std::span<const ChatMessage> messages,
                            const ChatOptions& options) const;

 private:
  std::vector<JinjaStatement> statements_;
  std::string bos_token_;
  std::string eos_token_;
};

}  // namespace seqsplit
