#include <algorithm>
#include <boost/algorithm/string/trim.hpp>
#include <set>
#include <utility>

#include "documents/converter/docx_numbering.h"
#include "documents/converter/formats.h"
#include "documents/converter/number_format.h"

namespace seqsplit {
namespace {

// Deleted and moved-away content, properties, and the second rendering of alternate content.
const std::set<std::string_view> kSkippedElements = {"del",   "moveFrom", "pPr",      "rPr",
                                                     "sdtPr", "sectPr",   "Fallback", "rt"};

const std::map<std::string_view, std::string_view> kCharacterElements = {
    {"tab", "\t"}, {"ptab", "\t"}, {"br", "\n"}, {"cr", "\n"}, {"noBreakHyphen", "-"}};

// A symbol is a code in its font. Those that mark a contract's choices are the boxes of Wingdings.
std::string FormatSymbol(pugi::xml_node symbol) {
  static const std::map<std::string, const char*> kSymbols = {{"Wingdings F06F", "☐"},
                                                              {"Wingdings F0A8", "☐"},
                                                              {"Wingdings F078", "☒"},
                                                              {"Wingdings F0FD", "☒"},
                                                              {"Wingdings F0FE", "☒"}};
  const auto entry = kSymbols.find(
      fmt::format("{} {}", symbol.attribute("font").value(), symbol.attribute("char").value()));
  return entry == kSymbols.end() ? "\uFFFD" : entry->second;
}

std::string FormatCheckBox(pugi::xml_node box) {
  return IsPropertyOn(box, box.child("checked") ? "checked" : "default") ? "☒" : "☐";
}

std::string JoinLines(std::string text) {
  boost::trim(text);
  std::ranges::replace(text, '\n', ' ');
  return text;
}

class DocxTextExtractor {
 public:
  explicit DocxTextExtractor(const DocxPackage& package)
      : package_(package), styles_(package), numbering_(package, styles_) {}

  Document ExtractDocument() {
    const pugi::xml_node body = package_.GetPart("officeDocument").child("body");
    Document document{.text = ExtractChildren(body) + "\n"};
    for (const auto& [label, note] : std::exchange(notes_, {})) {
      document.text += fmt::format("{} {}\n", label, JoinLines(ExtractChildren(note)));
    }
    if (has_embedded_document_) {
      document.warnings.emplace_back(
          "The file embeds another document, which answers do not cover. Save it again in Word.");
    }
    if (has_struck_text_) {
      document.warnings.emplace_back(
          "Text that is struck through counts as deleted, so answers do not cover it.");
    }
    return document;
  }

 private:
  std::string ExtractChildren(pugi::xml_node parent) {
    std::string text;
    // The text of paragraphs whose marks are deleted, which joins the next paragraph.
    std::string merged_text;
    for (const pugi::xml_node child : parent) {
      if (std::string_view(child.name()) != "p") {
        const std::string child_text = ExtractElement(child);
        if (!child_text.empty() && !merged_text.empty())
          text += std::exchange(merged_text, {}) + "\n";
        text += child_text;
        continue;
      }
      const pugi::xml_node mark = child.child("pPr").child("rPr");
      if (mark.child("del") || mark.child("moveFrom")) {
        merged_text += ExtractChildren(child);
        continue;
      }
      const std::string label = numbering_.NumberParagraph(child.child("pPr"));
      text += label.empty() ? "" : label + " ";
      text += std::exchange(merged_text, {}) + ExtractChildren(child) + "\n";
    }
    return text + merged_text;
  }

  std::string ExtractElement(pugi::xml_node element) {
    const std::string_view name = element.name();
    if (kSkippedElements.contains(name)) return {};
    if (kCharacterElements.contains(name)) return std::string(kCharacterElements.at(name));
    if (name == "t") return element.text().get();
    if (name == "r") return ExtractRun(element);
    if (name == "sym") return FormatSymbol(element);
    if (name == "checkBox") return FormatCheckBox(element);
    if (name == "tr") return ExtractRow(element);
    if (name == "tc") return ExtractCell(element);
    if (name == "txbxContent") return "\n" + ExtractChildren(element);
    if (name == "footnoteReference") return ReferToNote(element, "footnote", "decimal");
    if (name == "endnoteReference") return ReferToNote(element, "endnote", "lowerRoman");
    has_embedded_document_ |= name == "altChunk";
    return ExtractChildren(element);
  }

  // A redline that was made by hand or by a comparison tool strikes its deletions through.
  std::string ExtractRun(pugi::xml_node run) {
    if (styles_.IsRunPropertyOn(run, "vanish")) return {};
    if (!styles_.IsRunPropertyOn(run, "strike") && !styles_.IsRunPropertyOn(run, "dstrike")) {
      return ExtractChildren(run);
    }
    has_struck_text_ |= !run.child("t").empty();
    return {};
  }

  std::string ExtractRow(pugi::xml_node row) {
    return row.child("trPr").child("del") ? "" : ExtractChildren(row) + "|\n";
  }

  std::string ExtractCell(pugi::xml_node cell) {
    if (cell.child("tcPr").child("cellDel")) return {};
    return "| " + JoinLines(ExtractChildren(cell)) + " ";
  }

  // Notes are numbered in the order of their references, not by their IDs.
  std::string ReferToNote(pugi::xml_node reference, const std::string& kind, const char* format) {
    const std::string label = "[" + FormatListNumber(++note_counts_[kind], format) + "]";
    notes_.emplace_back(
        label, package_.GetPart(kind + "s")
                   .find_child_by_attribute(kind.c_str(), "id", reference.attribute("id").value()));
    return label;
  }

  const DocxPackage& package_;
  const DocxStyles styles_;
  DocxNumbering numbering_;
  std::map<std::string, int> note_counts_;
  std::vector<std::pair<std::string, pugi::xml_node>> notes_;
  bool has_embedded_document_ = false;
  bool has_struck_text_ = false;
};

}  // namespace

Result<Document> ExtractDocxText(std::string_view bytes) {
  SEQSPLIT_ASSIGN_OR_RETURN(const DocxPackage package, DocxPackage::Open(bytes));
  return DocxTextExtractor(package).ExtractDocument();
}

}  // namespace seqsplit
