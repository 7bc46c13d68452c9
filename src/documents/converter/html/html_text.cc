// Reads HTML with Gumbo. The styles that the file contains apply; scripts do not run.

#include <cmath>
#include <regex>
#include <set>
#include <utility>

#include "documents/converter/colored_text.h"
#include "documents/converter/formats.h"
#include "documents/converter/html/css_counters.h"
#include "documents/converter/html/html_element.h"
#include "documents/converter/html/html_layout_table.h"
#include "documents/converter/html/html_math.h"
#include "documents/converter/html/html_positioning.h"
#include "documents/converter/html/html_source.h"
#include "documents/converter/html/html_table.h"
#include "documents/converter/markup.h"
#include "documents/converter/symbol_fonts.h"

namespace seqsplit {
namespace {

// A longer text that is shifted from the baseline is aligned, and is no script.
constexpr size_t kMaxShiftedScriptBytes = 12;
constexpr double kMaxScriptFontRatio = 0.9;
constexpr double kMaxIllegibleFontPixels = 1;

// The edge of a form field or an image. It becomes a space between two words or numbers.
constexpr char kBoxEdge = '\x1F';

std::string ResolveBoxEdges(std::string_view text) {
  const auto is_word_part = [](unsigned char code) { return std::isalnum(code) || code >= 0x80; };
  std::string result;
  char previous = ' ';
  bool has_edge = false;
  for (const char code : text) {
    const bool is_mark = code >= '\x10' && code < kBoxEdge;
    if (code == kBoxEdge) {
      has_edge = true;
      continue;
    }
    if (!is_mark) {
      if (has_edge && is_word_part(previous) && is_word_part(code)) result += ' ';
      has_edge = false;
      previous = code;
    }
    result += code;
  }
  return result;
}

// Collapses the white space between `text` and `suffix`, unless `style` preserves it. A bullet
// keeps its indentation.
void AppendText(std::string& text, std::string_view suffix, const HtmlStyle& style) {
  if (!style.is_preformatted && (text.ends_with('\n') || text.ends_with(' '))) {
    const size_t begin =
        std::min(suffix.size(), suffix.find_first_not_of(text.ends_with('\n') ? " \n" : " "));
    const size_t line_break = suffix.substr(0, begin).rfind('\n');
    const bool is_bullet_line =
        line_break != std::string_view::npos && suffix.substr(begin).starts_with("• ");
    suffix.remove_prefix(is_bullet_line ? line_break + 1 : begin);
  }
  text += suffix;
}

// Indents each line of a list item's `text`, but the first, that starts with a bullet.
std::string IndentBullets(std::string_view text) {
  std::string result;
  for (size_t index = 0; index < text.size(); ++index) {
    result += text[index];
    if (text[index] != '\n') continue;
    const size_t offset = std::min(text.find_first_not_of(' ', index + 1), text.size());
    if (text.substr(offset).starts_with("• ")) result += "  ";
  }
  return result;
}

bool IsList(const GumboNode* node) {
  return IsElement(node) &&
         (node->v.element.tag == GUMBO_TAG_UL || node->v.element.tag == GUMBO_TAG_OL);
}

// A contract indents its clauses with blockquote too, but without these attributes.
bool IsQuotedMail(const GumboNode& element) {
  return element.v.element.tag == GUMBO_TAG_BLOCKQUOTE &&
         (GetAttribute(element, "type") == "cite" ||
          GetAttribute(element, "class").contains("_quote"));
}

// Starts each line of `text` with "> ", as a plain mail does.
std::string FormatQuotedLines(std::string_view text) {
  std::string result;
  while (!text.empty()) {
    const std::string_view line = TakeLine(text);
    if (!TrimWhiteSpace(line).empty()) result += "> ";
    result += line;
  }
  return result;
}

bool IsIllegible(const HtmlStyle& style) {
  return style.font_pixels * style.scale <= kMaxIllegibleFontPixels;
}

// `color` is a result of NormalizeCssColor.
TextColor ClassifyCssColor(const std::string& color) {
  static const std::map<std::string_view, TextColor> kNames = {
      {"red", TextColor::kRed},        {"darkred", TextColor::kRed},
      {"maroon", TextColor::kRed},     {"crimson", TextColor::kRed},
      {"firebrick", TextColor::kRed},  {"blue", TextColor::kOtherHue},
      {"green", TextColor::kOtherHue}, {"navy", TextColor::kOtherHue},
      {"teal", TextColor::kOtherHue},  {"purple", TextColor::kOtherHue},
      {"gray", TextColor::kGray},      {"grey", TextColor::kGray},
      {"silver", TextColor::kGray}};
  if (kNames.contains(color)) return kNames.at(color);
  return color.starts_with('#') ? ClassifyHexColor(color.c_str() + 1) : TextColor::kPlain;
}

// What one extraction finds out about earlier text from later elements, for a second extraction.
struct PageAnalysis {
  bool has_backdrop = false;  // Text in the color of its background can lie over a displaced box.
  bool has_overlay = false;   // The same, but only for text that can have a stacking context.
  ColorMarks color_marks;
};

// Returns no value for white, a tint of it, or an image.
std::optional<std::string> GetCellFill(const HtmlStyle& style) {
  constexpr size_t kMaxColorBytes = 16;
  static const std::regex kUnshaded("|#(f.){3}|whitesmoke|snow|ivory|inherit|unset");
  if (!style.is_visible ||
      std::regex_match(style.background_color.substr(0, kMaxColorBytes), kUnshaded))
    return std::nullopt;
  return style.background_color;
}

bool IsSpacerCell(const GumboNode& cell, const HtmlStyle& style) {
  constexpr double kMaxSpacerWidth = 8, kMaxSpacerPercentage = 2;
  std::string width(style.GetValue("width"));
  if (width.empty()) width = GetAttribute(cell, "width");
  const bool is_percentage = width.ends_with('%');
  return ParseCssLength(width, style.font_pixels, 100).value_or(HUGE_VAL) <=
         (is_percentage ? kMaxSpacerPercentage : kMaxSpacerWidth);
}

class HtmlTextExtractor {
 public:
  HtmlTextExtractor(const GumboNode& root, const CssCascade& cascade, PageAnalysis analysis)
      : root_(root), cascade_(cascade), analysis_(std::move(analysis)) {}

