#include "store/store_tables.h"

#include <algorithm>
#include <limits>
#include <unordered_set>
#include <utility>

#include "base/crypto.h"
#include "base/overloaded.h"
#include "cluster/listed_metadata.h"
#include "cluster/replication/deletion_markers.h"

namespace seqsplit {
namespace {

constexpr std::string_view kStateKey = "state";
constexpr std::string_view kKeyFileIdKey = "key_file_id";
constexpr size_t kKeyFileIdByteCount = 16;
constexpr std::string_view kProbeKey = "probe";
constexpr size_t kProbeByteCount = 1 << 20;
// Limits the search for the keys of records without a summary to a few seconds.
constexpr size_t kMaxTrialDecryptionCount = 1 << 20;
// Covers the nonce and the response ID, which is the first field of a header.
constexpr size_t kTrialByteCount = 128;

// True if `summary` is of a copy that has no more tokens than `update`, and no greater generation.
bool IsCoveredBy(const wire::RecordSummary& summary, const wire::LocationUpdate& update) {
  return !summary.is_released() && summary.token_count() <= update.token_count() &&
         summary.generation() <= update.generation();
}

// Removes the fields that must not outlast the copy from `metadata`, and returns them.
wire::RecordMetadata TakePrivateFields(wire::RecordMetadata& metadata) {
  wire::RecordMetadata fields;
  fields.set_principal(metadata.principal());
  fields.set_idempotency_key(metadata.idempotency_key());
  fields.set_prompt_key_hash(metadata.prompt_key_hash());
  fields.set_first_message_hash(metadata.first_message_hash());
  fields.set_file_owner_hash(metadata.file_owner_hash());
  fields.set_conversation_hash(metadata.conversation_hash());
  if (metadata.has_context_erasure())
    *fields.mutable_context_erasure() = metadata.context_erasure();
  metadata.clear_context_erasure();
  metadata.clear_principal();
  metadata.clear_idempotency_key();
  metadata.clear_prompt_key_hash();
  metadata.clear_first_message_hash();
  metadata.clear_file_owner_hash();
  metadata.clear_conversation_hash();
  return fields;
}

wire::RecordSummary BuildReleasedSummary(const wire::RecordSummary& summary, uint64_t generation) {
  wire::RecordSummary released;
  *released.mutable_metadata() = summary.metadata();
  TakePrivateFields(*released.mutable_metadata());
  released.set_is_released(true);
  released.set_generation(generation);
  released.set_released_length(std::max(summary.released_length(), summary.token_count() + 1));
  return released;
}

Result<std::string> ReadDecryptedValue(RowTable& table, const std::string& response_id,
                                       const RecordKey& key) {
  std::string value;
  SEQSPLIT_RETURN_IF_ERROR(table.VisitRange(response_id, 0, 1, [&](std::string_view ciphertext) {
    value = key.Decrypt(ciphertext);
    return Status();
  }));
  return value;
}

// Replaces the metadata of a lost summary. The record was created by `max_cluster_time_ms`. Its
// generation and its own retention period are unknown, so neither covers it.
wire::RecordMetadata DeriveMetadata(const std::string& serialized_header,
                                    int64_t max_cluster_time_ms) {
  wire::ResponseHeader header;
  header.ParseFromString(serialized_header);
  const ListedMetadata listed = ExtractListedMetadata(serialized_header);
  wire::RecordMetadata metadata;
  metadata.set_response_id(header.response_id());
  metadata.set_principal(header.principal());
  metadata.set_is_temporary(header.is_temporary());
  metadata.set_created_unix_ms(header.created_unix_ms());
  metadata.set_created_cluster_time_ms(max_cluster_time_ms);
  metadata.set_retention_ms(0);
  metadata.set_generation_id(MakeGenerationId(GenerateRandomNumber()));
  metadata.set_conversation_hash(listed.conversation_hash);
  metadata.set_first_message_hash(listed.first_message_hash);
  metadata.set_file_owner_hash(listed.file_owner_hash);
  return metadata;
}

}  // namespace

StoreTables::StoreTables(Database& database, KeyFile& keys)
    : keys_(keys),
      state_(database, "state"),
      catalog_(database),
      summaries_(database, "record_summaries"),
      headers_(database, "record_headers"),
      listed_metadata_(database, "record_listed_metadata"),
      tokens_(database) {}

Status StoreTables::Create() {
  for (RowTable* table : {&state_, &summaries_, &headers_, &listed_metadata_}) {
    SEQSPLIT_RETURN_IF_ERROR(table->Create());
  }
  SEQSPLIT_RETURN_IF_ERROR(tokens_.Create());
  SEQSPLIT_RETURN_IF_ERROR(catalog_.Create());
  SEQSPLIT_ASSIGN_OR_RETURN(const std::optional<std::string> file_id, state_.Find(kKeyFileIdKey));
  return file_id ? Status()
                 : state_.Put(kKeyFileIdKey, 0, GenerateRandomBytes(kKeyFileIdByteCount));
}

Status StoreTables::LoadKeys(const std::string& path) {
  std::vector<wire::KeyReference> references;
  wire::SummaryRowKeys row;
  SEQSPLIT_RETURN_IF_ERROR(summaries_.VisitAll([&](std::string_view value) -> Status {
    SEQSPLIT_RETURN_IF_ERROR(ParseRowValue(value, row));
    if (row.has_key()) references.push_back(row.key());
    if (row.has_summary_key()) references.push_back(row.summary_key());
    return {};
  }));
  SEQSPLIT_ASSIGN_OR_RETURN(const std::optional<std::string> file_id, state_.Find(kKeyFileIdKey));
  return keys_.Open(path, file_id.value_or(""), references);
}

Result<StoreSnapshot> StoreTables::LoadSnapshot() {
  StoreSnapshot snapshot;
  SEQSPLIT_ASSIGN_OR_RETURN(const std::optional<std::string> state, state_.Find(kStateKey));
  SEQSPLIT_RETURN_IF_ERROR(ParseRowValue(state.value_or(""), snapshot.state));
  SEQSPLIT_ASSIGN_OR_RETURN(snapshot.catalog, catalog_.ReadAll());
  SEQSPLIT_RETURN_IF_ERROR(summaries_.VisitAll([&](std::string_view value) -> Status {
    SEQSPLIT_ASSIGN_OR_RETURN(StoredRecord record, DecodeSummary(value));
    snapshot.records.Add(record.summary);
    return {};
  }));
  return snapshot;
}

Status StoreTables::Apply(const StoreOperation& operation, StoreEvent& event) {
  return std::visit(
      Overloaded{
          [&](const WriteStoredRecord& write) { return WriteRecord(write.request, event); },
          [&](const ReadStoredRecord& read) { return ReadRecord(read, event); },
          [&](const ReadListedMetadata& read) { return ReadListedValues(read, event); },
          [&](const ReadSerializedCopies& read) { return ReadCopies(read, event); },
          [&](const EraseStoredRecord& erase) { return EraseRecord(erase.response_id); },
          [&](const SaveLocations& save) { return UpdateLocations(save.update); },
          [&](const ReleaseStoredRecord& release) { return ReleaseRecord(release.update, event); },
          [&](const SaveCatalogEntries& save) { return catalog_.Save(save.entries); },
          [&](const EraseCatalogEntries& erase) { return catalog_.Erase(erase.entries); },
          [&](const SaveStoreState& save) {
            return state_.Put(kStateKey, 0, save.state.SerializeAsString());
          },
          [&](const SaveKeyVote& save) { return WriteKeyVote(save.record, event); },
          [&](const ProbeStore&) { return Probe(); }},
      operation);
}

void StoreTables::FinishTransaction(bool is_committed) {
  for (const wire::KeyReference& key : is_committed ? unused_keys_ : allocated_keys_)
    keys_.Erase(key);
  unused_keys_.clear();
  allocated_keys_.clear();
}

void StoreTables::EraseKey(const std::string& response_id) {
  const auto record = FindRecord(response_id).value_or(std::nullopt);
  if (record && record->key) keys_.EraseAfterFailedDeletion(record->key->reference);
  if (record && record->summary_key) keys_.EraseAfterFailedDeletion(record->summary_key->reference);
}

Status StoreTables::VisitRecordKeys(const std::string& path, const KeyHandler& visit) {
  SEQSPLIT_ASSIGN_OR_RETURN(const std::optional<std::string> file_id, state_.Find(kKeyFileIdKey));
  if (!file_id) return MakeError(ErrorCode::kDataCorrupt, "the store has no {}", kKeyFileIdKey);
  SEQSPLIT_RETURN_IF_ERROR(keys_.ReadSlots(path, *file_id));
  std::unordered_set<size_t> summary_id_hashes;
  std::unordered_set<uint32_t> referenced_slot_indexes;
  SEQSPLIT_RETURN_IF_ERROR(summaries_.VisitIntactRows([&](const DatabaseRow& row) {
    summary_id_hashes.insert(std::hash<std::string_view>()(row.GetBytes(0)));
    const StoredRecord record = DecodeSummary(row.GetBytes(3)).value_or(StoredRecord());
    const std::optional<RecordKey>& key = record.key ? record.key : record.summary_key;
    // A damaged key decrypts the record's fields to arbitrary values.
    if (!key || keys_.IsMissing(key->reference)) return Status();
    referenced_slot_indexes.insert(key->reference.slot_index());
    return visit(record.summary.metadata(), key->reference);
  }));
  std::vector<std::string> ids_without_summary;
  SEQSPLIT_RETURN_IF_ERROR(listed_metadata_.VisitIntactRows([&](const DatabaseRow& row) {
    if (!summary_id_hashes.contains(std::hash<std::string_view>()(row.GetBytes(0))))
      ids_without_summary.emplace_back(row.GetBytes(0));
    return Status();
  }));
  if (ids_without_summary.empty()) return {};
  std::vector<RecordKey> keys = keys_.ListKeys();
  std::erase_if(keys, [&](const RecordKey& key) {
    return referenced_slot_indexes.contains(key.reference.slot_index());
  });
  return VisitKeysOfHeaders(ids_without_summary, keys, visit);
}

Status StoreTables::VisitKeysOfHeaders(const std::vector<std::string>& response_ids,
                                       const std::vector<RecordKey>& keys,
                                       const KeyHandler& visit) {
  wire::StoreState state;
  state.ParseFromString(state_.Find(kStateKey).value_or(std::nullopt).value_or(""));
  size_t trial_count = 0;
  for (const std::string& response_id : response_ids) {
    const std::optional<std::string> row = headers_.Find(response_id).value_or(std::nullopt);
    if (!row) continue;
    for (const RecordKey& key : keys) {
      if (++trial_count > kMaxTrialDecryptionCount) return {};
      if (!key.Decrypt(std::string_view(*row).substr(0, kTrialByteCount)).contains(response_id))
        continue;
      SEQSPLIT_RETURN_IF_ERROR(
          visit(DeriveMetadata(key.Decrypt(*row), state.cluster_time_ms()), key.reference));
      break;
    }
  }
  return {};
}

Status StoreTables::ImportRecord(wire::RecordSummary summary,
                                 const std::optional<std::string>& header,
                                 std::map<int64_t, std::string> token_rows) {
  StoredRecord record{std::move(summary)};
  record.summary.DiscardUnknownFields();  // The copy of the header's api_metadata.
  if (record.summary.is_released()) return PutSummary(record);
  const std::string response_id = record.summary.metadata().response_id();
  SEQSPLIT_RETURN_IF_ERROR(AllocateKey(record.key));
  if (header) SEQSPLIT_RETURN_IF_ERROR(PutHeader(record, *header));
  for (auto& [row, value] : token_rows) {
    SEQSPLIT_RETURN_IF_ERROR(tokens_.PutRow(response_id, *record.key, row, std::move(value)));
  }
  return PutSummary(record);
}

Status StoreTables::AddFirstMessageHashes() {
  std::vector<std::pair<std::string, uint64_t>> hashes;
  SEQSPLIT_RETURN_IF_ERROR(summaries_.VisitAll([&](std::string_view value) -> Status {
    SEQSPLIT_ASSIGN_OR_RETURN(const StoredRecord record, DecodeSummary(value));
    if (!record.key) return {};
    const std::string& response_id = record.summary.metadata().response_id();
    // A damaged header is reported when it is read.
    const std::string header = ReadDecryptedValue(headers_, response_id, *record.key).value_or("");
    if (const uint64_t hash = ExtractListedMetadata(header).first_message_hash; hash != 0)
      hashes.emplace_back(response_id, hash);
    return {};
  }));
  for (const auto& [response_id, hash] : hashes) {
    SEQSPLIT_ASSIGN_OR_RETURN(std::optional<StoredRecord> record, FindRecord(response_id));
    if (!record) continue;
    record->summary.mutable_metadata()->set_first_message_hash(hash);
    SEQSPLIT_RETURN_IF_ERROR(PutSummary(*record));
  }
  return {};
}

Result<StoreTables::StoredRecord> StoreTables::DecodeSummary(std::string_view value) {
  wire::SummaryRow row;
  SEQSPLIT_RETURN_IF_ERROR(ParseRowValue(value, row));
  StoredRecord record{std::move(*row.mutable_summary())};
  if (!row.has_key() && !row.has_summary_key()) return record;
  std::optional<RecordKey>& key = row.has_key() ? record.key : record.summary_key;
  const wire::KeyReference& reference = row.has_key() ? row.key() : row.summary_key();
  key = keys_.Find(reference);
  if (!key && keys_.HasFailedDeletion(reference)) {
    // The record was deleted, so its summary must not prove that another node has a copy.
    StoredRecord deleted{BuildReleasedSummary(record.summary, record.summary.generation())};
    deleted.summary.clear_released_length();
    deleted.summary.mutable_metadata()->clear_key_vote();
    return deleted;
  }
  if (!key && !row.has_key()) return record;
  if (!key) return StoredRecord{BuildReleasedSummary(record.summary, record.summary.generation())};
  wire::RecordMetadata private_fields;
  SEQSPLIT_RETURN_IF_ERROR(ParseRowValue(key->Decrypt(row.private_fields()), private_fields));
  wire::RecordMetadata& metadata = *record.summary.mutable_metadata();
  metadata.MergeFrom(private_fields);
  // Releases up to 0.2.2 did not store this field.
  if (record.key && metadata.conversation_hash() != 0 && !metadata.has_has_turn_index()) {
    // A damaged row is reported when it is listed. It must not prevent the record's erasure.
    if (const auto json = ReadDecryptedValue(listed_metadata_, metadata.response_id(), *key))
      metadata.set_has_turn_index(ParseListedMetadata(*json).has_turn_index);
  }
  return record;
}

Result<std::optional<StoreTables::StoredRecord>> StoreTables::FindRecord(
    const std::string& response_id) {
  SEQSPLIT_ASSIGN_OR_RETURN(const std::optional<std::string> value, summaries_.Find(response_id));
  std::optional<StoredRecord> record;
  if (value) {
    SEQSPLIT_ASSIGN_OR_RETURN(record, DecodeSummary(*value));
  }
  return record;
}

Status StoreTables::PutSummary(const StoredRecord& record) {
  wire::SummaryRow row;
  *row.mutable_summary() = record.summary;
  const wire::RecordMetadata private_fields =
      TakePrivateFields(*row.mutable_summary()->mutable_metadata());
  if (const std::optional<RecordKey>& key = record.key ? record.key : record.summary_key) {
    *(record.key ? row.mutable_key() : row.mutable_summary_key()) = key->reference;
    row.set_private_fields(key->Encrypt(private_fields.SerializeAsString()));
  }
  return summaries_.Put(record.summary.metadata().response_id(), 0, row.SerializeAsString());
}

Status StoreTables::AllocateKey(std::optional<RecordKey>& key) {
  SEQSPLIT_ASSIGN_OR_RETURN(key, keys_.Allocate());
  allocated_keys_.push_back(key->reference);
  return {};
}

Status StoreTables::AddKeyFields(const wire::RecordMetadata& source, StoredRecord& record) {
  record.summary.mutable_metadata()->set_principal(source.principal());
  record.summary.mutable_metadata()->set_idempotency_key(source.idempotency_key());
  record.summary.mutable_metadata()->set_conversation_hash(source.conversation_hash());
  return AllocateKey(record.summary_key);
}

Status StoreTables::PutHeader(StoredRecord& record, const std::string& header) {
  wire::RecordMetadata& metadata = *record.summary.mutable_metadata();
  ListedMetadata listed = ExtractListedMetadata(header);
  metadata.set_prompt_key_hash(listed.prompt_key_hash);
  metadata.set_first_message_hash(listed.first_message_hash);
  metadata.set_file_owner_hash(listed.file_owner_hash);
  metadata.set_conversation_hash(listed.conversation_hash);
  if (listed.conversation_hash != 0) metadata.set_has_turn_index(listed.has_turn_index);
  SEQSPLIT_RETURN_IF_ERROR(
      listed_metadata_.Put(metadata.response_id(), 0, record.key->Encrypt(std::move(listed.json))));
  return headers_.Put(metadata.response_id(), 0, record.key->Encrypt(header));
}

Status StoreTables::WriteRecord(const wire::WriteRequest& request, StoreEvent& event) {
  const std::string& response_id = request.response_id();
  google::protobuf::Arena arena;
  auto& block = *google::protobuf::Arena::CreateMessage<wire::TokenBlock>(&arena);
  event.outcome = wire::WriteReply::REJECTED;
  if (!block.ParseFromString(request.serialized_tokens())) return {};
  const auto& tokens = block.tokens().empty() ? request.copy().tokens() : block.tokens();
  const int first_index = request.first_index();
  SEQSPLIT_ASSIGN_OR_RETURN(std::optional<StoredRecord> found, FindRecord(response_id));
  StoredRecord record = std::move(found).value_or(StoredRecord());
  wire::RecordSummary& summary = record.summary;
  const bool is_new = !record.key;
  const int stored_count = is_new ? 0 : summary.token_count();
  if (first_index < 0 || first_index > stored_count) return {};
  if (record.summary_key && request.copy().header().empty()) {
    // The renewal of a temporary record also applies to the vote on its key.
    return MergeMetadata(request.copy().metadata(), record, event);
  }
  if (is_new) {
    if (request.copy().metadata().response_id() != response_id || request.copy().header().empty()) {
      return {};
    }
    // A copy whose key was erased on a full disk still has its rows.
    if (summary.is_released()) SEQSPLIT_RETURN_IF_ERROR(tokens_.Erase(response_id));
    wire::RecordMetadata previous =
        std::exchange(*summary.mutable_metadata(), request.copy().metadata());
    MergeKeyVote(summary.metadata(), previous);
    if (previous.has_key_vote())
      *summary.mutable_metadata()->mutable_key_vote() = previous.key_vote();
    summary.set_is_released(false);
    summary.set_row_token_count(kRowTokenCount);
    record.key = std::exchange(record.summary_key, std::nullopt);
    if (!record.key) SEQSPLIT_RETURN_IF_ERROR(AllocateKey(record.key));
    SEQSPLIT_RETURN_IF_ERROR(PutHeader(record, request.copy().header()));
  }

  const int end_index = first_index + tokens.size();
  SEQSPLIT_ASSIGN_OR_RETURN(
      const TokenTable::Tokens stored_tokens,
      tokens_.Read(summary, *record.key, first_index, std::min(end_index, stored_count)));
  for (int offset = 0; offset < stored_tokens.size(); ++offset) {
    if (stored_tokens[offset].SerializeAsString() == tokens[offset].SerializeAsString()) continue;
    event.outcome = wire::WriteReply::CONFLICT;
    return {};
  }
  SEQSPLIT_RETURN_IF_ERROR(
      tokens_.Append(summary, *record.key, tokens, stored_count - first_index));
  const bool has_advanced =
      is_new || end_index > stored_count || request.generation() > summary.generation();
  if (has_advanced) {
    summary.set_token_count(std::max(end_index, stored_count));
    summary.set_generation(std::max(request.generation(), summary.generation()));
    summary.clear_locations();
  }
  if (is_new || end_index > stored_count) {
    summary.set_has_last_token(summary.metadata().is_background() && !tokens.empty() &&
                               tokens.rbegin()->finish_reason() != wire::FINISH_REASON_NONE);
  }
  if (MergeActivityTime(request.copy().metadata(), *summary.mutable_metadata()) || has_advanced) {
    SEQSPLIT_RETURN_IF_ERROR(PutSummary(record));
  }
  event.outcome = wire::WriteReply::SYNCED;
  event.summary = std::move(summary);
  return {};
}

Status StoreTables::ReadRecord(const ReadStoredRecord& read, StoreEvent& event) {
  SEQSPLIT_ASSIGN_OR_RETURN(const std::optional<StoredRecord> record, FindRecord(read.response_id));
  if (record) event.summary = record->summary;
  if (!record || !record->key) return {};
  const wire::RecordSummary& summary = record->summary;
  const int token_count = summary.token_count();
  SEQSPLIT_ASSIGN_OR_RETURN(const std::string header,
                            ReadDecryptedValue(headers_, read.response_id, *record->key));
  SEQSPLIT_ASSIGN_OR_RETURN(
      const TokenTable::Tokens last_tokens,
      tokens_.Read(summary, *record->key, std::max(0, token_count - 1), token_count));
  event.extent.set_header_byte_count(header.size());
  event.extent.set_token_count(token_count);
  if (!last_tokens.empty()) *event.extent.mutable_last_token() = last_tokens[0];

  const wire::CopyRange range = read.range.value_or(wire::CopyRange());
  const size_t max_byte_count =
      read.range ? range.max_byte_count() : std::numeric_limits<size_t>::max();
  wire::RecordCopy copy;
  *copy.mutable_metadata() = summary.metadata();
  copy.set_header(
      header.substr(std::min<size_t>(range.header_offset(), header.size()), max_byte_count));
  size_t byte_count = copy.header().size();
  for (int index = range.first_index(); index < token_count && byte_count < max_byte_count;) {
    const int end_index = std::min(token_count, (index / kRowTokenCount + 1) * kRowTokenCount);
    SEQSPLIT_ASSIGN_OR_RETURN(TokenTable::Tokens tokens,
                              tokens_.Read(summary, *record->key, index, end_index));
    for (wire::Token& token : tokens) {
      if (byte_count >= max_byte_count) break;
      byte_count += token.ByteSizeLong();
      copy.mutable_tokens()->Add(std::move(token));
    }
    index = end_index;
  }
  event.copy = std::move(copy);
  return {};
}

Status StoreTables::ReadListedValues(const ReadListedMetadata& read, StoreEvent& event) {
  size_t byte_count = 0;
  for (const std::string& response_id : read.response_ids) {
    SEQSPLIT_ASSIGN_OR_RETURN(const std::optional<StoredRecord> record, FindRecord(response_id));
    std::optional<std::string>& value = event.listed_metadata.emplace_back();
    if (!record || !record->key) continue;
    SEQSPLIT_ASSIGN_OR_RETURN(value,
                              ReadDecryptedValue(listed_metadata_, response_id, *record->key));
    byte_count += value->size();
    if (byte_count >= read.max_byte_count) break;
  }
  return {};
}

Status StoreTables::ReadCopies(const ReadSerializedCopies& read, StoreEvent& event) {
  size_t byte_count = 0;
  for (const std::string& response_id : read.response_ids) {
    SEQSPLIT_ASSIGN_OR_RETURN(std::optional<StoredRecord> record, FindRecord(response_id));
    SerializedCopy& copy = event.serialized_copies.emplace_back();
    if (!record || !record->key) continue;
    SEQSPLIT_ASSIGN_OR_RETURN(copy.header, ReadDecryptedValue(headers_, response_id, *record->key));
    SEQSPLIT_ASSIGN_OR_RETURN(copy.tokens, tokens_.ReadSerialized(record->summary, *record->key));
    copy.summary = std::move(record->summary);
    const size_t copy_byte_count = copy.header.size() + copy.tokens.size();
    if (copy_byte_count > read.max_byte_count) copy = {};
    byte_count += copy_byte_count;
    if (byte_count >= read.max_byte_count) break;
  }
  return {};
}

Status StoreTables::EraseRecord(const std::string& response_id) {
  SEQSPLIT_ASSIGN_OR_RETURN(const std::optional<StoredRecord> record, FindRecord(response_id));
  if (record && record->key) unused_keys_.push_back(record->key->reference);
  if (record && record->summary_key) unused_keys_.push_back(record->summary_key->reference);
  for (RowTable* table : {&summaries_, &headers_, &listed_metadata_}) {
    SEQSPLIT_RETURN_IF_ERROR(table->Erase(response_id));
  }
  return tokens_.Erase(response_id);
}

Status StoreTables::UpdateLocations(const wire::LocationUpdate& update) {
  SEQSPLIT_ASSIGN_OR_RETURN(auto record, FindRecord(update.response_id()));
  if (!record || !IsCoveredBy(record->summary, update)) return {};
  ApplyLocationUpdate(update, record->summary);
  return PutSummary(*record);
}

Status StoreTables::ReleaseRecord(const wire::LocationUpdate& update, StoreEvent& event) {
  SEQSPLIT_ASSIGN_OR_RETURN(const auto record, FindRecord(update.response_id()));
  if (!record || !IsCoveredBy(record->summary, update) ||
      record->summary.generation() == update.generation()) {
    return {};
  }
  StoredRecord released{BuildReleasedSummary(record->summary, update.generation())};
  SEQSPLIT_RETURN_IF_ERROR(EraseRecord(update.response_id()));
  if (!record->summary.metadata().idempotency_key().empty())
    SEQSPLIT_RETURN_IF_ERROR(AddKeyFields(record->summary.metadata(), released));
  event.summary = released.summary;
  event.has_released_copy = true;
  return PutSummary(released);
}

Status StoreTables::WriteKeyVote(const wire::RecordMetadata& metadata, StoreEvent& event) {
  SEQSPLIT_ASSIGN_OR_RETURN(std::optional<StoredRecord> record, FindRecord(metadata.response_id()));
  if (!record) {
    wire::RecordSummary& summary = record.emplace().summary;
    *summary.mutable_metadata() = metadata;
    TakePrivateFields(*summary.mutable_metadata());
    summary.set_is_released(true);
  }
  if (!record->key && !record->summary_key)
    SEQSPLIT_RETURN_IF_ERROR(AddKeyFields(metadata, *record));
  return MergeMetadata(metadata, *record, event);
}

Status StoreTables::MergeMetadata(const wire::RecordMetadata& source, StoredRecord& record,
                                  StoreEvent& event) {
  MergeKeyVote(source, *record.summary.mutable_metadata());
  MergeActivityTime(source, *record.summary.mutable_metadata());
  event.summary = record.summary;
  return PutSummary(record);
}

Status StoreTables::Probe() {
  SEQSPLIT_RETURN_IF_ERROR(state_.Put(kProbeKey, 0, std::string(kProbeByteCount, '\0')));
  return state_.Erase(kProbeKey);
}

}  // namespace seqsplit
