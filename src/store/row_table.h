#pragma once

#include <google/protobuf/message_lite.h>

#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "store/database.h"

namespace seqsplit {

int64_t ComputeRowChecksum(std::string_view key, int64_t index, std::string_view value);

// `row` starts with the columns of a RowTable.
bool HasValidChecksum(const DatabaseRow& row);

// Lets `database` read as much as possible of a corrupt file.
Status TolerateCorruption(Database& database);

// Fails with kDataCorrupt.
Status ParseRowValue(std::string_view value, google::protobuf::MessageLite& message);

// A table that maps (key, index) to bytes. Each row has a checksum of all three, and reading a row
// whose checksum differs fails with kDataCorrupt. `database` must outlive the table.
class RowTable {
 public:
  using ValueHandler = std::function<Status(std::string_view value)>;

  RowTable(Database& database, std::string name);

  Status Create();  // Has no effect if the table exists.
  Status Drop();
  Status Put(std::string_view key, int64_t index, std::string_view value);
  Status Erase(std::string_view key);
  // Frees every page of the table, which secure_delete overwrites.
  Status EraseAll();

  // Returns the value at index 0.
  Result<std::optional<std::string>> Find(std::string_view key);

  // Visits the indexes [begin, end) in order. Fails with kDataCorrupt if one is missing.
  Status VisitRange(std::string_view key, int64_t begin, int64_t end, const ValueHandler& visit);

  Status VisitAll(const ValueHandler& visit);

  // Visits the rows of a corrupt table that are readable and pass their checksums. A row can be
  // visited twice.
  Status VisitIntactRows(const Database::RowHandler& visit);

  // Returns the values of `key` by index, without those that fail their checksum.
  Result<std::map<int64_t, std::string>> ReadIntactRows(std::string_view key);

  // Returns the values of up to `count` rows with the lowest keys.
  Result<std::vector<std::string>> ReadValues(int count);

 private:
  Status VisitRow(const DatabaseRow& row, const ValueHandler& visit) const;

  Database& database_;
  std::string name_;
};

}  // namespace seqsplit
