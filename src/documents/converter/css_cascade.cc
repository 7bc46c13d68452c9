#include "documents/converter/css_cascade.h"

#include "documents/converter/css_syntax.h"
#include "documents/converter/html_element.h"

namespace seqsplit {
namespace {

constexpr double kViewportPixels = 1280;

// Appends the longhands of `declaration` that affect the text.
void AppendLonghands(std::vector<CssDeclaration>& declarations, const CssDeclaration& declaration) {
  const std::string& name = declaration.name;
  const auto append = [&](std::string longhand, std::string_view value) {
    declarations.push_back({std::move(longhand), std::string(value), declaration.is_important});
  };
  const auto tokens = SplitCss(declaration.value, kAsciiWhiteSpace);
  if (name == "margin" || name == "padding") {
    append(name + "-top", tokens[0]);
    append(name + "-bottom", tokens[tokens.size() > 2 ? 2 : 0]);
    append(name + "-right", tokens[tokens.size() > 1 ? 1 : 0]);
    append(name + "-left", tokens[tokens.size() > 3 ? 3 : tokens.size() > 1 ? 1 : 0]);
  } else if (name.starts_with("margin-inline") || name.starts_with("padding-inline")) {
    const std::string box = name.substr(0, name.find('-'));
    if (!name.ends_with("-end")) append(box + "-left", tokens.front());
    if (!name.ends_with("-start")) append(box + "-right", tokens.back());
  } else if (name == "list-style") {
    std::string_view type = "disc";
    for (const std::string_view token : tokens) {
      if (token == "inside" || token == "outside" || token.starts_with("url(")) continue;
      if (token != "none" || type == "disc") type = token;
    }
    append("list-style-type", type);
  } else if (name == "font") {
    for (size_t index = 0; index + 1 < tokens.size(); ++index) {
      const std::string_view size = tokens[index].substr(0, tokens[index].find('/'));
      // A number without a unit is a weight.
      const bool is_length =
          ParseCssLength(size, 0, 0) && (size == "0" || !std::isdigit(size.back()));
      const bool is_keyword = size == "medium" || size.ends_with("small") ||
                              size.ends_with("large") || size == "smaller" || size == "larger";
      if (!is_length && !is_keyword && !size.contains('(')) continue;
      append("font-size", size);
      append("font-family", {tokens[index + 1].begin(), tokens.back().end()});
      break;
    }
  } else if (name == "background") {
    const bool is_color =
        tokens.size() == 1 && !tokens[0].contains("url(") && !tokens[0].contains("gradient(");
    append("background-color", is_color ? tokens[0] : "transparent");
    append("background-image", is_color ? "none" : std::string_view(declaration.value));
  } else {
    append(name == "text-decoration" ? "text-decoration-line" : name, declaration.value);
  }
}

std::vector<CssDeclaration> ParseDeclarations(std::string_view block) {
  std::vector<CssDeclaration> declarations;
  for (const std::string_view text : SplitCss(block, ";")) {
    if (!text.contains(':')) continue;
    std::string_view value = text.substr(text.find(':') + 1);
    const size_t priority_index = FindCssDelimiter(value, "!");
    const bool is_important = priority_index < value.size();
    value = TrimWhiteSpace(value.substr(0, priority_index));
    if (value.empty()) continue;
    // The name of a custom property is case-sensitive.
    const std::string_view name = TrimWhiteSpace(text.substr(0, text.find(':')));
    AppendLonghands(
        declarations,
        {name.starts_with("--") ? std::string(name) : ConvertToLowerCase(name),
         value.contains("var(") ? std::string(value) : NormalizeCssValue(value), is_important});
  }
  return declarations;
}

bool AffectsText(std::string_view block) {
  const std::string css = ConvertToLowerCase(block);
  return std::ranges::any_of(
      std::array{"display", "visibility", "line-through", "list-style", "counter", "content:"},
      [&](const char* keyword) { return css.contains(keyword); });
}

bool AffectsColor(std::string_view block) {
  const std::string css = ConvertToLowerCase(block);
  return css.contains("color") || css.contains("background");
}

bool MatchesMediaTerm(std::string_view term) {
  if (!term.starts_with('('))
    return term == "screen" || term == "all" || term == "only" || term == "and";
  const auto parts = SplitCss(GetCssArguments(term), ":<>=");
  // A range can start with its limit: "600px <= width" or "600px <= width < 900px".
  if (parts.size() >= 2 && parts[1] == "width") {
    const auto is_below_viewport = [](std::string_view limit) {
      return ParseCssLength(limit, kDefaultFontPixels, 0).value_or(0) <= kViewportPixels;
    };
    return is_below_viewport(parts[0]) == term.contains('<') &&
           (parts.size() == 2 || is_below_viewport(parts[2]) != term.contains('<'));
  }
  if (parts.size() != 2) return false;
  if (!parts[0].ends_with("width")) {
    if (parts[0].contains("min-") &&
        (parts[0].ends_with("resolution") || parts[0].ends_with("ratio")))
      return parts[1] == "0" || parts[1] == "1" || parts[1] == "1dppx" || parts[1] == "96dpi";
    return parts[1] == "light" || parts[1] == "landscape" || parts[1] == "hover" ||
           parts[1] == "fine" || parts[0].contains("min-");
  }
  const double width =
      ParseCssLength(parts[1].starts_with("calc(") ? GetCssArguments(parts[1]) : parts[1],
                     kDefaultFontPixels, 0)
          .value_or(0);
  return parts[0].starts_with("min-") || term.contains('>') ? kViewportPixels >= width
                                                            : kViewportPixels <= width;
}

bool MatchesMedia(std::string_view media) {
  const std::string lower_case = ConvertToLowerCase(media);
  const auto queries = SplitCss(lower_case, ",");
  return queries.empty() || std::ranges::any_of(queries, [](std::string_view query) {
           const bool is_negated = query.starts_with("not ");
           return is_negated !=
                  std::ranges::all_of(SplitCss(query.substr(is_negated ? 4 : 0), kAsciiWhiteSpace),
                                      MatchesMediaTerm);
         });
}

}  // namespace

void CssCascade::AddStyleElements(const GumboNode& element) {
  const GumboTag tag = element.v.element.tag;
  if (tag == GUMBO_TAG_LINK || tag == GUMBO_TAG_STYLE) {
    const std::string type = ConvertToLowerCase(GetAttribute(element, "type"));
    if (!MatchesMedia(GetAttribute(element, "media")) || !(type.empty() || type.contains("css")))
      return;
    has_external_sheet_ |= ConvertToLowerCase(GetAttribute(element, "rel")).contains("stylesheet");
  }
  for (const GumboNode* child : ListChildren(element)) {
    if (IsElement(child)) {
      AddStyleElements(*child);
    } else if (tag == GUMBO_TAG_STYLE && child->type == GUMBO_NODE_TEXT) {
      const std::string css = RemoveCssComments(child->v.text.text);
      // What a page hides from a browser without scripts, a desktop browser displays.
      if (GetElementName(*element.parent) == "noscript" && css.contains("none")) {
        RecordUnsupportedRule(css);
      } else {
        AddRules(css);
      }
    }
  }
}

void CssCascade::RecordUnsupportedRule(std::string_view block) {
  has_unsupported_rule_ |= AffectsText(block);
  has_unsupported_color_rule_ |= AffectsColor(block);
}

void CssCascade::AddRules(std::string_view css) {
  while (!(css = TrimWhiteSpace(css)).empty()) {
    const std::string_view prelude =
        css.substr(0, FindCssDelimiter(css, css[0] == '@' ? "{;" : "{"));
    const bool has_block = css.substr(prelude.size()).starts_with('{');
    css.remove_prefix(std::min(css.size(), prelude.size() + 1));
    const std::string_view block = css.substr(0, has_block ? FindCssDelimiter(css, "}") : 0);
    if (has_block) css.remove_prefix(std::min(css.size(), block.size() + 1));
    const std::string keyword =
        ConvertToLowerCase(prelude.substr(0, prelude.find_first_of(" \t\r\n(\"'")));
    if (!keyword.starts_with('@')) {
      AddStyleRule(prelude, block);
    } else if (keyword == "@import") {
      has_external_sheet_ = true;
    } else if (keyword.ends_with("keyframes")) {
      has_color_keyframe_ |= AffectsColor(block);
    } else if (keyword == "@media") {
      if (MatchesMedia(prelude.substr(keyword.size()))) AddRules(block);
    } else if (keyword == "@supports" && prelude.contains("display") && !prelude.contains("not") &&
               !prelude.contains("-ms-")) {
      AddRules(block);  // A desktop browser supports the standard values of display.
    } else if (keyword == "@supports" || keyword == "@layer" || keyword == "@container" ||
               keyword == "@scope") {
      RecordUnsupportedRule(block);
    }
  }
}

void CssCascade::AddStyleRule(std::string_view selectors, std::string_view block) {
  const bool has_nested_rule = FindCssDelimiter(block, "{") < block.size();
  if (has_nested_rule) RecordUnsupportedRule(block);
  blocks_.push_back(ParseDeclarations(block));
  for (const std::string_view text : SplitCss(selectors, ",")) {
    std::optional<CssSelector> selector = ParseCssSelector(text);
    if (!selector) {
      RecordUnsupportedRule(block);
      continue;
    }
    has_unsupported_color_rule_ |=
        selector->pseudo_element.starts_with("first-") && block.contains("color");
    has_pseudo_element_rule_ |= !selector->pseudo_element.empty();
    std::string key = selector->compounds.back().element_name;
    for (const CssCondition& condition : selector->compounds.back().conditions) {
      if (condition.operation == "~=" && (condition.name == "class" || condition.name == "id")) {
        key = ConvertToLowerCase(condition.value);
      }
    }
    rules_.emplace(key, Rule{std::move(*selector), blocks_.size() - 1});
  }
}

CssProperties CssCascade::ResolveProperties(const GumboNode& element,
                                            std::string_view pseudo_element,
                                            CssProperties defaults) const {
  const std::string names =
      ConvertToLowerCase(GetElementName(element) + " " + GetAttribute(element, "class") + " " +
                         GetAttribute(element, "id"));
  std::vector<std::string_view> keys = SplitCss(names, kAsciiWhiteSpace);
  keys.emplace_back();
  std::vector<std::pair<int, size_t>> matches;  // Specificities and block indexes.
  for (const std::string_view key : keys) {
    for (auto [entry, end] = rules_.equal_range(std::string(key)); entry != end; ++entry) {
      const auto& [selector, block_index] = entry->second;
      if (selector.pseudo_element == pseudo_element &&
          MatchesCssSelector(selector, element, sibling_counts_)) {
        matches.emplace_back(selector.specificity, block_index);
      }
    }
  }
  std::ranges::sort(matches);
  const auto inline_block = ParseDeclarations(
      pseudo_element.empty() ? RemoveCssComments(GetAttribute(element, "style")) : "");
  for (const bool is_important : {false, true}) {
    const auto apply_block = [&](const std::vector<CssDeclaration>& block) {
      for (const CssDeclaration& declaration : block) {
        if (declaration.is_important == is_important)
          defaults[declaration.name] = declaration.value;
      }
    };
    for (const auto& [specificity, block_index] : matches) apply_block(blocks_[block_index]);
    apply_block(inline_block);
  }
  return defaults;
}

}  // namespace seqsplit
