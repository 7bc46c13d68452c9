#include "api/search/search_routes.h"

#include <ranges>

#include "api/search/search_request.h"

namespace seqsplit {
namespace {

using nlohmann::json;

constexpr size_t kMaxQueryCount = 5;
constexpr int kMaxUnsearchedFileCount = 100;

ApiResult<SearchRequest> ParseSearchRequest(const RequestContext& context) {
  SEQSPLIT_ASSIGN_OR_RETURN(const json body, context.ParseBody());
  RequestFields fields(body);
  SearchRequest request;
  if (!context.id.empty()) request.query.matter_ids = {context.id};
  std::vector<std::string>& texts = request.query.texts;
  size_t byte_count = 0;
  // A string is a range of one element.
  if (const json* query = fields.GetJson("query");
      query != nullptr && !query->is_object() && std::ranges::all_of(*query, &json::is_string)) {
    for (const json& text : *query) byte_count += texts.emplace_back(text).size();
  }
  if (byte_count == 0 || byte_count > kMaxQueryBytes || texts.size() > kMaxQueryCount) {
    fields.RejectValue("query", fmt::format("a string or up to {} strings, of 1 to {} bytes in all",
                                            kMaxQueryCount, kMaxQueryBytes));
  }
  fields.GetBool("rewrite_query");
  SEQSPLIT_RETURN_IF_ERROR(ParseSearchOptions(fields, request));
  return request;
}

RouteResult SearchMatters(RequestContext& context) {
  SEQSPLIT_ASSIGN_OR_CO_RETURN(const SearchRequest request, ParseSearchRequest(context));
  SEQSPLIT_ASSIGN_OR_CO_RETURN(const SearchResult result, co_await RunSearch(context, request));
  json page = {{"object", "vector_store.search_results.page"},
               {"search_query", request.query.texts},
               {"data", json::array()},
               {"has_more", false},
               {"next_page", nullptr},
               {"is_complete", result.IsComplete()},
               {"unindexed_file_count", result.unindexed_file_count},
               {"unsearched_file_count", result.unsearched_files.size()},
               {"unsearched_files", json::array()}};
  for (const auto& file : result.unsearched_files | std::views::take(kMaxUnsearchedFileCount)) {
    page["unsearched_files"].push_back(
        {{"file_id", file->id},
         {"filename", file->name},
         {"vector_store_id", file->owner_id},
         {"reason", file->text_byte_count == 0 ? "no_text" : "not_indexed"}});
  }
  for (const SearchHit& hit : result.hits) {
    json& item = page["data"].emplace_back(FormatSearchHit(hit));
    item["content"].push_back({{"type", "text"}, {"text", hit.text}});
  }
  co_return BuildJsonResponse(page);
}

}  // namespace

std::vector<Route> BuildSearchRoutes() {
  return {
      {"POST", "/v1/search", Access::kUser, SearchMatters, kMaxSmallBodyBytes},
      {"POST", "/v1/vector_stores/{id}/search", Access::kUser, SearchMatters, kMaxSmallBodyBytes}};
}

}  // namespace seqsplit
