#include "documents/converter/docx/docx_text.h"

#include <algorithm>
#include <boost/algorithm/string/erase.hpp>
#include <regex>
#include <set>
#include <utility>

#include "documents/converter/colored_text.h"
#include "documents/converter/docx/docx_contrast.h"
#include "documents/converter/docx/docx_covered_text.h"
#include "documents/converter/docx/docx_fields.h"
#include "documents/converter/docx/docx_footnotes.h"
#include "documents/converter/docx/docx_math.h"
#include "documents/converter/docx/docx_numbering.h"
#include "documents/converter/docx/docx_objects.h"
#include "documents/converter/docx/docx_shapes.h"
#include "documents/converter/docx/docx_tab_stops.h"
#include "documents/converter/docx/docx_table.h"
#include "documents/converter/formats.h"
#include "documents/converter/image/ocr.h"
#include "documents/converter/markup.h"
#include "documents/converter/number_format.h"
#include "documents/converter/office/office_export.h"
#include "documents/converter/office/office_import.h"
#include "documents/converter/symbol_fonts.h"

namespace seqsplit {
namespace {

constexpr int kMinScriptOffsetHalfPoints = 5;
// Placeholders, which are control characters that XML cannot contain.
constexpr char kCommentPlaceholder = '\x1C', kPageNumberPlaceholder = '\x1D';
constexpr size_t kMaxHeaderBytes = 2000;  // Bounds the recursion of std::regex.

// Properties, phonetic guides, and the second rendering of alternate content.
const std::set<std::string_view> kSkippedElements = {"pPr",    "rPr",      "sdtPr", "tcPr",
                                                     "sectPr", "Fallback", "rt"};

const std::map<std::string_view, std::string_view> kCharacterElements = {
    {"tab", "\t"}, {"ptab", "\t"}, {"br", "\n"}, {"cr", "\n"}, {"noBreakHyphen", "-"}};

bool HasValue(pugi::xml_attribute attribute, std::string_view value) {
  return attribute.value() == value;
}

// Removes kPageNumberPlaceholder with its surrounding words, as in "Page 3 of 9".
std::string RemovePageFields(std::string text) {
  static const std::regex kPageNumber(
      "(- ?|– ?)\x1D+( ?-| ?–)|\\bpage:? ?\x1D+( ?(of|/) ?(\x1D+|\\d+))?|"
      "\x1D+( ?(of|/) ?(\x1D+|\\d+$))?",
      std::regex::icase);
  if (text.size() <= kMaxHeaderBytes) text = std::regex_replace(text, kPageNumber, "");
  std::erase(text, kPageNumberPlaceholder);
  return JoinLines(RemoveMarks(text)).empty() ? "" : JoinLines(text);
}

// Removes the stored label from `content` and returns it; see kStoredLabelBegin.
std::optional<std::string> TakeStoredLabel(std::string& content) {
  const size_t begin = content.find(kStoredLabelBegin), end = content.find(kStoredLabelEnd, begin);
  if (end == std::string::npos) return std::nullopt;
  const size_t label_begin = begin + kStoredLabelBegin.size();
  const std::string label = content.substr(label_begin, end - label_begin);
  std::string marks = label;  // They can pair with marks outside the label.
  std::erase_if(marks, [](char code) { return !RemoveMarks({code}).empty(); });
  content.replace(begin, end + kStoredLabelEnd.size() - begin, marks);
  return JoinLines(RemoveMarks(label));
}

// Replaces each kCommentPlaceholder by its comment, after the end of the word or number that it is
// in.
std::string InsertComments(std::string_view content, std::span<const std::string> comments) {
  std::string text, pending_comments;
  for (size_t index = 0; index < content.size(); ++index) {
    if (content[index] == kCommentPlaceholder && !comments.empty()) {
      pending_comments += comments.front();
      comments = comments.subspan(1);
      continue;
    }
    if (!pending_comments.empty()) {
      const std::string next = RemoveMarks(std::string(content.substr(index, 16))) + "  ";
      const bool ends_word = std::isspace(static_cast<unsigned char>(next[0])) ||
                             (std::string_view(".,;:").contains(next[0]) &&
                              !std::isdigit(static_cast<unsigned char>(next[1])));
      // A mark that closes here does not include the comment.
      if (ends_word && !IsMarkEnd(content[index])) text += std::exchange(pending_comments, {});
    }
    text += content[index];
  }
  return text + pending_comments;
}

bool IsInDeletion(pugi::xml_node element) {
  return FindAncestor(element, "del") || FindAncestor(element, "moveFrom") ||
         FindAncestor(element, "tr").child("trPr").child("del");
}

// Word displays a paragraph that holds only a section break as that break, without a list number.
bool IsBareSectionBreak(pugi::xml_node paragraph) {
  return paragraph.child("pPr").child("sectPr") &&
         !paragraph.select_node(
             ".//r[not(ancestor::del or ancestor::moveFrom)]"
             "/*[not(self::rPr or self::lastRenderedPageBreak or self::t[. = ''] or self::br[@type "
             "= 'page'])]");
}

class DocxTextExtractor {
 public:
  // `color_marks` is the result of FindColorMarks after an earlier extraction, or is empty.
  DocxTextExtractor(const DocxPackage& package, LostBackground lost_background,
                    ColorMarks color_marks)
      : package_(package),
        color_marks_(std::move(color_marks)),
        styles_(package),
        contrast_(package, styles_, lost_background),
        numbering_(package, styles_) {
    for (const std::string kind : {"footnote", "endnote", "comment"}) {
      notes_by_kind_[kind] = IndexChildren(package.GetPart(kind + "s"), kind.c_str(), "id");
    }
  }

