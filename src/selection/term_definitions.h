#pragma once

#include <string_view>
#include <vector>

namespace seqsplit {

struct TermDefinition {
  std::string_view term;
  bool is_inline = false;  // The term is only quoted, as in `(the "Buyer")`, without "means".
};

// `sentence` is a Sentence's `text`.
std::vector<TermDefinition> ListTermDefinitions(std::string_view sentence);

}  // namespace seqsplit
