#include "documents/converter/docx/docx_numbering.h"

#include <algorithm>
#include <boost/algorithm/string/case_conv.hpp>
#include <boost/algorithm/string/replace.hpp>
#include <iomanip>
#include <sstream>

#include "documents/converter/number_format.h"
#include "documents/converter/symbol_fonts.h"

namespace seqsplit {
namespace {

constexpr int kMaxStart = 1'000'000'000;

pugi::xml_node FindLevelChild(pugi::xml_node parent, const char* name, int level_index) {
  return parent.find_child_by_attribute(name, "ilvl", std::to_string(level_index).c_str());
}

// Word 2010 and later wrap a custom format in "AlternateContent", with a standard fallback.
std::string_view GetNumberFormat(pugi::xml_node level) {
  const pugi::xml_node fallback = level.child("AlternateContent").child("Fallback");
  return GetChildValue(fallback ? fallback : level, "numFmt").value();
}

std::string ReadBullet(pugi::xml_node level) {
  return MapSymbolText(level.child("rPr").child("rFonts").attribute("ascii").value(),
                       GetChildValue(level, "lvlText").value());
}

// Boxes, check marks, a selected radio button and a plus sign state a choice. So does a bullet
// whose opposite is one of `level_bullets`. Every other bullet is decoration.
std::string FormatBullet(const std::string& bullet, const std::set<std::string>& level_bullets) {
  constexpr std::pair<std::string_view, std::string_view> kOpposites[] = {
      {"○◯◦", "●◉◎⦿"}, {"○◯", "•"}, {"●", "○◯◦"}, {"-−–", "+"}};
  if (bullet.empty()) return "•";
  const auto has_opposite = [&](const auto& pair) {
    return pair.first.contains(bullet) &&
           std::ranges::any_of(level_bullets, [&](const auto& other) {
             return !other.empty() && pair.second.contains(other);
           });
  };
  return std::string_view("☐☑☒□❏❑✓✔✗✘◉◎⦿+").contains(bullet) ||
                 std::ranges::any_of(kOpposites, has_opposite)
             ? bullet
             : "•";
}

}  // namespace

pugi::xml_node DocxNumbering::List::GetOverride(int level_index) const {
  return FindLevelChild(instance, "lvlOverride", level_index);
}

pugi::xml_node DocxNumbering::List::GetLevel(int level_index) const {
  const pugi::xml_node level = GetOverride(level_index).child("lvl");
  return level ? level : FindLevelChild(definition, "lvl", level_index);
}

int DocxNumbering::List::GetStart(int level_index) const {
  const int start = GetChildValue(GetLevel(level_index), "start").as_int();
  return std::min(GetChildValue(GetOverride(level_index), "startOverride").as_int(start),
                  kMaxStart);
}

DocxNumbering::DocxNumbering(const DocxPackage& package, const DocxStyles& styles)
    : styles_(styles),
      instances_(IndexChildren(package.GetPart("numbering"), "num", "numId")),
      definitions_(IndexChildren(package.GetPart("numbering"), "abstractNum", "abstractNumId")) {
  for (const auto& [id, instance] : NodeIndex(instances_)) {
    const List list = FindList(id);
    for (int index = 0; index < kLevelCount; ++index) {
      const pugi::xml_node level = list.GetLevel(index);
      if (level && GetNumberFormat(level) == "bullet") bullets_[index].insert(ReadBullet(level));
    }
  }
}

std::string DocxNumbering::NumberParagraph(pugi::xml_node properties) {
  const auto [list, level_index] = ResolveListLevel(properties);
  if (list.definition) last_paragraph_level_ = {list, level_index};
  std::string label = NumberItem(list, level_index);
  const pugi::xml_node paragraph = properties.parent();
  // The options of a choice are near each other, or each is in a table's cell.
  if (label == "•" || GetNumberFormat(list.GetLevel(level_index)) != "bullet" ||
      std::string_view(paragraph.parent().name()) == "tc")
    return label;
  return FormatBullet(label, ListNearbyBullets(paragraph, level_index));
}

std::set<std::string> DocxNumbering::ListNearbyBullets(pugi::xml_node paragraph, int level_index) {
  constexpr int kMaxDistance = 8;
  std::set<std::string> bullets;
  for (const bool is_forward : {false, true}) {
    pugi::xml_node sibling = paragraph;
    for (int distance = 0; distance < kMaxDistance && sibling; ++distance) {
      sibling = is_forward ? sibling.next_sibling() : sibling.previous_sibling();
      const auto [list, index] = ResolveListLevel(sibling.child("pPr"));
      const pugi::xml_node level = list.GetLevel(index);
      if (level && index == level_index && GetNumberFormat(level) == "bullet")
        bullets.insert(ReadBullet(level));
    }
  }
  return bullets;
}

std::string DocxNumbering::NumberField(const std::string& instruction, pugi::xml_node element) {
  std::istringstream words(instruction);
  std::string type, list_name;
  words >> type;
  boost::to_upper(type);
  if (type != "LISTNUM" && !type.starts_with("AUTONUM")) return {};
  std::map<std::string, std::string> switches;
  for (std::string word; words >> std::quoted(word);) {
    if (word.starts_with('\\')) {
      words >> switches[boost::to_lower_copy(word)];
    } else {
      list_name = word;
    }
  }
  const pugi::xml_node properties = FindAncestor(element, "p").child("pPr");
  auto [list, level_index] = last_paragraph_level_;
  if (type != "LISTNUM") {
    list = FindNamedList(type);
    pugi::xml_attribute outline_level = GetChildValue(properties, "outlineLvl");
    for (const std::string& id : styles_.ListInheritedIds(GetChildValue(properties, "pStyle"))) {
      if (!outline_level)
        outline_level = GetChildValue(styles_.FindStyle(id).child("pPr"), "outlineLvl");
    }
    level_index = outline_level.as_int() % kLevelCount;  // Level 9 is body text.
  } else if (!list_name.empty() || !list.definition) {
    list = FindNamedList(list_name.empty() ? "NumberDefault" : list_name);
    level_index = 0;
  } else if (ResolveListLevel(properties).first.definition) {
    ++level_index;
  }
  const auto parse_switch = [&](const char* name, long max_value) {
    return static_cast<int>(
        std::clamp(std::strtol(switches[name].c_str(), nullptr, 10), 0L, max_value));
  };
  if (switches.contains("\\l")) level_index = parse_switch("\\l", kLevelCount) - 1;
  level_index = std::clamp(level_index, 0, kLevelCount - 1);
  if (switches.contains("\\s"))
    counters_[list.definition][level_index] = parse_switch("\\s", kMaxStart) - 1;
  return NumberItem(list, level_index);
}

DocxNumbering::List DocxNumbering::FindNamedList(const std::string& name) {
  for (const auto& [id, definition] : definitions_) {
    if (name == GetChildValue(definition, "name").value()) return {.definition = definition};
  }
  pugi::xml_node definition = built_in_lists_.child(name.c_str());
  if (definition) return {.definition = definition};
  // The first label of each level.
  constexpr std::array kNumberLabels = {"1)", "a)", "i)", "(1)", "(a)", "(i)", "1.", "a.", "i."};
  constexpr std::array kOutlineLabels = {"I.", "A.", "1.", "a)", "(1)", "(a)", "(i)", "(a)", "(i)"};
  definition = built_in_lists_.append_child(name.c_str());
  std::string legal_label;
  for (int index = 0; index < kLevelCount; ++index) {
    const bool is_legal = name == "LegalDefault" || name == "AUTONUMLGL";
    const bool is_outline = name == "OutlineDefault" || name == "AUTONUMOUT";
    std::string label =
        is_legal || name == "AUTONUM" ? "1." : (is_outline ? kOutlineLabels : kNumberLabels)[index];
    const size_t number_offset = label.size() - 2;
    pugi::xml_node level = definition.append_child("lvl");
    level.append_attribute("ilvl") = index;
    level.append_child("start").append_attribute("val") = 1;
    level.append_child("numFmt").append_attribute("val") =
        GetFormatOfFirstNumber(label[number_offset]);
    label.replace(number_offset, 1, fmt::format("%{}", index + 1));
    legal_label += fmt::format("%{}.", index + 1);
    level.append_child("lvlText").append_attribute("val") =
        (is_legal ? legal_label : label).c_str();
  }
  return {.definition = definition};
}

std::string DocxNumbering::NumberItem(const List& list, int level_index) {
  const pugi::xml_node level = list.GetLevel(level_index);
  if (!level) return {};
  const Counters& counters = AdvanceCounters(list, level_index);
  if (GetNumberFormat(level) == "bullet")
    return FormatBullet(ReadBullet(level), bullets_[level_index]);
  std::string label = GetChildValue(level, "lvlText").value();
  for (int index = 0; index <= level_index; ++index) {
    std::string_view format = GetNumberFormat(list.GetLevel(index));
    if (IsPropertyOn(level, "isLgl") && !format.starts_with("decimal")) format = "decimal";
    boost::replace_all(label, fmt::format("%{}", index + 1),
                       FormatListNumber(*counters[index], format));
  }
  return label;
}

DocxNumbering::List DocxNumbering::FindList(const std::string& list_id) {
  const auto find_definition = [this](const std::string& id) {
    return definitions_[GetChildValue(instances_[id], "abstractNumId").value()];
  };
  pugi::xml_node definition = find_definition(list_id);
  if (const pugi::xml_attribute link = GetChildValue(definition, "numStyleLink")) {
    const pugi::xml_node numbering = styles_.FindStyle(link.value()).child("pPr").child("numPr");
    definition = find_definition(GetChildValue(numbering, "numId").value());
  }
  return {.instance = instances_[list_id], .definition = definition};
}

std::pair<DocxNumbering::List, int> DocxNumbering::ResolveListLevel(pugi::xml_node properties) {
  pugi::xml_attribute list_id = GetChildValue(properties.child("numPr"), "numId");
  pugi::xml_attribute level_index = GetChildValue(properties.child("numPr"), "ilvl");
  const std::vector<std::string> style_ids =
      styles_.ListInheritedIds(GetChildValue(properties, "pStyle"));
  for (const std::string& style_id : style_ids) {
    const pugi::xml_node numbering = styles_.FindStyle(style_id).child("pPr").child("numPr");
    if (!list_id) list_id = GetChildValue(numbering, "numId");
    if (!level_index) level_index = GetChildValue(numbering, "ilvl");
  }
  if (list_id.as_int() == 0) return {};  // 0 removes the numbering that a style sets.
  const List list = FindList(list_id.value());
  if (!GetChildValue(properties.child("numPr"), "ilvl")) {
    // A level that names one of the paragraph's styles takes precedence over the style's level.
    for (const std::string& style_id : style_ids) {
      for (int index = 0; index < kLevelCount; ++index) {
        if (style_id == GetChildValue(list.GetLevel(index), "pStyle").value()) return {list, index};
      }
      if (GetChildValue(styles_.FindStyle(style_id).child("pPr").child("numPr"), "ilvl")) break;
    }
  }
  return {list, std::clamp(level_index.as_int(), 0, kLevelCount - 1)};
}

const DocxNumbering::Counters& DocxNumbering::AdvanceCounters(const List& list, int level_index) {
  Counters& counters = counters_[list.definition];
  // Word restarts a list once for each "num", even if that overrides several levels.
  if (list.GetOverride(level_index).child("startOverride") &&
      restarted_instances_.insert(list.instance).second) {
    counters[level_index].reset();
  }
  if (counters[level_index]) ++*counters[level_index];
  for (int index = 0; index <= level_index; ++index) {
    if (!counters[index]) counters[index] = list.GetStart(index);
  }
  for (int index = level_index + 1; index < kLevelCount; ++index) {
    // "lvlRestart" is the deepest level, counted from 1, whose paragraphs restart this one.
    if (level_index < GetChildValue(list.GetLevel(index), "lvlRestart").as_int(index)) {
      counters[index].reset();
    }
  }
  return counters;
}

}  // namespace seqsplit
