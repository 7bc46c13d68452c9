#pragma once

// Finds the user's own words at the ends of plain text that also holds a document.

#include <cstdint>
#include <functional>
#include <span>
#include <string_view>
#include <vector>

namespace seqsplit {

enum class LineRole : uint8_t {
  kDocument,       // With confidence. Only such text may be dropped.
  kUncertain,      // It can be the user's facts or instructions.
  kUserStatement,  // With confidence.
  kRequest,
};

// Returns one role for each line. Must be thread-safe.
using LineClassifier = std::function<std::vector<LineRole>(std::span<const std::string_view>)>;

// Returns the lines of `text`, split further at the ends of sentences. None is blank.
std::vector<std::string_view> SplitIntoProbeLines(std::string_view text);

inline constexpr size_t kMaxScanByteCount = 8000;

enum class TextEnd : uint8_t { kFront, kBack };

// Sizes count from the scanned end.
struct TextEndScan {
  // The requests that no line of the document separates from the end, with their paragraphs.
  size_t request_byte_count = 0;
  std::vector<std::string_view> inner_requests;  // Request lines beyond that, outermost first.
  size_t uncertain_byte_count = 0;               // Up to the innermost line that can be the user's.
  bool is_complete = true;  // False if it reached its limit before it reached the document.
};

// Classifies lines from `text_end` inwards, until enough consecutive ones are the document's.
// Those can be a pasted clause, so further lines that can introduce one are classified too.
// Without `classify_lines`, a fixed size is uncertain, and its lines that end in '?' are requests.
TextEndScan ScanTextEnd(std::string_view text, TextEnd text_end,
                        const LineClassifier& classify_lines);

// Returns the outermost paragraph, or the outermost line if that paragraph is long.
std::string_view GetOutermostBlock(std::string_view text, TextEnd text_end);

}  // namespace seqsplit
