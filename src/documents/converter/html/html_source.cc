#include "documents/converter/html/html_source.h"

#include <gumbo.h>

#include <array>
#include <regex>
#include <set>

#include "documents/converter/ascii_text.h"
#include "documents/converter/formats.h"
#include "documents/converter/markup.h"

namespace seqsplit {
namespace {

constexpr size_t kPrefixBytes = 2048;
constexpr size_t kNotFound = std::string_view::npos;

// Returns the lower-case name of the start or end tag at the start of `text`, or an empty string.
std::string GetTagName(std::string_view text) {
  if (!text.starts_with('<')) return {};
  text.remove_prefix(text.starts_with("</") ? 2 : 1);
  if (text.empty() || !std::isalpha(static_cast<unsigned char>(text[0]))) return {};
  return ConvertToLowerCase(text.substr(0, text.find_first_of(" \t\r\n/<>")));
}

bool StartsWithHtmlTag(std::string_view text) {
  const std::string name = GetTagName(text);
  return !name.empty() && gumbo_tag_enum(name.c_str()) != GUMBO_TAG_UNKNOWN;
}

// Returns the text after the first `delimiter`, or an empty string.
std::string_view SkipPast(std::string_view text, std::string_view delimiter) {
  const size_t index = text.find(delimiter);
  return index == kNotFound ? "" : text.substr(index + delimiter.size());
}

bool HasOnlyHtmlTags(std::string_view text) {
  for (size_t index = text.find('<'); index != kNotFound; index = text.find('<', index + 1)) {
    if (!StartsWithHtmlTag(text.substr(index))) return false;
  }
  return true;
}

bool HasMarkdownSyntax(std::string_view text) {
  return std::ranges::any_of(
      std::array{"\n#", "\n- ", "\n* ", "\n1. ", "\n|", "\n===", "\n---", "**", "](", "`"},
      [&](const char* marker) { return text.contains(marker); });
}

bool IsHtmlPage(std::string_view text) {
  text = TrimWhiteSpace(text);
  while (text.starts_with("<!") || text.starts_with("<?")) {
    if (ConvertToLowerCase(text.substr(0, 14)) == "<!doctype html") return true;
    text = TrimWhiteSpace(SkipPast(text, text.starts_with("<!--") ? "-->" : ">"));
  }
  const std::string first_tag = GetTagName(text);
  if (std::set<std::string>{"html", "head", "body", "meta"}.contains(first_tag)) return true;
  static const std::set<std::string> kUnclosedTags = {"p", "br", "li", "td", "div", "h1"};
  std::string_view last_tag;
  int end_tag_count = 0;
  for (size_t index = text.find('<'); index != kNotFound; index = text.find('<', index + 1)) {
    const std::string_view tag = text.substr(index);
    if (StartsWithHtmlTag(tag) && (tag[1] == '/' || kUnclosedTags.contains(GetTagName(tag)))) {
      last_tag = tag;
      end_tag_count += tag[1] == '/';
    }
  }
  // A plain-text filing marks the columns of its tables with <S> and <C>.
  if (text.contains("<S>") && text.contains("<C>") &&
      !ConvertToLowerCase(text.substr(0, kPrefixBytes)).contains("<html")) {
    return false;
  }
  const bool has_entity = std::ranges::any_of(
      std::array{"&amp;", "&nbsp;", "&#"}, [&](const char* name) { return text.contains(name); });
  if (last_tag.empty()) return has_entity && StartsWithHtmlTag(text) && !HasMarkdownSyntax(text);
  const std::string_view tail = TrimWhiteSpace(SkipPast(last_tag, ">"));
  if (!StartsWithHtmlTag(text)) {
    // A caption or an unknown element can precede the page, and a fragment can start with text.
    const std::string prefix = ConvertToLowerCase(text.substr(0, kPrefixBytes));
    const std::string_view caption = text.substr(0, text.find('<'));
    return text.ends_with('>') &&
           (prefix.contains("<html") || prefix.contains("<body") ||
            (first_tag.empty() ? end_tag_count > 1 && !caption.contains("\n\n") &&
                                     StartsWithHtmlTag(text.substr(text.rfind('<')))
                               : prefix.contains("</p>") || prefix.contains("</div>")));
  }
  // Text can start with a placeholder such as "<address>", and Markdown with HTML elements.
  return last_tag[1] != '/' || !tail.contains("\n\n") ||
         (HasOnlyHtmlTags(tail) && !HasMarkdownSyntax(text)) ||
         (end_tag_count > 1 && !tail.contains('<') && !text.contains("\n#"));
}

struct FilingDocument {
  std::string_view type;
  std::string_view content;
};

// EDGAR wraps each document of a filing in <DOCUMENT><TYPE>...<TEXT>...</TEXT></DOCUMENT>.
std::vector<FilingDocument> SplitFiling(std::string_view text) {
  const std::string first_tag = GetTagName(TrimWhiteSpace(text));
  if (!std::set<std::string>{"document", "sec-document", "submission", "type"}.contains(
          first_tag)) {
    return {};
  }
  const std::string lower_case = ConvertToLowerCase(text);
  std::vector<FilingDocument> documents;
  for (size_t end = 0, begin; (begin = lower_case.find("<text>", end)) != kNotFound;) {
    const size_t type_index = std::string_view(lower_case).substr(end, begin - end).rfind("<type>");
    const std::string_view type =
        type_index == kNotFound ? "" : SkipPast(text.substr(end + type_index), ">");
    // SVG has a text element too, so the last end tag of the document counts.
    const size_t document_end = std::min(text.size(), lower_case.find("</document>", begin));
    end = lower_case.rfind("</text>", document_end);
    if (end == kNotFound || end < begin) end = document_end;
    documents.push_back({type.substr(0, type.find_first_of("\n<")),
                         SkipPast(text.substr(begin, end - begin), ">")});
  }
  return documents;
}

}  // namespace

bool IsHtml(std::string_view text) {
  const std::vector<FilingDocument> documents = SplitFiling(text);
  return documents.empty() ? IsHtmlPage(text)
                           : std::ranges::any_of(documents, IsHtmlPage, &FilingDocument::content);
}

std::string FindHtmlCharset(std::string_view html) {
  static const std::regex kCharset(R"((?:charset|encoding)\s*=\s*["']?\s*([\w.:-]+))",
                                   std::regex::icase);
  for (size_t index; (index = html.find('<')) != kNotFound;) {
    html.remove_prefix(index);
    if (GetTagName(html) == "meta" || html.starts_with("<?xml")) {
      const std::string_view prefix = html.substr(0, kPrefixBytes);
      const std::string tag(prefix.substr(0, prefix.find('>')));
      if (std::smatch match; std::regex_search(tag, match, kCharset)) {
        // A label that is readable as ASCII is not in UTF-16.
        const std::string label = ConvertToLowerCase(match.str(1));
        return label.starts_with("utf-16") || label == "unicode" ? "utf-8" : label;
      }
    }
    html = html.starts_with("<!--") ? SkipPast(html, "-->") : html.substr(1);
  }
  return {};
}

std::string ConvertXmlSyntax(std::string_view html) {
  static const std::set<std::string> kRawTextTags = {"title", "script", "style", "textarea",
                                                     "iframe"};
  const std::string_view prefix = html.substr(0, kPrefixBytes);
  const bool is_xml = prefix.contains("<?xml ") || prefix.contains("www.w3.org/1999/xhtml");
  std::string result;
  while (!html.empty()) {
    if (is_xml && html.starts_with("<![CDATA[")) {
      for (const char code : SkipPast(html.substr(0, html.find("]]>")), "CDATA[")) {
        result += code == '<' ? "&lt;" : code == '&' ? "&amp;" : std::string(1, code);
      }
      html = SkipPast(html, "]]>");
      continue;
    }
    const std::string name = GetTagName(html);
    std::string_view token = html.substr(0, html.find('<', 1));
    if (const size_t end = token.find('>'); !name.empty() && end != kNotFound) {
      token = token.substr(0, end + 1);
    }
    result += token;
    html.remove_prefix(token.size());
    // The parser ignores the end tag of a void element, except that of br.
    if (!name.empty() && name != "br" && token.ends_with("/>") &&
        (is_xml || kRawTextTags.contains(name))) {
      result[result.size() - 2] = ' ';
      result += "</" + name + ">";
    }
  }
  return result;
}

Document ExtractHtmlFileText(std::string_view text) {
  const std::vector<FilingDocument> documents = SplitFiling(text);
  if (documents.empty()) return ExtractHtmlText(text);
  Document filing;
  for (const auto& [type, content] : documents) {
    if (TrimWhiteSpace(content).starts_with("begin 644 ") ||
        TrimWhiteSpace(content).starts_with("<PDF>")) {
      filing.text += "\n" + FormatAnnotation("not read", type) + "\n";
      AddWarning(filing, "Answers do not cover the binary files of the filing.");
      continue;
    }
    if (documents.size() > 1) filing.text += "\n" + FormatAnnotation("attachment", type) + "\n";
    const Document part =
        IsHtmlPage(content) ? ExtractHtmlText(content) : Document{std::string(content)};
    filing.text += part.text;
    for (const std::string& warning : part.warnings) AddWarning(filing, warning);
  }
  return filing;
}

}  // namespace seqsplit