  // Follows ExtractDocument.
  PageAnalysis AnalyzePage() const {
    return {has_omitted_text_ && has_displaced_paint_, has_omitted_text_ && has_overlay_,
            FindReplacedNumbers(colored_texts_)};
  }

  Document ExtractDocument() {
    document_.text = ResolveBoxEdges(ExtractNode(root_, {}));
    if (cascade_.HasExternalSheet()) {
      AddWarning(document_,
                 "The HTML refers to a style sheet that the file does not contain, and that can "
                 "hide, strike through or number text. Print the page to PDF to apply it.");
    }
    if (cascade_.HasUnsupportedRule() || counters_.HasUnsupportedStyle()) {
      AddWarning(document_,
                 "The HTML has a style rule that can hide, strike through or number text, and "
                 "that is not applied. Print the page to PDF to apply it.");
    }
    if (has_script_ && has_undisplayed_element_) {
      AddWarning(document_,
                 "Answers do not cover hidden parts of the HTML, which its scripts may reveal.");
    }
    if (has_displaced_content_) {
      AddWarning(document_,
                 "The HTML has positioned boxes, so text may be read out of order, or although it "
                 "is covered. Print the page to PDF to apply its layout.");
    }
    if (HasUnexplainedColor(colored_texts_))
      AddWarning(document_, fmt::format("{}.", kColorWarning));
    RenderDocumentMarks(document_);
    return document_;
  }

 private:
  bool IsDisplayed(const HtmlStyle& style) const {
    return style.is_visible && !style.is_clipped &&
           !(style.is_first_line_off_screen && is_on_first_line_);
  }

  bool IsTextVisible(std::string_view text, const HtmlStyle& style) {
    if (!IsDisplayed(style) || IsIllegible(style)) {
      has_undisplayed_element_ |= !TrimWhiteSpace(text).empty();
      return false;
    }
    if (style.color == "transparent" ? style.background_color.empty()
                                     : style.color != style.background_color) {
      return true;
    }
    // An unknown rule can set the background.
    if (cascade_.HasExternalSheet()) return true;
    if (TrimWhiteSpace(text).empty()) return false;
    if (style.has_text_effect || style.HasContrastingShadow() ||
        (style.color != "transparent" &&
         (analysis_.has_backdrop || (analysis_.has_overlay && style.can_have_stacking_context) ||
          cascade_.HasUnsupportedColorRule()))) {
      AddWarning(document_,
                 "Text in the colour of its background is read, although it may be invisible.");
      return true;
    }
    has_omitted_text_ = true;
    AddWarning(document_, "Answers do not cover text that has the colour of its background.");
    return false;
  }

