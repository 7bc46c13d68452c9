#include "extraction/model_request.h"

#include "library/library_reader.h"

namespace seqsplit {

void ModelAnswer::AppendChoice(const nlohmann::json& choice) {
  const auto logprob = "/logprobs/content/0/logprob"_json_pointer;
  if (text.empty() && choice.contains(logprob)) first_token_logprob = choice[logprob];
  for (const auto& content : {"/message/content"_json_pointer, "/delta/content"_json_pointer}) {
    if (choice.contains(content) && choice[content].is_string())
      text += choice[content].get<std::string>();
  }
}

ModelRequest BuildDocumentRequest(const DocumentView& document, std::string_view instruction,
                                  int max_answer_token_count) {
  ModelRequest parts = ModelRequest::array();
  if (!document.file_id.empty()) {
    parts.push_back({{"type", "file"}, {"file", {{"file_id", document.file_id}}}});
  } else if (!document.text.empty()) {
    const std::string text = FormatFilePart(std::string(document.name), std::string(document.text));
    parts.push_back({{"type", "text"}, {"text", text}, {"is_file", true}});
  }
  parts.push_back({{"type", "text"}, {"text", instruction}});
  return {{"messages", ModelRequest::array({{{"role", "user"}, {"content", std::move(parts)}}})},
          {"service_tier", "flex"},
          {"accuracy_floor", 0},  // Forbids the selection of passages.
          {"temperature", 0},
          {"max_completion_tokens", max_answer_token_count}};
}

}  // namespace seqsplit
