#pragma once

#include <optional>
#include <string>

#include "cluster/store_command.h"
#include "store/token_table.h"

namespace seqsplit {

// The store's schema, and each StoreOperation on it. The caller manages transactions.
class StoreTables {
 public:
  explicit StoreTables(Database& database);

  Status Create();
  Result<StoreSnapshot> LoadSnapshot();

  // Runs `operation` and sets the result fields of `event`.
  Status Apply(const StoreOperation& operation, StoreEvent& event);

 private:
  Result<std::optional<wire::RecordSummary>> FindSummary(const std::string& response_id);
  Status WriteRecord(const wire::WriteRequest& request, StoreEvent& event);
  Status ReadRecord(const std::string& response_id, StoreEvent& event);
  Status EraseRecord(const std::string& response_id);
  Status UpdateLocations(const wire::LocationUpdate& update);
  Status ReleaseRecord(const wire::LocationUpdate& update, StoreEvent& event);
  Status Probe();

  RowTable state_;
  RowTable catalog_;
  RowTable summaries_;
  RowTable headers_;
  TokenTable tokens_;
};

}  // namespace seqsplit
