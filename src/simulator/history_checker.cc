#include "simulator/history_checker.h"

#include <algorithm>

#include "base/overloaded.h"
#include "simulator/fake_model.h"

namespace seqsplit::simulator {
namespace {

double LookUpPlanAccuracy(const Plan& plan, const wire::ResponseHeader& header) {
  if (IsExact(plan.compression, std::ssize(plan.slices))) return 1;
  for (const CalibratedSettings& step :
       GetFakeModel(plan.model_hash).calibration.compression_steps) {
    if (step.compression != plan.compression) continue;
    return LookUpAccuracy(step, static_cast<int>(plan.slices.size()), header.prompt_tokens_size())
        .value_or(0);
  }
  return 0;
}

}  // namespace

CallHistory HistoryChecker::BeginCall(int node, ClientCall call) {
  CallHistory history{.node = node, .call = std::move(call), .start_time = environment_.GetTime()};
  std::visit(
      [&](const auto& typed) {
        if constexpr (requires { typed.response_id; }) history.response_id = typed.response_id;
        if constexpr (requires { typed.principal; }) history.principal = typed.principal;
        if constexpr (requires { typed.header.principal(); })
          history.principal = typed.header.principal();
      },
      history.call);
  if (history.response_id.empty()) return history;
  ResponseHistory& response = responses_.at(history.response_id);
  history.delivered_count_at_start = response.delivered_count;
  if (history.principal == response.header->principal()) {
    response.is_cancellation_requested |= std::holds_alternative<CancelCall>(history.call);
    response.is_deletion_requested |= std::holds_alternative<DeleteCall>(history.call);
  }
  return history;
}

void HistoryChecker::CheckEvent(CallHistory& call, const ClientEvent& event) {
  std::visit(Overloaded{[&](const StreamOpened& opened) { CheckOpening(call, opened.header); },
                        [&](const TokensCommitted& next) { CheckTokens(call, next.tokens); },
                        [&](const StreamEnded& ended) { CheckEnd(call, ended.state); },
                        [&](const RecordRead& read) { CheckRead(call, read); },
                        [&](const RecordsListed& listed) {
                          for (const RecordListEntry& record : listed.records) {
                            const auto known = responses_.find(record.response_id);
                            if (known == responses_.end()) continue;
                            CheckCatchUp(call, known->second.deletion_time, record.response_id);
                            if (known->second.header->principal() == call.principal) continue;
                            environment_.ReportViolation("privacy", "{} was listed for {}",
                                                         record.response_id, call.principal);
                          }
                        },
                        [&](const RegistryRead& read) { CheckRegistry(call, read); },
                        [&](const ChangeApplied& applied) { RecordChange(call, applied); },
                        [&](const CallFailed& failure) { CheckFailure(call, failure); },
                        [](const auto&) {}},
             event);
}

void HistoryChecker::CheckRead(CallHistory& call, const RecordRead& read) {
  CheckOpening(call, read.header);
  CheckTokens(call, read.tokens);
  if (read.state != RecordState::kInProgress) return CheckEnd(call, read.state);
  environment_.Count("client: read an unfinished response");
  if (call.received_count < call.delivered_count_at_start) {
    environment_.ReportViolation("read", "n{} read {} tokens of {} after {} were delivered",
                                 call.node, call.received_count, call.response_id,
                                 call.delivered_count_at_start);
  }
}

void HistoryChecker::CheckOpening(CallHistory& call, const SharedHeader& header) {
  const std::string& response_id = header->response_id();
  if (std::exchange(call.is_opened, true) || ComputeResponseId(*header) != response_id ||
      (!call.response_id.empty() && call.response_id != response_id)) {
    environment_.ReportViolation("order", "a call was opened twice or with another header than {}",
                                 response_id);
  }
  if (header->principal() != call.principal) {
    environment_.ReportViolation("privacy", "{} was opened for {}", response_id, call.principal);
  }
  call.response_id = response_id;
  const auto [entry, is_new] = responses_.try_emplace(response_id);
  if (is_new) entry->second = {.header = header, .reference_tokens = GenerateReference(*header)};
  CheckCatchUp(call, entry->second.deletion_time, response_id);
  if (const auto* generate = std::get_if<GenerateCall>(&call.call)) {
    CheckNewHeader(generate->header, *header);
    CheckDurability(call, entry->second);
    if (const std::string& key = header->idempotency_key(); !key.empty()) {
      const std::string earlier_id =
          std::exchange(response_ids_by_key_[{call.principal, key}], response_id);
      if (!earlier_id.empty() && earlier_id != response_id &&
          !entry->second.is_deletion_requested &&
          !responses_.at(earlier_id).is_deletion_requested) {
        environment_.ReportViolation("idempotency", "one key opened {} and {}", earlier_id,
                                     response_id);
      }
    }
  }
}

void HistoryChecker::CheckNewHeader(const wire::ResponseHeader& request,
                                    const wire::ResponseHeader& header) {
  if (!std::ranges::equal(request.prompt_tokens(), GetWholePromptTokens(header)) ||
      request.sampling().SerializeAsString() != header.sampling().SerializeAsString()) {
    environment_.ReportViolation("reference", "{} is not for the request", header.response_id());
  }
  const Plan plan = DecodePlan(header.plan());
  const double accuracy = LookUpPlanAccuracy(plan, header);
  if (accuracy < GetFakeModel(plan.model_hash).accuracy_floor ||
      accuracy != header.calibrated_accuracy()) {
    environment_.ReportViolation("admission", "{} has accuracy {} and states {}",
                                 header.response_id(), accuracy, header.calibrated_accuracy());
  }
  if (request.nonce() != header.nonce()) environment_.Count("client: idempotency key matched");
  if (header.cached_token_count() > 0) environment_.Count("plan: reuses cached context");
  if (!plan.seven_bit_ranges.empty()) environment_.Count("plan: has 7-bit rows");
  if (!plan.kept_ranges.empty()) environment_.Count("plan: reads passages");
  if (accuracy < 1) environment_.Count("plan: has compressed summaries");
}

void HistoryChecker::CheckTokens(CallHistory& call, const std::vector<wire::Token>& tokens) {
  if (!call.is_opened) {
    environment_.ReportViolation("order", "tokens arrived before StreamOpened");
    return;
  }
  ResponseHistory& response = responses_.at(call.response_id);
  for (const wire::Token& token : tokens) {
    const int index = call.received_count++;
    if (token.index() != index) {
      environment_.ReportViolation("order", "{}: token {} arrived instead of token {}",
                                   call.response_id, token.index(), index);
    } else if (index >= std::ssize(response.reference_tokens) ||
               token.SerializeAsString() != response.reference_tokens[index].SerializeAsString()) {
      environment_.ReportViolation("reference", "{}: token {} differs from the reference",
                                   call.response_id, index);
    }
  }
  CheckDurability(call, response);
  response.delivered_count = std::max(response.delivered_count, call.received_count);
}

// A lost disk counts while no message can have told the gateway of its loss. It also counts when a
// client joins a stream that was already running at the gateway, whose commits may be older.
void HistoryChecker::CheckDurability(const CallHistory& call, const ResponseHistory& response) {
  const bool may_join_stream =
      !std::holds_alternative<ReadRecordCall>(call.call) &&
      !std::holds_alternative<CancelCall>(call.call) &&
      (response.header->is_background() || call.received_count <= response.delivered_count);
  const ClusterView& view = cluster_.GetNode(call.node).GetView();
  std::set<std::string> machines;
  for (int index = 0; index < cluster_.CountNodes(); ++index) {
    const SimulatedNode& node = cluster_.GetNode(index);
    bool has_copy = HasTokens(node.disk->GetWrittenCounts(), call.response_id, call.received_count);
    for (const LostDisk& disk : node.lost_disks) {
      // Only the tokens that the process in the gateway's view had synced are excused.
      const auto process =
          view.IsReachable(GetNodeId(index))
              ? disk.process_counts.find(view.nodes.at(GetNodeId(index)).incarnation)
              : disk.process_counts.end();
      const bool is_loss_unknown =
          process != disk.process_counts.end() &&
          HasTokens(process->second, call.response_id, call.received_count);
      has_copy |= (is_loss_unknown || may_join_stream) &&
                  HasTokens(disk.written_counts, call.response_id, call.received_count);
    }
    if (has_copy) machines.insert(node.hardware.machine_id);
  }
  if (machines.size() < 2) {
    environment_.ReportViolation("durability", "n{} delivered {} tokens of {}, held by {} machines",
                                 call.node, call.received_count, call.response_id, machines.size());
  }
}

void HistoryChecker::CheckEnd(const CallHistory& call, RecordState state) {
  if (!call.is_opened) {
    environment_.ReportViolation("order", "StreamEnded arrived before StreamOpened");
    return;
  }
  const ResponseHistory& response = responses_.at(call.response_id);
  const bool is_cancelled = state == RecordState::kCancelled;
  if (is_cancelled) environment_.Count("client: saw a cancelled response");
  const bool is_valid = is_cancelled ? response.is_cancellation_requested &&
                                           call.received_count >= call.delivered_count_at_start
                                     : call.received_count == std::ssize(response.reference_tokens);
  if (!is_valid) {
    environment_.ReportViolation("order", "{} ended as {} with {} tokens after {} were delivered",
                                 call.response_id, is_cancelled ? "cancelled" : "completed",
                                 call.received_count, response.delivered_count);
  }
}

void HistoryChecker::CheckFailure(const CallHistory& call, const CallFailed& failure) {
  const auto response = responses_.find(call.response_id);
  const bool is_known = response != responses_.end();
  const bool is_new_request = !call.is_opened && (std::holds_alternative<GenerateCall>(call.call) ||
                                                  std::holds_alternative<PrefillCall>(call.call));
  bool is_valid = false;
  switch (failure.error.code) {
    case ErrorCode::kNotFound:
      // A GenerateCall can find a record by its idempotency key just before that is deleted.
      is_valid = !is_known || response->second.is_deletion_requested ||
                 response->second.header->principal() != call.principal;
      environment_.Count("client: not found");
      // A client that repeats a deletion takes this for its confirmation.
      if (std::holds_alternative<DeleteCall>(call.call) &&
          response->second.header->principal() == call.principal) {
        RecordConfirmation(response->second.deletion_time);
      }
      break;
    case ErrorCode::kUnauthenticated:
      is_valid = std::holds_alternative<ChangeRegistryCall>(call.call);
      environment_.Count("client: key revoked before its change");
      break;
    case ErrorCode::kUnavailable:
      is_valid = true;
      environment_.Count("client: unavailable");
      break;
    case ErrorCode::kBusy:
      // A missing input says nothing about the load.
      is_valid = is_new_request && failure.retry_after > Duration(0) &&
                 !failure.error.message.contains("is no longer cached");
      environment_.Count("client: busy");
      break;
    case ErrorCode::kDeadlineUnreachable:
    case ErrorCode::kLimitExceeded:
      is_valid = is_new_request;
      break;
    case ErrorCode::kDataCorrupt:
      is_valid = failure.error.message.contains("injected");
      break;
    default:
      break;
  }
  if (is_valid) return;
  environment_.ReportViolation(is_new_request ? "admission" : "order", "n{} answered for {}: {}",
                               call.node, call.response_id, failure.error.message);
}

void HistoryChecker::CheckCatchUp(const CallHistory& call,
                                  std::optional<Duration> confirmation_time,
                                  const std::string& subject) {
  if (!confirmation_time || call.start_time <= *confirmation_time) return;
  environment_.ReportViolation("catch-up", "n{} ignored the deletion of {}, confirmed at {} ms",
                               call.node, subject,
                               *confirmation_time / std::chrono::milliseconds(1));
}

void HistoryChecker::CheckRegistry(const CallHistory& call, const RegistryRead& read) {
  bool has_admin_key = false;
  for (const auto& [key, value] : read.entries) {
    CheckCatchUp(call, revocation_times_[key], key);
    has_admin_key |= key.starts_with(kAdminKeyPrefix);
  }
  if (!has_admin_key && first_admin_key_time_ && call.start_time > *first_admin_key_time_) {
    environment_.ReportViolation("agreement", "n{} has no admin key", call.node);
  }
}

void HistoryChecker::RecordConfirmation(std::optional<Duration>& time) const {
  if (!time) time = environment_.GetTime();
}

void HistoryChecker::RecordChange(const CallHistory& call, const ChangeApplied& applied) {
  if (!applied.unreached_nodes.empty()) environment_.Count("client: change missed a node");
  if (const auto* change = std::get_if<ChangeRegistryCall>(&call.call)) {
    CheckCatchUp(call, revocation_times_[change->authorizing_key], change->authorizing_key);
    RecordConfirmation(first_admin_key_time_);
  }
  for (const auto& [key, value] : applied.writes) {
    if (!value) RecordConfirmation(revocation_times_[key]);
  }
  if (call.response_id.empty()) return;
  ResponseHistory& response = responses_.at(call.response_id);
  if (response.header->principal() != call.principal) {
    environment_.ReportViolation("privacy", "{} deleted {}", call.principal, call.response_id);
  }
  RecordConfirmation(response.deletion_time);
}

}  // namespace seqsplit::simulator