  Document ExtractDocument() {
    const pugi::xml_node body = package_.GetPart("officeDocument").child("body");
    sections_ = body.select_nodes("sectPr | .//pPr/sectPr");
    sections_.sort();
    skipped_column_counts_ = CountSkippedTabColumns(body, styles_);
    std::string text = ExtractChildren(body);
    if (HasUnexplainedColor(colored_texts_))
      AddWarning(document_, fmt::format("{}.", kColorWarning));
    text = InsertFootnotes(text, TakeFootnotes(), body_boundaries_);
    // Explicit breaks alone would give wrong page numbers if the text also overflows pages.
    if (!has_rendered_breaks_ &&
        package_.GetPart("extended-properties").child("Pages").text().as_int() >
            std::ranges::count(text, kPageBreak) + 1) {
      std::erase(text, kPageBreak);
    }
    text += "\n" + TakeNotes("");
    document_.text = ExtractHeadersAndFooters() + text;
    // The label of a paragraph that LibreOffice dropped or merged has no paragraph to replace.
    for (const std::string_view delimiter : {kStoredLabelBegin, kStoredLabelEnd})
      boost::erase_all(document_.text, delimiter);
    RenderDocumentMarks(document_);
    return document_;
  }

  ColorMarks FindColorMarks() const { return FindReplacedNumbers(colored_texts_); }

 private:
  struct Note {
    std::string label;
    std::string reference_text;
    pugi::xml_node element;
    bool is_deleted;
    size_t block_offset;  // Of the body's paragraph or table that has the reference.
  };

  struct Paragraph {
    std::string content;
    std::string floating_text;  // Of the text boxes and floating objects that are anchored in it.
    std::optional<std::string> stored_label;
  };

  struct Field {
    std::string instruction;
    std::string form_value;
    bool has_result = false;
  };

  // Returns the lines of the pending notes of `kind`, or of all if it is empty.
  std::string TakeNotes(std::string_view kind) {
    std::string text;
    for (const Note& note : std::exchange(notes_, {})) {
      if (!kind.empty() && note.element.name() != kind) {
        notes_.push_back(note);
        continue;
      }
      text += ExtractNote(note);
    }
    return text;
  }

