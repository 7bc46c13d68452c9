#pragma once

#include "api/answer_format.h"

namespace seqsplit {

// The last event that a resuming client has.
struct ResumePosition {
  int number = -1;
  bool is_token_index = false;  // Otherwise, `number` is the parameter `starting_after`.
};

// The format of the Responses API: four start events, one delta for each token, four end events.
// After thinking, five more events close the reasoning item and open the message.
class ResponsesFormat final : public AnswerFormat {
 public:
  // Omits the events up to `position`.
  explicit ResponsesFormat(ResumePosition position = {});

  std::string FormatStartEvents(const Answer& answer) override;
  std::string FormatTokenEvent(const Answer& answer) override;
  std::string FormatEndEvents(const Answer& answer) override;
  std::string FormatErrorEvent(const ApiError& error) override;
  nlohmann::json FormatBody(const Answer& answer) const override;

 private:
  enum class ItemKind : uint8_t { kNone, kReasoning, kMessage };

  // Returns the events that close the open output item and open one of `kind`, unless it is open.
  std::string SwitchItem(const Answer& answer, ItemKind kind);

  // Adds the location of the open item's only content part to `data`.
  std::string FormatPartEvent(const Answer& answer, const char* type, nlohmann::json data,
                              std::string_view id_line = {});

  // Numbers the event. Returns an empty string if the client already has it.
  std::string FormatEvent(const char* type, nlohmann::json data, std::string_view id_line = {});

  int starting_after_;
  int last_received_token_index_;
  int next_sequence_number_ = 0;
  ItemKind open_item_ = ItemKind::kNone;
  int output_index_ = -1;
};

// Returns the prompt's messages, oldest first, as GET /v1/responses/ID/input_items lists them.
nlohmann::json FormatInputItems(const Answer& answer);

}  // namespace seqsplit
