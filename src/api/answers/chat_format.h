#pragma once

#include <nlohmann/json.hpp>

#include "api/answers/answer_format.h"

namespace seqsplit {

// The format of POST /v1/chat/completions, POST /v1/completions and GET /v1/streams/ID: one chunk
// for each token. Each choice is a response of its own, and they are formatted in turn.
class ChatFormat final : public AnswerFormat {
 public:
  struct Options {
    int starting_after = -1;  // The chunks of tokens up to this index are omitted.
    int choice_count = 1;
    bool is_text_completion = false;
  };

  explicit ChatFormat(Options options) : options_(options) {}

  void StartNextChoice(const Answer& previous_answer) override;
  std::string FormatStartEvents(const Answer& /*answer*/) override { return {}; }
  std::string FormatTokenEvent(const Answer& answer) override;
  std::string FormatEndEvents(const Answer& answer) override;
  std::string FormatErrorEvent(const ApiError& error) override;
  nlohmann::json FormatBody(const Answer& answer) const override;

 private:
  // Returns the choice for the tokens from index `begin`, without its text.
  nlohmann::json FormatChoice(const Answer& answer, int choice_index, int begin) const;
  nlohmann::json FormatObject(const Answer& answer, const char* object_type,
                              nlohmann::json choices) const;
  nlohmann::json FormatChunk(const Answer& answer, nlohmann::json choices) const;
  // Returns the chunk of the tokens from index `begin`: the last one, or none.
  nlohmann::json FormatDeltaChunk(const Answer& answer, int begin) const;
  std::vector<const Answer*> ListAnswers(const Answer& last_answer) const;

  Options options_;
  std::vector<const Answer*> earlier_answers_;
};

// Returns `tool_calls` of a chat message.
nlohmann::json FormatChatToolCalls(std::span<const ToolCall> calls);

}  // namespace seqsplit
