// The route that lists the passages behind an answer, and checks the answer's citations.

#include <algorithm>
#include <iterator>

#include "api/answers/answer.h"
#include "api/answers/file_search_call.h"
#include "api/requests/passages.h"
#include "api/routes/route.h"
#include "citations/citation_check.h"
#include "selection/prompt_layout.h"
#include "selection/selection_service.h"

namespace seqsplit {
namespace {

using nlohmann::json;

// Indexed by CitationKind.
constexpr const char* kCitationTypeNames[] = {"quotation", "section", "amount", "page"};
// Indexed by TextOrigin.
constexpr const char* kOriginNames[] = {"document", "comment", "deletion", "question"};
// Indexed by SectionSupport::Verdict.
constexpr const char* kVerdictNames[] = {"unchecked", "present", "absent"};
constexpr int kDefaultSourceCount = 5;
constexpr int kMaxSourceCount = 50;

// The input items and documents of a prompt, as views of its text. A question, which may name a
// section that does not exist, is no part of a document.
class PromptMessages {
 public:
  PromptMessages(const DecodedPrompt& prompt, std::span<const MessageLocation> input_items,
                 const LineClassifier& classify_lines) {
    for (const MessageLocation& location : input_items) {
      const PromptMessage message = ConvertMessageLocation(location);
      messages_.push_back(prompt.GetBytes(message.range));
      trimmed_line_counts_.push_back(
          location.is_rewritten ? 0 : std::ranges::count(location.literal, '\n'));
      if (message.role == "assistant") continue;
      if (message.role == "user") last_user_message_ = messages_.back();
      const MessageParts parts = SplitPromptMessage(prompt, message, classify_lines);
      for (const MessageDocument& document : parts.documents) documents_.push_back(document.text);
      if (message.role == "user") std::ranges::copy(parts.requests, std::back_inserter(questions_));
    }
  }

  std::span<const std::string_view> GetDocuments() const { return documents_; }
  std::span<const std::string_view> GetQuestions() const { return questions_; }
  std::string_view GetLastUserMessage() const { return last_user_message_; }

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
  std::vector<std::string_view> questions_;
  std::string_view last_user_message_;
};

json FormatLocation(const TextLocation& location, const PromptMessages& messages) {
  json object = messages.LocatePassage(location.text);
  object["origin"] = kOriginNames[static_cast<size_t>(location.origin)];
  if (!location.file_name.empty()) object["file"] = location.file_name;
  if (location.has_page_breaks) object["page"] = location.first_page;
  return object;
}

json FormatCitations(std::string_view answer_text, const PromptMessages& messages,
                     const ExcerptPages& excerpts, std::string_view best_passage) {
  json citations = json::array();
  if (messages.GetDocuments().empty()) return citations;
  for (const Citation& citation :
       CheckCitations(answer_text, messages.GetDocuments(),
                      {messages.GetQuestions(), best_passage, excerpts.text, excerpts.starts})) {
    json match;
    json locations = json::array();
    for (const TextLocation& location : citation.locations) {
      locations.push_back(FormatLocation(location, messages));
      if (location.text.data() == citation.match.data()) match = locations.back();
    }
    if (citation.is_ambiguous) match = {{"text", citation.match}};
    citations.push_back({{"type", kCitationTypeNames[static_cast<size_t>(citation.kind)]},
                         {"text", citation.text},
                         {"answer_offset", citation.text.begin() - answer_text.begin()},
                         {"match", std::move(match)},
                         {"locations", std::move(locations)}});
    if (citation.kind != CitationKind::kSection) continue;
    const auto& [verdict, subject, other_labels] = citation.support;
    citations.back()["support"] = {{"verdict", kVerdictNames[static_cast<size_t>(verdict)]},
                                   {"text", subject},
                                   {"other_sections", other_labels}};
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
  RoutingOptions routing = BuildRoutingOptions(context);
  routing.forces_passages = header.selection_score() > 0;
  const PromptMessages messages(prompt, answer.GetMetadata().messages, routing.classify_lines);
  const ExcerptPages excerpts =
      LocateExcerptPages(answer.GetMetadata(), messages.GetLastUserMessage());
  json body = {{"object", "list"}, {"data", json::array()}};
  body.update(FormatKeptRanges(header, prompt, messages));

  SelectionService& selection = *context.services.settings.selection;
  const auto selector = selection.GetSelector();
  if (!selector) {
    body["encoder_failure"] = selector.error().message;
    body["citations"] = FormatCitations(answer.GetText(), messages, excerpts, {});
    return BuildJsonResponse(body);
  }
  const std::string cache_scope = context.principal.GetEmbeddingScope();
  const PromptAnalysis analysis =
      (*selector)->AnalyzePrompt(decoder, GetWholePromptTokens(header),
                                 ListPromptMessages(answer.GetMetadata()), cache_scope, routing);
  selection.NoteScopeUse(context.principal.GetRecordOwner(), cache_scope, context.last_byte_time);
  std::string_view best_passage;
  for (const auto& [range, text, page] : analysis.ListSources(source_count)) {
    if (best_passage.empty()) best_passage = prompt.GetText(range);
    json source = messages.LocatePassage(prompt.GetText(range));
    source.update({{"begin", range.begin}, {"end", range.end}, {"text", text}, {"page", page}});
    if (const std::string_view excerpt = IntersectViews(excerpts.text, prompt.GetText(range));
        !excerpt.empty()) {
      const auto start = std::prev(
          std::ranges::upper_bound(excerpts.starts, excerpt.end() - 1, {}, &PageStart::begin));
      source["page"] = start->page;
      if (start->page == 0) source.erase("page");
    }
    body["data"].push_back(std::move(source));
  }
  body["citations"] = FormatCitations(answer.GetText(), messages, excerpts, best_passage);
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
