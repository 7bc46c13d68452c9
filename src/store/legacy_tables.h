#pragma once

#include "store/store_tables.h"

namespace seqsplit {

// Moves the records of schemas 1 to 3, which are not encrypted, to `tables`, and drops their
// tables. With secure_delete, that overwrites every page that they had, with whatever deleted text
// remained there. It commits after a few records, so it needs little disk space and continues after
// an interruption. Returns false if the database has no such tables.
Result<bool> MigrateLegacyTables(Database& database, StoreTables& tables);

}  // namespace seqsplit
