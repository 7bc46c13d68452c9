#pragma once

#include <gumbo.h>

#include <optional>
#include <string>
#include <string_view>
#include <unordered_map>
#include <vector>

namespace seqsplit {

struct CssSelector;

// An attribute selector, which includes a class and an ID, or a pseudo-class.
struct CssCondition {
  std::string name;       // A pseudo-class starts with ":".
  std::string operation;  // Of an attribute: "", "=", "~=" and so on.
  std::string value;
  int step = 0, offset = 1;            // Of :nth-child(step n + offset) and its variants.
  std::vector<CssSelector> arguments;  // Of :not() and :is().
};

struct CssCompound {
  char combinator = ' ';  // The relation to the previous compound.
  std::string element_name;
  std::vector<CssCondition> conditions;
};

struct CssSelector {
  std::vector<CssCompound> compounds;
  std::string pseudo_element;
  int specificity = 0;
};

// Has no result if `text` is invalid or has an unsupported pseudo-class.
std::optional<CssSelector> ParseCssSelector(std::string_view text);

// The numbers of an element's sibling elements, of any type and of its own.
struct SiblingCounts {
  int preceding = 0, following = 0, preceding_of_type = 0, following_of_type = 0;
};
using SiblingCountCache = std::unordered_map<const GumboNode*, SiblingCounts>;

// Ignores the pseudo-element of `selector`. No element is hovered or focused.
bool MatchesCssSelector(const CssSelector& selector, const GumboNode& element,
                        SiblingCountCache& cache);

}  // namespace seqsplit
