#include "store/store_tables.h"

#include <algorithm>

#include "base/overloaded.h"

namespace seqsplit {
namespace {

constexpr std::string_view kStateKey = "state";
constexpr std::string_view kProbeKey = "probe";
constexpr size_t kProbeByteCount = 1 << 20;

Status ParseValue(std::string_view value, google::protobuf::MessageLite& message) {
  if (message.ParseFromArray(value.data(), static_cast<int>(value.size()))) return {};
  return MakeError(ErrorCode::kDataCorrupt, "the store is corrupt: a row is not a valid {}",
                   message.GetTypeName());
}

std::string FormatCatalogKey(const wire::CatalogEntry& entry) {
  return fmt::format("{}/{}", static_cast<int>(entry.kind()), entry.key());
}

}  // namespace

StoreTables::StoreTables(Database& database)
    : state_(database, "state"),
      catalog_(database, "catalog"),
      summaries_(database, "summaries"),
      headers_(database, "headers"),
      tokens_(database, "tokens") {}

Status StoreTables::Create() {
  for (RowTable* table : {&state_, &catalog_, &summaries_, &headers_, &tokens_}) {
    SEQSPLIT_RETURN_IF_ERROR(table->Create());
  }
  return {};
}

Result<StoreSnapshot> StoreTables::LoadSnapshot() {
  StoreSnapshot snapshot;
  SEQSPLIT_ASSIGN_OR_RETURN(const std::optional<std::string> state, state_.Find(kStateKey));
  SEQSPLIT_RETURN_IF_ERROR(ParseValue(state.value_or(""), snapshot.state));
  SEQSPLIT_RETURN_IF_ERROR(catalog_.VisitAll(
      [&](std::string_view value) { return ParseValue(value, snapshot.catalog.emplace_back()); }));
  SEQSPLIT_RETURN_IF_ERROR(summaries_.VisitAll(
      [&](std::string_view value) { return ParseValue(value, snapshot.records.emplace_back()); }));
  return snapshot;
}

Status StoreTables::Apply(const StoreOperation& operation, StoreEvent& event) {
  return std::visit(
      Overloaded{[&](const WriteStoredRecord& write) { return WriteRecord(write.request, event); },
                 [&](const ReadStoredRecord& read) { return ReadRecord(read.response_id, event); },
                 [&](const EraseStoredRecord& erase) { return EraseRecord(erase.response_id); },
                 [&](const SaveLocations& save) { return UpdateLocations(save.update); },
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
  if (value) SEQSPLIT_RETURN_IF_ERROR(ParseValue(*value, summary.emplace()));
  return summary;
}

Status StoreTables::WriteRecord(const wire::WriteRequest& request, StoreEvent& event) {
  const std::string& response_id = request.response_id();
  const auto& tokens = request.copy().tokens();
  const int first_index = request.first_index();
  SEQSPLIT_ASSIGN_OR_RETURN(std::optional<wire::RecordSummary> summary, FindSummary(response_id));
  const bool is_new = !summary;
  const int stored_count = is_new ? 0 : summary->token_count();
  event.outcome = wire::WriteReply::REJECTED;
  if (first_index < 0 || first_index > stored_count) return {};
  if (is_new) {
    if (request.copy().metadata().response_id() != response_id || request.copy().header().empty()) {
      return {};
    }
    *summary.emplace().mutable_metadata() = request.copy().metadata();
    SEQSPLIT_RETURN_IF_ERROR(headers_.Put(response_id, 0, request.copy().header()));
  }

  const int end_index = first_index + tokens.size();
  int index = first_index;
  bool has_conflict = false;
  SEQSPLIT_RETURN_IF_ERROR(tokens_.VisitRange(
      response_id, first_index, std::min(end_index, stored_count), [&](std::string_view stored) {
        has_conflict |= stored != tokens[index++ - first_index].SerializeAsString();
        return Status();
      }));
  if (has_conflict) {
    event.outcome = wire::WriteReply::CONFLICT;
    return {};
  }
  for (; index < end_index; ++index) {
    SEQSPLIT_RETURN_IF_ERROR(
        tokens_.Put(response_id, index, tokens[index - first_index].SerializeAsString()));
  }
  const bool has_grown = is_new || end_index > stored_count;
  if (has_grown) {
    summary->set_token_count(end_index);
    summary->clear_locations();
  }
  if (MergeActivityTime(request.copy().metadata(), *summary->mutable_metadata()) || has_grown) {
    SEQSPLIT_RETURN_IF_ERROR(summaries_.Put(response_id, 0, summary->SerializeAsString()));
  }
  event.outcome = wire::WriteReply::SYNCED;
  event.summary = std::move(summary);
  return {};
}

Status StoreTables::ReadRecord(const std::string& response_id, StoreEvent& event) {
  SEQSPLIT_ASSIGN_OR_RETURN(const auto summary, FindSummary(response_id));
  if (!summary) return {};
  wire::RecordCopy copy;
  *copy.mutable_metadata() = summary->metadata();
  SEQSPLIT_RETURN_IF_ERROR(headers_.VisitRange(response_id, 0, 1, [&](std::string_view header) {
    copy.mutable_header()->assign(header);
    return Status();
  }));
  SEQSPLIT_RETURN_IF_ERROR(tokens_.VisitRange(
      response_id, 0, summary->token_count(),
      [&](std::string_view token) { return ParseValue(token, *copy.add_tokens()); }));
  event.copy = std::move(copy);
  return {};
}

Status StoreTables::EraseRecord(const std::string& response_id) {
  for (RowTable* table : {&summaries_, &headers_, &tokens_}) {
    SEQSPLIT_RETURN_IF_ERROR(table->Erase(response_id));
  }
  return {};
}

Status StoreTables::UpdateLocations(const wire::LocationUpdate& update) {
  SEQSPLIT_ASSIGN_OR_RETURN(auto summary, FindSummary(update.response_id()));
  if (!summary || summary->token_count() > update.token_count()) return {};
  *summary->mutable_locations() = update.locations();
  return summaries_.Put(update.response_id(), 0, summary->SerializeAsString());
}

Status StoreTables::Probe() {
  SEQSPLIT_RETURN_IF_ERROR(state_.Put(kProbeKey, 0, std::string(kProbeByteCount, '\0')));
  return state_.Erase(kProbeKey);
}

}  // namespace seqsplit
