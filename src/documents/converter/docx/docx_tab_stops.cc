#include "documents/converter/docx/docx_tab_stops.h"

#include <algorithm>
#include <optional>
#include <ranges>
#include <string_view>
#include <vector>

namespace seqsplit {
namespace {

constexpr size_t kMaxTabStopCount = 64;  // Word's limit.
constexpr double kToleranceTwips = 150;

struct Tab {
  pugi::xml_node element;
  double position_twips = 0;
};

using TabbedLine = std::vector<Tab>;

// Returns the "tab" properties of `paragraph` and its styles by their positions.
std::map<double, pugi::xml_node> ListTabStops(pugi::xml_node paragraph, const DocxStyles& styles) {
  std::map<double, pugi::xml_node> stops;
  const auto add_stops = [&](pugi::xml_node owner) {
    for (const pugi::xml_node stop :
         owner.child("pPr").child("tabs").children("tab") | std::views::take(kMaxTabStopCount))
      stops.emplace(stop.attribute("pos").as_int(), stop);
  };
  add_stops(paragraph);
  for (const std::string& id :
       styles.ListInheritedIds(GetChildValue(paragraph.child("pPr"), "pStyle")))
    add_stops(styles.FindStyle(id));
  std::erase_if(stops, [](const auto& stop) {
    const std::string_view type = stop.second.attribute("val").value();
    return type == "clear" || type == "bar";
  });
  return stops;
}

// Returns each of `tabs` with its stop, or nothing unless the stops of `paragraph` determine that:
// a list number, an indent or a second line moves the tabs. A leader fills a blank, or a line of a
// table of contents. If a heading has more stops than tabs, its text can have passed one.
TabbedLine LocateTabs(pugi::xml_node paragraph, const pugi::xpath_node_set& tabs, bool is_heading,
                      const DocxStyles& styles) {
  const std::map<double, pugi::xml_node> stops = ListTabStops(paragraph, styles);
  if (stops.size() < tabs.size() || (is_heading && stops.size() > tabs.size()) ||
      tabs.size() > kMaxTabStopCount || styles.FindParagraphProperty(paragraph, "numPr") ||
      styles.FindParagraphProperty(paragraph, "ind").attribute("hanging").as_int() != 0 ||
      paragraph.select_node(".//r/br | .//r/cr | .//p | .//del//tab | .//moveFrom//tab"))
    return {};
  TabbedLine line;
  for (const auto& [position_twips, stop] : stops) {
    if (std::string_view(stop.attribute("leader").as_string("none")) != "none") return {};
    if (line.size() < tabs.size()) line.push_back({tabs[line.size()].node(), position_twips});
  }
  return line;
}

// Returns whether each tab of `line` is at one of `heading`. Only then does it add to
// `skipped_counts`.
bool AddSkippedColumns(const TabbedLine& heading, const TabbedLine& line,
                       std::map<pugi::xml_node, size_t>& skipped_counts) {
  std::map<pugi::xml_node, size_t> line_counts;
  auto next_column = heading.begin();
  for (const Tab& tab : line) {
    const auto column = std::find_if(next_column, heading.end(), [&](const Tab& other) {
      return std::abs(other.position_twips - tab.position_twips) <= kToleranceTwips;
    });
    if (column == heading.end()) return false;
    if (column != next_column) line_counts[tab.element] = column - next_column;
    next_column = column + 1;
  }
  skipped_counts.merge(line_counts);
  return !line.empty();
}

}  // namespace

std::map<pugi::xml_node, size_t> CountSkippedTabColumns(pugi::xml_node body,
                                                        const DocxStyles& styles) {
  const pugi::xpath_query tab_query(".//r/tab");
  std::map<pugi::xml_node, size_t> skipped_counts;
  std::optional<TabbedLine> heading;  // Of the current run.
  for (const pugi::xml_node block : body) {
    pugi::xpath_node_set tabs;
    if (std::string_view(block.name()) == "p") tabs = block.select_nodes(tab_query);
    tabs.sort();
    if (tabs.empty()) {
      if (heading && block.select_node(".//t")) heading.reset();
      continue;
    }
    TabbedLine line = LocateTabs(block, tabs, /*is_heading=*/!heading, styles);
    if (!heading) {
      heading = std::move(line);
    } else if (!AddSkippedColumns(*heading, line, skipped_counts)) {
      heading->clear();  // This line can be the heading of the later ones.
    }
  }
  return skipped_counts;
}

}  // namespace seqsplit