  // The color of a link, of underlined text or of a marked change is no unmarked deletion.
  void RecordColor(const std::string& text, const HtmlStyle& style) {
    const bool is_explained = style.is_deleted || style.is_inserted || style.is_underlined;
    colored_texts_.push_back({text,
                              is_explained ? TextColor::kPlain : ClassifyCssColor(style.color),
                              last_font_pixels_ > 0});
  }

  void RecordGap(const HtmlStyle& style, const std::string& side) {
    const bool follows_color =
        !colored_texts_.empty() && colored_texts_.back().color != TextColor::kPlain;
    if ((follows_color || ClassifyCssColor(style.color) != TextColor::kPlain) &&
        style.HasGap(side)) {
      colored_texts_.push_back({"\t"});
    }
  }

  void RecordLayout(const GumboNode& element, const HtmlStyle& style, bool is_pseudo_element) {
    static const std::set<std::string_view> kPictureTags = {"canvas", "img", "picture", "svg",
                                                            "video"};
    if (!style.is_visible || style.is_clipped) return;
    has_displaced_content_ |= style.GetValue("flex-direction").ends_with("-reverse") ||
                              (style.is_layout_item && style.GetPixels("order") != 0);
    has_displaced_paint_ |= element.v.element.tag == GUMBO_TAG_META &&
                            GetAttribute(element, "name") == "color-scheme" &&
                            !GetAttribute(element, "content").contains("light");
    if (style.IsDisplaced()) {
      // Without a vertical offset, a box stays on the line of its source position.
      has_displaced_content_ |=
          !is_pseudo_element && style.IsOutOfFlow() && !ListChildren(element).empty() &&
          !(style.GetValue("top").empty() && style.GetValue("bottom").empty());
    }
    if (style.is_in_displaced_box &&
        (style.HasBackground() || style.properties.contains(kUncertainColorProperty) ||
         kPictureTags.contains(GetElementName(element)))) {
      const bool is_overlay = style.is_in_positioned_box && !style.has_negative_z_index &&
                              !cascade_.HasUnsupportedStackingRule();
      (is_overlay ? has_overlay_ : has_displaced_paint_) = true;
      has_displaced_content_ |= !is_pseudo_element && style.IsDisplaced();
    }
  }

  // Invisible text keeps its width, so it reads as a space. Marks exclude the outer white space.
  std::string FormatText(std::string text, const HtmlStyle& style) {
    if (text.empty()) return {};
    if (!IsTextVisible(text, style)) {
      const bool has_no_width = IsIllegible(style) && !TrimWhiteSpace(text).empty();
      return has_no_width ? "" : " ";
    }
    // The indexes of `color_marks` exclude the text that only `has_backdrop` makes visible.
    const bool is_recorded = style.color != style.background_color;
    if (is_recorded) RecordColor(text, style);
    if (!TrimWhiteSpace(text).empty()) last_font_pixels_ = style.font_pixels;
    std::erase(text, kBoxEdge);
    text = RemoveMarks(std::move(text));
    if (!style.is_preformatted) {
      std::string collapsed;
      for (const char code : text) {
        if (!kAsciiWhiteSpace.contains(code) || (code == '\n' && style.keeps_line_breaks)) {
          collapsed += code;
        } else if (!collapsed.ends_with(' ')) {
          collapsed += ' ';
        }
      }
      text = std::move(collapsed);
    }
    if (IsSymbolFont(style.font_family)) {
      std::u32string codes = ConvertToUtf32(text);
      for (char32_t& code : codes) {
        if (code > ' ' && code != U'\u00A0') code = MapSymbolCode(style.font_family, code);
      }
      text = ConvertToUtf8(codes);
    }
    if (!style.is_deleted && !style.is_inserted) {
      return is_recorded
                 ? ApplyColorMark(analysis_.color_marks, colored_texts_.size() - 1, std::move(text))
                 : text;
    }
    const std::string_view content = TrimWhiteSpace(text);
    return text.replace(content.data() - text.data(), content.size(),
                        MarkText(style.is_deleted ? Mark::kDeleted : Mark::kInserted, content));
  }

