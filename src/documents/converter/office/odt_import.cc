// Follows OpenDocument 1.3, Part 3: sections (5.4) and text fields (7).

#include <zip.h>

#include <algorithm>
#include <boost/algorithm/string/case_conv.hpp>
#include <boost/algorithm/string/predicate.hpp>
#include <list>
#include <memory>
#include <pugixml.hpp>
#include <set>
#include <sstream>
#include <utility>

#include "documents/converter/docx/docx_text.h"
#include "documents/converter/formats.h"
#include "documents/converter/office/odt_condition.h"
#include "documents/converter/office/office_import.h"

namespace seqsplit {
namespace {

constexpr zip_uint64_t kMaxExpandedBytes = zip_uint64_t{128} << 20;

// The fields whose content is the displayed result.
const std::set<std::string_view> kFieldElements = {"text:author-initials",
                                                   "text:author-name",
                                                   "text:bookmark-ref",
                                                   "text:conditional-text",
                                                   "text:creation-date",
                                                   "text:creation-time",
                                                   "text:creator",
                                                   "text:database-display",
                                                   "text:date",
                                                   "text:drop-down",
                                                   "text:expression",
                                                   "text:file-name",
                                                   "text:hidden-text",
                                                   "text:modification-date",
                                                   "text:note-ref",
                                                   "text:placeholder",
                                                   "text:print-date",
                                                   "text:reference-ref",
                                                   "text:sequence",
                                                   "text:sequence-ref",
                                                   "text:subject",
                                                   "text:text-input",
                                                   "text:time",
                                                   "text:title",
                                                   "text:user-defined",
                                                   "text:user-field-get",
                                                   "text:variable-get",
                                                   "text:variable-input",
                                                   "text:variable-set"};

void RecordVariable(pugi::xml_node element, OdtVariables& variables) {
  OdtValue& value =
      variables[boost::to_lower_copy(std::string(element.attribute("text:name").value()))];
  if (const pugi::xml_attribute number = element.attribute("office:value")) {
    value = number.as_double();
  } else if (const pugi::xml_attribute flag = element.attribute("office:boolean-value")) {
    value = flag.as_bool() ? 1.0 : 0.0;
  } else {
    value = element.attribute("office:string-value").as_string(element.text().get());
  }
}

// LibreOffice stores the result of a condition only if it is true, and only after a layout.
bool IsConditionTrue(pugi::xml_node element, const OdtVariables& variables, Document& document) {
  if (const pugi::xml_attribute state = element.attribute("text:is-hidden")) return state.as_bool();
  const auto result = EvaluateOdtCondition(element.attribute("text:condition").value(), variables);
  if (!result)
    AddWarning(document, "Conditional text is read, although its condition may hide it.");
  return result.value_or(false);
}

// `element` is a section, a paragraph or one of kFieldElements.
bool IsHidden(pugi::xml_node element, const OdtVariables& variables, Document& document) {
  const std::string_view name = element.name();
  const std::string_view display = element.attribute("text:display").value();
  if (name == "text:p" || name == "text:h" || name == "text:span") {
    // A paragraph with several conditions is hidden by any of them.
    return std::any_of(element.begin(), element.end(), [&](pugi::xml_node child) {
      const std::string_view child_name = child.name();
      return child_name == "text:hidden-paragraph"
                 ? IsConditionTrue(child, variables, document)
                 : child_name == "text:span" && IsHidden(child, variables, document);
    });
  }
  return display == "none" || ((display == "condition" || name == "text:hidden-text") &&
                               IsConditionTrue(element, variables, document));
}

// Hidden paragraphs remain, without text or a label, because LibreOffice counts them in lists.
void ClearParagraphs(pugi::xml_node element) {
  const std::string_view name = element.name();
  if (name == "text:p" || name == "text:h") {
    element.remove_children();
    element.text() = (std::string(kStoredLabelBegin) += kStoredLabelEnd).c_str();
    return;
  }
  for (pugi::xml_node child = element.first_child(); child;) {
    const pugi::xml_node current = std::exchange(child, child.next_sibling());
    if (std::string_view(current.name()) == "table:table") {
      element.remove_child(current);
    } else {
      ClearParagraphs(current);
    }
  }
}

void RewriteElement(pugi::xml_node element, OdtVariables& variables, Document& document) {
  const std::string_view name = element.name();
  if (name == "text:variable-set" || name == "text:variable-input" ||
      name == "text:user-field-decl")
    RecordVariable(element, variables);
  const bool is_field = kFieldElements.contains(name);
  const bool is_block = name == "text:section" || name == "text:p" || name == "text:h";
  if ((is_field || is_block) && IsHidden(element, variables, document)) {
    if (is_block || name == "text:hidden-text")
      AddWarning(document, std::string(kHiddenTextWarning));
    if (is_block) {
      // The variables that hidden content sets still apply.
      for (const pugi::xpath_node& field : element.select_nodes(".//text:variable-set"))
        RecordVariable(field.node(), variables);
      return ClearParagraphs(element);
    }
    element.remove_children();
  } else if (name == "text:hidden-text" && !element.first_child()) {
    element.text() = element.attribute("text:string-value").value();
  } else if (is_field && !element.first_child()) {
    return;  // LibreOffice computes a result that is not stored.
  }
  if (is_field) {
    element.remove_attributes();
    element.set_name("text:span");
  }
  for (const pugi::xml_node child : element) RewriteElement(child, variables, document);
}

// Returns whether `element` has a fill other than the plain color of characters, a paragraph or a
// cell, which LibreOffice writes to DOCX.
bool IsLostBackground(pugi::xml_node element) {
  const std::string_view name = element.name();
  if (name.ends_with(":background-image"))
    return element.attribute("xlink:href") || element.first_child();
  const auto is_tinted = [](std::string_view color) {
    return color != "transparent" && !boost::iequals(color, "#ffffff");
  };
  const bool is_kept = name.ends_with(":text-properties") ||
                       name.ends_with(":paragraph-properties") ||
                       name.ends_with(":table-cell-properties");
  return std::ranges::any_of(element.attributes(), [&](pugi::xml_attribute attribute) {
    const std::string_view attribute_name = attribute.name(), value = attribute.value();
    if (attribute_name.ends_with(":background-color")) return !is_kept && is_tinted(value);
    return attribute_name.ends_with(":fill") && value != "none" &&
           (value != "solid" || is_tinted(element.attribute("draw:fill-color").value()));
  });
}

}  // namespace

// Writes a new archive: libzip 1.7.3 frees the caller's buffer when it rewrites one in place.
std::optional<PreparedImport> PrepareOdtImport(std::string_view bytes, Document& document) {
  using Source = std::unique_ptr<zip_source_t, void (*)(zip_source_t*)>;
  using Archive = std::unique_ptr<zip_t, void (*)(zip_t*)>;
  const auto open_archive = [](const Source& source, int flags) {
    Archive archive(zip_open_from_source(source.get(), flags, nullptr), zip_discard);
    if (archive) zip_source_keep(source.get());
    return archive;
  };
  const Source input_source(zip_source_buffer_create(bytes.data(), bytes.size(), 0, nullptr),
                            zip_source_free);
  const Source source(zip_source_buffer_create(nullptr, 0, 0, nullptr), zip_source_free);
  std::list<std::string> contents;  // libzip reads them when it closes the archive.
  const Archive input = open_archive(input_source, ZIP_RDONLY);
  Archive archive = open_archive(source, ZIP_TRUNCATE);
  if (!input || !archive) return std::nullopt;
  zip_stat_t entry;
  bool has_lost_background = false;
  zip_uint64_t total_bytes = 0;
  for (zip_uint64_t index = 0; zip_stat_index(input.get(), index, 0, &entry) == 0; ++index) {
    if (entry.size > kMaxExpandedBytes - total_bytes) return std::nullopt;
    total_bytes += entry.size;
    const std::unique_ptr<zip_file_t, int (*)(zip_file_t*)> file(
        zip_fopen_index(input.get(), index, 0), zip_fclose);
    std::string& content = contents.emplace_back(entry.size, '\0');
    char excess_byte = 0;
    // libzip verifies the checksum on the read that finds the end.
    if (!file || zip_fread(file.get(), content.data(), content.size()) != std::ssize(content) ||
        zip_fread(file.get(), &excess_byte, 1) != 0) {
      return std::nullopt;
    }
    if (const std::string_view name = entry.name; name == "content.xml" || name == "styles.xml") {
      pugi::xml_document xml;
      if (!xml.load_buffer(content.data(), content.size(),
                           pugi::parse_default | pugi::parse_ws_pcdata))
        return std::nullopt;
      has_lost_background |= !!xml.find_node(IsLostBackground);
      OdtVariables variables;
      RewriteElement(xml, variables, document);
      std::ostringstream output;
      xml.save(output, "", pugi::format_raw);
      content = std::move(output).str();
    }
    const zip_int64_t new_index =
        zip_file_add(archive.get(), entry.name,
                     zip_source_buffer(archive.get(), content.data(), content.size(), 0), 0);
    if (new_index < 0) return std::nullopt;
    zip_set_file_compression(archive.get(), new_index, ZIP_CM_STORE, 0);
  }
  if (zip_close(archive.get()) != 0) return std::nullopt;
  std::ignore = archive.release();
  if (zip_source_stat(source.get(), &entry) != 0 || zip_source_open(source.get()) != 0)
    return std::nullopt;
  std::string result(entry.size, '\0');
  if (zip_source_read(source.get(), result.data(), result.size()) != std::ssize(result))
    return std::nullopt;
  return PreparedImport{std::move(result),
                        has_lost_background ? LostBackground::kAnywhere : LostBackground::kNone};
}

}  // namespace seqsplit
