// Reads HTML with Gumbo. Inline styles apply; style sheets and scripts do not.

#include <gumbo.h>

#include <algorithm>
#include <set>
#include <span>

#include "documents/converter/formats.h"
#include "documents/converter/markup.h"
#include "documents/converter/number_format.h"

namespace seqsplit {
namespace {

constexpr int kMaxCellSpan = 1000;

const std::set<std::string_view> kSkippedTags = {"script", "template", "title", "datalist"};
const std::set<std::string_view> kBlockTags = {
    "address", "article",  "aside",      "blockquote", "caption", "center", "dd",   "div",
    "dt",      "fieldset", "figcaption", "footer",     "h1",      "h2",     "h3",   "h4",
    "h5",      "h6",       "header",     "hr",         "legend",  "li",     "main", "nav",
    "ol",      "p",        "pre",        "section",    "summary", "table",  "ul"};

std::span<GumboNode*> ListChildren(const GumboElement& element) {
  return {reinterpret_cast<GumboNode**>(element.children.data), element.children.length};
}

bool HasAttribute(const GumboElement& element, const char* name) {
  return gumbo_get_attribute(&element.attributes, name) != nullptr;
}

std::string GetAttribute(const GumboElement& element, const char* name) {
  return HasAttribute(element, name) ? gumbo_get_attribute(&element.attributes, name)->value : "";
}

int GetInteger(const GumboElement& element, const char* name, int default_value) {
  constexpr size_t kMaxDigitCount = 9;
  return HasAttribute(element, name)
             ? std::atoi(GetAttribute(element, name).substr(0, kMaxDigitCount).c_str())
             : default_value;
}

// Returns CSS in lower case and without white space.
std::string NormalizeStyle(std::string_view style) {
  std::string normalized;
  for (const unsigned char character : style) {
    if (!std::isspace(character)) normalized += static_cast<char>(std::tolower(character));
  }
  return normalized;
}

bool HidesContent(std::string_view style) {
  return style.contains("display:none") || style.contains("visibility:hidden");
}

bool IsVisibleElement(const GumboNode& node) {
  return node.type == GUMBO_NODE_ELEMENT && !HasAttribute(node.v.element, "hidden") &&
         !HidesContent(NormalizeStyle(GetAttribute(node.v.element, "style")));
}

// Returns the outermost visible descendants of `parent` that have one of `tags`.
std::vector<const GumboNode*> FindElements(const GumboElement& parent,
                                           const std::set<GumboTag>& tags) {
  std::vector<const GumboNode*> nodes;
  for (const GumboNode* child : ListChildren(parent)) {
    if (!IsVisibleElement(*child)) continue;
    if (tags.contains(child->v.element.tag)) {
      nodes.push_back(child);
    } else {
      std::ranges::copy(FindElements(child->v.element, tags), std::back_inserter(nodes));
    }
  }
  return nodes;
}

class HtmlTextExtractor {
 public:
  Document ExtractDocument(const GumboNode& root) {
    document_.text = ExtractNode(root);
    RenderDocumentMarks(document_);
    return document_;
  }

 private:
  std::string ExtractNode(const GumboNode& node) {
    if (node.type == GUMBO_NODE_TEXT || node.type == GUMBO_NODE_WHITESPACE) {
      std::string text = RemoveMarks(node.v.text.text);
      if (preformatted_depth_ > 0) return text;
      text = JoinLines("<" + text + ">");  // The brackets preserve one space at each end.
      return text.substr(1, text.size() - 2);
    }
    if (!IsVisibleElement(node)) return {};
    const GumboElement& element = node.v.element;
    const std::string_view tag = gumbo_normalized_tagname(element.tag);
    if (kSkippedTags.contains(tag)) return {};
    const std::string style = NormalizeStyle(GetAttribute(element, "style"));
    preformatted_depth_ += tag == "pre";
    std::string text = ExtractContent(element);
    preformatted_depth_ -= tag == "pre";
    if (tag == "del" || tag == "s" || tag == "strike" || style.contains("line-through")) {
      text = MarkText(Mark::kDeleted, text);
    }
    if (tag == "ins") text = MarkText(Mark::kInserted, text);
    if (tag == "sup" || style.contains("vertical-align:super")) {
      text = MarkText(Mark::kSuperscript, text);
    }
    if (tag == "sub") text = MarkText(Mark::kSubscript, text);
    if (!kBlockTags.contains(tag)) return text;
    return (text.starts_with('\n') ? "" : "\n") + text + (text.ends_with('\n') ? "" : "\n");
  }

