#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "tokenizer/chat.h"

namespace seqsplit {

// Returns the markers of the model family whose chat template has this source, if it can think.
std::optional<ThinkingMarkers> FindThinkingMarkers(std::string_view template_source);

struct SplitText {
  std::string thinking;
  std::string answer;
};

// Separates a response's thinking from its answer, and drops the markers with the white space
// around them. Thinking counts only at the start of a response. Each result is a pure function of
// the text so far. Not thread-safe.
class ThinkingSplitter {
 public:
  // Without markers, all text is the answer.
  explicit ThinkingSplitter(std::optional<ThinkingMarkers> markers);

  // Holds back what could be part of a marker, unless `is_last`. `text` is valid UTF-8.
  SplitText AppendText(std::string_view text, bool is_last);

  // Returns the answer's text without a final `answer_end` marker. Anywhere else, such as in a JSON
  // string, the marker is text. `text` is the next part of the answer before any tool call.
  std::string TrimAnswerEnd(std::string_view text, bool is_last);

  // Returns whether a control token with this text begins the expected marker. Such a token is
  // passed to AppendText, although control tokens have no text otherwise.
  bool IsMarkerToken(std::string_view token_text) const;

  // Returns false once no further text can be thinking.
  bool IsThinking() const { return phase_ <= Phase::kThinking; }

 private:
  enum class Phase : uint8_t {
    kBeforeThinking,
    kThinkingStart,
    kThinking,
    kBeforeAnswer,
    kAnswerStart,
    kAnswer,
  };

  // Consumes pending text. Returns true if it entered another phase.
  bool AdvancePhase(SplitText& output, bool is_last);

  // Removes white space and `marker` from the start of the pending text, if they are there, and
  // returns whether they were. Returns nothing while later text can change that.
  std::optional<bool> SkipMarker(std::string_view marker, bool is_last);

  Phase phase_;
  ThinkingMarkers markers_;
  std::string pending_text_;
  std::string pending_answer_;
};

}  // namespace seqsplit
