#pragma once

// The notation that all readers share for changes, raised text and tables. A reader wraps ranges
// with MarkText, in fragments of any size, and calls RenderMarks once on the whole text.

#include <cstdint>
#include <span>
#include <string>
#include <string_view>

namespace seqsplit {

// Until FinishNotation, these stand for the brackets of a change or a comment.
inline constexpr char kNotationBegin = '\x0E', kNotationEnd = '\x0F';

// kTracked accompanies a kDeleted that an editor recorded. The unmarked text around such a deletion
// was also in the old version, which is unknown for a strike-through.
enum class Mark : uint8_t { kDeleted, kInserted, kSuperscript, kSubscript, kTracked };

// Returns `text` between two control characters that encode `mark`. Marks can nest.
std::string MarkText(Mark mark, std::string_view text);

bool HasMark(Mark mark, std::string_view text);

// Returns whether `code` is the control character with which MarkText ends a mark.
bool IsMarkEnd(char code);

// The marks that are open at the end of the scanned text.
class OpenMarks {
 public:
  void ScanText(std::string_view text);

  // Returns `text` between the ends of the open marks and their new beginnings.
  std::string ExcludeText(std::string_view text) const;

 private:
  std::string begin_codes_;
};

// Returns `text` from a file without the control characters that MarkText and RenderMarks use.
std::string RemoveMarks(std::string text);

// Writes marks as "[deleted: a]", "[inserted: b]", "10^6", "CO_2" and "2 1/2". Each sentence of a
// change is marked separately, so that a deleted sentence is recognizable outside its context.
std::string RenderMarks(std::string_view text);

bool HasRenderedDeletion(std::string_view text);

// RenderMarks and FormatComment write control characters for their brackets. This replaces those,
// and escapes the file's own text that looks like their notation. Call it once, on the outermost
// file's text.
std::string FinishNotation(std::string_view text);

// Returns `text` on one line, with single spaces.
std::string JoinLines(std::string_view text);

// Returns "| a | b |\n".
std::string FormatTableRow(std::span<const std::string> cells);

// Returns "[label: text]" on one line.
std::string FormatAnnotation(std::string_view label, std::string_view text);

std::string FormatComment(std::string_view author, std::string_view text);

// Returns `text`, in parentheses unless it is one number or name.
std::string FormatOperand(const std::string& text);

}  // namespace seqsplit
