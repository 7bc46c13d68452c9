#include "documents/converter/html/css_cascade.h"

#include <boost/algorithm/string/replace.hpp>
#include <tuple>

#include "documents/converter/html/css_syntax.h"
#include "documents/converter/html/html_element.h"

namespace seqsplit {
namespace {

// These bound the time and memory for a style sheet, which grow with their squares.
constexpr size_t kMaxLayerDepth = 32;
constexpr int kMaxParentReferenceCount = 64;
// Sheets can import one another repeatedly.
constexpr size_t kMaxImportDepth = 16, kMaxLinkedBytes = 8 << 20;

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
    // The name of a custom property is case-sensitive.
    const std::string_view name = TrimWhiteSpace(text.substr(0, text.find(':')));
    // Chromium saves a partly overridden `background: var(--name)` as empty longhands.
    if (value.empty() && name == "background-image") value = "url(unknown)";
    if (value.empty()) continue;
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

bool AffectsStacking(std::string_view block) {
  const std::string css = ConvertToLowerCase(block);
  return std::ranges::any_of(
      std::array{"position", "z-index", "transform", "opacity", "filter", "isolation"},
      [&](const char* keyword) { return css.contains(keyword); });
}

// Returns whether `declaration` overrides a value of `properties` that hides the element.
bool RevealsElement(const CssDeclaration& declaration, const CssProperties& properties) {
  const auto entry = properties.find(declaration.name);
  const std::string_view value = entry == properties.end() ? std::string_view() : entry->second;
  return (declaration.name == "display" && value == "none") ||
         (declaration.name == "opacity" && value == "0") ||
         (declaration.name == "visibility" && declaration.value == "visible");
}

// Returns the selector list `nested` with its references to the enclosing list `parent` resolved.
std::string ResolveNestedSelectors(std::string_view nested, const std::string& parent) {
  const std::string group = ":is(" + parent + ")";
  const bool is_single = SplitCss(parent, ",").size() == 1;
  std::string result;
  for (const std::string_view part : SplitCss(nested, ",")) {
    const bool is_relative = !part.contains('&') || std::string_view(">+~").contains(part[0]);
    std::string selector = (is_relative ? "& " : "") + std::string(part);
    // Without :is(), the selector keeps the class by which it is indexed.
    if (is_single && selector[0] == '&') selector.replace(0, 1, parent);
    result += (result.empty() ? "" : ",") + boost::replace_all_copy(selector, "&", group);
  }
  return result;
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
    const std::string relation = ConvertToLowerCase(GetAttribute(element, "rel"));
    if (relation.contains("stylesheet")) {
      const std::string title = GetAttribute(element, "title"), url = GetAttribute(element, "href");
      const bool is_enabled = !relation.contains("alternate") && !HasAttribute(element, "disabled");
      if (is_enabled && preferred_title_.empty()) preferred_title_ = title;
      if (is_enabled && (title.empty() || title == preferred_title_)) {
        AddLinkedSheet(url, {});
      } else {  // A script or the user can enable it.
        has_external_sheet_ |= !archive_.contains(ResolveUrl(base_url_, url));
      }
    }
  } else if (tag == GUMBO_TAG_BASE && HasAttribute(element, "href") &&
             !std::exchange(has_base_element_, true)) {
    base_url_ = ResolveUrl(base_url_, GetAttribute(element, "href"));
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
        AddRules(css, {});
      }
    }
  }
}

void CssCascade::AddLinkedSheet(std::string_view reference, const RuleContext& context) {
  const auto entry = archive_.find(ResolveUrl(base_url_, reference));
  if (entry == archive_.end()) {
    has_external_sheet_ = true;
    return;
  }
  const ArchivedStyleSheet& sheet = entry->second;
  if (std::ranges::count(open_sheets_, &sheet) > 0) return;
  linked_byte_count_ += sheet.css.size();
  if (open_sheets_.size() == kMaxImportDepth || linked_byte_count_ > kMaxLinkedBytes) {
    has_unsupported_rule_ = has_unsupported_color_rule_ = has_unsupported_stacking_rule_ = true;
    return;
  }
  open_sheets_.push_back(&sheet);
  std::string parent_url = std::exchange(base_url_, sheet.base_url);
  AddRules(RemoveCssComments(sheet.css), context);
  base_url_ = std::move(parent_url);
  open_sheets_.pop_back();
}

