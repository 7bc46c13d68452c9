#pragma once

#include <array>
#include <map>
#include <optional>
#include <pugixml.hpp>
#include <set>
#include <string>

#include "documents/converter/docx/docx_styles.h"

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

  // Returns the level of the last paragraph that NumberParagraph counted.
  int GetLastLevelIndex() const { return last_paragraph_level_.second; }

  // Counts the field at `element` if `instruction` is LISTNUM, AUTONUM, AUTONUMLGL or AUTONUMOUT,
  // and returns its number. Returns an empty string for another field.
  std::string NumberField(const std::string& instruction, pugi::xml_node element);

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

  // Returns the bullets at `level_index` of the paragraphs around `paragraph`.
  std::set<std::string> ListNearbyBullets(pugi::xml_node paragraph, int level_index);

  // Counts an item at `level_index` of `list`, and returns its label.
  std::string NumberItem(const List& list, int level_index);

  // Returns the file's list with this name, or else a built-in list of the numbering fields.
  List FindNamedList(const std::string& name);

  // Returns the counters after a paragraph at `level_index`.
  const Counters& AdvanceCounters(const List& list, int level_index);

  const DocxStyles& styles_;
  NodeIndex instances_;
  NodeIndex definitions_;
  std::array<std::set<std::string>, kLevelCount> bullets_;  // Of all lists, by their level.
  std::map<pugi::xml_node, Counters> counters_;  // Lists with one definition share their counters.
  std::set<pugi::xml_node> restarted_instances_;
  pugi::xml_document built_in_lists_;
  std::pair<List, int> last_paragraph_level_;  // A LISTNUM without a name continues this list.
};

}  // namespace seqsplit
