#pragma once

#include <gumbo.h>

#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <unordered_map>
#include <vector>

namespace seqsplit {

inline constexpr size_t kMaxSelectorBytes = 2000;

struct CssSelector;

// An attribute selector, which includes a class and an ID, or a pseudo-class.
struct CssCondition {
  std::string name;       // A pseudo-class starts with ":".
  std::string operation;  // Of an attribute: "", "=", "~=" and so on.
  std::string value;
  int step = 0, offset = 1;            // Of :nth-child(step n + offset) and its variants.
  std::vector<CssSelector> arguments;  // Of :not(), :is() and :has().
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
  bool is_partial = false;  // It omits a pseudo-class, and so can match further elements.
};

// Has no result if `text` is invalid or has an unsupported pseudo-class.
std::optional<CssSelector> ParseCssSelector(std::string_view text);

// The numbers of an element's sibling elements, of any type and of its own.
struct SiblingCounts {
  int preceding = 0, following = 0, preceding_of_type = 0, following_of_type = 0;
};

struct SelectorCache {
  std::unordered_map<const GumboNode*, SiblingCounts> sibling_counts;
  // The results of FindLastMatchingChild, by a parent and a compound in :has().
  std::map<std::pair<const GumboNode*, const CssCompound*>, const GumboNode*>
      last_matching_children;
  size_t visited_node_count = 0;  // By FindLastMatchingChild.
};

// Ignores the pseudo-element of `selector`. No element is hovered or focused.
bool MatchesCssSelector(const CssSelector& selector, const GumboNode& element,
                        SelectorCache& cache);

}  // namespace seqsplit