// `argument` is a URL, and then optionally a layer, a supports() condition and media queries.
void CssCascade::AddImportedSheet(std::string_view argument, RuleContext context) {
  const auto take_token = [&] {
    const std::string_view token = argument.substr(0, FindCssDelimiter(argument, kAsciiWhiteSpace));
    argument = TrimWhiteSpace(argument.substr(token.size()));
    return token;
  };
  std::string_view url = take_token();
  if (!IsCssString(url)) url = url.contains('(') ? GetCssArguments(url) : "";
  if (argument.starts_with("layer")) {
    const std::string_view layer = take_token();
    context.layer =
        DeclareLayer(std::move(context.layer), layer.contains('(') ? GetCssArguments(layer) : "");
  }
  if (argument.starts_with("supports(")) {
    take_token();
    context.is_uncertain = true;
  }
  if (MatchesMedia(argument)) AddLinkedSheet(DecodeCssToken(url), context);
}

void CssCascade::RecordUnsupportedRule(std::string_view block, bool has_known_subject) {
  has_unsupported_rule_ |= AffectsText(block);
  has_unsupported_stacking_rule_ |= AffectsStacking(block);
  has_unsupported_color_rule_ |=
      AffectsColor(block) && (!has_known_subject || AffectsStacking(block));
}

CssCascade::LayerOrder CssCascade::DeclareLayer(LayerOrder parent, std::string_view name) {
  // No identifier starts with "#".
  const std::string path =
      name.empty() ? "#" + std::to_string(layer_indexes_.size()) : std::string(name);
  for (const std::string_view part : SplitCss(path, ".")) {
    if (parent.size() > kMaxLayerDepth) break;
    const size_t index =
        layer_indexes_.try_emplace({parent, std::string(part)}, layer_indexes_.size())
            .first->second;
    parent.insert(parent.end() - 1, index);
  }
  return parent;
}

void CssCascade::AddRules(std::string_view css, const RuleContext& context) {
  const bool is_nested = !context.selectors.empty();
  std::string declarations;
  const auto flush_declarations = [&] {
    if (!declarations.empty()) AddDeclarations(std::exchange(declarations, {}), context);
  };
  while (!(css = TrimWhiteSpace(css)).empty()) {
    const char* delimiters = is_nested && css.starts_with("--") ? ";"
                             : is_nested || css[0] == '@'       ? "{;"
                                                                : "{";
    const std::string_view prelude = css.substr(0, FindCssDelimiter(css, delimiters));
    std::optional<std::string_view> block;
    const bool has_block = css.substr(prelude.size()).starts_with('{');
    css.remove_prefix(std::min(css.size(), prelude.size() + 1));
    if (has_block) {
      block = css.substr(0, FindCssDelimiter(css, "}"));
      css.remove_prefix(std::min(css.size(), block->size() + 1));
    }
    if (is_nested && !has_block) {
      (declarations += prelude) += ';';
    } else {
      flush_declarations();
      AddRule(TrimWhiteSpace(prelude), block, context);
    }
  }
  flush_declarations();
}

void CssCascade::AddRule(std::string_view prelude, std::optional<std::string_view> block,
                         RuleContext context) {
  const std::string keyword =
      ConvertToLowerCase(prelude.substr(0, prelude.find_first_of(" \t\r\n(\"'")));
  const std::string_view argument = TrimWhiteSpace(prelude.substr(keyword.size()));
  if (!block) {
    if (keyword == "@import" && context.selectors.empty()) AddImportedSheet(argument, context);
    for (const std::string_view name : SplitCss(keyword == "@layer" ? argument : "", ","))
      DeclareLayer(context.layer, name);
    return;
  }
  if (!keyword.starts_with('@')) {
    if (prelude.empty()) return;
    if (context.selectors.empty()) {
      context.selectors = prelude;
    } else if (prelude.size() <= kMaxSelectorBytes &&
               context.selectors.size() <= kMaxSelectorBytes &&
               std::ranges::count(prelude, '&') <= kMaxParentReferenceCount) {
      context.selectors = ResolveNestedSelectors(prelude, context.selectors);
      if (context.selectors.empty()) return;
    } else {
      RecordUnsupportedRule(*block);
      return;
    }
  } else if (keyword == "@layer") {
    if (context.layer.size() > kMaxLayerDepth) {
      RecordUnsupportedRule(*block);
      return;
    }
    context.layer = DeclareLayer(std::move(context.layer), argument);
  } else if (keyword == "@supports") {
    // A desktop browser supports the standard values of display.
    context.is_uncertain |=
        !argument.contains("display") || argument.contains("not") || argument.contains("-ms-");
  } else if (keyword == "@container" || keyword == "@scope") {
    context.is_uncertain = true;
    if (keyword == "@scope" && argument.starts_with('('))
      context.selectors = GetCssArguments(argument);
  } else if (keyword != "@media" || !MatchesMedia(argument)) {
    has_color_keyframe_ |= keyword.ends_with("keyframes") && AffectsColor(*block);
    return;
  }
  AddRules(*block, context);
}

