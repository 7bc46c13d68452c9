#pragma once

#include <span>
#include <vector>

#include "cluster/replication.pb.h"
#include "store/row_table.h"

namespace seqsplit {

// The catalog's entries. A registry value can be confidential, and SQLite leaves copies of rows
// that it has moved. So the registry has a small table of its own, which every replacement
// rewrites.
class CatalogTables {
 public:
  using Entries = std::vector<wire::CatalogEntry>;

  explicit CatalogTables(Database& database)
      : registry_(database, "catalog"), markers_(database, "markers") {}

  // Also moves the markers out of the registry's table, where schemas 1 to 3 had them.
  Status Create();
  Result<Entries> ReadAll();
  Status Save(std::span<const wire::CatalogEntry> entries);
  Status Erase(std::span<const wire::CatalogEntry> entries);

 private:
  RowTable& GetTable(const wire::CatalogEntry& entry);
  Status RewriteRegistry();

  RowTable registry_;
  RowTable markers_;
};

}  // namespace seqsplit
