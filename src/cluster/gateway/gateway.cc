#include "cluster/gateway/gateway.h"

#include <algorithm>
#include <utility>

#include "base/overloaded.h"
#include "cluster/gateway/worker_eligibility.h"
#include "cluster/sampling_agreement.h"

namespace seqsplit {

bool Gateway::RefuseIfUnavailable(CallId call_id, bool is_later_choice) {
  const char* cause = nullptr;
  if (context_.GetSelf().is_draining && !is_later_choice) {
    cause = "this node is draining; use another node";
  } else if (context_.is_model_replaced) {
    cause = "this node has not yet changed to the cluster's model; use another node";
  } else if (AreSamplingDefaultsDisputed(context_.view)) {
    cause = kDisputedDefaultsMessage;
  } else if (!records_.CanCommit()) {
    cause =
        "this node has not caught up, or fewer than two machines that store answers are "
        "reachable from it";
  } else {
    return false;
  }
  context_.core.outbox.client_events.emplace_back(
      call_id, CallFailed{{ErrorCode::kUnavailable, cause}, kRetryAfter});
  return true;
}

void Gateway::HandleGenerateCall(CallId call_id, GenerateCall call) {
  if (RefuseIfUnavailable(call_id, call.is_later_choice)) return;
  LimitNumberRuleVersion(context_.view, *call.header.mutable_sampling());
  RemoveUnsupportedPrivateTag(context_.view, call.header);
  streams_.emplace_back(context_, records_, call_id, std::move(call), /*is_speculative=*/false);
}

void Gateway::HandlePrefillCall(CallId call_id, const PrefillCall& call) {
  if (RefuseIfUnavailable(call_id)) return;
  GenerateCall generate_call{.document_ranges = call.document_ranges,
                             .ends_with_caller = call.ends_with_caller};
  wire::ResponseHeader& header = generate_call.header;
  header.mutable_prompt_tokens()->Add(call.prompt_tokens.begin(), call.prompt_tokens.end());
  header.set_principal(call.principal);
  header.set_cache_scope(call.cache_scope);
  header.mutable_context_tags()->Assign(call.context_tags.begin(), call.context_tags.end());
  RemoveUnsupportedPrivateTag(context_.view, header);
  header.mutable_sampling()->set_top_p(1);
  header.mutable_sampling()->set_max_tokens(1);
  streams_.emplace_back(context_, records_, call_id, std::move(generate_call),
                        /*is_speculative=*/true);
}

void Gateway::HandleResumeCall(CallId call_id, const ResumeCall& call) {
  if (call.response_id.empty()) {
    context_.core.outbox.client_events.emplace_back(
        call_id, CallFailed{{ErrorCode::kNotFound, "the response ID is empty"}});
    return;
  }
  // Opening a record waits for the lease, but a stream that is already open here would not.
  if (!records_.HasLease() &&
      std::ranges::count(streams_, call.response_id, &ResponseStream::GetResponseId) > 0) {
    RefuseIfUnavailable(call_id);
    return;
  }
  OpenStream(call.response_id).AddClient(call_id, call.principal, /*knows_id=*/true);
}

ResponseStream& Gateway::OpenStream(const std::string& response_id) {
  FinishInput();
  const auto found = std::ranges::find(streams_, response_id, &ResponseStream::GetResponseId);
  return found != streams_.end() ? *found : streams_.emplace_back(context_, records_, response_id);
}

void Gateway::CloseCall(CallId call_id) {
  for (ResponseStream& stream : streams_) stream.RemoveClient(call_id);
}

void Gateway::HandleMessage(const NodeId& sender, const wire::SessionMessage& message) {
  if (const std::string& response_id = message.background_handover().response_id();
      !response_id.empty() && !context_.GetSelf().is_draining) {
    OpenStream(response_id);
  }
  if (message.has_plan_reply() || message.has_job_report() || message.has_token_delivery() ||
      message.has_holdings_reply() || message.has_move_advice_for_gateway()) {
    for (ResponseStream& stream : streams_) stream.HandleMessage(sender, message);
  }
}

void Gateway::HandleRecordEvent(RecordEvent event) {
  std::visit(Overloaded{[&](const IdempotentResponseFound& outcome) { FinishLookup(outcome); },
                        [&](const RecordSuperseded& superseded) { RedirectClients(superseded); },
                        [&](const BackgroundRecordPolled& polled) {
                          ContinueBackgroundResponse(polled.response_id);
                        },
                        [&](const auto& record_event) {
                          const auto stream = std::ranges::find(streams_, record_event.response_id,
                                                                &ResponseStream::GetResponseId);
                          if (stream != streams_.end()) stream->HandleRecordEvent(record_event);
                        }},
             event);
}

// The stream ends at once if a reachable gateway is generating the response. A draining node may
// be about to exit, so another node opens it.
void Gateway::ContinueBackgroundResponse(const std::string& response_id) {
  if (!context_.GetSelf().is_draining) {
    OpenStream(response_id);
    return;
  }
  std::vector<NodeId> nodes;
  for (const auto& [node, state] : context_.view.nodes) {
    if (state.AcceptsTasks() && state.parent.empty()) nodes.push_back(node);
  }
  if (nodes.empty()) return;
  const NodeId& node = nodes[context_.CreateId() % nodes.size()];
  context_.AddMessage(node).mutable_background_handover()->set_response_id(response_id);
}

void Gateway::FinishLookup(const IdempotentResponseFound& outcome) {
  for (ResponseStream& stream : streams_) {
    if (const std::optional<std::string> principal = stream.FinishLookup(outcome)) {
      return OpenStream(*outcome.response_id).AddClient(outcome.call_id, *principal);
    }
  }
}

void Gateway::RedirectClients(const RecordSuperseded& superseded) {
  const auto stream =
      std::ranges::find(streams_, superseded.response_id, &ResponseStream::GetResponseId);
  if (stream == streams_.end()) return;
  for (const auto& [call_id, principal] : stream->ReleaseClients())
    OpenStream(superseded.decided_response_id).AddClient(call_id, principal);
}

void Gateway::HandleTick() {
  for (ResponseStream& stream : streams_) stream.HandleTick();
}

void Gateway::FinishInput() {
  streams_.remove_if([](ResponseStream& stream) { return stream.EndIfUnused(); });
}

bool Gateway::HasJob(const std::string& response_id) const {
  return std::ranges::any_of(streams_, [&](const ResponseStream& stream) {
    return stream.GetResponseId() == response_id && stream.HasJob();
  });
}

}  // namespace seqsplit
