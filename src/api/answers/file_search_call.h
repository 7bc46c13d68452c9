#pragma once

// Reads RecordMetadata::file_search_call, which api/search/file_search_tool.h writes.

#include <nlohmann/json_fwd.hpp>

#include "api/answers/record_metadata.h"
#include "citations/cited_document.h"

namespace seqsplit {

// Returns the output item of a record that has a call.
nlohmann::json FormatFileSearchItem(const RecordMetadata& metadata, const std::string& item_id);

// Returns one file_citation for each file of the call's results whose name is in `answer_text`.
nlohmann::json ListFileCitations(const RecordMetadata& metadata, std::string_view answer_text);

// Removes the call's passages, if there are any, from the record's `messages`.
void RemoveFileSearchExcerpts(const RecordMetadata& metadata, std::span<ChatMessage> messages);

struct ExcerptPages {
  std::string_view text;  // Empty without a search.
  std::vector<PageStart> starts;
};

// `message` is the last user message, as the prompt has it. The result has views of it.
ExcerptPages LocateExcerptPages(const RecordMetadata& metadata, std::string_view message);

}  // namespace seqsplit
