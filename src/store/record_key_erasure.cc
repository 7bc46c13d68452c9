#include "store/record_key_erasure.h"

#include "base/posix_file.h"
#include "store/store_tables.h"

namespace seqsplit {
namespace {

constexpr size_t kBatchSize = 1024;

}  // namespace

Status EraseRecordKeys(const std::filesystem::path& store_directory,
                       const RecordSelector& select_records) {
  const std::string key_path = store_directory / "records.db-keys";
  if (!PathExists(key_path)) return {};
  SEQSPLIT_ASSIGN_OR_RETURN(Database database,
                            Database::OpenReadOnly(store_directory / "records.db"));
  SEQSPLIT_RETURN_IF_ERROR(TolerateCorruption(database));
  KeyFile keys;
  std::vector<wire::RecordMetadata> records;
  std::vector<wire::KeyReference> references;
  const auto erase_batch = [&]() -> Status {
    SEQSPLIT_ASSIGN_OR_RETURN(const std::vector<bool> flags,
                              select_records(std::exchange(records, {})));
    for (size_t index = 0; index < flags.size(); ++index) {
      if (flags[index]) keys.EraseAfterFailedDeletion(references[index]);
    }
    references.clear();
    return keys.Sync();
  };
  const auto add_record = [&](wire::RecordMetadata record, const wire::KeyReference& reference) {
    records.push_back(std::move(record));
    references.push_back(reference);
    return records.size() < kBatchSize ? Status() : erase_batch();
  };
  SEQSPLIT_RETURN_IF_ERROR(StoreTables(database, keys).VisitRecordKeys(key_path, add_record));
  return erase_batch();
}

}  // namespace seqsplit
