#pragma once

#include <optional>
#include <span>
#include <string_view>
#include <vector>

#include "citations/citation_check.h"

namespace seqsplit {

// Returns views such as "page 3", "pp. 3-4", "third page", and each item of "pages 2 and 7". With
// `is_bare`, `text` is a cell of a table's page column, whose numbers need no "page".
std::vector<std::string_view> ListPageReferences(std::string_view text, bool is_bare = false);

// Sets the locations and the match of each page among `citations`, which are in the order of
// the answer. A page's subjects are the quotations of its sentence, or else its amounts, or else
// its sections. If the answer's first page has none, they are the answer's other citations if it
// has no further page, or else `best_passage`. The page matches a subject that is on it.
void CheckPageReferences(std::span<Citation> citations,
                         const std::optional<TextLocation>& best_passage);

}  // namespace seqsplit
