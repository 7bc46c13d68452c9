#include "api/route.h"

#include <algorithm>

namespace seqsplit {

using nlohmann::json;

HttpResponse BuildChangeResponse(const ChangeApplied& change, json body) {
  body["unreached_nodes"] = change.unreached_nodes;
  return BuildJsonResponse(body);
}

ApiResult<json> BuildListPage(const HttpRequest& request, const json& items, int default_limit) {
  constexpr int kMaxLimit = 10'000;
  int limit = default_limit;
  if (const std::string text = request.GetQueryValue("limit"); !text.empty()) {
    SEQSPLIT_ASSIGN_OR_RETURN(limit, ParseInteger("limit", text, 1, kMaxLimit));
  }
  auto begin = items.begin();
  if (const std::string after = request.GetQueryValue("after"); !after.empty()) {
    begin = std::find_if(begin, items.end(), [&](const json& item) { return item["id"] == after; });
    if (begin == items.end()) {
      return MakeApiError(400, "invalid_value", "Parameter 'after' names no item of this list.",
                          "after");
    }
    ++begin;
  }
  const auto end = begin + std::min<ptrdiff_t>(limit, items.end() - begin);
  return json({{"object", "list"},
               {"data", json::array_t(begin, end)},
               {"first_id", begin == end ? json() : (*begin)["id"]},
               {"last_id", begin == end ? json() : (*(end - 1))["id"]},
               {"has_more", end != items.end()}});
}

ApiResult<HttpResponse> BuildListResponse(const HttpRequest& request, const json& items,
                                          int default_limit) {
  SEQSPLIT_ASSIGN_OR_RETURN(const json page, BuildListPage(request, items, default_limit));
  return BuildJsonResponse(page);
}

}  // namespace seqsplit