  // Calls `visit` with the style of `element`, inside its scope of counters, if it is displayed.
  void VisitElement(const GumboNode& element, std::string_view pseudo_element,
                    const HtmlStyle& parent, const auto& visit) {
    const auto style =
        std::make_unique<HtmlStyle>(ComputeHtmlStyle(cascade_, element, pseudo_element, parent));
    const std::string_view content = style->GetValue("content");
    const GumboTag tag = element.v.element.tag;
    has_script_ |= tag == GUMBO_TAG_SCRIPT && !GetAttribute(element, "type").contains("json");
    has_undisplayed_element_ |= style->GetValue("display") == "none" && pseudo_element.empty() &&
                                !IsMetadataElement(element) && !ListChildren(element).empty();
    if (style->GetValue("display") == "none" ||
        (!pseudo_element.empty() &&
         (content.empty() || content == "none" || content == "normal"))) {
      return;
    }
    if (style->IsBlock() || style->GetValue("display") == "table-cell") last_font_pixels_ = 0;
    RecordLayout(element, *style, !pseudo_element.empty());
    counters_.EnterElement(*style);
    const bool is_inline_block = style->GetValue("display") == "inline-block";
    const bool was_on_first_line = is_on_first_line_;
    if (is_inline_block && !style->IsOutOfFlow() && parent.is_first_line_off_screen &&
        was_on_first_line)
      style->is_clipped = style->is_collapsed = true;
    is_on_first_line_ |= style->IsBlock() || style->IsOutOfFlow() || is_inline_block ||
                         style->GetValue("display") == "table-cell";
    positioned_count_ += !style->GetValue("position").empty();
    RecordGap(*style, "left");
    visit(*style);
    RecordGap(*style, "right");
    if (tag == GUMBO_TAG_BR) colored_texts_.push_back({"\t"});
    if (style->IsOutOfFlow() || is_inline_block) {
      is_on_first_line_ = was_on_first_line;
    } else if (style->IsBlock() || tag == GUMBO_TAG_BR) {
      is_on_first_line_ = false;
    }
    counters_.LeaveElement();
  }

  std::string ExtractNode(const GumboNode& node, const HtmlStyle& parent) {
    if (node.type == GUMBO_NODE_TEXT || node.type == GUMBO_NODE_WHITESPACE ||
        node.type == GUMBO_NODE_CDATA) {
      return FormatText(node.v.text.text, parent);
    }
    std::string text;
    if (IsElement(&node)) {
      VisitElement(node, "", parent,
                   [&](const HtmlStyle& style) { text = ExtractElement(node, style, parent); });
    }
    return text;
  }

  std::string ExtractElement(const GumboNode& element, const HtmlStyle& style,
                             const HtmlStyle& parent) {
    const double previous_font_pixels = last_font_pixels_;
    std::string marker;
    if (style.GetValue("display").contains("list-item")) {
      const HtmlStyle marker_style = ComputeHtmlStyle(cascade_, element, "marker", style);
      const std::string_view content = marker_style.GetValue("content");
      marker = FormatText(JoinLines(content.empty() || content == "normal"
                                        ? counters_.FormatMarker(style.list_style_type)
                                        : counters_.FormatContent(content, element)),
                          marker_style);
    }
    std::string text = ExtractContent(element, style);
    if (IsQuotedMail(element)) text = FormatQuotedLines(text);
    // Editors also put a nested list between the items of its parent.
    if (IsList(&element) && IsList(element.parent)) text = IndentBullets(text);
    if (!TrimWhiteSpace(marker).empty())
      text = marker + " " + IndentBullets(text.erase(0, text.find_first_not_of(" \n")));
    return FormatBox(std::move(text), style, parent, previous_font_pixels);
  }

