#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "selection/embedding_limits.h"
#include "selection/request_kind.h"
#include "selection/routing/text_end_scan.h"

namespace seqsplit {

// In increasing order of what the model must read.
enum class RequestScope : uint8_t { kPassages, kUncertain, kWholeDocument };

struct RequestClass {
  RequestScope scope = RequestScope::kUncertain;
  RequestKind kind = RequestKind::kQuestion;
  bool is_continuation = false;        // It takes its topic and scope from the request before it.
  bool refers_to_pasted_text = false;  // As "Does the clause below conflict with the cap?" does.
  // Replaces `kind` unless the scope is kPassages. Empty if the probe has no heads for it.
  std::optional<RequestKind> whole_document_kind;
};

// Returns one class for each request, or result of FormatInstructionInput.
using RequestClassifier = std::function<std::vector<RequestClass>(std::span<const std::string>)>;

// How one call of Selector::AnalyzePrompt finds its requests and decides what they need.
struct RoutingOptions {
  // These three are empty for a model without a usable RoutingProbe.
  LineClassifier classify_lines;
  RequestClassifier classify_requests;
  // Returns the request in English, or an empty string if the model is uncertain.
  std::function<std::string(std::string_view)> translate_request;
  bool forces_passages = false;  // The caller states that passages suffice for the last request.
  bool checks_record_lists = false;  // See MayNeedEveryRecord.
  bool expands_requests = true;      // If false, the selector's expander is not used.
  bool allows_digests = false;       // If false, a whole-document request is not searched.
  EmbeddingLimits limits;
};

}  // namespace seqsplit
