#include "api/search/search_request.h"

#include "api/library/file_activity.h"
#include "api/library/library_access.h"
#include "api/requests/passages.h"
#include "api/search/attribute_filter.h"
#include "selection/selection_service.h"

namespace seqsplit {
namespace {

using nlohmann::json;

constexpr int kMaxHitCount = 50;
constexpr size_t kMaxIdCount = 1000;
constexpr size_t kMaxFilterBytes = size_t{16} << 10;
constexpr std::chrono::seconds kIncompleteSearchTimeout(1);

std::set<std::string> ParseIds(RequestFields& fields, std::string_view name) {
  const json* ids = fields.GetJson(name);
  if (ids == nullptr) return {};
  if (ids->is_array() && !ids->empty() && ids->size() <= kMaxIdCount &&
      std::ranges::all_of(*ids, &json::is_string)) {
    return ids->get<std::set<std::string>>();
  }
  fields.RejectValue(name, fmt::format("an array of 1 to {} IDs", kMaxIdCount));
  return {};
}

ApiStatus ParseRankingOptions(RequestFields fields, SearchRequest& request) {
  request.uses_encoder = fields.GetString("ranker") != "none";
  request.query.min_score = fields.GetNumber("score_threshold", 0, 1).value_or(0);
  return fields.Finish();
}

ApiError DescribeIncompleteResult(const SearchResult& result, bool is_index_full) {
  const std::string cause =
      result.has_unreachable_files ? "Some files are only on unreachable machines"
      : result.has_changed_files   ? "Files were replaced or deleted during each attempt to search"
      : is_index_full
          ? "This node's search index has reached an eighth of its memory budget"
          : fmt::format("This node has yet to index {} of the files", result.unindexed_file_count);
  ApiError error(503, "index_incomplete",
                 cause + ". Try again later, or set 'allow_incomplete' to search the other files.");
  error.retry_after = std::chrono::seconds(2);
  return error;
}

}  // namespace

ApiStatus ParseSearchOptions(RequestFields& fields, SearchRequest& request) {
  SearchQuery& query = request.query;
  if (query.matter_ids.empty())
    std::ranges::copy(ParseIds(fields, "vector_store_ids"), std::back_inserter(query.matter_ids));
  if (const auto count = fields.GetInteger("max_num_results", 1, kMaxHitCount))
    query.max_hit_count = *count;
  request.allows_incomplete_result = fields.GetBool("allow_incomplete").value_or(false);
  if (request.allows_incomplete_result) query.index_timeout = kIncompleteSearchTimeout;
  if (const json* options = fields.GetJson("ranking_options")) {
    SEQSPLIT_RETURN_IF_ERROR(ParseRankingOptions(
        RequestFields(*options, fields.GetFieldPath("ranking_options")), request));
  }
  AttributeFilter filter;
  if (const json* value = fields.GetJson("filters")) {
    if (value->dump().size() > kMaxFilterBytes)
      fields.RejectValue("filters", fmt::format("at most {} bytes", kMaxFilterBytes));
    SEQSPLIT_ASSIGN_OR_RETURN(filter, ParseAttributeFilter(*value, fields.GetFieldPath("filters")));
  }
  request.file_ids = ParseIds(fields, "file_ids");
  query.includes_file = [filter, file_ids = request.file_ids](const FileInfo& file) {
    return (file_ids.empty() || file_ids.contains(file.id)) &&
           (!filter || filter(json::parse(file.attributes_json)));
  };
  return fields.Finish();
}

Awaitable<ApiResult<SearchResult>> RunSearch(RequestContext& context, SearchRequest request) {
  const HttpServerSettings& settings = context.services.settings;
  std::vector<std::string> warnings;  // Only the strand may change the response.
  const auto search_matters = [&](Library& library) -> ApiResult<SearchResult> {
    const LibraryUser user = GetLibraryUser(context);
    std::vector<std::string>& matter_ids = request.query.matter_ids;
    for (const std::string& id : matter_ids)
      SEQSPLIT_RETURN_IF_ERROR(library.CheckAccess(user, id, MatterRole::kRead));
    // A search of all matters must not extend the retention of each.
    for (const std::string& id : matter_ids) SEQSPLIT_RETURN_IF_ERROR(library.RecordActivity(id));
    SEQSPLIT_RETURN_IF_ERROR(RecordFileActivity(user, library, request.file_ids));
    if (matter_ids.empty()) {
      SEQSPLIT_ASSIGN_OR_RETURN(const std::vector<Matter> matters, library.ListMatters(user));
      for (const Matter& matter : matters) matter_ids.push_back(matter.id);
    }
    const Result<std::shared_ptr<Selector>> selector =
        request.uses_encoder ? settings.selection->GetSelector() : nullptr;
    if (!selector)
      warnings.emplace_back("This node has no sentence encoder, so it ranks by words.");
    const auto flex_pause =
        context.flex_permit ? nullptr : PauseFlexTasks(context.services.cluster);
    SEQSPLIT_ASSIGN_OR_RETURN(
        SearchResult result,
        settings.search->SearchMatters(request.query, selector.value_or(nullptr).get()));
    if (!result.IsComplete() && !request.allows_incomplete_result)
      return std::unexpected(DescribeIncompleteResult(result, settings.search->IsIndexFull()));
    // The person can have been removed during the wait for the index.
    std::set<std::string> checked_ids;
    for (const SearchHit& hit : result.hits) {
      if (checked_ids.insert(hit.file->owner_id).second)
        SEQSPLIT_RETURN_IF_ERROR(
            OpenMatter(context, library, hit.file->owner_id, MatterRole::kRead));
      context.access->AddFile(*hit.file);
    }
    for (const auto& file : result.unsearched_files) {
      if (checked_ids.insert(file->owner_id).second)
        SEQSPLIT_RETURN_IF_ERROR(library.CheckAccess(user, file->owner_id, MatterRole::kRead));
    }
    if (const size_t count = result.unsearched_files.size() - result.unindexed_file_count)
      warnings.push_back(fmt::format("The search did not cover {} files without text.", count));
    return result;
  };
  ApiResult<SearchResult> result = co_await RunOnLibrary(context, search_matters);
  for (const std::string& warning : warnings) context.AddWarning(warning);
  co_return result;
}

json FormatSearchHit(const SearchHit& hit) {
  return {{"file_id", hit.file->id},
          {"filename", hit.file->name},
          {"score", hit.score},
          {"attributes", json::parse(hit.file->attributes_json)},
          {"vector_store_id", hit.file->owner_id},
          {"page", hit.file->page_count > 1 ? json(hit.page_number) : json()},
          {"begin", hit.begin},
          {"end", hit.end}};
}

}  // namespace seqsplit
