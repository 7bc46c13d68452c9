#include "api/search/file_search_tool.h"

#include <boost/algorithm/string/trim.hpp>
#include <ranges>
#include <utility>

#include "api/library/library_access.h"
#include "library/file_label.h"
#include "search/search_terms.h"
#include "selection/message_parts.h"
#include "tokenizer/utf8.h"

namespace seqsplit {
namespace {

using nlohmann::json;

// About 1,000 tokens, which an office reads within the default deadline with the 8B model.
constexpr size_t kDefaultHitCount = 8;
constexpr size_t kMaxUnreadIdCount = 100;
// A question with fewer terms, such as "And the tenant?", is searched with the one before it.
constexpr size_t kMinStandaloneTermCount = 3;
constexpr std::string_view kExcerptNote =
    "(These are only excerpts that a search found in the files. Name the document of each fact "
    "that "
    "you use. If something is not in them, say \"not in these excerpts\", never that the files "
    "lack it.)\n\n";
constexpr std::string_view kOmissionNote =
    "(Files without an excerpt: {}. If the request is about all files, say that those were not "
    "read.)\n\n";
constexpr std::string_view kNoHitNote =
    "(A search of the files found no passage for this request. Say so if it needs one.)\n\n";

constexpr auto kIsFileSearch = [](const auto& value) {
  return value.is_object() && value.contains("type") && value.at("type") == "file_search";
};

// The search satisfies any tool_choice that permits it.
void RemoveTool(auto& body) {
  auto& tools = body.at("tools");
  tools.erase(std::find_if(tools.begin(), tools.end(), kIsFileSearch));
  if (tools.empty()) body.erase("tools");
  if (body.contains("tool_choice") &&
      (body["tool_choice"] == "required" || kIsFileSearch(body["tool_choice"]))) {
    body.erase("tool_choice");
  }
}

std::string ReadQuestion(const ChatMessage& message) {
  std::string question;
  size_t offset = 0;
  for (const auto [begin, end] : message.file_ranges) {
    question += message.content.substr(offset, begin - offset);
    offset = end;
  }
  return boost::trim_copy(question + message.content.substr(offset));
}

Result<std::string> BuildQuery(std::span<const ChatMessage> messages) {
  std::string query;
  for (const ChatMessage& message : std::views::reverse(messages)) {
    if (message.role != "user") continue;
    query.insert(0, ReadQuestion(message) + (query.empty() ? "" : " "));
    if (query.size() > kMaxQueryBytes) {
      // The request is at one end of a long message.
      query.replace(kMaxQueryBytes / 2, query.size() - kMaxQueryBytes, " ");
      return ReplaceInvalidUtf8(query);
    }
    SEQSPLIT_ASSIGN_OR_RETURN(const size_t word_count, CountSearchWords(query));
    if (word_count >= kMinStandaloneTermCount) break;
  }
  return query;
}

// Returns the unchanged texts of one file's `hits`, which are in text order. Adjacent ones on one
// page are one excerpt.
std::string JoinHits(std::span<const SearchHit> hits) {
  constexpr size_t kMaxSpaceByteCount = 64;
  std::string text;
  const SearchHit* previous = nullptr;
  for (const SearchHit& hit : hits) {
    std::string_view space = hit.leading_space;
    const bool is_adjacent = previous != nullptr && previous->end + space.size() == hit.begin;
    space.remove_prefix(space.size() - std::min(space.size(), kMaxSpaceByteCount));
    if (!is_adjacent || space.contains('\f')) {
      if (previous != nullptr) text += '\n';
      text += hit.file->page_count > 1 ? fmt::format("[Page {}] ", hit.page_number) : "[Excerpt] ";
      // Tabs at the start of a line are empty cells.
      space.remove_prefix(space.find_last_not_of('\t') + 1);
    }
    text.append(space).append(hit.text);
    previous = &hit;
  }
  return text + '\n';
}

// Returns the IDs of the searched files that have no hit.
std::vector<std::string> ListUnreadFileIds(const SearchResult& result) {
  std::vector<std::string> ids;
  for (const auto& file : result.searched_files) {
    if (std::ranges::count(result.hits, file, &SearchHit::file) == 0) ids.push_back(file->id);
  }
  return ids;
}

// Returns one document for each file of `hits`, the best first, with its passages in text order.
ChatMessage FormatExcerpts(std::vector<SearchHit> hits, size_t omitted_file_count) {
  ChatMessage excerpts;
  for (auto first = hits.begin(); first != hits.end();) {
    const std::shared_ptr<const FileInfo> file = first->file;
    const auto last = std::stable_partition(first, hits.end(),
                                            [&](const SearchHit& hit) { return hit.file == file; });
    std::ranges::sort(first, last, {}, &SearchHit::begin);
    const std::string text = JoinHits({std::exchange(first, last), last});
    const size_t begin = excerpts.content.size();
    excerpts.content += FormatFilePart(GetFileLabel(*file), text);
    excerpts.file_ranges.push_back({begin, excerpts.content.size()});
  }
  excerpts.content += hits.empty() ? kNoHitNote : kExcerptNote;
  if (!hits.empty() && omitted_file_count > 0)
    excerpts.content += fmt::format(kOmissionNote, omitted_file_count);
  return excerpts;
}

void InsertExcerpts(const std::string& query, const SearchResult& result, ChatMessage& message,
                    RecordMetadata& metadata) {
  std::vector<std::string> unread_ids = ListUnreadFileIds(result);
  const size_t unread_count = unread_ids.size();
  unread_ids.resize(std::min(unread_count, kMaxUnreadIdCount));
  ChatMessage excerpts = FormatExcerpts(result.hits, unread_count + result.unsearched_files.size());
  const size_t byte_count = excerpts.content.size();
  for (const auto [begin, end] : message.file_ranges)
    excerpts.file_ranges.push_back({byte_count + begin, byte_count + end});
  message.content.insert(0, excerpts.content);
  message.file_ranges = std::move(excerpts.file_ranges);
  json call = {{"queries", json::array({query})},
               {"results", json::array()},
               {"inserted_byte_count", byte_count},
               // File names in a record would outlast the files' deletion.
               {"unsearched_file_count", result.unsearched_files.size()},
               {"unread_file_count", unread_count},
               {"unread_file_ids", unread_ids}};
  for (const SearchHit& hit : result.hits)
    call["results"].emplace_back(FormatSearchHit(hit))["text"] = hit.text;
  metadata.file_search_call = SerializeJson(call);
}

}  // namespace

bool HasFileSearchTool(const json& body) {
  const auto tools = body.find("tools");
  return tools != body.end() && tools->is_array() && std::ranges::any_of(*tools, kIsFileSearch);
}

ApiResult<FileSearchTool> ExtractFileSearchTool(json& body, std::string& body_text) {
  const json& tools = body["tools"];
  if (std::ranges::count_if(tools, kIsFileSearch) > 1) {
    return MakeApiError(400, "invalid_value",
                        "Parameter 'tools' must have one file_search at most.", "tools");
  }
  const auto definition = std::ranges::find_if(tools, kIsFileSearch);
  RequestFields fields(*definition, fmt::format("tools[{}]", definition - tools.begin()));
  fields.IgnoreFields({"type"});
  if (fields.GetJson("vector_store_ids") == nullptr)
    fields.RejectValue("vector_store_ids", "an array of IDs");
  FileSearchTool tool;
  tool.search.query.max_hit_count = kDefaultHitCount;
  if (fields.GetJson("max_num_results") == nullptr)
    tool.search.query.max_covered_file_count = kDefaultHitCount;
  SEQSPLIT_RETURN_IF_ERROR(ParseSearchOptions(fields, tool.search));
  const json choice = body.value("tool_choice", json());
  tool.is_chosen = choice != "none";
  tool.echoed_parameters = {{"tools", tools}, {"tool_choice", choice.is_null() ? "auto" : choice}};
  RemoveTool(body);
  auto ordered_body = nlohmann::ordered_json::parse(body_text);
  RemoveTool(ordered_body);
  body_text = ordered_body.dump();
  return tool;
}

Awaitable<ApiStatus> RunFileSearchTool(RequestContext& context, FileSearchTool tool,
                                       GenerationRequest& request) {
  std::string& echoed = request.metadata.echoed_parameters;
  json parameters = echoed.empty() ? json::object() : json::parse(echoed);
  parameters.update(tool.echoed_parameters);
  echoed = parameters.dump();
  const auto messages = std::views::reverse(request.messages);
  const auto question = std::ranges::find(messages, "user", &ChatMessage::role);
  if (!tool.is_chosen || question == messages.end()) co_return ApiStatus();

  SEQSPLIT_ASSIGN_OR_CO_RETURN(const std::string query, co_await context.RunOnWorker([&] {
    return BuildQuery(request.messages);
  }));
  tool.search.query.texts.push_back(query);
  SEQSPLIT_ASSIGN_OR_CO_RETURN(const SearchResult result, co_await RunSearch(context, tool.search));
  if (!result.IsComplete()) context.AddWarning("file_search has not searched all files.");

  for (const SearchHit& hit : result.hits) AddPromptOwner(context, hit.file->owner_id);
  const bool has_document = std::ranges::any_of(request.messages, [](const ChatMessage& message) {
    return message.content.size() >= kMinDocumentByteCount && message.role == "user";
  });
  if (!has_document) {
    request.scope = ScopeParameter::kWhole;
    request.repeats_passages = false;
  }
  InsertExcerpts(query, result, *question, request.metadata);
  co_return ApiStatus();
}

}  // namespace seqsplit
