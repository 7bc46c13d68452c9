#include "documents/converter/docx/docx_footnotes.h"

#include <algorithm>

#include "documents/converter/markup.h"
#include "documents/document.h"

namespace seqsplit {
namespace {

// Returns the last boundary of the page that ends at `page_end`, preferring one between blocks to
// one between lines or table rows, and that to one between sentences. Without any, returns
// `page_end`.
size_t FindLastBoundary(std::string_view body_text, size_t page_end,
                        const std::set<size_t>& block_offsets) {
  const size_t page_begin = body_text.substr(0, page_end).rfind(kPageBreak) + 1;
  const std::string_view page = body_text.substr(page_begin, page_end - page_begin);
  // A section's page break is the last character of its block.
  if (page.ends_with('\n') && block_offsets.contains(page_end + 1)) return page_end;
  const size_t block_offset = *std::prev(block_offsets.upper_bound(page_end));
  if (block_offset > page_begin) return block_offset;
  for (const std::string_view separator : {"\n", ". "}) {
    if (const size_t offset = page.rfind(separator); offset != std::string_view::npos)
      return page_begin + offset + separator.size();
  }
  return page_end;
}

}  // namespace

std::string InsertFootnotes(std::string_view body_text, std::span<const Footnote> footnotes,
                            const BodyBoundaries& boundaries) {
  std::string text;
  OpenMarks open_marks;
  size_t copied_size = 0, reference_end = 0;
  for (const Footnote& footnote : footnotes) {
    reference_end = std::max(reference_end, footnote.block_offset);
    if (const size_t offset = body_text.find(footnote.reference_text, reference_end);
        offset != std::string_view::npos) {
      reference_end = offset + footnote.reference_text.size();
    }
    const auto restart = boundaries.restart_offsets.upper_bound(footnote.block_offset);
    size_t offset = restart == boundaries.restart_offsets.end() ? body_text.size() : *restart;
    if (const size_t page_end = body_text.find(kPageBreak, reference_end); page_end < offset)
      offset = FindLastBoundary(body_text, page_end, boundaries.block_offsets);
    offset = std::max(offset, copied_size);
    const std::string_view preceding_text = body_text.substr(copied_size, offset - copied_size);
    text += preceding_text;
    open_marks.ScanText(preceding_text);
    if (!preceding_text.empty() && !preceding_text.ends_with('\n')) text += '\n';
    text += open_marks.ExcludeText(footnote.line);
    copied_size = offset;
  }
  return text += body_text.substr(copied_size);
}

}  // namespace seqsplit
