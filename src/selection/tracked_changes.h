#pragma once

// Reads the converter's notation "[deleted: a] [inserted: b]".

#include <map>
#include <string>
#include <string_view>
#include <vector>

namespace seqsplit {

// Each returns its kind of notation with the brackets, in order, as views of `text`.
std::vector<std::string_view> ListDeletions(std::string_view text);
std::vector<std::string_view> ListInsertions(std::string_view text);
std::vector<std::string_view> ListComments(std::string_view text);

// Returns the deletions and the comments outside them, in order. A passage that starts inside one
// lacks its label, and so reads as current text.
std::vector<std::string_view> ListDeletionsAndComments(std::string_view text);

bool HasChangesOrComments(std::string_view text);

// Returns `text` with spaces in place of its deletions and of the brackets and labels of its
// insertions. All other bytes keep their offsets.
std::string AcceptChanges(std::string_view text);

// Like AcceptChanges, but keeps the deleted text instead of the inserted text.
std::string RejectChanges(std::string_view text);

struct CompactText {
  std::string text;
  std::map<size_t, size_t> source_offsets = {{0, 0}};  // By the offset of each range of `text`.

  size_t GetSourceOffset(size_t offset) const;
  // Returns the range of `source` that has `part`, a view of `text` that is not empty.
  std::string_view GetSourceView(std::string_view part, std::string_view source) const;
};

// `padded_text` is `original_text` with spaces in place of some bytes. Reduces each such run to one
// space, or to none if it is only notation or adjoins a digit group separator, so that a partly
// changed amount or word is contiguous.
CompactText RemovePadding(std::string_view padded_text, std::string_view original_text);

// Replaces each "[comment by NAME: …]" in `text` with spaces. Returns the comments at their
// offsets, with spaces between them.
std::string ExtractComments(std::string& text);

}  // namespace seqsplit
