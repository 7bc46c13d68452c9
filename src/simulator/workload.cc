#include "simulator/workload.h"

#include <algorithm>

#include "simulator/fake_model.h"

namespace seqsplit::simulator {
namespace {

using namespace std::chrono_literals;

constexpr int kMaxRefusalCount = 3;
constexpr int kMaxFollowUpTokenCount = 4000;
constexpr Duration kWatchInterval = 500ms;
constexpr Duration kRecordPollInterval = 150ms;
constexpr Duration kSilenceTimeout = 3s;

}  // namespace

Workload::Workload(Environment& environment, SimulatedCluster& cluster, HistoryChecker& checker)
    : environment_(environment),
      cluster_(cluster),
      checker_(checker),
      mean_interval_(environment.DrawDuration(150ms, 600ms)) {
  cluster_.SetActivationHandler([this](int node) { ProbeDeletions(node); });
  // A read also restores missing copies, which would hide bugs in repair if every run had many.
  if (environment.DrawPercent(50)) ScheduleRecordPoll();
}

void Workload::Run(Duration end_time) {
  end_time_ = end_time;
  environment_.Schedule(environment_.DrawDuration(0us, 2 * mean_interval_), [this] {
    if (environment_.GetTime() >= end_time_) return;
    StartRandomOperation();
    Run(end_time_);
  });
}

CallId Workload::StartCall(int node, ClientCall call, EventHandler handler) {
  CallHistory history = checker_.BeginCall(node, call);
  environment_.Log("call of type {} at n{} for '{}'", call.index(), node, history.response_id);
  return cluster_.StartCall(
      node, std::move(call),
      [this, history = std::move(history),
       handler = std::move(handler)](const std::optional<ClientEvent>& event) mutable {
        if (event) {
          checker_.CheckEvent(history, *event);
          if (std::holds_alternative<ChangeApplied>(*event))
            environment_.Schedule(1us, [this] { ProbeAllNodes(); });
          const auto* failure = std::get_if<CallFailed>(&*event);
          environment_.Log("event of type {} at n{} for '{}' after {} tokens {}", event->index(),
                           history.node, history.response_id, history.received_count,
                           failure != nullptr ? failure->error.message : "");
        }
        if (handler) handler(history, event);
      });
}

void Workload::StartRandomOperation() {
  const std::vector<int> nodes = cluster_.ListRunningNodes();
  if (nodes.empty()) return;
  const int node = environment_.DrawElement(nodes);
  const int draw = environment_.DrawInteger(0, 99);
  if (draw < 35) {
    const int burst_count = environment_.DrawPercent(6) ? 6 : 1;
    for (int index = 0; index < burst_count; ++index) {
      StartAttempt(requests_.emplace_back(Request{.call = DrawGenerateCall()}));
    }
  } else if (draw < 39) {
    const wire::ResponseHeader header = DrawGenerateCall().header;
    StartCall(node, PrefillCall{{header.prompt_tokens().begin(), header.prompt_tokens().end()},
                                header.principal()});
  } else if (draw < 75) {
    StartRecordCall(node);
  } else if (draw < 90) {
    StartRegistryWrite(node);
    if (environment_.DrawPercent(60)) StartAdminKeyChanges();
  } else {
    ProbeDeletions(node);
  }
}

void Workload::StartRecordCall(int node) {
  if (response_ids_.empty()) return;
  // Recent responses are the ones that are still generating.
  const size_t recent_count = std::min<size_t>(response_ids_.size(), 3);
  const std::string response_id =
      environment_.DrawPercent(65)
          ? environment_.DrawElement(std::span(response_ids_).last(recent_count))
          : environment_.DrawElement(response_ids_);
  const std::string principal = environment_.DrawPercent(8)
                                    ? "non-owner"
                                    : checker_.GetResponses().at(response_id).header->principal();
  const std::array<ClientCall, 6> calls = {
      ReadRecordCall{response_id, principal}, ReadRecordCall{response_id, principal},
      ResumeCall{response_id, principal},     CancelCall{response_id, principal},
      DeleteCall{response_id, principal},     ListRecordsCall{principal}};
  StartCall(node, environment_.DrawElement(calls));
}

// A node that misses some member can reach only a lagging copy, or lack a revocation.
void Workload::ScheduleRecordPoll() {
  environment_.Schedule(environment_.DrawDuration(0us, 2 * kRecordPollInterval), [this] {
    if (end_time_ > 0us && environment_.GetTime() >= end_time_) return;
    ScheduleRecordPoll();
    if (response_ids_.empty()) return;
    for (const int node : cluster_.ListRunningNodes()) {
      const ClusterView& view = cluster_.GetNode(node).GetView();
      if (std::ranges::all_of(view.nodes,
                              [](const auto& entry) { return entry.second.is_reachable; }))
        continue;
      StartCall(node, ReadRegistryCall{"key/"});
      const std::string response_id = environment_.DrawElement(
          std::span(response_ids_).last(std::min<size_t>(response_ids_.size(), 6)));
      StartCall(node, ReadRecordCall{response_id,
                                     checker_.GetResponses().at(response_id).header->principal()});
    }
  });
}

void Workload::StartRegistryWrite(int node) {
  if (!registry_keys_.empty() && environment_.DrawPercent(55)) {
    StartCall(node, WriteRegistryCall{registry_keys_.front(), std::nullopt});
    registry_keys_.erase(registry_keys_.begin());
    return;
  }
  const std::string key = fmt::format("key/{:x}", environment_.DrawBits());
  StartCall(node, WriteRegistryCall{key, "value"},
            [this, key](const auto&, const auto&) { registry_keys_.push_back(key); });
}

// Two administrators act at once. If there are two keys, each revokes the other's.
void Workload::StartAdminKeyChanges() {
  const std::vector<std::string> keys(admin_keys_.begin(), admin_keys_.end());
  for (size_t index = 0; index < 2; ++index) {
    const WriteRegistryCall write =
        keys.size() >= 2
            ? WriteRegistryCall{keys[1 - index]}
            : WriteRegistryCall{fmt::format("{}{:x}", kAdminKeyPrefix, environment_.DrawBits()),
                                "value"};
    const ChangeRegistryCall call{keys.size() >= 2 ? keys[index] : "",
                                  [write](const RegistryReader&) {
                                    return RegistryChange{.writes = {write}, .is_ordered = true};
                                  }};
    const int node = environment_.DrawElement(cluster_.ListRunningNodes());
    environment_.Schedule(environment_.DrawDuration(0ms, 60ms), [this, node, call, write] {
      if (!cluster_.GetNode(node).process) return;
      StartCall(node, call, [this, write](const auto&, const std::optional<ClientEvent>& event) {
        admin_keys_.erase(write.key);
        if (write.value && event && std::holds_alternative<ChangeApplied>(*event))
          admin_keys_.insert(write.key);
      });
    });
  }
}

void Workload::ProbeAllNodes() {
  for (const int node : cluster_.ListRunningNodes()) StartCall(node, ReadRegistryCall{"key/"});
}

void Workload::ProbeDeletions(int node) {
  StartCall(node, ReadRegistryCall{"key/"});
  for (const auto& [response_id, response] : checker_.GetResponses()) {
    if (!response.deletion_time || environment_.DrawPercent(50)) continue;
    const std::string& principal = response.header->principal();
    StartCall(node, environment_.DrawPercent(50) ? ClientCall(ResumeCall{response_id, principal})
                                                 : ReadRecordCall{response_id, principal});
  }
}

void Workload::AppendRandomTokens(int count, wire::ResponseHeader& header) {
  for (int index = 0; index < count; ++index) {
    header.add_prompt_tokens(environment_.DrawInteger(1, 999));
  }
}

GenerateCall Workload::DrawGenerateCall() {
  GenerateCall call;
  wire::ResponseHeader& header = call.header;
  const int draw = environment_.DrawInteger(0, 99);
  const ResponseHistory* earlier =
      response_ids_.empty() ? nullptr
                            : &checker_.GetResponses().at(environment_.DrawElement(response_ids_));
  if (draw < 20 && earlier && earlier->header->prompt_tokens_size() < kMaxFollowUpTokenCount) {
    header.set_principal(earlier->header->principal());
    *header.mutable_prompt_tokens() = earlier->header->prompt_tokens();
    for (const wire::Token& token : earlier->reference_tokens) {
      header.add_prompt_tokens(token.token_id());
    }
  } else if (draw < 55 && !documents_.empty()) {
    header = environment_.DrawElement(documents_);
    // A revision shares only its start with the document.
    if (environment_.DrawPercent(30)) {
      header.set_prompt_tokens(environment_.DrawInteger(0, header.prompt_tokens_size() - 1), 0);
    }
  } else {
    header.set_principal(fmt::format("user{}", environment_.DrawInteger(0, 2)));
    AppendRandomTokens(environment_.DrawPercent(15) ? environment_.DrawInteger(1, 200)
                                                    : environment_.DrawInteger(600, 2600),
                       header);
    documents_.push_back(header);
  }
  AppendRandomTokens(environment_.DrawInteger(0, 80), header);
  header.mutable_sampling()->set_top_p(1);
  header.mutable_sampling()->set_seed(environment_.DrawInteger(0, 2));
  header.mutable_sampling()->set_max_tokens(
      environment_.DrawElement(std::array{1, 20, 70, 70, 140, 200}));
  if (environment_.DrawPercent(30)) {
    header.set_idempotency_key(fmt::format("{:x}", environment_.DrawBits()));
  }
  if (const int length = header.prompt_tokens_size();
      length > 600 && environment_.DrawPercent(20)) {
    call.prompt_variants = {
        {}, {{{0, 200}, {length - 200, length}}, {7}, std::string(kFakeSelectionStep)}};
  }
  // Calls with a common prefix disagree about its document, so their spans differ in precision.
  if (const int length = header.prompt_tokens_size(); length > 600 && length % 4 == 0)
    call.document_ranges = {{length % 150, length - length % 90}};
  call.is_background = environment_.DrawPercent(12);
  if (environment_.DrawPercent(10)) call.deadline = environment_.DrawDuration(300ms, 12s);
  call.is_flex = environment_.DrawPercent(10);
  return call;
}

void Workload::AddProbeRequest(int node) {
  Request& request = requests_.emplace_back(Request{.required_node = node});
  request.call.header.set_principal("probe");
  request.call.header.mutable_sampling()->set_top_p(1);
  request.call.header.mutable_sampling()->set_max_tokens(2);
  AppendRandomTokens(100, request.call.header);
  StartAttempt(request);
}

void Workload::StartAttempt(Request& request) {
  const std::vector<int> nodes = cluster_.ListRunningNodes();
  if (nodes.empty()) {
    ScheduleAttempt(request, 500ms);
    return;
  }
  const int node = request.required_node.value_or(environment_.DrawElement(nodes));
  request.call.header.set_nonce(fmt::format("{:x}", environment_.DrawBits()));
  request.call.header.set_created_unix_ms(cluster_.GetUnixMs(node));
  const ClientCall call = request.response_id.empty()
                              ? ClientCall(request.call)
                              : ResumeCall{request.response_id, request.call.header.principal()};
  if (!request.response_id.empty()) environment_.Count("client: resumed");
  const int attempt_number = ++request.attempt_number;
  request.last_event_time = environment_.GetTime();
  request.call_id = StartCall(
      node, call, [this, &request, attempt_number](const CallHistory& history, const auto& event) {
        if (attempt_number != request.attempt_number) return;
        HandleEvent(request, history, event);
      });
  WatchAttempt(request, attempt_number);
}

void Workload::ScheduleAttempt(Request& request, Duration delay) {
  ++request.attempt_number;
  environment_.Schedule(delay, [this, &request] { StartAttempt(request); });
}

// Clients leave and fail over only while operations still start. After that they wait, so that a
// stream that hangs is a liveness violation.
void Workload::WatchAttempt(Request& request, int attempt_number) {
  environment_.Schedule(kWatchInterval, [this, &request, attempt_number] {
    if (request.has_ended || attempt_number != request.attempt_number ||
        environment_.GetTime() >= end_time_) {
      return;
    }
    const bool is_silent = environment_.GetTime() - request.last_event_time > kSilenceTimeout;
    if (!environment_.DrawPercent(is_silent ? 40 : 4)) {
      WatchAttempt(request, attempt_number);
      return;
    }
    // A connection that is not closed leaves two gateways with one response.
    if (environment_.DrawPercent(65)) {
      cluster_.CloseCall(request.call_id);
    } else {
      environment_.Count("client: left its connection open");
    }
    ScheduleAttempt(request, environment_.DrawDuration(0ms, 800ms));
  });
}

void Workload::HandleEvent(Request& request, const CallHistory& call,
                           const std::optional<ClientEvent>& event) {
  request.last_event_time = environment_.GetTime();
  if (!event) {
    ScheduleAttempt(request, environment_.DrawDuration(0ms, 600ms));
  } else if (std::holds_alternative<StreamOpened>(*event) && request.response_id.empty()) {
    request.response_id = call.response_id;
    response_ids_.push_back(call.response_id);
  } else if (std::holds_alternative<StreamEnded>(*event)) {
    request.has_ended = true;
    environment_.Count("client: response ended");
  } else if (const auto* failure = std::get_if<CallFailed>(&*event)) {
    const bool is_deleted = !request.response_id.empty() &&
                            failure->error.code == ErrorCode::kNotFound &&
                            checker_.GetResponses().at(request.response_id).is_deletion_requested;
    const bool gives_up = request.response_id.empty() && !request.required_node &&
                          ++request.refusal_count >= kMaxRefusalCount;
    request.has_ended = is_deleted || gives_up;
    if (!request.has_ended) ScheduleAttempt(request, environment_.DrawDuration(100ms, 1s));
  }
}

std::optional<std::string> Workload::FindUnfinishedRequest() const {
  const auto request = std::ranges::find(requests_, false, &Request::has_ended);
  if (request == requests_.end()) return std::nullopt;
  return fmt::format("request {} ('{}') has not ended", request - requests_.begin(),
                     request->response_id);
}

}  // namespace seqsplit::simulator