  std::string ExtractNote(const Note& note) {
    const std::string line = note.label + " " + JoinLines(ExtractChildren(note.element));
    return (note.is_deleted ? MarkText(Mark::kDeleted, line) : line) + "\n";
  }

  std::vector<Footnote> TakeFootnotes() {
    std::vector<Footnote> footnotes;
    for (const Note& note : std::exchange(notes_, {})) {
      if (std::string_view(note.element.name()) == "footnote") {
        footnotes.push_back({ExtractNote(note), note.reference_text, note.block_offset});
      } else {
        notes_.push_back(note);
      }
    }
    return footnotes;
  }

  bool IsPageField(const std::string& instruction) const {
    if (!is_in_header_) return false;
    const std::string type = GetFieldType(instruction);
    return type == "PAGE" || type == "NUMPAGES" || type == "SECTIONPAGES";
  }

  std::string ExtractHeadersAndFooters() {
    std::string text;
    is_in_header_ = true;
    for (const std::string kind : {"header", "footer"}) {
      // A section inherits each type of reference that it lacks.
      std::map<std::string, pugi::xml_node> references_by_type;
      std::set<pugi::xml_node> extracted_references;
      const std::string reference_name = kind + "Reference";
      for (const pugi::xpath_node& section : sections_) {
        for (const pugi::xml_node reference : section.node().children(reference_name.c_str()))
          references_by_type[reference.attribute("type").value()] = reference;
        for (const auto& [type_name, reference] : references_by_type) {
          const pugi::xml_attribute type = reference.attribute("type");
          if ((HasValue(type, "first") && !IsPropertyOn(section.node(), "titlePg")) ||
              (HasValue(type, "even") &&
               !IsPropertyOn(package_.GetPart("settings"), "evenAndOddHeaders")) ||
              !extracted_references.insert(reference).second) {
            continue;
          }
          const std::string content =
              RemovePageFields(JoinLines(ExtractChildren(package_.GetTargetPart(reference, "id"))));
          const std::string line = FormatAnnotation(kind, content) + "\n";
          if (!content.empty() && !text.contains(line)) text += line;
        }
      }
    }
    return text;
  }

  void RecordBlockBoundary(size_t offset) {
    body_boundaries_.block_offsets.insert(offset);
    if (note_counts_["footnote"] == 0 ||
        HasValue(GetNoteProperty("footnote", "numRestart"), "eachPage"))
      body_boundaries_.restart_offsets.insert(offset);
  }

