#include "api/answers/chat_format.h"

#include <algorithm>
#include <utility>

namespace seqsplit {
namespace {

using nlohmann::json;

// OpenAI has no finish reason for a cancelled or looping answer; "length" is the one that means
// incomplete.
json FormatFinishReason(const Answer& answer) {
  if (answer.GetFinishReason() == wire::FINISH_REASON_STOP) {
    return answer.GetToolCalls().empty() ? "stop" : "tool_calls";
  }
  const bool is_truncated = answer.GetFinishReason() != wire::FINISH_REASON_NONE ||
                            answer.GetState() == RecordState::kCancelled;
  return is_truncated ? json("length") : json();
}

// Returns the log probabilities of the tokens from index `begin` as the lists of text completions.
json FormatTextLogprobs(const Answer& answer, int begin) {
  const auto format_list = [&](Answer::LogprobConverter convert_entry,
                               bool includes_alternatives = false) {
    return answer.ConvertLogprobs(begin, answer.GetTokenCount(), includes_alternatives,
                                  convert_entry);
  };
  json lists;
  lists["tokens"] = format_list([](json& entry, int64_t) { return entry["token"]; });
  lists["token_logprobs"] = format_list([](json& entry, int64_t) { return entry["logprob"]; });
  lists["text_offset"] = format_list([](json&, int64_t text_offset) { return json(text_offset); });
  const auto format_alternatives = [](json& entry, int64_t) {
    json alternatives = {{entry["token"].get_ref<const std::string&>(), entry["logprob"]}};
    for (const json& top : entry["top_logprobs"])
      alternatives.emplace(top["token"], top["logprob"]);
    return alternatives;
  };
  lists["top_logprobs"] = format_list(format_alternatives, /*includes_alternatives=*/true);
  return lists;
}

json FormatToolCall(const ToolCall& call) {
  return {{"id", call.id},
          {"type", "function"},
          {"function", {{"name", call.name}, {"arguments", call.arguments}}}};
}

json FormatDelta(const Answer& answer, int index) {
  json delta = {{"content", answer.GetTokenText(index)}};
  if (index == 0) delta["role"] = "assistant";
  if (const std::string_view thinking = answer.GetTokenThinking(index); !thinking.empty()) {
    delta["reasoning_content"] = thinking;
  }
  for (const auto& [call_index, starts_call, arguments] : answer.ListTokenCallDeltas(index)) {
    json call = starts_call ? FormatToolCall(answer.GetToolCalls()[call_index]) : json();
    call["index"] = call_index;
    call["function"]["arguments"] = arguments;
    delta["tool_calls"].push_back(std::move(call));
  }
  return delta;
}

json FormatMessage(const Answer& answer) {
  json message = {{"role", "assistant"}, {"content", answer.GetText()}, {"refusal", nullptr}};
  if (!answer.GetThinking().empty()) message["reasoning_content"] = answer.GetThinking();
  if (answer.GetToolCalls().empty()) return message;
  message["tool_calls"] = FormatChatToolCalls(answer.GetToolCalls());
  if (answer.GetText().empty()) message["content"] = nullptr;
  return message;
}

// Consecutive answers to the same prompt count it once.
json FormatUsage(std::span<const Answer* const> answers) {
  int prompt_count = 0;
  int cached_count = 0;
  int completion_count = 0;
  int thinking_count = 0;
  std::span<const TokenId> previous_prompt;
  for (const Answer* answer : answers) {
    completion_count += answer->GetTokenCount();
    thinking_count += answer->GetThinkingTokenCount();
    const std::span<const TokenId> prompt = GetWholePromptTokens(answer->GetHeader());
    if (std::ranges::equal(prompt, std::exchange(previous_prompt, prompt))) continue;
    prompt_count += answer->CountPromptTokens();
    cached_count += answer->CountCachedTokens();
  }
  json usage = {{"prompt_tokens", prompt_count},
                {"completion_tokens", completion_count},
                {"total_tokens", prompt_count + completion_count},
                {"prompt_tokens_details", {{"cached_tokens", cached_count}}}};
  if (answers.front()->GetMetadata().thinking_markers) {
    usage["completion_tokens_details"] = {{"reasoning_tokens", thinking_count}};
  }
  return usage;
}

}  // namespace

json FormatChatToolCalls(std::span<const ToolCall> calls) {
  json objects = json::array();
  for (const ToolCall& call : calls) objects.push_back(FormatToolCall(call));
  return objects;
}

void ChatFormat::StartNextChoice(const Answer& previous_answer) {
  earlier_answers_.push_back(&previous_answer);
}

std::string ChatFormat::FormatTokenEvent(const Answer& answer) {
  const int index = answer.GetTokenCount() - 1;
  if (index <= options_.starting_after) return {};
  json chunk = FormatDeltaChunk(answer, index);
  std::string opening_event;
  // The `openai` stream helper would take the log probabilities of a later choice's first chunk
  // twice, so a chunk with only the role precedes it.
  if (index == 0 && !earlier_answers_.empty() && !options_.is_text_completion &&
      answer.GetHeader().sampling().logprobs()) {
    const json choice = {{"index", earlier_answers_.size()},
                         {"delta", {{"role", "assistant"}}},
                         {"finish_reason", nullptr},
                         {"logprobs", nullptr}};
    opening_event = FormatDataEvent(FormatChunk(answer, json::array({choice})));
    chunk["choices"][0]["delta"].erase("role");
  }
  chunk["seqsplit"] = answer.FormatTokenExtension(index);
  if (options_.choice_count > 1) chunk["seqsplit"]["id"] = answer.GetHeader().response_id();
  return opening_event + FormatEventIdLine(answer, index) + FormatDataEvent(chunk);
}

std::string ChatFormat::FormatEndEvents(const Answer& answer) {
  std::string events;
  if (answer.GetFinishReason() == wire::FINISH_REASON_NONE) {
    events += FormatDataEvent(FormatDeltaChunk(answer, answer.GetTokenCount()));
  }
  if (std::ssize(earlier_answers_) + 1 < options_.choice_count) return events;
  if (answer.GetMetadata().includes_usage) {
    json chunk = FormatChunk(answer, json::array());
    chunk["usage"] = FormatUsage(ListAnswers(answer));
    events += FormatDataEvent(chunk);
  }
  return events + "data: [DONE]\n\n";
}

std::string ChatFormat::FormatErrorEvent(const ApiError& error) {
  return FormatDataEvent({{"error", FormatErrorJson(error)}});
}

json ChatFormat::FormatBody(const Answer& answer) const {
  const std::vector<const Answer*> answers = ListAnswers(answer);
  json choices = json::array();
  for (const Answer* choice_answer : answers) {
    json choice = FormatChoice(*choice_answer, static_cast<int>(choices.size()), 0);
    if (options_.is_text_completion) {
      choice["text"] = choice_answer->GetText();
    } else {
      choice["message"] = FormatMessage(*choice_answer);
    }
    if (answers.size() > 1) {
      choice["seqsplit"] = choice_answer->FormatBodyExtension();
      choice["seqsplit"]["id"] = choice_answer->GetHeader().response_id();
    }
    choices.push_back(std::move(choice));
  }
  json body = FormatObject(answer, "chat.completion", std::move(choices));
  body["usage"] = FormatUsage(answers);
  body["seqsplit"] = answers.front()->FormatBodyExtension();
  return body;
}

json ChatFormat::FormatChoice(const Answer& answer, int choice_index, int begin) const {
  json choice = {{"index", choice_index},
                 {"finish_reason", FormatFinishReason(answer)},
                 {"logprobs", nullptr}};
  if (!answer.GetHeader().sampling().logprobs()) return choice;
  if (options_.is_text_completion) {
    choice["logprobs"] = FormatTextLogprobs(answer, begin);
  } else {
    choice["logprobs"] = {{"content", answer.FormatLogprobs(begin, answer.GetTokenCount())},
                          {"refusal", nullptr}};
  }
  return choice;
}

json ChatFormat::FormatObject(const Answer& answer, const char* object_type, json choices) const {
  const Answer& first_answer = earlier_answers_.empty() ? answer : *earlier_answers_.front();
  json object = {{"id", first_answer.GetHeader().response_id()},
                 {"object", options_.is_text_completion ? "text_completion" : object_type},
                 {"created", first_answer.GetCreatedUnixSeconds()},
                 {"model", answer.GetMetadata().model_name},
                 {"choices", std::move(choices)}};
  if (answer.GetMetadata().is_flex) object["service_tier"] = "flex";
  if (answer.GetState() == RecordState::kCancelled) object["cancelled"] = true;
  return object;
}

json ChatFormat::FormatChunk(const Answer& answer, json choices) const {
  json chunk = FormatObject(answer, "chat.completion.chunk", std::move(choices));
  if (answer.GetMetadata().includes_usage) chunk["usage"] = nullptr;
  return chunk;
}

json ChatFormat::FormatDeltaChunk(const Answer& answer, int begin) const {
  json choice = FormatChoice(answer, static_cast<int>(earlier_answers_.size()), begin);
  const bool has_token = begin < answer.GetTokenCount();
  if (options_.is_text_completion) {
    choice["text"] = has_token ? answer.GetTokenText(begin) : "";
  } else {
    choice["delta"] = has_token ? FormatDelta(answer, begin) : json::object();
  }
  return FormatChunk(answer, json::array({std::move(choice)}));
}

std::vector<const Answer*> ChatFormat::ListAnswers(const Answer& last_answer) const {
  std::vector<const Answer*> answers = earlier_answers_;
  answers.push_back(&last_answer);
  return answers;
}

}  // namespace seqsplit
