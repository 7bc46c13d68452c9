#pragma once

#include <functional>
#include <nlohmann/json.hpp>
#include <string>
#include <string_view>

#include "base/error.h"

namespace seqsplit {

// The body of a chat completion. It is ordered, because the model writes a schema's properties in
// their given order.
using ModelRequest = nlohmann::ordered_json;

struct ModelAnswer {
  std::string text;
  double first_token_logprob = 0;  // Set if the request has "logprobs".

  // Appends the text of `choice`, which is from a chat completion or from one of its chunks.
  void AppendChoice(const nlohmann::json& choice);
};

// Fails with kLimitExceeded if the prompt of `request` is too long.
using AnswerGenerator = std::function<Result<ModelAnswer>(const ModelRequest& request)>;

struct DocumentView {
  std::string_view name;  // Can be empty.
  std::string_view text;
  std::string_view file_id;  // Set if a stored file has exactly this name and text.
};

// Returns a greedy flex request that reads all of `document`, and then `instruction`. The prompt
// starts as every other request's on that document, so they share its cached context.
ModelRequest BuildDocumentRequest(const DocumentView& document, std::string_view instruction,
                                  int max_answer_token_count);

}  // namespace seqsplit