  std::string FormatBox(std::string text, const HtmlStyle& style, const HtmlStyle& parent,
                        double previous_font_pixels) const {
    const double shift =
        style.GetBaselineShift(last_font_pixels_ < kMaxScriptFontRatio * previous_font_pixels);
    const std::string_view alignment = style.GetValue("vertical-align");
    if (shift != 0 &&
        (alignment == "super" || alignment == "sub" || text.size() <= kMaxShiftedScriptBytes)) {
      return MarkText(shift > 0 ? Mark::kSuperscript : Mark::kSubscript, text);
    }
    if (style.IsBlock()) {
      if (!style.is_preformatted) text.erase(0, text.find_first_not_of(' '));
      return (text.starts_with('\n') ? "" : "\n") + text + (text.ends_with('\n') ? "" : "\n");
    }
    // A redline pads its highlights, also inside a number.
    if (style.is_deleted != parent.is_deleted || style.is_inserted != parent.is_inserted)
      return text;
    if (style.HasGap("left") && !text.starts_with(' ')) text.insert(0, " ");
    if (style.HasGap("right") && !text.ends_with(' ')) text += ' ';
    return text;
  }

  // Without a row or a cell among its children, a CSS table is one anonymous cell.
  bool HasTablePart(const GumboNode& element, const HtmlStyle& style) const {
    return std::ranges::any_of(ListChildren(element), [&](const GumboNode* child) {
      return IsElement(child) && ComputeHtmlStyle(cascade_, *child, "", style)
                                     .GetValue("display")
                                     .starts_with("table-");
    });
  }

  std::string ExtractContent(const GumboNode& element, const HtmlStyle& style) {
    const auto format_field = [&](std::string text) {
      return kBoxEdge + std::move(text) + kBoxEdge;
    };
    if (element.v.element.tag_namespace == GUMBO_NAMESPACE_MATHML)
      return ExtractMath(element, style);
    if (element.v.element.tag == GUMBO_TAG_TABLE ||
        (style.GetValue("display").ends_with("table") && HasTablePart(element, style))) {
      std::vector<HtmlRow> rows;
      AppendRows(element, style, rows);
      ++table_count_;
      return FormatHtmlTable(rows);
    }
    switch (element.v.element.tag) {
      case GUMBO_TAG_BR:
        return "\n";
      case GUMBO_TAG_INPUT: {
        const std::string type = ConvertToLowerCase(GetAttribute(element, "type"));
        if (type == "hidden" || type == "password") return {};
        const bool is_choice = type == "checkbox" || type == "radio";
        HtmlStyle field_style = style;  // A field has its own font and colours.
        field_style.font_family.clear();
        field_style.color = "fieldtext";
        field_style.font_pixels = kDefaultFontPixels;
        // A page draws its own box over a clipped one.
        if (is_choice && style.GetValue("position") == "absolute")
          field_style.is_clipped = field_style.is_first_line_off_screen = false;
        return format_field(FormatText(!is_choice ? GetAttribute(element, "value")
                                       : HasAttribute(element, "checked") ? "☒"
                                                                          : "☐",
                                       field_style));
      }
      case GUMBO_TAG_SELECT:
        return format_field(ExtractSelection(element, style));
      case GUMBO_TAG_TEXTAREA:
      case GUMBO_TAG_BUTTON:
      case GUMBO_TAG_RT:
        return format_field(ExtractChildren(element, style));
      case GUMBO_TAG_Q:
        return FormatText("“", style) + ExtractChildren(element, style) + FormatText("”", style);
      case GUMBO_TAG_IMG:
      case GUMBO_TAG_IFRAME:
      case GUMBO_TAG_FRAME:
      case GUMBO_TAG_EMBED:
      case GUMBO_TAG_OBJECT:
        AddWarning(document_,
                   "Answers do not cover the images and frames that the HTML refers to.");
        // A browser that cannot load an object displays its content.
        return format_field(element.v.element.tag == GUMBO_TAG_OBJECT
                                ? ExtractChildren(element, style)
                                : FormatText(GetAttribute(element, "alt"), style));
      default:
        return element.v.element.tag_namespace == GUMBO_NAMESPACE_SVG
                   ? format_field(ExtractChildren(element, style))
                   : ExtractChildren(element, style);
    }
  }

  std::string ExtractPseudoElement(const GumboNode& element, std::string_view name,
                                   const HtmlStyle& parent) {
    std::string text;
    if (!cascade_.HasPseudoElementRule()) return text;
    VisitElement(element, name, parent, [&](const HtmlStyle& style) {
      const double previous_font_pixels = last_font_pixels_;
      text = FormatText(counters_.FormatContent(style.GetValue("content"), element), style);
      if (style.GetValue("content").contains("counter") && name == "before") text += kBoxEdge;
      text = FormatBox(text, style, parent, previous_font_pixels);
    });
    return text;
  }