  std::string ExtractChildren(pugi::xml_node parent) {
    std::string text;
    // The text of paragraphs whose marks are deleted and of drop caps, which joins the next
    // paragraph.
    std::string merged_text;
    for (const pugi::xml_node child : parent) {
      if (std::string_view(parent.name()) == "body") RecordBlockBoundary(text.size());
      if (std::string_view(child.name()) != "p") {
        const std::string child_text = ExtractElement(child);
        if (!child_text.empty() && !merged_text.empty())
          text += std::exchange(merged_text, {}) + "\n";
        text += child_text;
        continue;
      }
      const pugi::xml_node properties = child.child("pPr");
      if (IsPropertyOn(properties, "pageBreakBefore") && page_has_text_) text += BreakPage();
      const pugi::xml_attribute drop_cap = properties.child("framePr").attribute("dropCap");
      const bool is_merged = HasValue(drop_cap, "drop") || HasValue(drop_cap, "margin") ||
                             properties.child("rPr").child("del") ||
                             properties.child("rPr").child("moveFrom");
      const bool is_unnumbered = is_merged || (merged_text.empty() && IsBareSectionBreak(child));
      std::string label = is_unnumbered ? "" : numbering_.NumberParagraph(properties);
      const std::string indentation(label == "•" ? 2 * numbering_.GetLastLevelIndex() : 0, ' ');
      auto [content, floating_text, stored_label] = ExtractParagraph(child);
      if (is_merged) {
        if (child.select_node(".//t[not(ancestor::del or ancestor::moveFrom)]") ||
            !merged_text.empty()) {
          merged_text += content + floating_text;
        } else {
          text += content + floating_text + "\n";
        }
        continue;
      }
      content.insert(0, std::exchange(merged_text, {}));
      if (stored_label && (stored_label->empty() || label != "•")) label = *stored_label;
      // A hidden paragraph counts in its list, and displays no number.
      const bool is_hidden = JoinLines(RemoveMarks(content)).empty() &&
                             ((stored_label && stored_label->empty()) ||
                              styles_.IsRunPropertyOn(properties, "vanish"));
      if (!label.empty() && !is_hidden) {
        const bool is_struck = IsStruck(properties) && HasMark(Mark::kDeleted, content);
        content.insert(content.starts_with(kPageBreak) ? 1 : 0,
                       indentation + (is_struck ? MarkText(Mark::kDeleted, label) : label) + " ");
      }
      text += content + floating_text + (is_hidden && floating_text.empty() ? "" : "\n");
      if (properties.child("sectPr") && ++section_index_ < sections_.size()) {
        for (const std::string kind : {"footnote", "endnote"}) {
          if (!HasValue(GetNoteProperty(kind, "numRestart"), "eachSect")) continue;
          // Notes whose numbers restart precede the next notes with those numbers.
          if (kind == "endnote") text += TakeNotes(kind);
          note_counts_[kind] = 0;
        }
        const pugi::xml_attribute type = GetChildValue(sections_[section_index_].node(), "type");
        if (!HasValue(type, "continuous") && !HasValue(type, "nextColumn")) text += BreakPage();
      }
    }
    return text + merged_text;
  }

  // Text boxes and comments are postponed, because their anchors can lie inside a number.
  Paragraph ExtractParagraph(pugi::xml_node element) {
    std::string outer_floating_text = std::exchange(floating_text_, {});
    std::vector<std::string> outer_comments = std::exchange(comments_, {});
    Paragraph paragraph{.content = ExtractChildren(element)};
    paragraph.stored_label = TakeStoredLabel(paragraph.content);
    if (!comments_.empty()) paragraph.content = InsertComments(paragraph.content, comments_);
    paragraph.floating_text = std::exchange(floating_text_, std::move(outer_floating_text));
    comments_ = std::move(outer_comments);
    return paragraph;
  }

  std::string PostponeFloatingText(pugi::xml_node element, const std::string& text) {
    if (!FindAncestor(element, "p")) return text;
    floating_text_ += IsInDeletion(element) ? MarkText(Mark::kDeleted, text) : text;
    return {};
  }

