#pragma once

#include <optional>
#include <span>
#include <string>
#include <vector>

#include "api/answers/record_metadata.h"
#include "cluster/client_call.h"
#include "cluster/cluster_settings.h"
#include "selection/prompt_layout.h"
#include "selection/routing/routing_options.h"

namespace seqsplit {

class ClusterService;
struct GenerationRequest;
struct ApiServices;
struct RequestContext;

struct PassageOptions {
  // A clause that says which of the request's fields forbids selection, if any does.
  std::string_view request_obstacle;
  bool forces_passages = false;   // See RoutingOptions.
  bool has_schema = false;        // The answer cannot be free text.
  bool repeats_passages = false;  // Whenever the whole prompt is read.
  bool is_flex = false;
  EmbeddingLimits limits;
  std::vector<PromptMessage> messages;  // Empty for a raw prompt.
};

struct PromptVariantList {
  std::vector<PromptVariant> variants;  // In order of preference. The first drops nothing.
  // A clause that says why no variant is selected. It is empty for a short prompt.
  std::string selection_obstacle;
  bool selects_digest = false;  // Otherwise the selected variants are passages.
  bool is_interrupted = false;  // By the limits. The request must then be refused.
};

// Returns the steps that the selection floor permits, the largest share first.
std::vector<SelectionStep> ListPermittedSteps(const ClusterSettings& settings);

// Returns those of them that were scored with this node's sentence encoder and draft model, or else
// without a draft model. Returns all until the encoder has loaded.
std::vector<SelectionStep> ListUsableSteps(const ApiServices& services);

PromptMessage ConvertMessageLocation(const MessageLocation& location);

// Returns the instructions, if there are any, and then the other messages.
std::vector<PromptMessage> ListPromptMessages(const RecordMetadata& metadata);

// Returns no message if the chat template fails.
std::vector<PromptMessage> LocateChatMessages(const Tokenizer& tokenizer,
                                              std::span<const ChatMessage> messages,
                                              const ChatOptions& options);

size_t CountContentBytes(std::span<const ChatMessage> messages);
size_t EstimateTextBytes(size_t token_count);

// Returns 0 if ListPromptVariants certainly does not run the sentence encoder for `request`.
size_t EstimateEncoderBytes(const RequestContext& context, const GenerationRequest& request);

// Returns the classifiers of the cluster's routing probe. Call them on a worker thread.
RoutingOptions BuildRoutingOptions(const RequestContext& context);

// Returns the ways in which `prompt` may be read. It can run the sentence encoder, so call it on a
// worker thread.
PromptVariantList ListPromptVariants(const RequestContext& context, std::span<const TokenId> prompt,
                                     const PassageOptions& options);

// Returns true if no variant of `call` is selected.
bool MustReadWhole(const GenerateCall& call);

// Gives `call` the whole_document_deadline_ms of the caller's key, if it has no deadline of its own
// and a long prompt of which no passages can be selected.
void ApplyKeyDeadline(const RequestContext& context, GenerateCall& call);

// Embeds the documents of a prompt whose question has not arrived. Call it on a worker thread.
void EmbedDocuments(const RequestContext& context, std::span<const TokenId> prompt_prefix,
                    std::span<const PromptMessage> messages);

// Returns the number of tokens that the model reads under `variant`.
size_t CountVariantTokens(const PromptVariant& variant, std::span<const TokenId> prompt);

// The encoder needs every CPU. Flex tasks are paused until the result is destroyed.
std::shared_ptr<void> PauseFlexTasks(ClusterService& cluster);

}  // namespace seqsplit
