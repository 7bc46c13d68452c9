#pragma once

// What the search routes and the file_search tool share.

#include "api/routes/route.h"
#include "search/search_service.h"

namespace seqsplit {

inline constexpr size_t kMaxQueryBytes = 2000;

struct SearchRequest {
  SearchQuery query;               // Empty `matter_ids` stand for all of the person's matters.
  std::set<std::string> file_ids;  // Empty for all files.
  bool uses_encoder = true;
  bool allows_incomplete_result = false;
};

// Reads `max_num_results`, `filters`, `file_ids`, `ranking_options` and `allow_incomplete`, and
// `vector_store_ids` unless `request` has a matter. Finishes `fields`. Fails with status 400.
ApiStatus ParseSearchOptions(RequestFields& fields, SearchRequest& request);

// Searches as the request's person, and adds the context tags of the hits' files. Fails with status
// 404 for a matter without that member, and with 503 for a result that must be complete and is not.
Awaitable<ApiResult<SearchResult>> RunSearch(RequestContext& context, SearchRequest request);

// Returns the fields of `hit` other than its text.
nlohmann::json FormatSearchHit(const SearchHit& hit);

}  // namespace seqsplit
