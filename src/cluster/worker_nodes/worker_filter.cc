#include "cluster/worker_nodes/worker_filter.h"

#include <algorithm>

#include "cluster/spans/document_keys.h"
#include "cluster/spans/erasure_index.h"
#include "cluster/spans/span_cache.h"
#include "cluster/spans/span_identity.h"

namespace seqsplit {
namespace {

using Message = wire::SessionMessage;

// Beyond this count, the oldest response without a job is erased from the worker.
constexpr size_t kMaxResponseCount = 256;

// See TokenPenalties and GrammarMatcher::EndsNumber.
bool DoesSamplingReadPrompt(const wire::SamplingSettings& sampling) {
  return sampling.has_grammar() ||
         (sampling.repetition_penalty() != 0 && sampling.repetition_penalty() != 1);
}

// Both types have the fields of wire::SpanOwner.
void CopyOwner(const auto& source, auto& destination) {
  destination.set_response_id(source.response_id());
  destination.set_principal(source.principal());
  destination.set_document_key(source.document_key());
  *destination.mutable_prefix_keys() = source.prefix_keys();
  destination.set_is_unstored(source.is_unstored());
}

}  // namespace

wire::JobAssignment RedactAssignment(const wire::JobAssignment& assignment) {
  const wire::ResponseHeader& header = assignment.header();
  const int token_count = header.prompt_tokens_size();
  wire::ResponseHeader redacted_header;
  redacted_header.set_response_id(header.response_id());
  *redacted_header.mutable_plan() = header.plan();
  redacted_header.set_is_temporary(header.is_temporary());
  redacted_header.mutable_prompt_tokens()->Resize(token_count, 0);
  const auto copy_tokens = [&](int begin, int range_end) {
    for (int position = begin; position < std::min(range_end, token_count); ++position)
      redacted_header.set_prompt_tokens(position, header.prompt_tokens(position));
  };
  bool needs_answer = false;
  int end = 0;
  for (const wire::PlacedTask& task : assignment.tasks()) {
    copy_tokens(task.range().begin(), task.range().end());
    end = std::max(end, task.range().end());
    needs_answer |= task.generates() || task.range().end() > GetBlockBegin(token_count);
    if (task.generates()) *redacted_header.mutable_sampling() = header.sampling();
  }
  // The key of the answer's first block covers the end of the prompt.
  if (needs_answer) copy_tokens(GetBlockBegin(token_count), token_count);
  if (DoesSamplingReadPrompt(redacted_header.sampling())) copy_tokens(0, token_count);

  wire::JobAssignment redacted = assignment;
  *redacted.mutable_header() = std::move(redacted_header);
  if (!needs_answer) redacted.clear_known_tokens();
  // With the keys of later blocks, the worker could name their spans and subscribe to them.
  BlockKeyChain chain(assignment);
  chain.DropLaterKeys(end);
  chain.CopyToAssignment(redacted);
  return redacted;
}

bool WorkerFilter::FilterMessageToWorker(const NodeId& source, Message& message) {
  switch (message.body_case()) {
    case Message::kJobAssignment: {
      wire::JobAssignment& assignment = *message.mutable_job_assignment();
      if (!context_->may_use_workers(assignment.header())) return false;
      Response* response = AddResponse(BuildSpanOrigin(assignment.header(), {}).BuildOwner());
      if (response == nullptr) return false;
      response->cache_scope = assignment.header().cache_scope();
      response->jobs.insert_or_assign(
          {source, assignment.job_id()},
          Job{std::ranges::any_of(assignment.tasks(), &wire::PlacedTask::generates),
              Lease(*context_)});
      assignment = RedactAssignment(assignment);
      return true;
    }
    case Message::kJobRelease:
      for (Response& response : responses_)
        response.jobs.erase({source, message.job_release().job_id()});
      return true;
    case Message::kStandbyUpdate:
      return RedactStandbyUpdate(*message.mutable_standby_update());
    case Message::kHoldingsQuery:
      return FindResponse(message.holdings_query().response_id()) != nullptr;
    case Message::kLeaseRenewal:
      for (Response& response : responses_) {
        const auto job = response.jobs.find({source, message.lease_renewal().job_id()});
        if (job != response.jobs.end()) job->second.lease.Renew();
      }
      return true;
    case Message::kCacheUpdateAck:
    case Message::kHoldingsReply:
    case Message::kStandbyStatus:
    case Message::kMoveAdviceForOwner:
    case Message::kSpanSubscription:
    case Message::kSpanUnsubscription:
    case Message::kSpanAbsence:
    case Message::kSpanDelay:
    case Message::kSpanChunk:
      return true;
    default:
      return false;
  }
}

bool WorkerFilter::FilterMessageFromWorker(const NodeId& destination, Message& message) const {
  const auto member = context_->view.nodes.find(destination);
  const bool is_for_member = member != context_->view.nodes.end() && member->second.parent.empty();
  switch (message.body_case()) {
    case Message::kTokenDelivery:
      return IsGeneratingJob({destination, message.token_delivery().job_id()});
    case Message::kMoveAdviceForGateway:
      return IsGeneratingJob({destination, message.move_advice_for_gateway().job_id()});
    case Message::kStandbyUpdate:
      return is_for_member && RestoreStandbyUpdate(*message.mutable_standby_update());
    case Message::kHoldingsQuery:
      return is_for_member && FindResponse(message.holdings_query().response_id()) != nullptr;
    case Message::kHoldingsReply:
      message.mutable_holdings_reply()->clear_is_gateway();
      return is_for_member;
    // Their receivers apply these only to what they hold for the sender.
    case Message::kJobReport:
    case Message::kCacheUpdate:
    case Message::kStandbyStatus:
      return is_for_member;
    case Message::kSpanSubscription:
    case Message::kSpanUnsubscription:
    case Message::kSpanAbsence:
    case Message::kSpanDelay:
    case Message::kSpanChunk:
      return true;
    default:
      return false;
  }
}

bool WorkerFilter::RedactStandbyUpdate(wire::StandbyUpdate& update) {
  if (!update.has_plan()) return true;
  wire::SpanOwner owner;
  CopyOwner(update, owner);
  update.clear_principal();
  update.clear_prefix_keys();
  update.set_document_key(update.response_id());
  return AddResponse(std::move(owner)) != nullptr;
}

bool WorkerFilter::RestoreStandbyUpdate(wire::StandbyUpdate& update) const {
  if (!update.has_plan()) return true;
  const Response* response = FindResponse(update.response_id());
  if (response != nullptr) CopyOwner(response->owner, update);
  return response != nullptr;
}

WorkerFilter::Response* WorkerFilter::AddResponse(wire::SpanOwner owner) {
  if (context_->is_deleted(owner.response_id(), owner.principal())) return nullptr;
  const auto known = std::ranges::find_if(responses_, [&](const Response& response) {
    return response.owner.response_id() == owner.response_id();
  });
  if (known != responses_.end()) return &*known;
  if (responses_.size() >= kMaxResponseCount) {
    const auto oldest = std::ranges::min_element(responses_, {}, &Response::HasRunningJob);
    erased_ids_.push_back(oldest->owner.response_id());
    responses_.erase(oldest);
  }
  const bool is_erased = context_->HasDeletedBlob(owner.prefix_keys());
  has_deferred_erasure_ |= is_erased;
  Response& response = responses_.emplace_back(Response{.owner = std::move(owner)});
  response.is_erased = is_erased;
  return &response;
}

const WorkerFilter::Response* WorkerFilter::FindResponse(const std::string& response_id) const {
  const auto found = std::ranges::find_if(responses_, [&](const Response& response) {
    return response.owner.response_id() == response_id;
  });
  return found == responses_.end() ? nullptr : &*found;
}

bool WorkerFilter::IsGeneratingJob(const JobKey& key) const {
  return std::ranges::any_of(responses_, [&](const Response& response) {
    const auto job = response.jobs.find(key);
    return job != response.jobs.end() && job->second.generates;
  });
}

void WorkerFilter::ApplyErasures(std::span<const wire::ContextErasure> erasures) {
  const ErasureIndex index(erasures);
  for (Response& response : responses_) {
    const wire::SpanOwner& owner = response.owner;
    const bool is_deleted = context_->is_deleted(owner.response_id(), owner.principal());
    if (is_deleted) response.jobs.clear();
    wire::ResponseHeader header;
    header.set_principal(owner.principal());
    header.set_cache_scope(response.cache_scope);
    response.is_erased |=
        is_deleted || !context_->may_use_workers(header) || index.FindLatestTime(owner).has_value();
    has_deferred_erasure_ |= response.is_erased;
  }
}

std::vector<std::string> WorkerFilter::TakeErasedResponseIds() {
  if (has_deferred_erasure_) {
    std::erase_if(responses_, [&](const Response& response) {
      const bool is_due = response.is_erased && !response.HasRunningJob();
      if (is_due) erased_ids_.push_back(response.owner.response_id());
      return is_due;
    });
    has_deferred_erasure_ = std::ranges::any_of(responses_, &Response::is_erased);
  }
  return std::exchange(erased_ids_, {});
}

bool WorkerFilter::Response::HasRunningJob() const {
  return std::ranges::any_of(jobs,
                             [](const auto& entry) { return !entry.second.lease.HasExpired(); });
}

std::vector<wire::ContextErasure> WorkerFilter::ListContexts() const {
  std::vector<wire::ContextErasure> erasures;
  for (const Response& response : responses_) {
    wire::ContextErasure& erasure = erasures.emplace_back();
    erasure.set_response_id(response.owner.response_id());
    erasure.add_document_keys(response.owner.document_key());
  }
  return erasures;
}

}  // namespace seqsplit
