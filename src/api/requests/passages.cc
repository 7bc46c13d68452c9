#include "api/requests/passages.h"

#include <fmt/ranges.h>

#include <ranges>

#include "api/requests/generation_request.h"
#include "api/routes/route.h"
#include "cluster/planner.h"
#include "cluster/selection_floor.h"
#include "plan/kept_ranges.h"
#include "selection/selection_service.h"

namespace seqsplit {
namespace {

// A shorter prompt is read as it is, without waiting for the encoder.
constexpr size_t kMinDocumentTokenCount = 1024;
constexpr size_t kTypicalBytesPerToken = 4;
// If the passages of all earlier turns are too long or no longer cached, those of one of the latest
// turns can be the first. The scheduler finds which such prompt is cached.
constexpr int kRestartTurnCount = 3;

bool IsPassageStep(const SelectionStep& step) { return !step.is_digest; }

// Returns a clause that says why `settings` permit no step, with the remedy if there is one.
std::string DescribeMissingSteps(const ClusterSettings& settings) {
  const std::optional<double> floor = SuggestSelectionFloor(settings.calibration);
  if (!floor) return "the model's answers from passages have not been scored";
  return fmt::format("{}; an administrator can run `seqsplit settings selection_floor={:.2f}`",
                     settings.selection_floor
                         ? "this model's answers from passages score below the selection floor"
                         : "selection is switched off",
                     *floor);
}

}  // namespace

std::shared_ptr<void> PauseFlexTasks(ClusterService& cluster) {
  const CallId call_id = cluster.StartCall(PauseFlexCall{}, [](const ClientEvent&) {});
  return {&cluster, [call_id](ClusterService* service) { service->CloseCall(call_id); }};
}

std::vector<SelectionStep> ListPermittedSteps(const ClusterSettings& settings) {
  std::vector<SelectionStep> steps;
  for (const SelectionStep& step : std::views::reverse(settings.calibration.selection_steps)) {
    if (IsStepPermitted(step, settings.selection_floor)) steps.push_back(step);
  }
  return steps;
}

std::vector<SelectionStep> ListUsableSteps(const ApiServices& services) {
  std::vector<SelectionStep> steps = ListPermittedSteps(*services.cluster.GetSettings());
  const auto selector = services.settings.selection->GetLoadedSelector();
  if (!selector) return steps;
  RankingIdentity ranking = selector->GetRankingIdentity();
  const auto is_unusable = [&](const SelectionStep& step) {
    return !IsScoredWithRanking(step, ranking);
  };
  // BuildRoutingOptions then leaves the draft model out.
  if (std::ranges::all_of(steps | std::views::filter(IsPassageStep), is_unusable))
    ranking = {.encoder_hash = ranking.encoder_hash};
  std::erase_if(steps, is_unusable);
  return steps;
}

PromptMessage ConvertMessageLocation(const MessageLocation& location) {
  // The offsets of files do not apply to text that the template has changed.
  const auto file_ranges =
      location.is_rewritten ? std::span<const ByteRange>() : std::span(location.file_ranges);
  return LocatePromptMessage(location.role,
                             {location.offset, location.offset + location.byte_count}, file_ranges,
                             location.literal.size());
}

std::vector<PromptMessage> ListPromptMessages(const RecordMetadata& metadata) {
  std::vector<PromptMessage> messages;
  if (metadata.instructions_location) {
    messages.push_back(ConvertMessageLocation(*metadata.instructions_location));
  }
  std::ranges::transform(metadata.messages, std::back_inserter(messages), ConvertMessageLocation);
  return messages;
}

std::vector<PromptMessage> LocateChatMessages(const Tokenizer& tokenizer,
                                              std::span<const ChatMessage> messages,
                                              const ChatOptions& options) {
  const Result<ChatPrompt> prompt = tokenizer.BuildChatPrompt(messages, options);
  if (!prompt) return {};
  return ListPromptMessages(
      {.messages = LocateMessages(messages, prompt->message_ranges,
                                  tokenizer.DecodeTokens(prompt->token_ids))});
}

size_t CountContentBytes(std::span<const ChatMessage> messages) {
  size_t byte_count = 0;
  for (const ChatMessage& message : messages) byte_count += message.content.size();
  return byte_count;
}

size_t EstimateTextBytes(size_t token_count) { return token_count * kTypicalBytesPerToken; }

size_t EstimateEncoderBytes(const RequestContext& context, const GenerationRequest& request) {
  const bool has_document =
      std::ranges::any_of(request.messages,
                          [](const ChatMessage& message) {
                            return message.content.size() >= kMinDocumentByteCount;
                          }) ||
      std::ranges::any_of(request.raw_prompts, [](const std::vector<TokenId>& prompt) {
        return prompt.size() >= kMinDocumentTokenCount;
      });
  if (!has_document || (!request.repeats_passages &&
                        ListPermittedSteps(*context.services.cluster.GetSettings()).empty())) {
    return 0;
  }
  size_t byte_count = CountContentBytes(request.messages);
  for (const std::vector<TokenId>& prompt : request.raw_prompts)
    byte_count += EstimateTextBytes(prompt.size());
  return byte_count;
}

RoutingOptions BuildRoutingOptions(const RequestContext& context) {
  const auto settings = context.services.cluster.GetSettings();
  RoutingOptions routing = context.services.settings.selection->BuildRoutingOptions(
      settings->calibration.routing_probe, context.principal.GetEmbeddingScope());
  // An expansion would rule out steps that were scored without a draft model.
  const std::vector<SelectionStep> steps = ListUsableSteps(context.services);
  routing.expands_requests =
      steps.empty() || std::ranges::any_of(steps, [](const auto& step) {
        return IsPassageStep(step) && IsScoredWithRanking(step, {.uses_draft_model = true});
      });
  return routing;
}

PromptVariantList ListPromptVariants(const RequestContext& context, std::span<const TokenId> prompt,
                                     const PassageOptions& options) {
  const ApiServices& services = context.services;
  PromptVariantList list{.variants = {PromptVariant()}};
  if (prompt.size() < kMinDocumentTokenCount) return list;
  const auto is_short = [](const PromptMessage& message) {
    return message.range.end - message.range.begin < kMinDocumentByteCount;
  };
  if (!options.messages.empty() && std::ranges::all_of(options.messages, is_short)) {
    list.selection_obstacle = DescribeSelectability(Selectability::kNoDocument);
    return list;
  }
  const auto settings = services.cluster.GetSettings();
  std::vector<SelectionStep> steps;
  list.selection_obstacle = options.request_obstacle;
  if (options.request_obstacle.empty()) {
    steps = ListPermittedSteps(*settings);
    if (steps.empty()) list.selection_obstacle = DescribeMissingSteps(*settings);
  }
  if (steps.empty() && !options.repeats_passages) return list;
  // What is no document is kept whole. So such a prompt exceeds the context limit under every step.
  const int64_t excess_count = std::ssize(prompt) - services.settings.context_token_limit;
  const auto is_exceeded = [&](const SelectionStep& step) {
    return excess_count > GetDocumentTokenLimit(step);
  };
  if (excess_count > 0 && std::ranges::all_of(steps, is_exceeded)) return list;
  const auto selector = services.settings.selection->GetSelector();
  if (!selector) {
    if (!steps.empty()) list.selection_obstacle = selector.error().message;
    return list;
  }
  const auto flex_pause = options.is_flex ? nullptr : PauseFlexTasks(services.cluster);
  RoutingOptions routing = BuildRoutingOptions(context);
  routing.forces_passages = options.forces_passages;
  routing.allows_digests = std::ranges::any_of(steps, &SelectionStep::is_digest);
  routing.limits = options.limits;
  const PromptAnalysis analysis = (*selector)->AnalyzePrompt(
      services.tokenizer, prompt, options.messages, context.principal.GetEmbeddingScope(), routing);
  services.settings.selection->NoteScopeUse(context.principal.GetRecordOwner(),
                                            context.principal.GetEmbeddingScope(),
                                            context.last_byte_time);
  if (analysis.GetSelectability() == Selectability::kInterrupted) return {.is_interrupted = true};
  if (options.repeats_passages) {
    list.variants.front() = {analysis.RepeatBestPassages(), analysis.GetGapTokens()};
  }
  list.selects_digest = analysis.IsDigestSelected();
  const double selection_floor = settings->selection_floor.value_or(1);
  // The note would make the model write its phrase into a field, instead of null.
  const TokenInsertion excerpt_note =
      options.has_schema ? TokenInsertion() : analysis.GetExcerptNote();
  std::vector<std::string> obstacles;
  const auto is_suitable = [&](const SelectionStep& step) {
    return step.is_digest == list.selects_digest;
  };
  const bool has_suitable_step = std::ranges::any_of(steps, is_suitable);
  for (const SelectionStep& step : steps) {
    if (has_suitable_step && !is_suitable(step)) continue;
    const Result<double> max_score =
        analysis.CheckStepScore(step, selection_floor, options.has_schema);
    if (!max_score) {
      if (std::ranges::count(obstacles, max_score.error().message) == 0)
        obstacles.push_back(max_score.error().message);
      continue;
    }
    list.selection_obstacle = "no permitted selection step fits this request";
    const int token_budget = analysis.ComputeTokenBudget(step);
    for (int first_turn = 0; first_turn < analysis.CountTurns(); ++first_turn) {
      if (first_turn > 0 && first_turn < analysis.CountTurns() - kRestartTurnCount) continue;
      std::vector<TokenRange> ranges = analysis.SelectRanges(token_budget, first_turn);
      if (ranges.empty()) continue;
      list.variants.push_back(
          {std::move(ranges), analysis.GetGapTokens(), step.name, excerpt_note, *max_score});
    }
  }
  if (list.selection_obstacle.empty())
    list.selection_obstacle = fmt::to_string(fmt::join(obstacles, "; "));
  if (list.variants.size() > 1) list.selection_obstacle.clear();
  return list;
}

bool MustReadWhole(const GenerateCall& call) {
  return std::ranges::all_of(call.prompt_variants, [](const PromptVariant& variant) {
    return variant.selection_step.empty();
  });
}

void ApplyKeyDeadline(const RequestContext& context, GenerateCall& call) {
  const std::chrono::milliseconds deadline(context.principal.whole_document_deadline_ms);
  call.has_key_deadline =
      MustReadWhole(call) && !call.deadline && !call.is_flex &&
      std::cmp_greater_equal(call.header.prompt_tokens_size(), kMinDocumentTokenCount) &&
      deadline > context.services.cluster.GetSettings()->deadline;
  if (call.has_key_deadline) call.deadline = deadline;
}

void EmbedDocuments(const RequestContext& context, std::span<const TokenId> prompt_prefix,
                    std::span<const PromptMessage> messages) {
  if (prompt_prefix.size() < kMinDocumentTokenCount) return;
  if (const auto selector = context.services.settings.selection->GetLoadedSelector()) {
    selector->EmbedDocuments(context.services.tokenizer, prompt_prefix, messages,
                             context.principal.GetEmbeddingScope());
    context.services.settings.selection->NoteScopeUse(context.principal.GetRecordOwner(),
                                                      context.principal.GetEmbeddingScope(),
                                                      context.last_byte_time);
  }
}

size_t CountVariantTokens(const PromptVariant& variant, std::span<const TokenId> prompt) {
  if (variant.kept_ranges.empty()) return prompt.size();
  return CountRangeTokens(variant.kept_ranges, std::ssize(variant.gap_tokens)) +
         variant.excerpt_note.tokens.size();
}

}  // namespace seqsplit
