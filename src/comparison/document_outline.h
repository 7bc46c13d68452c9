#pragma once

#include <nlohmann/json_fwd.hpp>
#include <string>
#include <string_view>
#include <vector>

namespace seqsplit {

// Returns a converter's `text` with its tracked changes accepted and without its comments.
// References are on one line.
std::string ExtractCurrentText(std::string_view text);

struct SectionStart {
  std::string label;          // See selection/section_labels.h.
  const char* begin;          // Of "Article" in "Article IV".
  std::string_view number;    // "IV" there.
  bool is_list_item = false;  // As "A." and "(1)" are. It leaves the section before it open.
};

struct TextLocation {
  std::string section;  // A label, or empty before the first section.
  int page = 1;         // 0 if it is unknown.
};

// Returns text such as "section 4.2, page 3", "exhibit A" or "page 1".
std::string FormatLocation(const TextLocation& location);

// Returns null for an unknown page.
nlohmann::json FormatPageJson(const TextLocation& location);

// The sections and pages of a text, which must outlive this.
class DocumentOutline {
 public:
  explicit DocumentOutline(std::string_view text);

  const std::vector<SectionStart>& GetSections() const { return sections_; }  // In text order.
  TextLocation GetLocation(const char* position) const;

 private:
  bool has_pages_;
  std::vector<SectionStart> sections_;
  std::vector<SectionStart> located_sections_;  // Without the list items.
  std::vector<const char*> page_breaks_;
};

}  // namespace seqsplit
