#include "store/store_tables.h"

#include <algorithm>

#include "base/overloaded.h"

namespace seqsplit {
namespace {

constexpr std::string_view kStateKey = "state";
constexpr std::string_view kProbeKey = "probe";
constexpr size_t kProbeByteCount = 1 << 20;

std::string FormatCatalogKey(const wire::CatalogEntry& entry) {
  return fmt::format("{}/{}", static_cast<int>(entry.kind()), entry.key());
}

// True if `summary` is of a copy that has no more tokens than `update`, and no greater generation.
bool IsCoveredBy(const std::optional<wire::RecordSummary>& summary,
                 const wire::LocationUpdate& update) {
  return summary && !summary->is_released() && summary->token_count() <= update.token_count() &&
         summary->generation() <= update.generation();
}

}  // namespace

StoreTables::StoreTables(Database& database)
    : state_(database, "state"),
      catalog_(database, "catalog"),
      summaries_(database, "summaries"),
      headers_(database, "headers"),
      tokens_(database) {}

Status StoreTables::Create() {
  for (RowTable* table : {&state_, &catalog_, &summaries_, &headers_}) {
    SEQSPLIT_RETURN_IF_ERROR(table->Create());
  }
  return tokens_.Create();
}

Result<StoreSnapshot> StoreTables::LoadSnapshot() {
  StoreSnapshot snapshot;
  SEQSPLIT_ASSIGN_OR_RETURN(const std::optional<std::string> state, state_.Find(kStateKey));
  SEQSPLIT_RETURN_IF_ERROR(ParseRowValue(state.value_or(""), snapshot.state));
  SEQSPLIT_RETURN_IF_ERROR(catalog_.VisitAll([&](std::string_view value) {
    return ParseRowValue(value, snapshot.catalog.emplace_back());
  }));
  SEQSPLIT_RETURN_IF_ERROR(summaries_.VisitAll([&](std::string_view value) {
    return ParseRowValue(value, snapshot.records.emplace_back());
  }));
  return snapshot;
}

Status StoreTables::Apply(const StoreOperation& operation, StoreEvent& event) {
  return std::visit(
      Overloaded{
          [&](const WriteStoredRecord& write) { return WriteRecord(write.request, event); },
          [&](const ReadStoredRecord& read) { return ReadRecord(read.response_id, event); },
          [&](const EraseStoredRecord& erase) { return EraseRecord(erase.response_id); },
          [&](const SaveLocations& save) { return UpdateLocations(save.update); },
          [&](const ReleaseStoredRecord& release) { return ReleaseRecord(release.update, event); },
          [&](const SaveCatalogEntries& save) -> Status {
            for (const wire::CatalogEntry& entry : save.entries) {
              SEQSPLIT_RETURN_IF_ERROR(
                  catalog_.Put(FormatCatalogKey(entry), 0, entry.SerializeAsString()));
            }
            return {};
          },
          [&](const EraseCatalogEntries& erase) -> Status {
            for (const wire::CatalogEntry& entry : erase.entries) {
              SEQSPLIT_RETURN_IF_ERROR(catalog_.Erase(FormatCatalogKey(entry)));
            }
            return {};
          },
          [&](const SaveStoreState& save) {
            return state_.Put(kStateKey, 0, save.state.SerializeAsString());
          },
          [&](const ProbeStore&) { return Probe(); }},
      operation);
}

Result<std::optional<wire::RecordSummary>> StoreTables::FindSummary(
    const std::string& response_id) {
  SEQSPLIT_ASSIGN_OR_RETURN(const std::optional<std::string> value, summaries_.Find(response_id));
  std::optional<wire::RecordSummary> summary;
  if (value) SEQSPLIT_RETURN_IF_ERROR(ParseRowValue(*value, summary.emplace()));
  return summary;
}

Status StoreTables::WriteRecord(const wire::WriteRequest& request, StoreEvent& event) {
  const std::string& response_id = request.response_id();
  const auto& tokens = request.copy().tokens();
  const int first_index = request.first_index();
  SEQSPLIT_ASSIGN_OR_RETURN(std::optional<wire::RecordSummary> summary, FindSummary(response_id));
  const bool is_new = !summary || summary->is_released();
  const int stored_count = is_new ? 0 : summary->token_count();
  event.outcome = wire::WriteReply::REJECTED;
  if (first_index < 0 || first_index > stored_count) return {};
  if (is_new) {
    if (request.copy().metadata().response_id() != response_id || request.copy().header().empty()) {
      return {};
    }
    if (!summary) summary.emplace();
    *summary->mutable_metadata() = request.copy().metadata();
    summary->set_is_released(false);
    summary->set_row_token_count(kRowTokenCount);
    SEQSPLIT_RETURN_IF_ERROR(headers_.Put(response_id, 0, request.copy().header()));
  }

  const int end_index = first_index + tokens.size();
  SEQSPLIT_ASSIGN_OR_RETURN(const TokenTable::Tokens stored_tokens,
                            tokens_.Read(*summary, first_index, std::min(end_index, stored_count)));
  for (int offset = 0; offset < stored_tokens.size(); ++offset) {
    if (stored_tokens[offset].SerializeAsString() == tokens[offset].SerializeAsString()) continue;
    event.outcome = wire::WriteReply::CONFLICT;
    return {};
  }
  SEQSPLIT_RETURN_IF_ERROR(tokens_.Append(*summary, tokens, stored_count - first_index));
  const bool has_advanced =
      is_new || end_index > stored_count || request.generation() > summary->generation();
  if (has_advanced) {
    summary->set_token_count(std::max(end_index, stored_count));
    summary->set_generation(std::max(request.generation(), summary->generation()));
    summary->clear_locations();
  }
  if (MergeActivityTime(request.copy().metadata(), *summary->mutable_metadata()) || has_advanced) {
    SEQSPLIT_RETURN_IF_ERROR(summaries_.Put(response_id, 0, summary->SerializeAsString()));
  }
  event.outcome = wire::WriteReply::SYNCED;
  event.summary = std::move(summary);
  return {};
}

Status StoreTables::ReadRecord(const std::string& response_id, StoreEvent& event) {
  SEQSPLIT_ASSIGN_OR_RETURN(event.summary, FindSummary(response_id));
  if (!event.summary || event.summary->is_released()) return {};
  wire::RecordCopy copy;
  *copy.mutable_metadata() = event.summary->metadata();
  SEQSPLIT_RETURN_IF_ERROR(headers_.VisitRange(response_id, 0, 1, [&](std::string_view header) {
    copy.mutable_header()->assign(header);
    return Status();
  }));
  SEQSPLIT_ASSIGN_OR_RETURN(*copy.mutable_tokens(),
                            tokens_.Read(*event.summary, 0, event.summary->token_count()));
  event.copy = std::move(copy);
  return {};
}

Status StoreTables::EraseRecord(const std::string& response_id) {
  SEQSPLIT_RETURN_IF_ERROR(summaries_.Erase(response_id));
  SEQSPLIT_RETURN_IF_ERROR(headers_.Erase(response_id));
  return tokens_.Erase(response_id);
}

Status StoreTables::UpdateLocations(const wire::LocationUpdate& update) {
  SEQSPLIT_ASSIGN_OR_RETURN(auto summary, FindSummary(update.response_id()));
  if (!IsCoveredBy(summary, update)) return {};
  ApplyLocationUpdate(update, *summary);
  return summaries_.Put(update.response_id(), 0, summary->SerializeAsString());
}

Status StoreTables::ReleaseRecord(const wire::LocationUpdate& update, StoreEvent& event) {
  SEQSPLIT_ASSIGN_OR_RETURN(const auto summary, FindSummary(update.response_id()));
  if (!IsCoveredBy(summary, update) || summary->generation() == update.generation()) return {};
  wire::RecordSummary& released = event.summary.emplace();
  wire::RecordMetadata& metadata = *released.mutable_metadata() = summary->metadata();
  metadata.clear_principal();
  metadata.clear_idempotency_key();
  metadata.clear_api_metadata();
  released.set_is_released(true);
  released.set_generation(update.generation());
  released.set_released_length(std::max(summary->released_length(), summary->token_count() + 1));
  SEQSPLIT_RETURN_IF_ERROR(EraseRecord(update.response_id()));
  return summaries_.Put(update.response_id(), 0, released.SerializeAsString());
}

Status StoreTables::Probe() {
  SEQSPLIT_RETURN_IF_ERROR(state_.Put(kProbeKey, 0, std::string(kProbeByteCount, '\0')));
  return state_.Erase(kProbeKey);
}

}  // namespace seqsplit
