#pragma once

#include <functional>
#include <nlohmann/json_fwd.hpp>
#include <string>
#include <vector>

#include "api/answers/record_metadata.h"
#include "api/answers/vocabulary_archive.h"
#include "api/http/deferred_arrays.h"
#include "cluster/client_call.h"
#include "tokenizer/response_text.h"
#include "tokenizer/thinking.h"
#include "tokenizer/tool_call_splitter.h"

namespace seqsplit {

// What one token adds to a tool call.
struct ToolCallDelta {
  int call_index = 0;
  bool starts_call = false;
  std::string_view arguments;
};

// A response's header, its committed tokens so far and their text. Not thread-safe.
class Answer {
 public:
  // Both fail as VocabularyArchive::FindDecoder does.
  static ApiResult<Answer> Create(VocabularyArchive& vocabularies, const StreamOpened& opened);
  static ApiResult<Answer> Create(VocabularyArchive& vocabularies, const RecordRead& record);

  // `decoder` has the vocabulary of the response.
  Answer(const Tokenizer& decoder, const StreamOpened& opened, RecordMetadata metadata);

  void AppendToken(wire::Token token);
  void SetState(RecordState state) { state_ = state; }

  // From now on, each long array is a placeholder of `arrays`, which must outlive this object. This
  // object must not move until their text has been sent.
  void DeferLongArrays(DeferredArrays& arrays) { deferred_arrays_ = &arrays; }

  // Returns DescribeFailure of the record that the answer was created from.
  const std::optional<std::string>& GetFailure() const { return failure_; }

  const wire::ResponseHeader& GetHeader() const { return *header_; }
  const RecordMetadata& GetMetadata() const { return metadata_; }
  RecordState GetState() const { return state_; }
  int64_t GetCreatedUnixSeconds() const { return header_->created_unix_ms() / 1000; }
  // Of the prompt as the client sent it.
  int CountPromptTokens() const;
  int CountCachedTokens() const;
  int GetTokenCount() const { return static_cast<int>(tokens_.size()); }
  const std::string& GetText() const { return text_; }  // Without thinking and tool calls.
  const std::string& GetThinking() const { return thinking_; }
  const std::vector<ToolCall>& GetToolCalls() const { return call_splitter_.GetCalls(); }

  // Returns the number of leading tokens that are thinking or its markers.
  int GetThinkingTokenCount() const { return thinking_token_count_; }

  // Each returns its part of the event for the token at `index`.
  std::string_view GetTokenText(int index) const;
  std::string_view GetTokenThinking(int index) const;
  std::vector<ToolCallDelta> ListTokenCallDeltas(int index) const;

  // Returns the finish reason of the last token so far. JSON or a tool call that a stop string has
  // left incomplete ends as at the token limit.
  wire::FinishReason GetFinishReason() const;

  // Returns the messages of the prompt, without its instructions.
  std::vector<ChatMessage> RestorePromptMessages() const;

  // Returns whether the answer extends the last message of the prompt.
  bool ContinuesLastMessage() const;

  std::optional<std::string> RestoreInstructions() const;

  // Returns the "seqsplit" object of a token's event. That of token 0 also describes the plan.
  nlohmann::json FormatTokenExtension(int index) const;

  // Returns the "seqsplit" object of an unstreamed body.
  nlohmann::json FormatBodyExtension() const;

  // Returns OpenAI's log probability objects for the events of the tokens in [begin, end). An
  // object is held back with its token's text. Thinking, a stop string and an end-of-sequence token
  // have none. The array is empty unless the request asked for them.
  nlohmann::json FormatLogprobs(int begin, int end) const;

  // Returns an array with the result of `convert_entry` for each element of FormatLogprobs and the
  // index of the character of the text in which its token starts. Only SerializeJson can print it.
  using LogprobConverter = nlohmann::json (*)(nlohmann::json&, int64_t);
  nlohmann::json ConvertLogprobs(int begin, int end, bool includes_alternatives,
                                 LogprobConverter convert_entry) const;

 private:
  // What the events up to one token have sent.
  struct OutputPosition {
    size_t text_size = 0;
    size_t thinking_size = 0;
    int released_token_count = 0;  // Of the tokens that cannot be part of a stop string.
    int call_count = 0;
    size_t argument_size = 0;  // Of the last call.
  };

  // Returns the released_token_count after the last token, whose result is `token_text`.
  int ReleaseTokens(const TokenText& token_text);

  // Returns the array of the elements of the tokens in [begin, end).
  nlohmann::json FormatTokenArray(int begin, int end, int value_count_per_token,
                                  ElementFormatter format_elements) const;

  void AppendCharacterOffset(std::string_view token_bytes);
  bool HasIncompleteStructure() const;
  std::string DecodePrompt() const;
  nlohmann::json FormatPlanSummary() const;

  DeferredArrays* deferred_arrays_ = nullptr;
  Tokenizer tokenizer_;
  SharedHeader header_;
  Duration predicted_first_token_time_;
  RecordMetadata metadata_;
  std::string plan_id_;
  ResponseText response_text_;
  ThinkingSplitter splitter_;
  ToolCallSplitter call_splitter_;
  RecordState state_ = RecordState::kInProgress;
  std::vector<wire::Token> tokens_;  // Without their top_logprobs.
  // Those of token i are in the range [top_logprob_offsets_[i], top_logprob_offsets_[i + 1]). As
  // messages, they take seven times the memory, and fragment the heap that the reply could reuse.
  std::vector<std::pair<TokenId, float>> top_logprobs_;
  std::vector<size_t> top_logprob_offsets_{0};
  std::string text_;
  std::string thinking_;
  int thinking_token_count_ = 0;
  bool has_answer_started_ = false;
  std::vector<OutputPosition> positions_{1};  // The event of token i spans positions i and i + 1.
  size_t stop_byte_count_ = 0;  // The bytes of the last released token that a stop string has cut.
  bool is_cut_by_stop_string_ = false;
  std::optional<std::string> failure_;
  // With log probabilities: each token's offset, and the text so far as whole characters and a
  // rest.
  std::vector<int64_t> character_offsets_;
  int64_t character_count_ = 0;
  std::string partial_character_;
};

// Returns why this release cannot continue the response with `header`, or else nothing.
std::optional<std::string> DescribeReleaseMismatch(const wire::ResponseHeader& header);

// Returns why `record` has ended as a failure, or else nothing.
std::optional<std::string> DescribeFailure(const RecordRead& record);

// Returns "in_progress", "completed" or "cancelled".
const char* GetStateName(RecordState state);

}  // namespace seqsplit
