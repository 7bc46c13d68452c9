#pragma once

#include "api/answers/answer_format.h"

namespace seqsplit {

// The last event that a resuming client has.
struct ResumePosition {
  int number = -1;
  bool is_token_index = false;  // Otherwise, `number` is the parameter `starting_after`.
};

// The format of the Responses API: four start events, one delta for each token, four end events.
// Further events close and open the items of thinking, text and each tool call.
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
  enum class ItemKind : uint8_t { kNone, kReasoning, kMessage, kCall };

  struct Item {
    bool operator==(const Item&) const = default;

    ItemKind kind = ItemKind::kNone;
    int call_index = 0;
  };

  struct Delta {
    Item item;
    std::string_view text;
  };

  std::string FormatFileSearchEvents(const Answer& answer);

  // Returns the events of the tokens that have none yet.
  std::string FormatPendingTokens(const Answer& answer);

  // Returns at least one delta for the token at `index`.
  std::vector<Delta> ListDeltas(const Answer& answer, int index) const;

  // Returns the events that close the open output item and open `item`, unless it is open.
  std::string SwitchItem(const Answer& answer, Item item);
  std::string FormatItemStart(const Answer& answer);
  std::string FormatItemEnd(const Answer& answer);

  // Adds the location of the open item, or of its only content part, to `data`.
  std::string FormatPartEvent(const Answer& answer, const char* type, nlohmann::json data,
                              std::string_view id_line = {});

  // Numbers the event. Returns an empty string if the client already has it.
  std::string FormatEvent(const char* type, nlohmann::json data, std::string_view id_line = {});

  int starting_after_;
  int last_received_token_index_;
  int next_sequence_number_ = 0;
  int formatted_token_count_ = 0;
  Item open_item_;
  int output_index_ = -1;
};

// Returns the prompt's messages and tool calls, oldest first, as GET /v1/responses/ID/input_items
// lists them.
nlohmann::json FormatInputItems(const Answer& answer);

// Returns the ID of the only response that can have the item with `item_id`.
std::optional<std::string> FindItemResponseId(std::string_view item_id);

// Returns the output or input item with `item_id`, without the fields that no prompt has, or null.
nlohmann::json FindItem(const Answer& answer, const std::string& item_id);

}  // namespace seqsplit
