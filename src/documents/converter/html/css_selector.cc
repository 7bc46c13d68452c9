#include "documents/converter/html/css_selector.h"

#include <map>
#include <set>

#include "documents/converter/html/css_syntax.h"
#include "documents/converter/html/html_element.h"

namespace seqsplit {
namespace {

constexpr int kIdSpecificity = 1 << 16;
constexpr int kClassSpecificity = 1 << 8;

const std::set<std::string> kInteractiveClasses = {
    "hover", "focus", "active", "visited", "target", "focus-within", "focus-visible"};

// These can match without a user's action, but are not evaluated.
const std::set<std::string> kUnevaluatedClasses = {
    "any-link", "defined",           "dir",       "enabled",    "invalid",  "lang", "open",
    "optional", "placeholder-shown", "read-only", "read-write", "required", "valid"};

std::string TakeIdentifier(std::string_view& text) {
  size_t size = 0;
  for (; size < text.size(); ++size) {
    const unsigned char code = text[size];
    if (!std::isalnum(code) && code < 0x80 && !std::string_view("-_\\").contains(code)) break;
    if (code == '\\' && size + 1 < text.size()) ++size;
  }
  std::string name = DecodeCssToken(text.substr(0, size));
  text.remove_prefix(size);
  return name;
}

// `text` starts with an opening bracket.
std::string_view TakeBracketContent(std::string_view& text) {
  text.remove_prefix(1);
  const std::string_view content = text.substr(0, FindCssDelimiter(text, ")]"));
  text.remove_prefix(std::min(text.size(), content.size() + 1));
  return TrimWhiteSpace(content);
}

CssCondition ParseAttributeCondition(std::string_view text) {
  CssCondition condition{.name = ConvertToLowerCase(TakeIdentifier(text))};
  const size_t operation_size = text.find('=') + 1;
  condition.operation = TrimWhiteSpace(text.substr(0, operation_size));
  const auto tokens = SplitCss(text.substr(operation_size), kAsciiWhiteSpace);
  if (!tokens.empty()) condition.value = DecodeCssToken(tokens[0]);
  return condition;
}

bool ParsePseudoSelector(std::string_view& text, CssSelector& selector) {
  const bool is_element = text.starts_with("::");
  text.remove_prefix(is_element ? 2 : 1);
  std::string name = ConvertToLowerCase(TakeIdentifier(text));
  const std::string_view argument = text.starts_with('(') ? TakeBracketContent(text) : "";
  if (is_element || name == "before" || name == "after" || name.starts_with("first-l")) {
    selector.pseudo_element = name;
    ++selector.specificity;
    return true;
  }
  CssCondition condition;
  int specificity = kClassSpecificity;
  bool is_omitted = false;
  if (kUnevaluatedClasses.contains(name) ||
      (name.starts_with("nth-") && argument.contains(" of "))) {
    is_omitted = true;
  } else if (name == "not" || name == "is" || name == "where" || name == "has") {
    specificity = 0;
    for (const std::string_view part : SplitCss(argument, ",")) {
      // The first compound of a relative selector is empty, and stands for the anchor element.
      std::optional<CssSelector> parsed =
          ParseCssSelector((name == "has" ? " " : "") + std::string(part));
      if (!parsed) return false;
      is_omitted |= parsed->is_partial;
      if (name != "where") specificity = std::max(specificity, parsed->specificity);
      condition.arguments.push_back(std::move(*parsed));
    }
  } else if (name.starts_with("nth-")) {
    std::string formula = ConvertToLowerCase(argument);
    std::erase(formula, ' ');
    formula = formula == "odd" ? "2n+1" : formula == "even" ? "2n" : formula;
    if (formula.size() > 8 || formula.find_first_not_of("0123456789n+-") != std::string::npos)
      return false;
    if (const size_t index = formula.find('n'); index != std::string::npos) {
      const bool has_digits = index > 0 && std::isdigit(formula[index - 1]);
      condition.step = has_digits ? std::atoi(formula.c_str()) : formula[0] == '-' ? -1 : 1;
      formula.erase(0, index + 1);
    }
    condition.offset = std::atoi(formula.c_str());
  } else if (!name.ends_with("-child") && !name.ends_with("-of-type") &&
             !kInteractiveClasses.contains(name) &&
             !std::set<std::string>{"root", "empty", "link", "checked", "disabled"}.contains(
                 name)) {
    return false;
  }
  condition.name = ":" + name;
  selector.specificity += specificity;
  selector.is_partial |= is_omitted;
  if (!is_omitted) selector.compounds.back().conditions.push_back(std::move(condition));
  return true;
}

std::span<GumboNode*> ListSiblings(const GumboNode& element) {
  return IsElement(element.parent) ? ListChildren(*element.parent) : std::span<GumboNode*>();
}

SiblingCounts CountSiblings(const GumboNode& element,
                            std::unordered_map<const GumboNode*, SiblingCounts>& cache) {
  if (!cache.contains(&element)) {
    int count = 0;
    std::map<GumboTag, int> counts_by_tag;
    for (const GumboNode* sibling : ListSiblings(element)) {
      if (IsElement(sibling))
        cache[sibling] = {.preceding = count++,
                          .preceding_of_type = counts_by_tag[sibling->v.element.tag]++};
    }
    for (const GumboNode* sibling : ListSiblings(element)) {
      if (!IsElement(sibling)) continue;
      SiblingCounts& counts = cache[sibling];
      counts.following = count - counts.preceding - 1;
      counts.following_of_type =
          counts_by_tag[sibling->v.element.tag] - counts.preceding_of_type - 1;
    }
  }
  return cache[&element];
}

bool MatchesCompound(const CssCompound& compound, const GumboNode& element, SelectorCache& cache);
bool HasRelativeMatch(std::span<const CssCompound> compounds, const GumboNode& anchor,
                      SelectorCache& cache);

bool StartsRelativeMatch(std::span<const CssCompound> compounds, const GumboNode& element,
                         SelectorCache& cache) {
  return MatchesCompound(compounds[0], element, cache) &&
         (compounds.size() == 1 || HasRelativeMatch(compounds.subspan(1), element, cache));
}

// Returns the last child of `parent` at which a match of `compounds` starts, or null. After a
// descendant combinator, the match can also start below that child.
const GumboNode* FindLastMatchingChild(std::span<const CssCompound> compounds,
                                       const GumboNode& parent, SelectorCache& cache) {
  // Caching shorter searches too takes memory for each pair of a rule and an element.
  constexpr size_t kMinCachedNodeCount = 32;
  const auto children = ListChildren(parent);
  const std::pair key(&parent, compounds.data());
  if (const auto entry = cache.last_matching_children.find(key);
      entry != cache.last_matching_children.end())
    return entry->second;
  const size_t initial_node_count = cache.visited_node_count;
  cache.visited_node_count += children.size();
  const auto match = std::find_if(children.rbegin(), children.rend(), [&](const GumboNode* child) {
    return IsElement(child) &&
           (StartsRelativeMatch(compounds, *child, cache) ||
            (compounds[0].combinator == ' ' && FindLastMatchingChild(compounds, *child, cache)));
  });
  const GumboNode* child = match == children.rend() ? nullptr : *match;
  if (cache.visited_node_count - initial_node_count >= kMinCachedNodeCount)
    cache.last_matching_children[key] = child;
  return child;
}

// Matches from left to right. The combinator of `compounds[0]` relates it to `anchor`.
bool HasRelativeMatch(std::span<const CssCompound> compounds, const GumboNode& anchor,
                      SelectorCache& cache) {
  const char combinator = compounds[0].combinator;
  if (combinator == ' ' || combinator == '>')
    return FindLastMatchingChild(compounds, anchor, cache) != nullptr;
  if (!IsElement(anchor.parent)) return false;
  if (combinator == '~') {
    const GumboNode* sibling = FindLastMatchingChild(compounds, *anchor.parent, cache);
    return sibling && sibling->index_within_parent > anchor.index_within_parent;
  }
  const auto siblings = ListSiblings(anchor).subspan(anchor.index_within_parent + 1);
  const auto next = std::ranges::find_if(siblings, IsElement);
  return next != siblings.end() && StartsRelativeMatch(compounds, **next, cache);
}

bool MatchesPseudoClass(const CssCondition& condition, const GumboNode& element,
                        SelectorCache& cache) {
  const std::string name = condition.name.substr(1);
  if (kInteractiveClasses.contains(name)) return false;
  if (name == "root") return !IsElement(element.parent);
  if (name == "empty") return ListChildren(element).empty();
  if (name == "link") return HasAttribute(element, "href");
  if (name == "checked" || name == "disabled") return HasAttribute(element, name.c_str());
  if (name == "not" || name == "is" || name == "where") {
    return (name == "not") != std::ranges::any_of(condition.arguments, [&](const auto& argument) {
             return MatchesCssSelector(argument, element, cache);
           });
  }
  if (name == "has") {
    return std::ranges::any_of(condition.arguments, [&](const CssSelector& argument) {
      return HasRelativeMatch(std::span(argument.compounds).subspan(1), element, cache);
    });
  }
  const bool is_same_type = name.ends_with("-of-type");
  const SiblingCounts counts = CountSiblings(element, cache.sibling_counts);
  const int preceding_count = is_same_type ? counts.preceding_of_type : counts.preceding;
  const int following_count = is_same_type ? counts.following_of_type : counts.following;
  if (name.starts_with("only-") && following_count > 0) return false;
  const int distance =
      1 - condition.offset + (name.contains("last-") ? following_count : preceding_count);
  return condition.step == 0 ? distance == 0
                             : distance % condition.step == 0 && distance / condition.step >= 0;
}

bool MatchesCondition(const CssCondition& condition, const GumboNode& element,
                      SelectorCache& cache) {
  if (condition.name.starts_with(':')) return MatchesPseudoClass(condition, element, cache);
  if (!HasAttribute(element, condition.name.c_str())) return false;
  std::string actual = GetAttribute(element, condition.name.c_str()), expected = condition.value;
  if ((condition.name == "class" || condition.name == "id") &&
      ConvertToLowerCase(actual).contains(ConvertToLowerCase(expected)) &&
      IsInQuirksMode(element)) {
    actual = ConvertToLowerCase(actual);
    expected = ConvertToLowerCase(expected);
  }
  switch (condition.operation[0]) {
    case '=':
      return actual == expected;
    case '~':
      return std::ranges::count(SplitCss(actual, kAsciiWhiteSpace), expected) > 0;
    case '^':
      return !expected.empty() && actual.starts_with(expected);
    case '$':
      return !expected.empty() && actual.ends_with(expected);
    case '*':
      return !expected.empty() && actual.contains(expected);
    case '|':
      return (actual + "-").starts_with(expected + "-");
    default:
      return true;
  }
}

bool MatchesCompound(const CssCompound& compound, const GumboNode& element, SelectorCache& cache) {
  return (compound.element_name.empty() || compound.element_name == GetElementName(element)) &&
         std::ranges::all_of(compound.conditions, [&](const CssCondition& condition) {
           return MatchesCondition(condition, element, cache);
         });
}

// How many candidates a mismatch excludes. Without the last two, a search takes exponential time.
enum class MatchResult : uint8_t { kMatch, kMismatch, kNoSiblingMatches, kNoAncestorMatches };

MatchResult MatchCompounds(std::span<const CssCompound> compounds, const GumboNode& element,
                           SelectorCache& cache) {
  using enum MatchResult;
  if (!MatchesCompound(compounds.back(), element, cache)) return kMismatch;
  const char combinator = compounds.back().combinator;
  compounds = compounds.first(compounds.size() - 1);
  if (compounds.empty()) return kMatch;
  if (combinator == ' ' || combinator == '>') {
    for (const GumboNode* ancestor = element.parent; IsElement(ancestor);
         ancestor = ancestor->parent) {
      const MatchResult result = MatchCompounds(compounds, *ancestor, cache);
      if (result == kMatch || result == kNoAncestorMatches) return result;
      if (combinator == '>') return kNoSiblingMatches;
    }
    return kNoAncestorMatches;
  }
  const auto siblings = ListSiblings(element);
  for (size_t index = element.index_within_parent - 1; index < siblings.size(); --index) {
    if (!IsElement(siblings[index])) continue;
    const MatchResult result = MatchCompounds(compounds, *siblings[index], cache);
    if (result != kMismatch || combinator == '+') return result;
  }
  return kNoSiblingMatches;
}

}  // namespace

std::optional<CssSelector> ParseCssSelector(std::string_view text) {
  if (text.size() > kMaxSelectorBytes) return std::nullopt;
  CssSelector selector{.compounds = {{}}};
  while (!text.empty()) {
    CssCompound& compound = selector.compounds.back();
    const char code = text[0];
    if (const std::string_view separator = text.substr(0, text.find_first_not_of(" \t\r\n\f>+~"));
        !separator.empty()) {
      text.remove_prefix(separator.size());
      const std::string_view combinator = TrimWhiteSpace(separator);
      selector.compounds.push_back({.combinator = combinator.empty() ? ' ' : combinator[0]});
    } else if (code == '*') {
      text.remove_prefix(1);
    } else if (code == '.' || code == '#') {
      text.remove_prefix(1);
      compound.conditions.push_back({code == '.' ? "class" : "id", "~=", TakeIdentifier(text)});
      selector.specificity += code == '.' ? kClassSpecificity : kIdSpecificity;
    } else if (code == '[') {
      compound.conditions.push_back(ParseAttributeCondition(TakeBracketContent(text)));
      selector.specificity += kClassSpecificity;
    } else if (code == ':') {
      if (!ParsePseudoSelector(text, selector)) return std::nullopt;
    } else {
      compound.element_name = ConvertToLowerCase(TakeIdentifier(text));
      if (compound.element_name.empty()) return std::nullopt;
      ++selector.specificity;
    }
  }
  return selector;
}

bool MatchesCssSelector(const CssSelector& selector, const GumboNode& element,
                        SelectorCache& cache) {
  return MatchCompounds(selector.compounds, element, cache) == MatchResult::kMatch;
}

}  // namespace seqsplit
