// The route that lists the passages behind an answer, and checks the answer's citations.

#include <algorithm>
#include <iterator>

#include "api/answers/answer.h"
#include "api/requests/passages.h"
#include "api/routes/route.h"
#include "citations/citation_check.h"
#include "selection/prompt_layout.h"
#include "selection/selection_service.h"

namespace seqsplit {
namespace {

using nlohmann::json;

// Indexed by CitationKind.
constexpr const char* kCitationTypeNames[] = {"quotation", "section", "amount"};
constexpr int kDefaultSourceCount = 5;
constexpr int kMaxSourceCount = 50;
constexpr std::string_view kWhiteSpace = " \t\r\n\f";

// Returns the common part of two views of one string, without surrounding white space.
std::string_view IntersectViews(std::string_view left, std::string_view right) {
  const char* begin = std::max(left.begin(), right.begin());
  std::string_view common(begin, std::max(begin, std::min(left.end(), right.end())));
  common.remove_prefix(std::min(common.find_first_not_of(kWhiteSpace), common.size()));
  return common.substr(0, common.find_last_not_of(kWhiteSpace) + 1);
}

// The input items and documents of a prompt, as views of its text. A question, which may name a
// section that does not exist, is no part of a document.
class PromptMessages {
 public:
  PromptMessages(const DecodedPrompt& prompt, std::span<const MessageLocation> input_items) {
    for (const MessageLocation& location : input_items) {
      const PromptMessage message = ConvertMessageLocation(location);
      messages_.push_back(prompt.GetBytes(message.range));
      trimmed_line_counts_.push_back(
          location.is_rewritten ? 0 : std::ranges::count(location.literal, '\n'));
      if (message.role == "assistant") continue;
      for (const MessageDocument& document : SplitPromptMessage(prompt, message).documents) {
        documents_.push_back(document.text);
      }
    }
  }

  std::span<const std::string_view> GetDocuments() const { return documents_; }

  // `passage` is a view of the prompt's text. Returns an empty object if no message has it.
  json LocatePassage(std::string_view passage) const {
    for (size_t index = 0; index < messages_.size(); ++index) {
      const std::string_view text = IntersectViews(messages_[index], passage);
      if (text.empty()) continue;
      return {{"message_index", index},
              {"line_index", trimmed_line_counts_[index] +
                                 std::count(messages_[index].begin(), text.begin(), '\n')},
              {"text", text}};
    }
    return json::object();
  }

 private:
  std::vector<std::string_view> messages_;
  std::vector<ptrdiff_t>
      trimmed_line_counts_;  // Of each message, before what the template printed.
  std::vector<std::string_view> documents_;
};

json FormatCitations(std::string_view answer_text, const PromptMessages& messages) {
  json citations = json::array();
  if (messages.GetDocuments().empty()) return citations;
  for (const auto& [kind, text, match, is_ambiguous] :
       CheckCitations(answer_text, messages.GetDocuments())) {
    const json passage = match.empty()  ? json()
                         : is_ambiguous ? json{{"text", match}}
                                        : messages.LocatePassage(match);
    citations.push_back({{"type", kCitationTypeNames[static_cast<size_t>(kind)]},
                         {"text", text},
                         {"answer_offset", text.begin() - answer_text.begin()},
                         {"match", passage}});
  }
  return citations;
}

json FormatKeptRanges(const wire::ResponseHeader& header, const DecodedPrompt& prompt,
                      const PromptMessages& messages) {
  json fields = json::object();
  if (ComputeReadShare(header) == 1) return fields;
  for (const wire::TokenRange& range : header.plan().kept_ranges()) {
    const std::string_view text = prompt.GetText({range.begin(), range.end()});
    fields["kept_ranges"].push_back(
        {{"begin", range.begin()}, {"end", range.end()}, {"text", text}});
    for (const std::string_view document : messages.GetDocuments()) {
      const std::string_view passage = IntersectViews(text, document);
      if (!passage.empty()) fields["read_passages"].push_back(messages.LocatePassage(passage));
    }
  }
  return fields;
}

ApiResult<HttpResponse> BuildSourcesResponse(const RequestContext& context,
                                             const RecordRead& record) {
  const wire::ResponseHeader& header = *record.header;
  const std::string limit = context.GetRequest().GetQueryValue("limit");
  SEQSPLIT_ASSIGN_OR_RETURN(
      const int source_count,
      limit.empty() ? kDefaultSourceCount : ParseInteger("limit", limit, 1, kMaxSourceCount));
  VocabularyArchive& vocabularies = context.services.vocabularies;
  SEQSPLIT_ASSIGN_OR_RETURN(const Answer answer, Answer::Create(vocabularies, record));
  SEQSPLIT_ASSIGN_OR_RETURN(const Tokenizer decoder,
                            vocabularies.FindDecoder(answer.GetMetadata().vocabulary_id));
  const DecodedPrompt prompt(decoder, GetWholePromptTokens(header));
  const PromptMessages messages(prompt, answer.GetMetadata().messages);
  json body = {{"object", "list"},
               {"data", json::array()},
               {"citations", FormatCitations(answer.GetText(), messages)}};
  body.update(FormatKeptRanges(header, prompt, messages));

  SelectionService& selection = *context.services.settings.selection;
  const auto selector = selection.GetSelector();
  if (!selector) {
    body["encoder_failure"] = selector.error().message;
    return BuildJsonResponse(body);
  }
  const std::string cache_scope = context.principal.GetEmbeddingScope();
  const PromptAnalysis analysis = (*selector)->AnalyzePrompt(
      decoder, GetWholePromptTokens(header), ListPromptMessages(answer.GetMetadata()), cache_scope);
  selection.NoteScopeUse(context.principal.id, cache_scope, context.last_byte_time);
  for (const auto& [range, text, page] : analysis.ListSources(source_count)) {
    json source = messages.LocatePassage(prompt.GetText(range));
    source.update({{"begin", range.begin}, {"end", range.end}, {"text", text}, {"page", page}});
    body["data"].push_back(std::move(source));
  }
  return BuildJsonResponse(body);
}

RouteResult ListSources(RequestContext& context) {
  SEQSPLIT_ASSIGN_OR_CO_RETURN(const RecordRead record, co_await context.ReadRecord());
  co_return co_await context.RunOnWorker(
      [&] { return BuildSourcesResponse(context, record); },
      EstimateTextBytes(GetWholePromptTokens(*record.header).size()));
}

}  // namespace

std::vector<Route> BuildSourceRoutes() {
  return {{"GET", "/v1/records/{id}/sources", Access::kUser, ListSources}};
}

}  // namespace seqsplit
