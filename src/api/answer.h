#pragma once

#include <nlohmann/json_fwd.hpp>
#include <string>
#include <vector>

#include "api/record_metadata.h"
#include "api/vocabulary_archive.h"
#include "cluster/client_call.h"
#include "tokenizer/response_text.h"

namespace seqsplit {

// A response's header, its committed tokens so far and their text. Not thread-safe.
class Answer {
 public:
  // Both fail as VocabularyArchive::FindDecoder does.
  static ApiResult<Answer> Create(VocabularyArchive& vocabularies, const StreamOpened& opened);
  static ApiResult<Answer> Create(VocabularyArchive& vocabularies, const RecordRead& record);

  void AppendToken(wire::Token token);
  void SetState(RecordState state) { state_ = state; }

  const wire::ResponseHeader& GetHeader() const { return *header_; }
  const RecordMetadata& GetMetadata() const { return metadata_; }
  RecordState GetState() const { return state_; }
  int64_t GetCreatedUnixSeconds() const { return header_->created_unix_ms() / 1000; }
  int GetTokenCount() const { return static_cast<int>(tokens_.size()); }
  const std::string& GetText() const { return text_; }

  // Returns the text of the event for the token at `index`.
  std::string_view GetTokenText(int index) const;

  // Returns the finish reason of the last token so far.
  wire::FinishReason GetFinishReason() const;

  // Returns the messages of the prompt, without its instructions.
  std::vector<ChatMessage> RestorePromptMessages() const;

  std::optional<std::string> RestoreInstructions() const;

  // Returns the "seqsplit" object of a token's event. That of token 0 also describes the plan.
  nlohmann::json FormatTokenExtension(int index) const;

  // Returns the "seqsplit" object of an unstreamed body.
  nlohmann::json FormatBodyExtension() const;

  // Returns an array with OpenAI's log probability object for each token in [begin, end),
  // except an end-of-sequence token. It is empty unless the request asked for them.
  nlohmann::json FormatLogprobs(int begin, int end) const;

 private:
  Answer(const Tokenizer& decoder, const StreamOpened& opened, RecordMetadata metadata);

  std::string DecodePrompt() const;
  nlohmann::json FormatPlanSummary() const;

  Tokenizer tokenizer_;
  SharedHeader header_;
  Duration predicted_first_token_time_;
  RecordMetadata metadata_;
  std::string plan_id_;
  ResponseText response_text_;
  RecordState state_ = RecordState::kInProgress;
  std::vector<wire::Token> tokens_;
  std::string text_;
  std::vector<size_t> text_offsets_ = {0};  // Token i has text_[offset i, offset i + 1).
};

// Returns "in_progress", "completed" or "cancelled".
const char* GetStateName(RecordState state);

}  // namespace seqsplit
