#include "documents/converter/html/html_style.h"

#include <array>
#include <charconv>
#include <cmath>
#include <set>
#include <utility>

#include "documents/converter/html/html_element.h"

namespace seqsplit {
namespace {

constexpr double kMinGapPixels = 3;  // Less than a space of a 10-point font is kerning.
constexpr double kMinScriptShiftPixels = 1;
constexpr double kMinFullSizeScriptShiftPixels = 4;
constexpr double kOffScreenPixels = -999;
constexpr double kLinePixels = 800;
constexpr double kSmallerFontRatio = 0.83;

const std::set<std::string_view> kHiddenTags = {"script", "title",   "datalist",
                                                "style",  "noembed", "rp"};
// Of SVG and MathML. In HTML, they are unknown elements, whose text is displayed.
const std::set<std::string_view> kHiddenForeignTags = {"annotation", "annotation-xml", "desc",
                                                       "defs"};
const std::set<std::string_view> kBlockTags = {
    "address", "article", "aside",     "blockquote", "caption", "center",   "dd",         "details",
    "dialog",  "dir",     "div",       "dl",         "dt",      "fieldset", "figcaption", "figure",
    "footer",  "form",    "h1",        "h2",         "h3",      "h4",       "h5",         "h6",
    "header",  "hgroup",  "hr",        "legend",     "listing", "main",     "menu",       "nav",
    "ol",      "p",       "plaintext", "pre",        "section", "summary",  "ul",         "xmp"};
const std::map<std::string_view, std::string_view> kDisplayValues = {
    {"li", "list-item"},          {"table", "table"},
    {"tr", "table-row"},          {"td", "table-cell"},
    {"th", "table-cell"},         {"thead", "table-header-group"},
    {"tbody", "table-row-group"}, {"tfoot", "table-footer-group"}};
const std::map<std::string_view, std::string_view> kListTypes = {
    {"1", "decimal"},     {"a", "lower-alpha"}, {"A", "upper-alpha"},
    {"i", "lower-roman"}, {"I", "upper-roman"}, {"disc", "disc"},
    {"circle", "disc"},   {"square", "disc"},   {"none", "none"}};

void AddListDefaults(const GumboNode& element, const std::string& name, CssProperties& properties) {
  if (name == "ol" || name == "ul" || name == "menu" || name == "dir") {
    const bool is_reversed = HasAttribute(element, "reversed");
    const int item_count = std::ranges::count_if(ListChildren(element), [](const GumboNode* child) {
      return IsElement(child) && child->v.element.tag == GUMBO_TAG_LI;
    });
    const int64_t start = GetIntegerAttribute(element, "start", is_reversed ? item_count : 1);
    properties[kListResetProperty] = is_reversed
                                         ? "reversed(list-item) " + std::to_string(start + 1)
                                         : "list-item " + std::to_string(start - 1);
    properties["list-style-type"] = name == "ol" ? "decimal" : "disc";
  } else if (name != "li") {
    return;
  } else if (const int value = GetIntegerAttribute(element, "value", INT32_MIN);
             value != INT32_MIN) {
    properties[kListSetProperty] = "list-item " + std::to_string(value);
  }
  if (const std::string type = GetAttribute(element, "type"); kListTypes.contains(type)) {
    properties["list-style-type"] = kListTypes.at(type);
  }
}

// The browser's style sheet and the presentational attributes (HTML Standard, "Rendering").
CssProperties GetDefaultProperties(const GumboNode& element) {
  const std::string name = GetElementName(element);
  CssProperties properties;
  if (kBlockTags.contains(name)) properties["display"] = "block";
  if (kDisplayValues.contains(name)) properties["display"] = kDisplayValues.at(name);
  if (IsMetadataElement(element) ||
      (HasAttribute(element, "hidden") && GetAttribute(element, "hidden") != "until-found") ||
      (name == "dialog" && !HasAttribute(element, "open"))) {
    properties["display"] = "none";
  }
  if (name == "pre" || name == "textarea" || name == "xmp" || name == "listing" ||
      name == "plaintext") {
    properties["white-space"] = "pre";
  }
  if (name == "s" || name == "strike") properties["text-decoration-line"] = "line-through";
  if (name == "small" || name == "sup" || name == "sub") properties["font-size"] = "smaller";
  if (name == "a" && HasAttribute(element, "href")) properties["color"] = "linktext";
  if (name == "button" || name == "select" || name == "textarea") {
    properties.insert(
        {{"color", "fieldtext"}, {"background-color", "field"}, {"font-size", "13px"}});
  }
  if (name == "table") properties["text-indent"] = "0";
  if (name == "mark") properties["background-color"] = "yellow";
  const auto copy_attribute = [&](const char* attribute, const char* property) {
    if (HasAttribute(element, attribute)) properties[property] = GetAttribute(element, attribute);
  };
  copy_attribute("bgcolor", "background-color");
  copy_attribute("background", "background-image");
  if (name == "body") copy_attribute("text", "color");
  if (name == "font") {
    copy_attribute("color", "color");
    copy_attribute("face", "font-family");
    if (HasAttribute(element, "size"))
      properties["font-size"] = GetIntegerAttribute(element, "size", 3) < 3 ? "13px" : "16px";
  }
  // In quirks mode, a table inherits neither the font size nor a color other than the body's.
  if (name == "table" && IsInQuirksMode(element))
    properties.insert({{"font-size", "medium"}, {"color", "canvastext"}});
  AddListDefaults(element, name, properties);
  return properties;
}

void SubstituteVariables(HtmlStyle& style) {
  constexpr int kMaxSubstitutionCount = 16;
  std::shared_ptr<CssProperties> variables;  // A copy, made at the first change.
  for (const auto& [name, value] : style.properties) {
    if (!name.starts_with("--")) continue;
    const auto inherited = style.custom_properties->find(name);
    if (inherited != style.custom_properties->end() && inherited->second == value) continue;
    if (!variables) variables = std::make_shared<CssProperties>(*style.custom_properties);
    (*variables)[name] = value;
  }
  if (variables) style.custom_properties = std::move(variables);
  for (auto& [name, value] : style.properties) {
    if (!value.contains("var(")) continue;
    for (int count = 0; count < kMaxSubstitutionCount && value.contains("var("); ++count) {
      const size_t begin = value.find("var(");
      const size_t size = FindCssDelimiter(std::string_view(value).substr(begin + 4), ")") + 5;
      const std::string call = value.substr(begin, size);
      const auto arguments = SplitCss(GetCssArguments(call), ",");
      const auto variable = style.custom_properties->find(arguments.empty() ? "" : arguments[0]);
      value.replace(begin, size,
                    variable != style.custom_properties->end() ? std::string_view(variable->second)
                    : arguments.size() > 1                     ? arguments[1]
                                                               : "");
    }
    value = NormalizeCssValue(value);
  }
  std::erase_if(style.properties, [](const auto& entry) {
    return entry.second.empty() || entry.second == "inherit" || entry.second == "unset";
  });
}

bool IsPaint(std::string_view value) {
  return !value.empty() && value != "none" && value != "initial" && value != "revert" &&
         NormalizeCssColor(value) != "transparent";
}

// Returns an upper bound of the factor by which `element` magnifies its content.
double GetScale(const GumboNode& element, const HtmlStyle& style) {
  constexpr double kUnknownScale = 1000;
  if (element.v.element.tag_namespace == GUMBO_NAMESPACE_SVG &&
      (HasAttribute(element, "viewBox") || HasAttribute(element, "transform"))) {
    return kUnknownScale;
  }
  const auto get_factor = [&](std::string_view arguments) {
    double factor = 0;
    for (const std::string_view argument : SplitCss(arguments, ", "))
      factor = std::max(factor, std::abs(ParseCssLength(argument, 0, 1).value_or(kUnknownScale)));
    return std::max(factor, 1.0);
  };
  double scale = 1;
  for (const char* name : {"zoom", "scale"}) {
    if (const auto value = style.GetValue(name); value != "normal" && value != "none")
      scale *= get_factor(value);
  }
  for (const char* name : {"transform", "-webkit-transform"}) {
    for (const std::string_view function : SplitCss(style.GetValue(name), " ")) {
      if (function.starts_with("scale") || function.starts_with("matrix"))
        scale *= get_factor(GetCssArguments(function));
    }
  }
  return scale;
}

// Returns whether `parent`, a table or a column group, has a column with a background.
bool HasColumnBackground(const CssCascade& cascade, const GumboNode& parent,
                         const HtmlStyle& parent_style) {
  return std::ranges::any_of(ListChildren(parent), [&](const GumboNode* child) {
    if (!IsElement(child) ||
        (child->v.element.tag != GUMBO_TAG_COLGROUP && child->v.element.tag != GUMBO_TAG_COL)) {
      return false;
    }
    const HtmlStyle style = ComputeHtmlStyle(cascade, *child, "", parent_style);
    return style.HasBackground() || HasColumnBackground(cascade, *child, style);
  });
}

// Returns whether the letters or their background have a paint other than the properties color and
// background-color.
bool HasOtherPaint(const CssCascade& cascade, const GumboNode& element, const HtmlStyle& style) {
  return element.v.element.tag_namespace == GUMBO_NAMESPACE_SVG ||
         style.GetValue("box-shadow").contains("inset") ||
         style.GetValue("border-image").contains("fill") ||
         style.GetValue("background-clip") == "text" ||
         (!style.HasBackground() && style.GetValue("color-scheme").contains("dark") &&
          !style.GetValue("color-scheme").contains("light")) ||
         (element.v.element.tag == GUMBO_TAG_TABLE && HasColumnBackground(cascade, element, style));
}

// Returns whether the element's own properties can give its letters a second color. A browser
// writes neutral values, such as a stroke of 0px, into all HTML that it copies.
bool HasTextEffect(const CssCascade& cascade, const HtmlStyle& style) {
  const auto is_set = [&](const char* name, std::string_view neutral_value) {
    return IsPaint(style.GetValue(name)) &&
           NormalizeCssColor(style.GetValue(name)) != neutral_value;
  };
  const auto is_width = [&](std::string_view token) {
    return ParseCssLength(token, style.font_pixels, 0).value_or(0) > 0 || token == "thin" ||
           token == "medium" || token == "thick";
  };
  return style.properties.contains(kUncertainColorProperty) ||
         is_width(style.GetValue("-webkit-text-stroke-width")) ||
         std::ranges::any_of(SplitCss(style.GetValue("-webkit-text-stroke"), " "), is_width) ||
         (is_set("-webkit-text-fill-color", "currentcolor") &&
          is_set("-webkit-text-fill-color", style.color)) ||
         is_set("mix-blend-mode", "normal") || style.GetValue("filter").contains("invert") ||
         style.GetValue("filter").contains("shadow") ||
         (cascade.HasColorKeyframe() && (is_set("animation", "") || is_set("animation-name", "")));
}

bool IsBox(const HtmlStyle& style) {
  return style.IsOutOfFlow() || style.IsBlock() || style.GetValue("display") == "inline-block";
}

// Returns whether one of the properties `names` has a value other than "auto" and "none".
bool HasAnyValue(const HtmlStyle& style, std::initializer_list<std::string_view> names) {
  return std::ranges::any_of(names, [&](std::string_view name) {
    const std::string_view value = style.GetValue(name);
    return !value.empty() && value != "auto" && value != "none" && value != "initial";
  });
}

bool IsPositioned(const HtmlStyle& style) {
  return style.IsOutOfFlow() || style.GetValue("position") == "relative" ||
         style.GetValue("position") == "sticky";
}

// Returns whether the element is the containing block of its descendants with a fixed position.
bool ContainsFixedBoxes(const HtmlStyle& style) {
  return HasAnyValue(style, {"filter", "backdrop-filter"}) ||
         (IsBox(style) &&
          (HasAnyValue(style, {"transform", "translate", "rotate", "scale", "perspective"}) ||
           style.GetValue("will-change").contains("transform") ||
           std::ranges::any_of(
               std::array{"paint", "layout", "strict", "content"},
               [&](const char* keyword) { return style.GetValue("contain").contains(keyword); })));
}

// Returns whether the element hides all of its descendants, whatever their positions.
bool HidesDescendants(const HtmlStyle& style) {
  const auto clip_edges = SplitCss(GetCssArguments(style.GetValue("clip")), ", ");
  return ParseCssLength(style.GetValue("opacity"), style.font_pixels, kLinePixels).value_or(1) <=
             0 ||
         style.GetValue("transform") == "scale(0)" ||
         (style.IsOutOfFlow() && clip_edges.size() == 4 && clip_edges[0] != "auto" &&
          clip_edges[0] == clip_edges[2]);
}

// Returns whether the element has no area and hides its overflow.
bool IsCollapsed(const HtmlStyle& style) {
  const auto is_at_most = [&](const char* name, double limit) {
    return ParseCssLength(style.GetValue(name), style.font_pixels, kLinePixels)
               .value_or(limit + 1) <= limit;
  };
  const auto hides_overflow = [&](const char* name) {
    return style.GetValue(name) == "hidden" || style.GetValue("overflow") == "hidden" ||
           style.GetValue("overflow") == "clip";
  };
  // A table grows to fit its content, and a flex item can grow to fill its container.
  const bool has_fixed_size = IsBox(style) && !style.GetValue("display").starts_with("table") &&
                              !(style.is_layout_item && (!style.GetValue("flex").empty() ||
                                                         style.GetPixels("flex-grow") > 0));
  return has_fixed_size && ((hides_overflow("overflow-y") && style.GetPixels("min-height") == 0 &&
                             style.GetPixels("padding-bottom") < style.font_pixels &&
                             style.GetValue("position") != "relative" &&
                             (is_at_most("height", 1) || is_at_most("max-height", 1))) ||
                            (hides_overflow("overflow-x") && !style.is_layout_item &&
                             style.GetPixels("min-width") == 0 &&
                             style.GetPixels("padding-right") < style.font_pixels &&
                             (is_at_most("width", 1) || is_at_most("max-width", 1))));
}

// Returns `inherited_pixels` plus `own_pixels` while that is off the screen, and otherwise 0.
double AddOffScreenOffset(double inherited_pixels, double own_pixels) {
  constexpr double kScreenEdgePixels = -100;
  const double pixels = inherited_pixels + own_pixels;
  const double limit = inherited_pixels < 0 ? kScreenEdgePixels : kOffScreenPixels;
  return pixels <= limit || pixels >= -kOffScreenPixels ? pixels : 0;
}

// Updates the inherited clipping state of `style` for its own properties.
void UpdateClipping(HtmlStyle& style) {
  const std::string_view position = style.GetValue("position");
  const bool is_positioned = style.IsOutOfFlow() || position == "relative";
  const bool has_box = style.GetValue("display") != "contents";
  if (has_box && position == "fixed") style.clips_absolute_box = style.clips_fixed_box;
  if (has_box && style.IsOutOfFlow()) style.clips_in_flow_box = style.clips_absolute_box;
  if (style.IsOutOfFlow() && HasAnyValue(style, {"left", "right", "inset"}))
    style.off_screen_left_pixels = position == "fixed" ? 0 : style.containing_block_left_pixels;
  if (position == "fixed" && HasAnyValue(style, {"top", "bottom", "inset"}))
    style.off_screen_top_pixels = 0;
  if (style.GetValue("animation").empty() && style.GetValue("animation-name").empty() && has_box) {
    style.is_collapsed |= HidesDescendants(style);
    style.clips_in_flow_box |= IsCollapsed(style);
    const double left =
        (is_positioned ? style.GetPixels("left") : 0) +
        (IsBox(style) ? style.GetPixels("margin-left") + style.GetPixels("padding-left") : 0);
    const double indent = IsBox(style) ? style.GetPixels("text-indent") : 0;
    style.off_screen_left_pixels =
        AddOffScreenOffset(style.off_screen_left_pixels, left + std::max(indent, 0.0));
    style.off_screen_top_pixels =
        AddOffScreenOffset(style.off_screen_top_pixels, is_positioned ? style.GetPixels("top") : 0);
    if (IsBox(style) && !style.GetValue("text-indent").empty())
      style.is_first_line_off_screen = indent < 0 && left + indent <= kOffScreenPixels;
    style.is_first_line_off_screen &= style.off_screen_left_pixels <= 0;
  }
  if (is_positioned) style.containing_block_left_pixels = style.off_screen_left_pixels;
  if (has_box && ContainsFixedBoxes(style))
    style.clips_absolute_box = style.clips_fixed_box = style.clips_in_flow_box;
  if (has_box && IsPositioned(style)) style.clips_absolute_box = style.clips_in_flow_box;
  style.is_clipped = style.is_collapsed || style.clips_in_flow_box ||
                     style.off_screen_left_pixels < 0 || style.off_screen_top_pixels < 0;
}

// Updates the inherited painting order of `style` for the properties of `element`.
void UpdateStacking(const GumboNode& element, HtmlStyle& style) {
  style.is_in_positioned_box |= IsPositioned(style) && style.GetValue("display") != "contents";
  style.has_negative_z_index |= style.GetValue("z-index").contains('-');
  style.can_have_stacking_context |=
      IsPositioned(style) || ContainsFixedBoxes(style) || HasAttribute(element, "popover") ||
      GetElementName(element) == "dialog" ||
      HasAnyValue(style,
                  {"z-index", "opacity", "isolation", "will-change", "clip-path", "mask",
                   "mask-image", "mix-blend-mode", "animation", "animation-name", "transform",
                   "-webkit-transform", "container-type", "view-transition-name"});
}

}  // namespace

bool IsMetadataElement(const GumboNode& element) {
  const std::string name = GetElementName(element);
  return kHiddenTags.contains(name) ||
         (name == "template" && !HasAttribute(element, "shadowrootmode")) ||
         (element.v.element.tag_namespace != GUMBO_NAMESPACE_HTML &&
          kHiddenForeignTags.contains(name));
}

int GetIntegerAttribute(const GumboNode& element, const char* name, int default_value) {
  const std::string attribute = GetAttribute(element, name);
  std::string_view digits = TrimWhiteSpace(attribute);
  if (digits.starts_with('+')) digits.remove_prefix(1);
  std::from_chars(digits.begin(), digits.end(), default_value);
  return default_value;
}

std::string_view HtmlStyle::GetValue(std::string_view name) const {
  const auto entry = properties.find(name);
  return entry == properties.end() ? std::string_view("") : entry->second;
}

double HtmlStyle::GetPixels(std::string_view name) const {
  return ParseCssLength(GetValue(name), font_pixels, kLinePixels).value_or(0);
}

bool HtmlStyle::IsBlock() const {
  static const std::set<std::string_view> kValues = {
      "block", "list-item", "table", "table-row", "table-caption", "flex", "grid", "flow-root"};
  return kValues.contains(GetValue("display"));
}

bool HtmlStyle::IsOutOfFlow() const {
  return GetValue("position") == "absolute" || GetValue("position") == "fixed";
}

bool HtmlStyle::IsDisplaced() const {
  constexpr double kMinOverlapPixels = 8;
  const auto is_offset = [&](const char* name) {
    return std::abs(GetPixels(name)) >= kMinOverlapPixels;
  };
  return IsOutOfFlow() || GetValue("transform").contains("translate") ||
         std::min(GetPixels("margin-top"), GetPixels("margin-bottom")) <= -kMinOverlapPixels ||
         (GetValue("position") == "relative" &&
          std::ranges::any_of(std::array{"left", "top", "right", "bottom"}, is_offset)) ||
         (is_layout_item && !(GetValue("grid-area").empty() && GetValue("grid-row").empty() &&
                              GetValue("grid-row-start").empty()));
}

bool HtmlStyle::HasBackground() const {
  return IsPaint(GetValue("background-color")) || IsPaint(GetValue("background-image"));
}

bool HtmlStyle::HasContrastingShadow() const {
  const auto is_invisible = [&](std::string_view token) {
    return NormalizeCssColor(token) == color || NormalizeCssColor(token) == "transparent";
  };
  return std::ranges::any_of(SplitCss(text_shadow, ","), [&](std::string_view shadow) {
    return std::ranges::none_of(SplitCss(shadow, " "), is_invisible);
  });
}

double HtmlStyle::GetBaselineShift(bool is_smaller) const {
  const std::string_view alignment = GetValue("vertical-align");
  if (IsBlock() || GetValue("display").starts_with("table")) return 0;
  if (alignment == "super" || (is_smaller && alignment.ends_with("top")))
    return kMinFullSizeScriptShiftPixels;
  if (alignment == "sub") return -kMinFullSizeScriptShiftPixels;
  double shift = ParseCssLength(alignment, font_pixels, font_pixels).value_or(0);
  if (GetValue("position") == "relative") {
    shift += GetPixels("top") != 0 ? -GetPixels("top") : GetPixels("bottom");
  }
  if (const std::string_view transform = GetValue("transform");
      transform.starts_with("translatey(") && GetValue("display").starts_with("inline-")) {
    shift -= ParseCssLength(GetCssArguments(transform), font_pixels, font_pixels).value_or(0);
  }
  return std::abs(shift) >= (is_smaller ? kMinScriptShiftPixels : kMinFullSizeScriptShiftPixels)
             ? shift
             : 0;
}

bool HtmlStyle::HasGap(const std::string& side) const {
  const std::string_view display = GetValue("display"), float_side = GetValue("float");
  if (is_layout_item || IsOutOfFlow() || float_side == "left" || float_side == "right" ||
      display == "table-cell" || display == "inline-table") {
    return true;
  }
  double offset = GetValue("position") == "relative" && side == "left" ? GetPixels("left") : 0;
  if (display.starts_with("inline-") && side == "left") offset += GetPixels("text-indent");
  for (const std::string_view token : SplitCss(GetValue("border-" + side), " ")) {
    offset += ParseCssLength(token, font_pixels, 0).value_or(0);
  }
  return GetPixels("padding-" + side) + GetPixels("margin-" + side) + offset >= kMinGapPixels ||
         (display.starts_with("inline-") &&
          std::max(GetPixels("width"), GetPixels("min-width")) >= kMinGapPixels);
}

HtmlStyle ComputeHtmlStyle(const CssCascade& cascade, const GumboNode& element,
                           std::string_view pseudo_element, const HtmlStyle& parent) {
  HtmlStyle style{static_cast<const InheritedStyle&>(parent)};
  style.properties = cascade.ResolveProperties(
      element, pseudo_element,
      pseudo_element.empty() ? GetDefaultProperties(element) : CssProperties());
  SubstituteVariables(style);
  style.is_layout_item =
      parent.GetValue("display").ends_with("flex") || parent.GetValue("display").ends_with("grid");
  if (style.IsDisplaced()) {
    style.background_color.clear();
    style.is_in_displaced_box = true;
  }
  for (const auto& [name, value] : style.properties) {
    if (name == "list-style-type") {
      style.list_style_type = value == "initial" ? "disc" : value;
    } else if (name == "font-family") {
      style.font_family = DecodeCssToken(TrimWhiteSpace(value.substr(0, value.find(','))));
    } else if (name == "font-size") {
      style.font_pixels =
          (value.ends_with("rem") ? parent.root_font_pixels / kDefaultFontPixels : 1) *
          ParseCssLength(value, parent.font_pixels, parent.font_pixels)
              .value_or(value.contains("small")
                            ? kSmallerFontRatio *
                                  (value == "smaller" ? parent.font_pixels : kDefaultFontPixels)
                            : kDefaultFontPixels);
    } else if (name == "color") {
      if (value != "revert" && value != "currentcolor")
        style.color = NormalizeCssColor(value == "initial" ? "black" : value);
    } else if (name == "background-color" && IsPaint(value)) {
      style.background_color = NormalizeCssColor(value);
    } else if (name == "background-image" && value != "none") {
      style.background_color.clear();
    } else if (name == "text-shadow") {
      style.text_shadow = IsPaint(value) ? value : "";
    } else if (name == "visibility") {
      style.is_visible = value != "hidden" && value != "collapse";
    } else if (name == "white-space") {
      style.is_preformatted = value == "pre" || value == "pre-wrap" || value == "break-spaces";
      style.keeps_line_breaks = value == "pre-line";
    }
  }
  const GumboTag tag = element.v.element.tag;
  if (style.GetValue("all") == "initial" && style.GetValue("color").empty())
    style.color = "#000000";
  // The content of a box without height overflows onto the boxes after it.
  style.is_in_displaced_box |=
      style.GetValue("height") == "0" && style.GetValue("overflow").empty();
  style.has_text_effect |= HasTextEffect(cascade, style);
  if (HasOtherPaint(cascade, element, style)) style.background_color.clear();
  if (tag == GUMBO_TAG_HTML) style.root_font_pixels = style.font_pixels;
  style.scale *= GetScale(element, style);
  style.is_deleted |=
      tag == GUMBO_TAG_DEL ||
      ConvertToLowerCase(style.GetValue("text-decoration-line")).contains("line-through");
  style.is_underlined |= tag == GUMBO_TAG_U || tag == GUMBO_TAG_A ||
                         style.GetValue("text-decoration-line").contains("underline");
  style.is_inserted |= tag == GUMBO_TAG_INS;
  // A script or an animation reveals a page that is hidden as a whole.
  const bool is_page = pseudo_element.empty() && (tag == GUMBO_TAG_HTML || tag == GUMBO_TAG_BODY);
  if (is_page) style.is_visible = true;
  if (is_page && style.GetValue("display") == "none") style.properties.erase("display");
  if (!is_page) UpdateClipping(style);
  if (!is_page) UpdateStacking(element, style);
  if (!style.GetValue("display").contains("list-item")) style.properties.erase(kListSetProperty);
  // A page replaces the alignment of a script to keep its line height.
  if (pseudo_element.empty() && (tag == GUMBO_TAG_SUP || tag == GUMBO_TAG_SUB)) {
    style.properties["vertical-align"] = tag == GUMBO_TAG_SUP ? "super" : "sub";
  }
  return style;
}

}  // namespace seqsplit
