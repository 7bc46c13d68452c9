#pragma once

#include <nlohmann/json_fwd.hpp>
#include <string>

#include "api/answers/answer.h"
#include "api/http/api_error.h"

namespace seqsplit {

// One of OpenAI's two formats for an answer. The Format...Event functions return server-sent
// events, without those that a resuming client already has. Each event is a function of the record
// alone, so every node sends the same stream. Not thread-safe.
class AnswerFormat {
 public:
  virtual ~AnswerFormat() = default;

  // Called between the answers of a request with several choices. The previous answer must
  // outlive every later call.
  virtual void StartNextChoice(const Answer& /*previous_answer*/) {}

  virtual std::string FormatStartEvents(const Answer& answer) = 0;

  // Returns the event for the last token of `answer`.
  virtual std::string FormatTokenEvent(const Answer& answer) = 0;

  virtual std::string FormatEndEvents(const Answer& answer) = 0;
  virtual std::string FormatErrorEvent(const ApiError& error) = 0;

  // Returns the unstreamed body.
  virtual nlohmann::json FormatBody(const Answer& answer) const = 0;
};

// Returns the line "id: RESPONSE_ID:INDEX" for a token of `answer`.
inline std::string FormatEventIdLine(const Answer& answer, int token_index) {
  return fmt::format("id: {}:{}\n", answer.GetHeader().response_id(), token_index);
}

}  // namespace seqsplit
