#pragma once

#include <array>
#include <map>
#include <optional>
#include <pugixml.hpp>
#include <set>
#include <string>

#include "documents/converter/docx_styles.h"

namespace seqsplit {

// Computes the automatic paragraph numbers, such as "12.3" or "(iv)", that a DOCX file does not
// store as text (ECMA-376, Part 1, 17.9). Not thread-safe.
class DocxNumbering {
 public:
  // `package` and `styles` must outlive this.
  DocxNumbering(const DocxPackage& package, const DocxStyles& styles);

  // Counts the next paragraph, whose "pPr" element is `properties`. Returns its number, a bullet,
  // or an empty string.
  std::string NumberParagraph(pugi::xml_node properties);

 private:
  static constexpr int kLevelCount = 9;
  using NodeIndex = std::map<std::string, pugi::xml_node>;
  using Counters = std::array<std::optional<int>, kLevelCount>;

  // A "num" element and the "abstractNum" element that defines its levels.
  struct List {
    pugi::xml_node instance;
    pugi::xml_node definition;

    pugi::xml_node GetOverride(int level_index) const;
    pugi::xml_node GetLevel(int level_index) const;
    int GetStart(int level_index) const;
  };

  List FindList(const std::string& list_id);

  // Returns the paragraph's list and level index, from its properties or else its styles.
  std::pair<List, int> ResolveListLevel(pugi::xml_node properties);

  // Returns the counters after a paragraph at `level_index`.
  const Counters& AdvanceCounters(const List& list, int level_index);

  const DocxStyles& styles_;
  NodeIndex instances_;
  NodeIndex definitions_;
  std::map<pugi::xml_node, Counters> counters_;  // Lists with one definition share their counters.
  std::set<pugi::xml_node> applied_overrides_;
};

}  // namespace seqsplit
