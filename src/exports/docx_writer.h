#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <variant>
#include <vector>

#include "base/error.h"

namespace seqsplit {

enum class Revision : uint8_t { kNone, kInserted, kDeleted, kMovedFrom, kMovedTo };

struct ExportRun {
  std::string text;  // UTF-8. It can have tabs and line breaks.
  bool is_bold = false;
  bool is_italic = false;
  bool is_monospaced = false;
  bool is_highlighted = false;
  Revision revision = Revision::kNone;
  size_t move_index = 0;  // Pairs the kMovedFrom and kMovedTo runs of one move.
};

struct ExportParagraph {
  std::vector<ExportRun> runs;
  bool is_heading = false;
  int indent_level = 0;
  std::string list_marker;  // Literal text in a hanging indent, so Word never renumbers it.
  Revision end_revision = Revision::kNone;  // Of the paragraph mark.
};

// The first row is the header, which each page repeats.
using ExportTable = std::vector<std::vector<ExportParagraph>>;
using ExportBlock = std::variant<ExportParagraph, ExportTable>;

// Fails with kLimitExceeded if a table has more columns than Word allows, and with kBusy if
// the process's RequestMemory cannot hold the document.
Result<std::string> FormatDocx(std::span<const ExportBlock> blocks);

}  // namespace seqsplit
