#pragma once

#include "api/answer_format.h"

namespace seqsplit {

// The format of POST /v1/chat/completions and GET /v1/streams/ID: one chunk for each token.
class ChatFormat final : public AnswerFormat {
 public:
  // Omits the chunks of tokens up to index `starting_after`.
  explicit ChatFormat(int starting_after = -1) : starting_after_(starting_after) {}

  std::string FormatStartEvents(const Answer& /*answer*/) override { return {}; }
  std::string FormatTokenEvent(const Answer& answer) override;
  std::string FormatEndEvents(const Answer& answer) override;
  std::string FormatErrorEvent(const ApiError& error) override;
  nlohmann::json FormatBody(const Answer& answer) const override;

 private:
  int starting_after_;
};

}  // namespace seqsplit
