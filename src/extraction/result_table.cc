#include "extraction/result_table.h"

#include <fmt/ranges.h>

#include "exports/table_export.h"

namespace seqsplit {
namespace {

using nlohmann::json;

json GetFieldProperty(const ResultRow& row, const std::string& name, const char* property) {
  return row.fields.is_null() ? json() : row.fields.at(name).at(property);
}

}  // namespace

std::string FormatCsv(std::span<const std::string> field_names, std::span<const ResultRow> rows) {
  std::vector<json> values(1, "file");
  for (const std::string& name : field_names) values.insert(values.end(), {name, name + " page"});
  values.insert(values.end(), {"warnings", "error"});
  TableRows table(1, values);
  for (const ResultRow& row : rows) {
    values.assign(1, row.file_name);
    for (const std::string& name : field_names) {
      for (const char* property : {"value", "page"})
        values.push_back(GetFieldProperty(row, name, property));
    }
    values.emplace_back(fmt::format("{}", fmt::join(row.warnings, " ")));
    values.emplace_back(row.error);
    table.push_back(values);
  }
  return FormatTableAsCsv(table);
}

std::string FormatJsonLines(std::span<const std::string> field_names,
                            std::span<const ResultRow> rows) {
  std::string text;
  for (const ResultRow& row : rows) {
    nlohmann::ordered_json line = {{"file", row.file_name}};
    for (const std::string& name : field_names) {
      line["values"][name] = GetFieldProperty(row, name, "value");
      line["pages"][name] = GetFieldProperty(row, name, "page");
      line["quotes"][name] = GetFieldProperty(row, name, "quote");
    }
    line["warnings"] = row.warnings;
    line["error"] = row.error.empty() ? json() : json(row.error);
    text += line.dump(-1, ' ', false, json::error_handler_t::replace) + '\n';
  }
  return text;
}

}  // namespace seqsplit