  std::string ExtractElement(pugi::xml_node element) {
    const std::string_view name = element.name();
    if (kSkippedElements.contains(name)) return {};
    if (name == "Choice" && element.previous_sibling("Choice")) return {};
    if (name == "t" || name == "delText") return ExtractCharacters(element);
    if (name == "r") return ExtractRun(element);
    if (name == "br" && HasValue(element.attribute("type"), "page")) return "\n" + BreakPage();
    if (name == "tab" && skipped_column_counts_.contains(element))
      return std::string(1 + skipped_column_counts_.at(element), '\t');
    if (kCharacterElements.contains(name)) return std::string(kCharacterElements.at(name));
    if (name == "lastRenderedPageBreak") {
      has_rendered_breaks_ = true;
      return page_has_text_ ? BreakPage() : "";  // It repeats an explicit break before it.
    }
    if (name == "del" || name == "moveFrom")
      return MarkText(Mark::kTracked, MarkText(Mark::kDeleted, ExtractChildren(element)));
    if (name == "ins" || name == "moveTo")
      return MarkText(Mark::kInserted, ExtractChildren(element));
    if (name == "inline" || name == "object" || name == "pict" || name == "sym")
      page_has_text_ = true;
    if (name == "sym" || name == "symEx") {
      return FormatSymbol(element.attribute("font").value(),
                          std::strtoul(element.attribute("char").value(), nullptr, 16));
    }
    if (name == "pgNum" && is_in_header_) return {kPageNumberPlaceholder};
    if ((name == "anchor" || name == "inline") &&
        element.child("docPr").attribute("hidden").as_bool()) {
      if (element.select_node(".//t")) AddWarning(document_, std::string(kHiddenTextWarning));
      return {};
    }
    if (name == "anchor") {
      const std::string text = ExtractChildren(element);
      page_has_text_ = true;
      return PostponeFloatingText(element, text.empty() || text[0] == '\n' ? text : " " + text);
    }
    if (name == "fldChar") return ExtractFieldBoundary(element);
    if (name == "instrText" && !fields_.empty()) fields_.back().instruction += element.text().get();
    if (name == "fldSimple") {
      const std::string instruction = element.attribute("instr").value();
      if (IsPageField(instruction)) return {kPageNumberPlaceholder};
      const std::string computed = ComputeField(instruction, element);
      const std::string result = ExtractChildren(element);
      return result.empty() ? computed : result;
    }
    if (name == "tbl")
      return FormatDocxTable(element, [this](auto cell) { return ExtractChildren(cell); });
    if (name == "txbxContent")
      return PostponeFloatingText(element, "\n" + ExtractChildren(element));
    if (name == "textpath") return element.attribute("string").value();  // WordArt and watermarks.
    if (name == "oMath" && element.next_sibling() == element.next_sibling("oMath") &&
        element.next_sibling()) {
      return ExtractChildren(element) + "\n";
    }
    if (name == "footnoteReference") return ReferToNote(element, "footnote", "decimal");
    if (name == "endnoteReference") return ReferToNote(element, "endnote", "lowerRoman");
    if (name == "commentReference") {
      const pugi::xml_node comment =
          std::exchange(notes_by_kind_["comment"][element.attribute("id").value()], {});
      std::string text =
          FormatComment(comment.attribute("author").value(), ExtractChildren(comment));
      if (!FindAncestor(element, "p")) return text;
      comments_.push_back(std::move(text));
      return {kCommentPlaceholder};
    }
    if (auto text = ExtractDocxObject(package_, element, document_)) return *text;
    if (auto text =
            FormatMathElement(element, [this](auto node) { return ExtractChildren(node); })) {
      return *text;
    }
    return ExtractChildren(element);
  }

  std::string BreakPage() {
    page_has_text_ = false;
    if (HasValue(GetNoteProperty("footnote", "numRestart"), "eachPage"))
      note_counts_["footnote"] = 0;
    return {kPageBreak};
  }

  std::string ExtractCharacters(pugi::xml_node element) {
    page_has_text_ = true;
    if (!fields_.empty()) {
      if (!fields_.back().form_value.empty() || IsPageField(fields_.back().instruction)) return {};
      fields_.back().has_result = true;
    }
    const pugi::xml_node fonts = styles_.FindRunProperty(element.parent(), "rFonts");
    return MapSymbolText(fonts.attribute("ascii").value(), RemoveMarks(element.text().get()));
  }

  // A redline that was made by hand or by a comparison tool strikes its deletions through.
  bool IsStruck(pugi::xml_node run) const {
    return styles_.IsRunPropertyOn(run, "strike") || styles_.IsRunPropertyOn(run, "dstrike");
  }