  std::string ExtractChildren(const GumboNode& element, const HtmlStyle& style) {
    std::string text = ExtractPseudoElement(element, "before", style);
    LayoutTable table(style);
    table.AddText(text);
    PositionedBoxes boxes;
    const auto flush_boxes = [&] {
      if (boxes.IsEmpty()) return;
      if (boxes.RemoveCoveredText())
        AddWarning(document_, "Answers do not cover text that another box covers.");
      AppendText(text, boxes.TakeText(), style);
    };
    for (const GumboNode* child : ListChildren(element)) {
      std::string child_text;
      if (IsElement(child) || child->type == GUMBO_NODE_TEMPLATE) {
        VisitElement(*child, "", style, [&](const HtmlStyle& child_style) {
          const size_t initial_positioned_count = positioned_count_;
          child_text = ExtractElement(*child, child_style, style);
          if (child->v.element.tag == GUMBO_TAG_BR && element.v.element.tag == GUMBO_TAG_TD &&
              (text.ends_with('\n') || TrimWhiteSpace(text).empty()))
            child_text = kEmptyCellLine;
          table.AddCell(child_text, child_style);
          if (child_style.IsOutOfFlow())
            boxes.AddBox(std::exchange(child_text, {}), child_style,
                         positioned_count_ > initial_positioned_count);
        });
      } else if (child->type != GUMBO_NODE_WHITESPACE || boxes.IsEmpty() || style.is_preformatted) {
        child_text = ExtractNode(*child, style);
        table.AddText(child_text);
      }
      if (!child_text.empty()) flush_boxes();
      AppendText(text, child_text, style);
    }
    flush_boxes();
    const std::string suffix = ExtractPseudoElement(element, "after", style);
    table.AddText(suffix);
    AppendText(text, suffix, style);
    if (std::optional<std::string> rows = table.FormatRows(element, cascade_))
      return *std::move(rows);
    return text;
  }

  std::string ExtractMath(const GumboNode& element, const HtmlStyle& style) {
    std::vector<std::string> arguments;
    for (const GumboNode* child : ListChildren(element)) {
      if (child->type == GUMBO_NODE_WHITESPACE || child->type == GUMBO_NODE_COMMENT) continue;
      const std::string text = ExtractNode(*child, style);
      arguments.emplace_back(IsElement(child) || element.v.element.tag == GUMBO_TAG_MTEXT
                                 ? text
                                 : TrimWhiteSpace(text));
    }
    if (!IsDisplayed(style)) return " ";
    const std::string text = FormatMathMlElement(element, std::move(arguments));
    return element.v.element.tag == GUMBO_TAG_MATH ? kBoxEdge + text + kBoxEdge : text;
  }

  // A drop-down list shows its last selected option, or else the first that is enabled.
  std::string ExtractSelection(const GumboNode& select, const HtmlStyle& style) {
    std::vector<const GumboNode*> options, selected_options;
    for (const GumboNode* child : ListChildren(select)) {
      if (!IsElement(child)) continue;
      if (child->v.element.tag == GUMBO_TAG_OPTION) options.push_back(child);
      std::ranges::copy_if(ListChildren(*child), std::back_inserter(options), IsElement);
    }
    const bool is_multiple = HasAttribute(select, "multiple");
    for (const GumboNode* option : options) {
      if (HasAttribute(*option, "selected")) {
        if (!is_multiple) selected_options.clear();
        selected_options.push_back(option);
      } else if (selected_options.empty() && !is_multiple && !HasAttribute(*option, "disabled") &&
                 GetIntegerAttribute(select, "size", 1) <= 1) {
        selected_options.push_back(option);
      }
    }
    std::string text;
    for (const GumboNode* option : selected_options) text += ExtractChildren(*option, style) + " ";
    return JoinLines(text);
  }

