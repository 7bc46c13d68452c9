// The routes that create, read, change and erase a matter, which is a vector store in OpenAI's
// terms.

#include "api/library/creation_key.h"
#include "api/library/file_upload.h"
#include "api/library/library_format.h"
#include "api/people/people.h"
#include "api/requests/generation_request.h"
#include "library/file_batches.h"

namespace seqsplit {
namespace {

using nlohmann::json;

constexpr int64_t kDayMs = 86'400'000;

Result<json::array_t> FormatReassignments(Library& library, const MatterEntry& matter) {
  if (matter.reassignments.empty()) return {};
  return library.GetClient().QueryRegistry(
      [&](const RegistryReader& read_registry) -> Result<json::array_t> {
        std::map<std::string, std::string> names;
        for (const Person& person : ListPeople(read_registry))
          names[person.keys.back().id] = person.keys.back().name;
        json::array_t items;
        for (const auto& [unix_ms, admin_id, person_id] : matter.reassignments) {
          items.push_back({{"unix_ms", unix_ms},
                           {"admin_id", admin_id},
                           {"admin_name", names[admin_id]},
                           {"person_id", person_id},
                           {"person_name", names[person_id]}});
        }
        return items;
      });
}

// A matter needs only a majority, so its counts fall back on the reachable files. The wait for a
// complete table takes seconds, and its failure clears `awaits_complete_table`.
Result<ReachableFiles> ListCountedFiles(Library& library, const std::string& matter_id,
                                        bool& awaits_complete_table) {
  if (awaits_complete_table) {
    const Result<std::shared_ptr<const FileTable>> table = library.ListFiles(matter_id);
    if (table) return ReachableFiles{*table};
    if (table.error().code != ErrorCode::kUnavailable) return std::unexpected(table.error());
    awaits_complete_table = false;
  }
  return library.ListReachableFiles(matter_id);
}

ApiResult<json> FormatMatter(Library& library, const MatterEntry& matter,
                             bool& awaits_complete_table) {
  SEQSPLIT_ASSIGN_OR_RETURN(const ReachableFiles files,
                            ListCountedFiles(library, matter.id, awaits_complete_table));
  SEQSPLIT_ASSIGN_OR_RETURN(const json::array_t reassignments,
                            FormatReassignments(library, matter));
  size_t byte_count = 0;
  int64_t last_active_unix_ms = matter.last_active_unix_ms;
  for (const auto& [id, file] : files.table->files) {
    byte_count += file->byte_count + file->text_byte_count;
    last_active_unix_ms = std::max(last_active_unix_ms, file->created_unix_ms);
  }
  json object = {{"id", matter.id},
                 {"object", "vector_store"},
                 {"name", matter.name},
                 {"description", matter.description},
                 {"metadata", json::parse(matter.metadata_json)},
                 {"created_at", matter.created_unix_ms / 1000},
                 {"last_active_at", last_active_unix_ms / 1000},
                 {"expires_after", nullptr},
                 {"expires_at", nullptr},
                 {"status", "completed"},
                 {"usage_bytes", byte_count},
                 {"file_counts", FormatFileCounts(SelectFiles(*files.table))},
                 {"role", GetRoleName(matter.role)},
                 {"reassignments", reassignments}};
  if (!files.is_complete) object["file_counts"]["is_complete"] = false;
  if (const int64_t period_ms = matter.retention_ms; period_ms > 0) {
    const json days = period_ms % kDayMs == 0 ? json(period_ms / kDayMs)
                                              : json(static_cast<double>(period_ms) / kDayMs);
    object["expires_after"] = {{"anchor", "last_active_at"}, {"days", days}};
    object["expires_at"] = (last_active_unix_ms + period_ms) / 1000;
  }
  return object;
}

// The parameters of a creation or a change. An absent one keeps its value.
struct MatterUpdate {
  std::optional<std::string> name;
  std::optional<std::string> description;
  std::optional<std::string> metadata_json;
  std::optional<int64_t> retention_ms;