  std::string ExtractRun(pugi::xml_node run) {
    const size_t note_count = notes_.size(), comment_count = comments_.size();
    const size_t floating_size = floating_text_.size();
    std::string text = ExtractChildren(run);
    const Contrast contrast =
        JoinLines(run.child_value("t")).empty() ? Contrast::kVisible : contrast_.ClassifyRun(run);
    if (styles_.IsRunPropertyOn(run, "vanish") || contrast == Contrast::kInvisible) {
      if (!JoinLines(text).empty() || floating_text_.size() > floating_size)
        AddWarning(document_, std::string(kHiddenTextWarning));
      notes_.resize(std::min(notes_.size(), note_count));
      comments_.resize(comment_count);
      floating_text_.resize(floating_size);
      // Text in the background's color still separates its neighbors.
      return contrast == Contrast::kInvisible && !styles_.IsRunPropertyOn(run, "vanish") ? " " : "";
    }
    if (contrast == Contrast::kDependsOnLayout) {
      AddWarning(
          document_,
          "White text near a picture, shape or background is read, although it may be invisible.");
    }
    const pugi::xml_attribute alignment =
        styles_.FindRunProperty(run, "vertAlign").attribute("val");
    const int offset = styles_.FindRunProperty(run, "position").attribute("val").as_int();
    if (run.child("t") || run.child("delText")) {
      if (HasValue(alignment, "superscript") || offset >= kMinScriptOffsetHalfPoints) {
        text = MarkText(Mark::kSuperscript, text);
      } else if (HasValue(alignment, "subscript") || offset <= -kMinScriptOffsetHalfPoints) {
        text = MarkText(Mark::kSubscript, text);
      }
    }
    if (IsStruck(run)) return MarkText(Mark::kDeleted, text);
    if (!run.child("t")) {
      if (!text.empty() && JoinLines(text).empty()) colored_texts_.push_back({"\t"});
      return text;
    }
    RecordColor(run, text);
    return ApplyColorMark(color_marks_, colored_texts_.size() - 1, std::move(text));
  }

  // The color of a link, of a tracked insertion, or of a style unless it is red, marks no deletion.
  void RecordColor(pugi::xml_node run, const std::string& text) {
    const pugi::xml_node properties = run.child("rPr"), paragraph = FindAncestor(run, "p");
    const bool is_underlined =
        properties.child("u") && !HasValue(GetChildValue(properties, "u"), "none");
    const TextColor color =
        ClassifyHexColor(styles_.FindRunProperty(run, "color").attribute("val").value());
    const bool is_explained = run.parent() != paragraph || is_underlined ||
                              (!properties.child("color") && color != TextColor::kRed);
    colored_texts_.push_back({text, is_explained ? TextColor::kPlain : color,
                              std::exchange(last_recorded_paragraph_, paragraph) == paragraph});
  }

  std::string ComputeField(const std::string& instruction, pugi::xml_node element) {
    return numbering_.NumberField(instruction, element) + FormatDisplayField(instruction);
  }

  // Word stores no result for form fields and numbering fields, so their text is computed.
  std::string ExtractFieldBoundary(pugi::xml_node boundary) {
    const pugi::xml_attribute type = boundary.attribute("fldCharType");
    if (HasValue(type, "begin") || boundary.child("ffData")) {
      fields_.push_back({.form_value = FormatFormField(boundary.child("ffData"))});
      std::string value = fields_.back().form_value;
      if (boundary.child("ffData").child("checkBox")) fields_.back().form_value.clear();
      return value;
    }
    if (!HasValue(type, "end") || fields_.empty()) return {};
    const Field field = std::move(fields_.back());
    fields_.pop_back();
    if (IsPageField(field.instruction)) return {kPageNumberPlaceholder};
    const std::string computed = ComputeField(field.instruction, boundary);
    return field.has_result ? "" : computed;
  }

  // Returns the value of the current section, or else of the document.
  pugi::xml_attribute GetNoteProperty(const std::string& kind, const char* name) const {
    const std::string properties_name = kind + "Pr";
    pugi::xml_node properties;
    if (section_index_ < sections_.size()) {
      properties = sections_[section_index_].node().child(properties_name.c_str());
    }
    if (!properties) properties = package_.GetPart("settings").child(properties_name.c_str());
    return GetChildValue(properties, name);
  }

