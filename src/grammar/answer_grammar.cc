// Each Match... function returns a format of XGrammar's structural tags.

#include "grammar/answer_grammar.h"

#include <nlohmann/json.hpp>

#include "grammar/grammar_matcher.h"
#include "grammar/number_separator.h"

namespace seqsplit {
namespace {

using Json = nlohmann::ordered_json;

// Enough for indentation. Without a limit, a model that avoids the next key prints only spaces.
constexpr int kMaxWhitespaceCount = 32;

Json MatchLiteral(const std::string& text) { return {{"type", "const_string"}, {"value", text}}; }
Json MatchPattern(const std::string& pattern) { return {{"type", "regex"}, {"pattern", pattern}}; }
Json MatchOptional(Json format) { return {{"type", "optional"}, {"content", std::move(format)}}; }

Json MatchSequence(std::vector<Json> formats) {
  return {{"type", "sequence"}, {"elements", std::move(formats)}};
}

Json MatchAnyOf(std::vector<Json> formats) {
  return {{"type", "or"}, {"elements", std::move(formats)}};
}

Json MatchTextWithout(const std::string& marker) {
  return {{"type", "any_text"}, {"excludes", Json::array({marker})}};
}

Json MatchValue(const std::string& schema, ValueNotation notation) {
  return {{"type", "json_schema"},
          {"json_schema", Json::parse(schema)},
          {"style", notation == ValueNotation::kGemma ? "gemma" : "json"},
          {"max_whitespace_cnt", kMaxWhitespaceCount}};
}

Json MatchToolCalls(const AnswerStructure& structure) {
  const ToolCallSyntax& syntax = structure.call_syntax;
  std::vector<Json> calls;
  calls.reserve(structure.tools.size());
  for (const CallableTool& tool : structure.tools) {
    calls.push_back({{"type", "tag"},
                     {"begin", tool.name + syntax.name_end},
                     {"content", MatchValue(tool.argument_schema, syntax.notation)},
                     {"end", ""}});
  }
  const Json call_list = {
      {"type", "tags_with_separator"},
      {"tags", std::move(calls)},
      {"separator", syntax.separator},
      {"at_least_one", true},
      {"stop_after_first", !structure.allows_parallel_calls || syntax.separator.empty()}};
  const Json marker = MatchLiteral(syntax.marker);
  return MatchSequence({syntax.is_marker_optional ? MatchOptional(marker) : marker,
                        MatchLiteral(syntax.name_begin), call_list, MatchLiteral(syntax.end)});
}

// Matches text that starts with neither the marker nor `name_begin`.
Json MatchTextWithoutCall(const ToolCallSyntax& syntax) {
  std::vector<Json> starts;
  for (size_t size = 0; size < syntax.name_begin.size(); ++size) {
    const std::string other_character =
        fmt::format(R"([^\u{:04x}\u{:04x}])", syntax.name_begin[size], syntax.marker[0]);
    starts.push_back(MatchSequence(
        {MatchLiteral(syntax.name_begin.substr(0, size)), MatchPattern(other_character)}));
  }
  return MatchSequence({MatchAnyOf(std::move(starts)), MatchTextWithout(syntax.marker)});
}

Json MatchText(const AnswerStructure& structure) {
  if (!structure.text_schema.empty())
    return MatchValue(structure.text_schema, ValueNotation::kJson);
  const ToolCallSyntax& syntax = structure.call_syntax;
  return syntax.is_marker_optional ? MatchTextWithoutCall(syntax) : MatchTextWithout(syntax.marker);
}

Json MatchAnswer(const AnswerStructure& structure) {
  if (structure.tools.empty()) return MatchText(structure);
  Json calls = MatchToolCalls(structure);
  if (structure.requires_call) return calls;
  if (!structure.call_syntax.can_follow_text) return MatchAnyOf({MatchText(structure), calls});
  return MatchSequence({MatchText(structure), MatchOptional(calls)});
}

Json MatchThinkingAndAnswer(const ThinkingMarkers& markers, Json answer) {
  const Json whitespace = MatchPattern(R"([ \n]{0,4})");
  if (!markers.answer_begin.empty()) {
    answer = MatchSequence({MatchOptional(MatchLiteral(markers.answer_begin)), whitespace, answer,
                            whitespace, MatchOptional(MatchLiteral(markers.answer_end))});
  }
  const Json thinking =
      MatchSequence({MatchLiteral(markers.thinking_begin), MatchTextWithout(markers.thinking_end),
                     MatchLiteral(markers.thinking_end), whitespace});
  return MatchSequence(
      {markers.thinking_begin.empty() ? thinking : MatchOptional(thinking), std::move(answer)});
}

}  // namespace

wire::Grammar BuildAnswerGrammar(const AnswerStructure& structure,
                                 const std::optional<ThinkingMarkers>& thinking_markers,
                                 const Tokenizer& tokenizer) {
  Json format = MatchAnswer(structure);
  std::string marker_text;
  if (thinking_markers) {
    format = MatchThinkingAndAnswer(*thinking_markers, std::move(format));
    marker_text = thinking_markers->thinking_begin + thinking_markers->thinking_end;
  }
  if (!structure.tools.empty()) {
    const ToolCallSyntax& syntax = structure.call_syntax;
    marker_text += syntax.marker + syntax.name_end + syntax.end;
    if (syntax.notation == ValueNotation::kGemma) marker_text += kGemmaStringDelimiter;
  }
  wire::Grammar grammar;
  grammar.set_library(std::string(GetGrammarLibrary()));
  grammar.set_ends_number_at_separator(true);
  grammar.set_number_rule_version(kNumberRuleVersion);
  if (structure.tools.empty() && structure.AllowsFreeText())
    grammar.set_forbidden_call_marker(structure.call_syntax.marker);
  grammar.set_structural_tag(
      Json{{"type", "structural_tag"}, {"format", std::move(format)}}.dump());
  for (TokenId token_id = 0; token_id < tokenizer.GetVocabularySize(); ++token_id) {
    if (tokenizer.IsControlToken(token_id) &&
        marker_text.contains(tokenizer.GetTokenBytes(token_id))) {
      grammar.add_marker_tokens(token_id);
    }
  }
  return grammar;
}

}  // namespace seqsplit