void CssCascade::AddDeclarations(std::string_view block, const RuleContext& context) {
  blocks_.push_back({ParseDeclarations(block), context.layer});
  for (const std::string_view text : SplitCss(context.selectors, ",")) {
    std::optional<CssSelector> selector = ParseCssSelector(text);
    // A partial selector without another condition on its subject would match every element.
    if (!selector || (selector->is_partial && selector->compounds.back().element_name.empty() &&
                      selector->compounds.back().conditions.empty())) {
      RecordUnsupportedRule(block);
      continue;
    }
    const bool is_uncertain = context.is_uncertain || selector->is_partial;
    if (is_uncertain) RecordUnsupportedRule(block, selector->pseudo_element.empty());
    has_unsupported_color_rule_ |=
        selector->pseudo_element.starts_with("first-") && block.contains("color");
    has_pseudo_element_rule_ |= !selector->pseudo_element.empty();
    std::string key = selector->compounds.back().element_name;
    for (const CssCondition& condition : selector->compounds.back().conditions) {
      if (condition.operation == "~=" && (condition.name == "class" || condition.name == "id")) {
        key = ConvertToLowerCase(condition.value);
      }
    }
    rules_.emplace(key, Rule{std::move(*selector), blocks_.size() - 1, is_uncertain});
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
  std::vector<const Rule*> matches;
  for (const std::string_view key : keys) {
    for (auto [entry, end] = rules_.equal_range(std::string(key)); entry != end; ++entry) {
      const CssSelector& selector = entry->second.selector;
      if (selector.pseudo_element == pseudo_element &&
          MatchesCssSelector(selector, element, selector_cache_)) {
        matches.push_back(&entry->second);
      }
    }
  }
  const auto inline_block = ParseDeclarations(
      pseudo_element.empty() ? RemoveCssComments(GetAttribute(element, "style")) : "");
  for (const bool is_important : {false, true}) {
    const auto apply_block = [&](const std::vector<CssDeclaration>& block, bool is_uncertain) {
      for (const CssDeclaration& declaration : block) {
        if (declaration.is_important != is_important) continue;
        if (!is_uncertain || RevealsElement(declaration, defaults)) {
          defaults[declaration.name] = declaration.value;
        } else if (AffectsColor(declaration.name) || declaration.name.starts_with("--")) {
          defaults[kUncertainColorProperty] = "true";
        }
      }
    };
    // Important declarations have the reverse order of layers.
    std::ranges::sort(matches, [&](const Rule* left, const Rule* right) {
      return std::tie(blocks_[(is_important ? right : left)->block_index].layer,
                      left->selector.specificity, left->block_index) <
             std::tie(blocks_[(is_important ? left : right)->block_index].layer,
                      right->selector.specificity, right->block_index);
    });
    for (const Rule* rule : matches) {
      // No condition displays a script or a style sheet.
      if (rule->is_uncertain &&
          (element.v.element.tag == GUMBO_TAG_SCRIPT || element.v.element.tag == GUMBO_TAG_STYLE))
        continue;
      apply_block(blocks_[rule->block_index].declarations, rule->is_uncertain);
    }
    apply_block(inline_block, /*is_uncertain=*/false);
  }
  return defaults;
}

}  // namespace seqsplit
