// The route that lists the passages behind an answer.

#include "api/record_metadata.h"
#include "api/route.h"
#include "selection/selection_service.h"

namespace seqsplit {
namespace {

using nlohmann::json;

constexpr int kDefaultSourceCount = 5;
constexpr int kMaxSourceCount = 50;

json FormatSources(const std::vector<SourcePassage>& sources, const Tokenizer& decoder,
                   const wire::ResponseHeader& header) {
  json body = {{"object", "list"}, {"data", json::array()}};
  for (const SourcePassage& source : sources) {
    body["data"].push_back({{"begin", source.range.begin},
                            {"end", source.range.end},
                            {"text", source.text},
                            {"page", source.page}});
  }
  if (ComputeReadShare(header) == 1) return body;
  for (const wire::TokenRange& range : header.plan().kept_ranges()) {
    const auto tokens =
        GetWholePromptTokens(header).subspan(range.begin(), range.end() - range.begin());
    body["kept_ranges"].push_back(
        {{"begin", range.begin()}, {"end", range.end()}, {"text", decoder.DecodeTokens(tokens)}});
  }
  return body;
}

ApiResult<HttpResponse> BuildSourcesResponse(const RequestContext& context,
                                             const wire::ResponseHeader& header) {
  const std::string limit = context.GetRequest().GetQueryValue("limit");
  SEQSPLIT_ASSIGN_OR_RETURN(
      const int source_count,
      limit.empty() ? kDefaultSourceCount : ParseInteger("limit", limit, 1, kMaxSourceCount));
  SEQSPLIT_ASSIGN_OR_RETURN(const Tokenizer decoder,
                            context.services.vocabularies.FindDecoder(
                                DecodeRecordMetadata(header.api_metadata()).vocabulary_id));
  SelectionService& selection = *context.services.settings.selection;
  SEQSPLIT_ASSIGN_OR_RETURN(const auto selector, selection.GetSelector());
  const std::string cache_scope = context.principal.GetCacheScope();
  selection.AddResponse(header.response_id(), cache_scope);
  const PromptAnalysis analysis =
      selector->AnalyzePrompt(decoder, GetWholePromptTokens(header), cache_scope);
  return BuildJsonResponse(FormatSources(analysis.ListSources(source_count), decoder, header));
}

RouteResult ListSources(RequestContext& context) {
  SEQSPLIT_ASSIGN_OR_CO_RETURN(const RecordRead record, co_await context.ReadRecord());
  co_return co_await context.RunOnWorker(
      [&] { return BuildSourcesResponse(context, *record.header); });
}

}  // namespace

std::vector<Route> BuildSourceRoutes() {
  return {{"GET", "/v1/records/{id}/sources", Access::kUser, ListSources}};
}

}  // namespace seqsplit
