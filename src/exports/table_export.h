#pragma once

#include <nlohmann/json.hpp>
#include <string>
#include <vector>

#include "base/error.h"

namespace seqsplit {

// The first row is the header. A cell is null, a number, a Boolean or text; an array or an object
// is written as its JSON text. Rows can differ in length.
using TableRows = std::vector<std::vector<nlohmann::json>>;

// Returns RFC 4180 CSV with a byte order mark, by which Excel recognises UTF-8. An apostrophe
// precedes text that a spreadsheet would evaluate.
std::string FormatTableAsCsv(const TableRows& rows);

// Returns a workbook of one sheet, in which text is never a formula. Fails with kLimitExceeded if
// `rows` or a cell exceeds Excel's limits.
Result<std::string> FormatTableAsXlsx(const TableRows& rows);

// Fails with kLimitExceeded for more columns than a Word table has.
Result<std::string> FormatTableAsDocx(const TableRows& rows);

// `format` is "csv", "xlsx" or "docx". Fails with kInvalidArgument for any other.
Result<std::string> FormatTable(std::string_view format, const TableRows& rows);

}  // namespace seqsplit
