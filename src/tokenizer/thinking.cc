#include "tokenizer/thinking.h"

#include <utility>

#include "tokenizer/jinja_text.h"
#include "tokenizer/marker_search.h"

namespace seqsplit {

std::optional<ThinkingMarkers> FindThinkingMarkers(std::string_view template_source) {
  static const ThinkingMarkers kFamilies[] = {
      {"<think>", "</think>", "<response>", "</response>"},     // Granite 3.3.
      {"<think>", "</think>"},                                  // Qwen3, SmolLM3, DeepSeek-R1.
      {"Here is my thought process:", "Here is my response:"},  // Granite 3.2.
      {"<|channel>thought", "<channel|>"},                      // Gemma 4.
      {"[THINK]", "[/THINK]"},                                  // Mistral.
  };
  for (const ThinkingMarkers& markers : kFamilies) {
    // A template that opens the thinking itself may never name its end.
    if ((template_source.contains(markers.thinking_begin) ||
         template_source.contains(markers.thinking_end)) &&
        template_source.contains(markers.answer_end)) {
      return markers;
    }
  }
  return std::nullopt;
}

ThinkingSplitter::ThinkingSplitter(std::optional<ThinkingMarkers> markers)
    : phase_(markers ? Phase::kBeforeThinking : Phase::kAnswer),
      markers_(std::move(markers).value_or(ThinkingMarkers{})) {}

SplitText ThinkingSplitter::AppendText(std::string_view text, bool is_last) {
  pending_text_ += text;
  SplitText output;
  while (AdvancePhase(output, is_last)) {
  }
  return output;
}

std::string ThinkingSplitter::TrimAnswerEnd(std::string_view text, bool is_last) {
  const std::string_view marker = markers_.answer_end;
  if (marker.empty()) return std::string(text);
  pending_answer_ += text;
  std::string_view released = StripEnd(pending_answer_);
  if (released.ends_with(marker)) {
    released = StripEnd(released.substr(0, released.size() - marker.size()));
  } else {
    released =
        is_last ? std::string_view(pending_answer_) : RemovePartialMarker(pending_answer_, marker);
  }
  std::string output(released);
  pending_answer_.erase(0, is_last ? std::string::npos : output.size());
  return output;
}

bool ThinkingSplitter::IsMarkerToken(std::string_view token_text) const {
  if (phase_ == Phase::kBeforeThinking) return markers_.thinking_begin.starts_with(token_text);
  return IsThinking() && markers_.thinking_end == token_text;
}

bool ThinkingSplitter::AdvancePhase(SplitText& output, bool is_last) {
  switch (phase_) {
    case Phase::kBeforeThinking: {
      const std::optional<bool> has_marker = SkipMarker(markers_.thinking_begin, is_last);
      if (!has_marker) return false;
      phase_ = *has_marker ? Phase::kThinkingStart : Phase::kBeforeAnswer;
      return true;
    }
    case Phase::kThinkingStart:
    case Phase::kAnswerStart:
      pending_text_ = std::string(StripStart(pending_text_));
      if (pending_text_.empty()) return false;
      phase_ = phase_ == Phase::kThinkingStart ? Phase::kThinking : Phase::kAnswer;
      return true;
    case Phase::kThinking:
      if (!MoveTextUntil(markers_.thinking_end, pending_text_, output.thinking, is_last))
        return false;
      phase_ = Phase::kBeforeAnswer;
      return true;
    case Phase::kBeforeAnswer:
      if (!SkipMarker(markers_.answer_begin, is_last).has_value()) return false;
      phase_ = Phase::kAnswerStart;
      return true;
    case Phase::kAnswer:
      output.answer = std::exchange(pending_text_, {});
  }
  return false;
}

std::optional<bool> ThinkingSplitter::SkipMarker(std::string_view marker, bool is_last) {
  const std::string_view text = StripStart(pending_text_);
  if (text.starts_with(marker)) {
    pending_text_ = std::string(text.substr(marker.size()));
    return true;
  }
  if (marker.starts_with(text) && !is_last) return std::nullopt;
  return false;
}

}  // namespace seqsplit