  HtmlRow ExtractRow(const GumboNode& element, const HtmlStyle& row_style) {
    HtmlRow row;
    const int initial_table_count = table_count_;
    if (std::string label = ExtractPseudoElement(element, "before", row_style);
        !TrimWhiteSpace(label).empty()) {
      row.cells.push_back({std::move(label)});
    }
    for (const GumboNode* cell : ListChildren(element)) {
      if (cell->type == GUMBO_NODE_TEXT) row.cells.push_back({ExtractNode(*cell, row_style)});
      if (!IsElement(cell)) continue;
      VisitElement(*cell, "", row_style, [&](const HtmlStyle& style) {
        row.cells.push_back({ExtractContent(*cell, style), GetIntegerAttribute(*cell, "colspan", 1),
                             GetIntegerAttribute(*cell, "rowspan", 1), GetCellFill(style),
                             IsSpacerCell(*cell, style)});
      });
    }
    row.has_nested_table = table_count_ > initial_table_count;
    return row;
  }

  // `parent` is a table or a row group.
  void AppendRows(const GumboNode& parent, const HtmlStyle& parent_style,
                  std::vector<HtmlRow>& rows) {
    std::vector<HtmlRow> footer_rows;
    bool is_anonymous_row = false;
    for (const GumboNode* child : ListChildren(parent)) {
      if (child->type == GUMBO_NODE_TEXT)
        rows.push_back({.cells = {{ExtractNode(*child, parent_style)}}, .is_caption = true});
      if (!IsElement(child) || child->v.element.tag == GUMBO_TAG_COLGROUP) continue;
      VisitElement(*child, "", parent_style, [&](const HtmlStyle& style) {
        const std::string_view display = style.GetValue("display");
        const GumboTag tag = child->v.element.tag;
        if (tag == GUMBO_TAG_TR || display == "table-row") {
          HtmlRow row = ExtractRow(*child, style);
          if (style.GetValue("visibility") != "collapse") rows.push_back(std::move(row));
        } else if (display.ends_with("-group") || tag == GUMBO_TAG_TBODY ||
                   tag == GUMBO_TAG_THEAD || tag == GUMBO_TAG_TFOOT) {
          std::vector<HtmlRow>& group_rows = display == "table-footer-group" ? footer_rows : rows;
          AppendRows(*child, style, group_rows);
          if (!group_rows.empty()) group_rows.back().ends_group = true;
        } else if (display == "table-cell") {
          if (!is_anonymous_row) rows.emplace_back();
          rows.back().cells.push_back({ExtractContent(*child, style)});
        } else {
          rows.push_back(
              {.cells = {{ExtractElement(*child, style, parent_style)}}, .is_caption = true});
        }
        is_anonymous_row = display == "table-cell" && tag != GUMBO_TAG_TR;
      });
    }
    std::ranges::move(footer_rows, std::back_inserter(rows));
  }

  const GumboNode& root_;
  const CssCascade& cascade_;
  const PageAnalysis analysis_;
  CssCounters counters_;
  std::vector<ColoredText> colored_texts_;
  Document document_;
  int table_count_ = 0;
  double last_font_pixels_ = 0;   // Of the last text, or 0 at the start of a block.
  size_t positioned_count_ = 0;   // Of the visited elements with the property position.
  bool is_on_first_line_ = true;  // Of the current block.
  bool has_script_ = false;
  bool has_omitted_text_ = false;  // In the color of its background.
  bool has_displaced_paint_ = false;
  bool has_overlay_ =
      false;  // A displaced paint that is above all text without a stacking context.
  bool has_displaced_content_ = false;
  bool has_undisplayed_element_ = false;
};

}  // namespace

Document ExtractHtmlText(std::string_view html, const StyleSheetArchive& archive,
                         const std::string& base_url) {
  const std::string source = ConvertXmlSyntax(ReplaceC1Controls(html));
  GumboOptions options = kGumboDefaultOptions;
  options.max_errors = 0;  // Each recorded error holds a copy of the stack of open elements.
  GumboOutput* output = gumbo_parse_with_options(&options, source.data(), source.size());
  const CssCascade cascade(*output->root, archive, base_url);
  HtmlTextExtractor extractor(*output->root, cascade, {});
  Document document = extractor.ExtractDocument();
  if (PageAnalysis analysis = extractor.AnalyzePage();
      analysis.has_backdrop || analysis.has_overlay || !analysis.color_marks.empty()) {
    document = HtmlTextExtractor(*output->root, cascade, std::move(analysis)).ExtractDocument();
  }
  gumbo_destroy_output(&options, output);
  return document;
}

}  // namespace seqsplit