  std::string ExtractContent(const GumboElement& element) {
    switch (element.tag) {
      case GUMBO_TAG_BR:
        return "\n";
      case GUMBO_TAG_TABLE:
        return ExtractTable(element);
      case GUMBO_TAG_OL:
      case GUMBO_TAG_UL: {
        lists_.push_back({&element, GetInteger(element, "start", 1)});
        std::string text = ExtractChildren(element);
        lists_.pop_back();
        return text;
      }
      case GUMBO_TAG_LI: {
        const std::string label = NumberListItem(element);
        std::string text = ExtractChildren(element);
        return label + text.erase(0, text.find_first_not_of(" \n"));
      }
      case GUMBO_TAG_INPUT: {
        const std::string type = NormalizeStyle(GetAttribute(element, "type"));
        if (type == "checkbox" || type == "radio")
          return HasAttribute(element, "checked") ? "☒" : "☐";
        return type == "hidden" || type == "password" ? "" : GetAttribute(element, "value");
      }
      case GUMBO_TAG_SELECT: {
        const auto options = FindElements(element, {GUMBO_TAG_OPTION});
        std::string text;
        for (const GumboNode* option : options) {
          if (HasAttribute(option->v.element, "selected")) text += ExtractNode(*option) + " ";
        }
        return JoinLines(text.empty() && !options.empty() ? ExtractNode(*options[0]) : text);
      }
      case GUMBO_TAG_STYLE:
        if (const std::string style = NormalizeStyle(ExtractChildren(element));
            HidesContent(style) || style.contains("line-through") || style.contains("counter(")) {
          AddWarning(document_,
                     "The HTML has a style sheet that can hide, strike through or number text, and "
                     "that is not applied. Print the page to PDF to apply it.");
        }
        return {};
      case GUMBO_TAG_IMG:
      case GUMBO_TAG_IFRAME:
      case GUMBO_TAG_EMBED:
      case GUMBO_TAG_OBJECT:
        AddWarning(document_,
                   "Answers do not cover the images and frames that the HTML refers to.");
        return GetAttribute(element, "alt");
      default:
        return ExtractChildren(element);
    }
  }

  std::string ExtractChildren(const GumboElement& element) {
    std::string text;
    for (const GumboNode* child : ListChildren(element)) {
      std::string child_text = ExtractNode(*child);
      if (text.ends_with('\n') && preformatted_depth_ == 0) {
        child_text.erase(0, child_text.find_first_not_of(" \n"));
      }
      text += child_text;
    }
    return text;
  }

  std::string NumberListItem(const GumboElement& item) {
    if (lists_.empty() || lists_.back().element->tag == GUMBO_TAG_UL) return "• ";
    const int number = GetInteger(item, "value", lists_.back().next_number);
    lists_.back().next_number = number + 1;
    const std::string type = GetAttribute(*lists_.back().element, "type");
    return FormatListNumber(number, GetFormatOfFirstNumber(type[0])) + ". ";
  }

  std::string ExtractTable(const GumboElement& table) {
    std::string text;
    std::vector<std::string> cells;
    std::vector<int> remaining_row_counts;  // Of the cell that occupies each column.
    for (const GumboNode* row : FindElements(table, {GUMBO_TAG_TR, GUMBO_TAG_CAPTION})) {
      const auto row_cells = FindElements(row->v.element, {GUMBO_TAG_TD, GUMBO_TAG_TH});
      // A row that contains a table, or is the first and has one cell, only lays out the page.
      if ((row_cells.size() <= 1 && cells.empty()) ||
          !FindElements(row->v.element, {GUMBO_TAG_TABLE}).empty()) {
        if (row_cells.empty()) text += ExtractNode(*row);
        for (const GumboNode* cell : row_cells) text += ExtractNode(*cell) + "\n";
        continue;
      }
      const bool is_deleted = GetAttribute(row->v.element, "style").contains("line-through");
      size_t column = 0;
      for (const GumboNode* cell : row_cells) {
        while (column < cells.size() && remaining_row_counts[column] > 0) ++column;
        const size_t end =
            column + std::clamp(GetInteger(cell->v.element, "colspan", 1), 1, kMaxCellSpan);
        cells.resize(std::max(cells.size(), end));
        remaining_row_counts.resize(cells.size());
        for (const std::string cell_text = ExtractNode(*cell); column < end; ++column) {
          cells[column] = is_deleted ? MarkText(Mark::kDeleted, cell_text) : cell_text;
          remaining_row_counts[column] = GetInteger(cell->v.element, "rowspan", 1);
        }
      }
      text += FormatTableRow(cells);
      for (column = 0; column < cells.size(); ++column) {
        if (--remaining_row_counts[column] <= 0) cells[column].clear();
      }
    }
    return text;
  }

  struct OpenList {
    const GumboElement* element;
    int next_number;
  };

  Document document_;
  std::vector<OpenList> lists_;
  int preformatted_depth_ = 0;
};

}  // namespace

Document ExtractHtmlText(std::string_view html) {
  GumboOptions options = kGumboDefaultOptions;
  options.max_errors = 0;  // Each recorded error holds a copy of the stack of open elements.
  GumboOutput* output = gumbo_parse_with_options(&options, html.data(), html.size());
  Document document = HtmlTextExtractor().ExtractDocument(*output->root);
  gumbo_destroy_output(&options, output);
  return document;
}

}  // namespace seqsplit
