#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "tokenizer/chat.h"
#include "tokenizer/tool_call_syntax.h"

namespace seqsplit {

// Separates an answer's text from its tool calls, and converts their arguments to JSON. It relies
// on a grammar having enforced the syntax. Each result is a pure function of the text so far. Not
// thread-safe.
class ToolCallSplitter {
 public:
  // Without a syntax, the answer has no calls. The ID of a call is `id_prefix` and its index.
  ToolCallSplitter(std::optional<ToolCallSyntax> syntax, std::string id_prefix);

  // Returns the new text outside calls. Holds back what could start a call, unless `is_last`.
  // `text` is valid UTF-8.
  std::string AppendText(std::string_view text, bool is_last);

  // A call is listed once its name is complete. Only the last one's arguments can grow.
  const std::vector<ToolCall>& GetCalls() const { return calls_; }

  // Returns whether the text has the opening of a call.
  bool HasStartedCall() const { return phase_ == Phase::kName || phase_ == Phase::kArguments; }

  // Returns whether the text after the last listed call leads to another one.
  bool HasUnlistedCall() const {
    return phase_ == Phase::kName && (calls_.empty() || !syntax_.end.starts_with(pending_text_));
  }

 private:
  enum class Phase : uint8_t { kStart, kTextBeforeCalls, kOnlyText, kName, kArguments };

  // Each consumes pending text, and returns false if it needs more.
  bool ReadNext(std::string& output, bool is_last);
  bool ReadStart(bool is_last);
  bool ReadName();
  bool ReadJsonArguments();
  bool ReadGemmaArguments();

  // Enters the phase kName after `skipped_byte_count` further bytes.
  void ExpectName(size_t skipped_byte_count);

  // Moves the first pending byte, which is outside strings, to the arguments.
  void MoveStructureByte();

  Phase phase_;
  ToolCallSyntax syntax_;
  std::string id_prefix_;
  std::string pending_text_;
  size_t skipped_byte_count_ = 0;
  std::vector<ToolCall> calls_;
  std::string open_brackets_;
  bool is_in_string_ = false;
  bool expects_key_ = false;
};

}  // namespace seqsplit