  MatterEntry ApplyTo(MatterEntry matter) const {
    matter.name = name.value_or(matter.name);
    matter.description = description.value_or(matter.description);
    matter.metadata_json = metadata_json.value_or(matter.metadata_json);
    matter.retention_ms = retention_ms.value_or(matter.retention_ms);
    return matter;
  }
};

ApiResult<int64_t> ParseRetentionMs(RequestFields& fields) {
  constexpr double kMinDayCount = 0.00001;
  constexpr double kMaxDayCount = 36'500;
  const json* policy = fields.GetJson("expires_after");
  if (policy == nullptr) return 0;
  if (!policy->is_object() || !policy->contains("days") || (*policy)["days"].is_null()) {
    fields.RejectValue("expires_after", "an object with 'anchor' and 'days'");
    return 0;
  }
  RequestFields policy_fields(*policy, "expires_after");
  policy_fields.RequireNeutralValue("anchor", json::array({"last_active_at"}));
  const double day_count = policy_fields.GetNumber("days", kMinDayCount, kMaxDayCount).value_or(0);
  SEQSPLIT_RETURN_IF_ERROR(policy_fields.Finish());
  return std::llround(day_count * kDayMs);
}

ApiResult<MatterUpdate> ParseMatterUpdate(const json& body, RequestFields& fields) {
  MatterUpdate update;
  if (body.contains("name")) update.name = fields.GetLabel("name");
  if (body.contains("description")) update.description = fields.GetLabel("description");
  if (body.contains("metadata")) update.metadata_json = json(ParseUserMetadata(fields)).dump();
  if (body.contains("expires_after")) {
    SEQSPLIT_ASSIGN_OR_RETURN(update.retention_ms, ParseRetentionMs(fields));
  }
  return update;
}

ApiResult<HttpResponse> RetrieveMatter(RequestContext& context, Library& library) {
  const auto find_matter = [&](const RegistryReader& read_registry) {
    return FindMatter(read_registry, GetLibraryUser(context), context.id, MatterRole::kRead);
  };
  SEQSPLIT_ASSIGN_OR_RETURN(const MatterEntry matter,
                            library.GetClient().QueryRegistry(find_matter));
  bool awaits_complete_table = true;
  SEQSPLIT_ASSIGN_OR_RETURN(const json object,
                            FormatMatter(library, matter, awaits_complete_table));
  return BuildJsonResponse(object);
}

// Returns the ID of the caller's matter that was created with `key`, or an empty string.
ApiResult<std::string> FindCreatedMatter(const RegistryReader& read_registry,
                                         const LibraryUser& user, const CreationKey& key) {
  if (key.key_digits.empty()) return std::string();
  for (const MatterEntry& matter : ListMatterEntries(read_registry, user)) {
    SEQSPLIT_ASSIGN_OR_RETURN(const bool is_repeat, key.MatchId(matter.id));
    if (is_repeat) return matter.id;
  }
  return std::string();
}

ApiResult<std::string> QueryCreatedMatter(const RequestContext& context, Library& library,
                                          const CreationKey& key) {
  ApiResult<std::string> id;
  SEQSPLIT_RETURN_IF_ERROR(
      library.GetClient().QueryRegistry([&](const RegistryReader& read_registry) {
        id = FindCreatedMatter(read_registry, GetLibraryUser(context), key);
        return Status();
      }));
  return id;
}

// Two matters with equal parameters can be for different files and members, so a retry without a
// key does not get the earlier one.
Status CheckIsNoRetriedCreation(const RegistryReader& read_registry, const LibraryUser& user,
                                const Matter& matter) {
  const auto get_fields = [](const Matter& entry) {
    return std::tie(entry.name, entry.description, entry.metadata_json, entry.retention_ms);
  };
  for (const MatterEntry& other : ListMatterEntries(read_registry, user)) {
    if (get_fields(other) != get_fields(matter) || !IsWithinSdkRetryPeriod(other.created_unix_ms))
      continue;
    return MakeError(ErrorCode::kConflict,
                     "An earlier attempt of this request can have created the matter {}. Use that, "
                     "or send a new request. With an Idempotency-Key, a retry returns its matter.",
                     other.id);
  }
  return {};
}

// A creation with a key stores this batch after the matter's files. No key has its digits.
std::string GetCreationBatchId(const std::string& matter_id) {
  return fmt::format("{}{:011x}{:013}", kBatchIdPrefix, GetLibraryIdTime(matter_id), 0);
}

// Returns whether the request with `key` has attached all its files, and sets `context.id` if so.
ApiResult<bool> FindCompletedCreation(RequestContext& context, Library& library,
                                      const CreationKey& key) {
  if (key.key_digits.empty()) return false;
  SEQSPLIT_ASSIGN_OR_RETURN(const std::string id, QueryCreatedMatter(context, library, key));
  if (id.empty()) return false;
  SEQSPLIT_ASSIGN_OR_RETURN(const auto table, library.ListFiles(id));
  if (std::ranges::count(ListBatchIds(*table), GetCreationBatchId(id)) == 0) return false;
  context.id = id;
  return true;
}

// Creates the matter `context.id`, or sets that to the one that has `key`. Returns the files that
// the request still has to attach to it.
ApiResult<std::vector<FileInfo>> CreateEmptyMatter(RequestContext& context, Library& library,
                                                   const CreationKey& key) {
  SEQSPLIT_ASSIGN_OR_RETURN(const json body, context.ParseBody());
  RequestFields fields(body);
  SEQSPLIT_ASSIGN_OR_RETURN(const MatterUpdate update, ParseMatterUpdate(body, fields));
  SEQSPLIT_ASSIGN_OR_RETURN(const auto attachments, ParseAttachments(fields));
  SEQSPLIT_RETURN_IF_ERROR(fields.Finish());
  if (!attachments.empty()) {
    SEQSPLIT_ASSIGN_OR_RETURN(const bool is_complete, FindCompletedCreation(context, library, key));
    if (is_complete) return std::vector<FileInfo>();
  }
  SEQSPLIT_ASSIGN_OR_RETURN(std::vector<FileInfo> files,
                            FindAttachedFiles(context, library, attachments));
  SEQSPLIT_ASSIGN_OR_RETURN(const LibraryTime time, library.ReadTime());
  const LibraryUser user = GetLibraryUser(context);
  const MatterEntry matter = update.ApplyTo({{.id = context.id, .created_unix_ms = time.unix_ms}});
  const Status status = library.GetClient().ChangeRegistry(
      user.check_access, [=](const RegistryReader& read_registry) -> Result<RegistryChange> {
        // An empty change still confirms the creation by an earlier attempt.
        if (FindCreatedMatter(read_registry, user, key) != std::string()) return RegistryChange();
        if (key.is_sdk_retry)
          SEQSPLIT_RETURN_IF_ERROR(CheckIsNoRetriedCreation(read_registry, user, matter));
        return BuildMatterCreation(read_registry, user, matter, time);
      });
  if (!status) return std::unexpected(key.MarkUnconfirmed(status.error()));
  if (key.key_digits.empty()) return files;
  SEQSPLIT_ASSIGN_OR_RETURN(context.id, QueryCreatedMatter(context, library, key));
  if (context.id.empty()) return MakeUnknownMatterError();
  return files;
}

RouteResult CreateMatter(RequestContext& context) {
  const CreationKey key = ParseCreationKey(context, context.body);
  context.id = key.GenerateId(kMatterIdPrefix);
  const auto create_matter = [&](Library& library) {
    return CreateEmptyMatter(context, library, key);
  };
  SEQSPLIT_ASSIGN_OR_CO_RETURN(std::vector<FileInfo> files,
                               co_await RunOnLibrary(context, create_matter));
  const ApiResult<std::vector<FileInfo>> copies =
      co_await CopyFiles(context, std::move(files), context.id, "", key);
  ApiResult<HttpResponse> response =
      copies ? HttpResponse() : ApiResult<HttpResponse>(std::unexpect, copies.error());
  if (copies && !copies->empty() && !key.key_digits.empty()) {
    response = co_await RunLibraryWrite(context, [&](Library& library) -> ApiResult<HttpResponse> {
      SEQSPLIT_RETURN_IF_ERROR(StoreBatch(library, GetLibraryUser(context), context.id,
                                          GetCreationBatchId(context.id), *copies));
      return RetrieveMatter(context, library);
    });
  } else if (copies) {
    response = co_await RunOnLibrary(
        context, [&](Library& library) { return RetrieveMatter(context, library); });
  }
  if (response) co_return response;
  ApiError error = response.error();
  error.message += fmt::format(" The matter was created as {}, but can lack files.", context.id);
  error.is_repeat_unsafe = key.key_digits.empty();
  co_return std::unexpected(error);
}

ApiResult<HttpResponse> ListMatters(RequestContext& context, Library& library) {
  constexpr int kDefaultLimit = 20;
  const auto list_matters =
      [&](const RegistryReader& read_registry) -> Result<std::vector<MatterEntry>> {
    return ListMatterEntries(read_registry, GetLibraryUser(context));
  };
  SEQSPLIT_ASSIGN_OR_RETURN(const auto matters, library.GetClient().QueryRegistry(list_matters));
  std::vector<ListPosition> positions(matters.size());
  for (size_t index = 0; index < matters.size(); ++index) positions[index].id = matters[index].id;
  bool awaits_complete_table = true;
  const auto format_item = [&](size_t index) {
    return FormatMatter(library, matters[index], awaits_complete_table);
  };
  SEQSPLIT_ASSIGN_OR_RETURN(
      const json page, FormatListPage(context.GetRequest(), positions, kDefaultLimit, format_item));
  return BuildJsonResponse(page);
}

ApiResult<HttpResponse> UpdateMatter(RequestContext& context, Library& library) {
  SEQSPLIT_ASSIGN_OR_RETURN(const json body, context.ParseBody());
  RequestFields fields(body);
  SEQSPLIT_ASSIGN_OR_RETURN(const MatterUpdate update, ParseMatterUpdate(body, fields));
  SEQSPLIT_RETURN_IF_ERROR(fields.Finish());
  SEQSPLIT_ASSIGN_OR_RETURN(const LibraryTime time, library.ReadTime());
  const auto build_change = [update, time, user = GetLibraryUser(context), id = context.id](
                                const RegistryReader& read_registry) -> Result<RegistryChange> {
    SEQSPLIT_ASSIGN_OR_RETURN(const MatterEntry matter,
                              FindMatter(read_registry, user, id, MatterRole::kEdit));
    return RegistryChange{.writes = {BuildMatterWrite(read_registry, update.ApplyTo(matter), time)},
                          .is_ordered = true};
  };
  SEQSPLIT_RETURN_IF_ERROR(
      library.GetClient().ChangeRegistry(context.access->BuildChangeCheck(), build_change));
  ApiResult<HttpResponse> response = RetrieveMatter(context, library);
  if (!response && response.error().status == 503)
    response.error().message += " The change was made.";
  return response;
}

ApiResult<HttpResponse> DeleteMatter(RequestContext& context, Library& library) {
  // The erasure reports a lack of access, which it first confirms.
  if (library.CheckAccess(GetLibraryUser(context), context.id, MatterRole::kEdit))
    SEQSPLIT_RETURN_IF_ERROR(library.DeleteMovedFiles(GetLibraryUser(context), context.id));
  const auto build_change = [user = GetLibraryUser(context), id = context.id](
                                const RegistryReader& read_registry) -> Result<RegistryChange> {
    SEQSPLIT_RETURN_IF_ERROR(FindMatter(read_registry, user, id, MatterRole::kEdit));
    return BuildMatterErasure(id);
  };
  SEQSPLIT_RETURN_IF_ERROR(
      library.GetClient().ChangeRegistry(context.access->BuildChangeCheck(), build_change));
  return BuildJsonResponse(
      {{"id", context.id}, {"object", "vector_store.deleted"}, {"deleted", true}});
}

}  // namespace

std::vector<Route> BuildMatterRoutes() {
  return {{"POST", "/v1/vector_stores", Access::kUser, CreateMatter},
          BuildLibraryRoute("GET", "/v1/vector_stores", ListMatters),
          BuildLibraryRoute("GET", "/v1/vector_stores/{id}", RetrieveMatter),
          BuildLibraryRoute("POST", "/v1/vector_stores/{id}", UpdateMatter),
          BuildLibraryRoute("DELETE", "/v1/vector_stores/{id}", DeleteMatter)};
}

}  // namespace seqsplit
