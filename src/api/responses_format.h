#pragma once

#include "api/answer_format.h"

namespace seqsplit {

// The format of the Responses API: four start events, one delta for each token, four end events.
class ResponsesFormat final : public AnswerFormat {
 public:
  static constexpr int kFirstTokenSequenceNumber = 4;

  // Omits the events up to sequence number `starting_after`.
  explicit ResponsesFormat(int starting_after = -1) : starting_after_(starting_after) {}

  std::string FormatStartEvents(const Answer& answer) override;
  std::string FormatTokenEvent(const Answer& answer) override;
  std::string FormatEndEvents(const Answer& answer) override;
  std::string FormatErrorEvent(const ApiError& error) override;
  nlohmann::json FormatBody(const Answer& answer) const override;

 private:
  // Numbers the event. Returns an empty string if the client already has it.
  std::string FormatEvent(const char* type, nlohmann::json data, std::string_view id_line = {});

  int starting_after_;
  int next_sequence_number_ = 0;
};

// Returns the prompt's messages, oldest first, as GET /v1/responses/ID/input_items lists them.
nlohmann::json FormatInputItems(const Answer& answer);

}  // namespace seqsplit