  // Notes are numbered in the order of their references, not by their IDs.
  std::string ReferToNote(pugi::xml_node reference, const std::string& kind, const char* format) {
    const bool has_custom_mark = reference.attribute("customMarkFollows").as_bool();
    const auto start = static_cast<int16_t>(GetNoteProperty(kind, "numStart").as_int(1));
    // A deleted note has the next note's number, so the others have those of the accepted text.
    const int note_index = note_counts_[kind];
    if (!has_custom_mark && !IsInDeletion(reference)) ++note_counts_[kind];
    const std::string label = fmt::format(
        "[{}]", has_custom_mark
                    ? reference.parent().child_value("t")
                    : FormatListNumber(start + note_index,
                                       GetNoteProperty(kind, "numFmt").as_string(format)));
    notes_.push_back({label, has_custom_mark ? reference.parent().child_value("t") : label,
                      notes_by_kind_[kind][reference.attribute("id").value()],
                      IsInDeletion(reference) || IsStruck(reference.parent()),
                      *body_boundaries_.block_offsets.rbegin()});
    return has_custom_mark ? "" : label;
  }

  const DocxPackage& package_;
  const ColorMarks color_marks_;
  const DocxStyles styles_;
  const DocxContrast contrast_;
  DocxNumbering numbering_;
  Document document_;
  pugi::xpath_node_set sections_;
  size_t section_index_ = 0;
  std::map<pugi::xml_node, size_t> skipped_column_counts_;
  std::map<std::string, std::map<std::string, pugi::xml_node>> notes_by_kind_;
  std::map<std::string, int> note_counts_;
  std::vector<Note> notes_;
  BodyBoundaries body_boundaries_;
  std::vector<Field> fields_;  // The open fields, innermost last.
  std::vector<ColoredText> colored_texts_;
  pugi::xml_node last_recorded_paragraph_;
  std::string floating_text_;          // Of the current paragraph.
  std::vector<std::string> comments_;  // Of the current paragraph.
  bool is_in_header_ = false;
  bool page_has_text_ = false;
  bool has_rendered_breaks_ = false;
};

}  // namespace

Document ExtractDocxPackageText(const DocxPackage& package, LostBackground lost_background,
                                std::string_view source_bytes, std::string_view source_extension) {
  const pugi::xml_node body = package.GetPart("officeDocument").child("body");
  const bool can_cover_text = CanShapeCoverText(body);
  bool has_covered_text = false;
  if (can_cover_text) {
    ReportPageProgress({0, 1});  // The layout of a long file can exceed the caller's first timeout.
    const Result<std::string> pdf_bytes = ExportOfficeFile(source_bytes, source_extension, "pdf");
    const DocxStyles styles(package);
    has_covered_text =
        pdf_bytes &&
        RemoveCoveredText(package, *pdf_bytes, DocxContrast(package, styles, lost_background));
  }
  DocxTextExtractor extractor(package, lost_background, {});
  Document document = extractor.ExtractDocument();
  if (ColorMarks marks = extractor.FindColorMarks(); !marks.empty())
    document = DocxTextExtractor(package, lost_background, std::move(marks)).ExtractDocument();
  if (CanLineCrossText(body)) {
    AddWarning(document,
               "A drawn line may cross out text, which is read as current. Save the file as PDF.");
  }
  if (CanTextBoxesBeMisordered(body)) {
    AddWarning(document,
               "Text boxes are read where they are anchored, so a value may follow another label "
               "than on the page. Save the file as PDF.");
  }
  if (can_cover_text) {
    AddWarning(
        document,
        has_covered_text
            ? "Words under a box or picture were left out. With the author's fonts, it may cover "
              "text that is read instead. Delete covered text, or save the file as PDF."
            : "A box or picture may cover text, which is read as current. Delete covered text, or "
              "save the file as PDF.");
  }
  return document;
}

Result<Document> ExtractDocxText(std::string_view bytes) {
  SEQSPLIT_ASSIGN_OR_RETURN(const DocxPackage package, DocxPackage::Open(bytes));
  return ExtractDocxPackageText(package, LostBackground::kNone, bytes, "docx");
}

}  // namespace seqsplit
