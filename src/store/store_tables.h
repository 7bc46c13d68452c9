#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "cluster/store_command.h"
#include "store/catalog_tables.h"
#include "store/key_file.h"
#include "store/token_table.h"

namespace seqsplit {

// The store's schema, and each StoreOperation on it. The caller manages transactions.
//
// A record's content is encrypted with a key of its own, so overwriting that key erases it wherever
// SQLite has left copies of its rows. A copy whose key was erased counts as released.
class StoreTables {
 public:
  StoreTables(Database& database, KeyFile& keys);

  // Creates the tables that do not exist, and upgrades the catalog of an earlier schema.
  Status Create();
  // Opens the key file, and erases the keys that no row refers to. `path` is as in KeyFile::Open.
  Status LoadKeys(const std::string& path);
  Result<StoreSnapshot> LoadSnapshot();

  // Runs `operation` and sets the result fields of `event`.
  Status Apply(const StoreOperation& operation, StoreEvent& event);

  // Erases the keys that the outcome of the transaction leaves unused.
  void FinishTransaction(bool is_committed);
  // Erases a record's key without a write to the database. Has no effect on an unreadable row.
  void EraseKey(const std::string& response_id);

  // In place of LoadKeys, for a store that can be corrupt: reads the key file at `path`, and visits
  // each record that still has its key, and an intact summary or header.
  using KeyHandler = std::function<Status(wire::RecordMetadata, const wire::KeyReference&)>;
  Status VisitRecordKeys(const std::string& path, const KeyHandler& visit);

  // Adds a record of schemas 1 to 3 from its rows' values. The rows of a corrupt one can be absent.
  Status ImportRecord(wire::RecordSummary summary, const std::optional<std::string>& header,
                      std::map<int64_t, std::string> token_rows);

  // Migrates the summaries from schema 4 to 5.
  Status AddFirstMessageHashes();

 private:
  struct StoredRecord {
    wire::RecordSummary summary;
    std::optional<RecordKey> key;          // Nothing if the copy is released.
    std::optional<RecordKey> summary_key;  // As in SummaryRow.
  };

  // Visits those of `response_ids` whose header one of `keys` decrypts.
  Status VisitKeysOfHeaders(const std::vector<std::string>& response_ids,
                            const std::vector<RecordKey>& keys, const KeyHandler& visit);
  Result<StoredRecord> DecodeSummary(std::string_view value);
  Result<std::optional<StoredRecord>> FindRecord(const std::string& response_id);
  Status PutSummary(const StoredRecord& record);
  Status AllocateKey(std::optional<RecordKey>& key);
  // Gives a released summary the private fields of `source` that find it by its idempotency key and
  // its conversation.
  Status AddKeyFields(const wire::RecordMetadata& source, StoredRecord& record);
  // Also sets the summary's hashes.
  Status PutHeader(StoredRecord& record, const std::string& header);

  Status WriteRecord(const wire::WriteRequest& request, StoreEvent& event);
  Status ReadRecord(const ReadStoredRecord& read, StoreEvent& event);
  Status ReadListedValues(const ReadListedMetadata& read, StoreEvent& event);
  Status ReadCopies(const ReadSerializedCopies& read, StoreEvent& event);
  Status EraseRecord(const std::string& response_id);
  Status UpdateLocations(const wire::LocationUpdate& update);
  Status ReleaseRecord(const wire::LocationUpdate& update, StoreEvent& event);
  Status WriteKeyVote(const wire::RecordMetadata& metadata, StoreEvent& event);
  // Saves `record` with the key vote and the activity time of `source`.
  Status MergeMetadata(const wire::RecordMetadata& source, StoredRecord& record, StoreEvent& event);
  Status Probe();

  KeyFile& keys_;
  RowTable state_;
  CatalogTables catalog_;
  RowTable summaries_;
  RowTable headers_;
  RowTable listed_metadata_;
  TokenTable tokens_;
  // Of the current transaction.
  std::vector<wire::KeyReference> allocated_keys_;
  std::vector<wire::KeyReference> unused_keys_;
};

}  // namespace seqsplit
