#pragma once

// A section's label is its normalised number, such as "4.2" or "8" for Article VIII, or the kind
// and number of an attachment, such as "exhibit A".

#include <optional>
#include <set>
#include <string>
#include <string_view>

namespace seqsplit {

// Returns the label of the heading that `text` starts with.
std::optional<std::string> ParseHeading(std::string_view text);

// Returns whether a number after `word` continues a citation, as after "Section" or "and".
bool ContinuesCitation(std::string_view word);

std::set<std::string> ListCitedLabels(std::string_view text);

bool IsAttachmentLabel(std::string_view label);

// Returns whether a heading with `next_label` leaves the section of `label` open.
bool ContinuesSection(const std::string& label, const std::string& next_label);

}  // namespace seqsplit
