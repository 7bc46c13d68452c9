#include "tokenizer/template_messages.h"

#include <algorithm>
#include <ranges>
#include <utility>

namespace seqsplit {
namespace {

void AppendTemplateText(PromptText& text, std::string_view suffix) {
  text.Append(PromptText::FromTemplate(suffix));
}

void MoveCallsToContent(TemplateMessage& message, const ToolCallSyntax& syntax) {
  if (message.tool_calls.empty()) return;
  std::string opening = syntax.marker + syntax.name_begin;
  for (const ToolCall& call : std::exchange(message.tool_calls, {})) {
    AppendTemplateText(message.content, std::exchange(opening, syntax.separator));
    message.content.Append(PromptText::FromUser(call.name));
    AppendTemplateText(message.content, syntax.name_end);
    message.content.Append(PromptText::FromUser(call.arguments));
  }
  AppendTemplateText(message.content, syntax.end);
}

// Most templates print no call IDs, so the model matches results to calls by position. `results`
// follow the messages with `calls`. Results that name none of the calls keep their order.
Status SortResults(std::span<const ToolCall> calls, std::span<TemplateMessage> results) {
  const auto names_call = [&](const TemplateMessage& result) {
    return std::ranges::count(calls, result.tool_call_id, &ToolCall::id) > 0;
  };
  if (calls.size() < 2 || std::ranges::none_of(results, names_call)) return {};
  for (size_t index = 0; index < std::min(calls.size(), results.size()); ++index) {
    const std::span<TemplateMessage> rest = results.subspan(index);
    const auto match = std::ranges::find(rest, calls[index].id, &TemplateMessage::tool_call_id);
    if (match == rest.end()) {
      return MakeError(
          ErrorCode::kInvalidArgument,
          "tool call '{:.64}' has no result, so the model would take another one for it",
          calls[index].id);
    }
    std::rotate(rest.begin(), match, match + 1);
  }
  return {};
}

Status SortAllResults(std::span<const ChatMessage> messages, std::span<TemplateMessage> outputs) {
  for (size_t index = 0; index < messages.size(); ++index) {
    if (messages[index].role != "assistant") continue;
    size_t end = index + 1;
    while (end < messages.size() && messages[end].role == "tool") ++end;
    const std::span<TemplateMessage> results = outputs.subspan(index + 1, end - index - 1);
    if (results.empty()) continue;
    // The results can also answer the calls of the assistant's directly preceding messages.
    std::vector<ToolCall> calls = messages[index].tool_calls;
    for (const ChatMessage& message : std::views::reverse(messages.first(index))) {
      if (message.role != "assistant") break;
      const auto has_result = [&](const ToolCall& call) {
        return std::ranges::count(results, call.id, &TemplateMessage::tool_call_id) > 0;
      };
      if (std::ranges::any_of(message.tool_calls, has_result)) {
        calls.insert(calls.begin(), message.tool_calls.begin(), message.tool_calls.end());
      }
    }
    SEQSPLIT_RETURN_IF_ERROR(SortResults(calls, results));
  }
  return {};
}

// Consecutive results become one user message, because many templates require alternating roles.
void ConvertResultsToUserMessages(std::vector<TemplateMessage>& messages) {
  bool follows_result = false;
  for (TemplateMessage& message : std::exchange(messages, {})) {
    if (message.role != "tool") {
      messages.push_back(std::move(message));
      follows_result = false;
      continue;
    }
    if (!follows_result) messages.push_back({.role = "user"});
    PromptText& content = messages.back().content;
    AppendTemplateText(content, follows_result ? "\n<tool_response>\n" : "<tool_response>\n");
    content.Append(message.content);
    AppendTemplateText(content, "\n</tool_response>");
    follows_result = true;
  }
}

// Returns the system message's content, which then is empty or ends with a blank line.
PromptText& StartSystemParagraph(std::vector<TemplateMessage>& messages) {
  if (messages.front().role == "system") {
    AppendTemplateText(messages.front().content, "\n\n");
  } else {
    messages.insert(messages.begin(), {.role = "system"});
  }
  return messages.front().content;
}

void DescribeTools(std::vector<TemplateMessage>& messages, std::string_view tools_json,
                   const ToolCallSyntax& syntax) {
  PromptText& content = StartSystemParagraph(messages);
  AppendTemplateText(content, "You can call these tools:\n");
  content.Append(PromptText::FromUser(tools_json));
  AppendTemplateText(content, "\n\nTo call a tool, write:\n" + syntax.marker + syntax.name_begin +
                                  "NAME" + syntax.name_end + "{...}" + syntax.end);
}

}  // namespace

ToolSupport FindToolSupport(std::string_view template_source) {
  std::optional<ToolCallSyntax> syntax = FindToolCallSyntax(template_source);
  if (!syntax || !template_source.contains("tools")) return {};
  return {.call_syntax = *std::move(syntax),
          .prints_tools = true,
          .prints_calls = template_source.contains("tool_calls")};
}

Result<std::vector<TemplateMessage>> BuildTemplateMessages(std::span<const ChatMessage> messages,
                                                           const ChatOptions& options,
                                                           const ToolSupport& support) {
  std::vector<TemplateMessage> results;
  for (const ChatMessage& message : messages) {
    results.push_back({message.role, PromptText::FromMessage(message, results.size()),
                       message.tool_calls, message.tool_call_id});
    if (!support.prints_calls) MoveCallsToContent(results.back(), support.call_syntax);
  }
  SEQSPLIT_RETURN_IF_ERROR(SortAllResults(messages, results));
  const auto last_request =
      std::ranges::find(std::views::reverse(results), "user", &TemplateMessage::role);
  if (last_request != results.rend()) {
    last_request->content.Append(PromptText::FromUser(options.format_instruction));
  }
  if (options.tools_json.empty() && std::ranges::count(messages, "tool", &ChatMessage::role) > 0) {
    // Otherwise a model imitates the earlier call as text, or invents a result.
    AppendTemplateText(StartSystemParagraph(results),
                       "Use the tool results in this conversation. No further tool call is "
                       "possible, so say so if a result that you need is missing.");
  }
  if (support.prints_tools) return results;
  ConvertResultsToUserMessages(results);
  if (!options.tools_json.empty()) DescribeTools(results, options.tools_json, support.call_syntax);
  return results;
}

}  // namespace seqsplit
