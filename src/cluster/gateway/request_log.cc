#include "cluster/gateway/request_log.h"

#include <algorithm>
#include <nlohmann/json.hpp>
#include <ranges>

namespace seqsplit {
namespace {

using nlohmann::json;

constexpr int kMaxEndedRequestCount = 100;
constexpr size_t kMaxRetryKeyCount = 4096;

double ConvertToMilliseconds(int64_t microseconds) {
  return static_cast<double>(microseconds) / 1e3;
}

bool HasOutcome(const wire::RequestSummary& summary) {
  return summary.first_token_us() > 0 || !summary.error_message().empty();
}

json FormatRange(const wire::TokenRange& range) {
  return {{"begin", range.begin()}, {"end", range.end()}};
}

json FormatPlacedTask(const wire::PlacedTask& task) {
  json result = FormatRange(task.range());
  result["node"] = task.node();
  result["predicted_compute_ms"] = ConvertToMilliseconds(task.predicted_compute_us());
  result["predicted_finish_ms"] = ConvertToMilliseconds(task.predicted_finish_us());
  return result;
}

json FormatTask(const wire::RequestSummary::Task& task) {
  json result = FormatPlacedTask(task.placed());
  result["completed_layer_count"] = task.progress().completed_layer_count();
  result["compute_ms"] = ConvertToMilliseconds(task.progress().compute_us());
  result["wait_ms"] = ConvertToMilliseconds(task.progress().wait_us());
  result["finish_ms"] = ConvertToMilliseconds(task.progress().finish_us());
  return result;
}

json FormatMove(const wire::RequestSummary::Move& move) {
  return {{"source", move.source()},
          {"target", move.target()},
          {"reason", move.reason()},
          {"token_index", move.token_index()}};
}

json FormatList(const auto& items, auto format_item) {
  json list = json::array();
  for (const auto& item : items) list.push_back(format_item(item));
  return list;
}

json FormatRequest(const NodeId& gateway, const wire::RequestSummary& summary) {
  constexpr std::array kKindNames = {"new", "resume", "prefill"};
  const auto format_head_move = [&](const wire::HeadMove& move) {
    return json{{"source", move.source()},
                {"target", move.target()},
                {"head_count", move.head_count()},
                {"phase", move.is_decode() ? "decode" : "prefill"},
                {"is_active", move.is_active() && summary.is_active()},
                {"end_reason", move.end_reason()}};
  };
  return {{"kind", kKindNames[std::clamp<int>(summary.kind(), 0, 2)]},
          {"response_id", summary.response_id()},
          {"plan_id", summary.plan_id()},
          {"gateway", gateway},
          {"owner", summary.owner()},
          {"standby", summary.standby()},
          {"is_standby_ready", summary.is_standby_ready()},
          {"other_ready_standbys", summary.other_ready_standbys()},
          {"is_active", summary.is_active()},
          {"created_unix_ms", summary.created_unix_ms()},
          {"prompt_token_count", summary.prompt_token_count()},
          {"cached_token_count", summary.cached_token_count()},
          {"calibrated_accuracy", summary.calibrated_accuracy()},
          {"deadline_ms", ConvertToMilliseconds(summary.deadline_us())},
          {"assignment_ms", ConvertToMilliseconds(summary.assignment_us())},
          {"predicted_first_token_ms", ConvertToMilliseconds(summary.predicted_first_token_us())},
          {"first_token_ms", ConvertToMilliseconds(summary.first_token_us())},
          {"error", summary.error_message()},
          {"resplit_count", summary.resplit_count()},
          {"slices", FormatList(summary.slices(), FormatRange)},
          {"tasks", FormatList(summary.tasks(), FormatTask)},
          {"moves", FormatList(summary.moves(), FormatMove)},
          {"head_moves", FormatList(summary.head_moves(), format_head_move)},
          {"rebuilt_tasks", FormatList(summary.rebuilt_tasks(), FormatPlacedTask)}};
}

}  // namespace

UsageCounts RequestLog::AddSummary(const NodeId& gateway, const wire::RequestSummary& summary,
                                   Instant now) {
  auto found = std::ranges::find_if(requests_, [&](const Request& request) {
    return request.gateway == gateway &&
           request.summary.request_number() == summary.request_number();
  });
  if (found == requests_.end()) {
    const Instant start_time = now - Duration(summary.age_us());
    const std::shared_ptr<Question> question = FindOrAddQuestion(summary, start_time);
    found = requests_.insert(
        found, {.gateway = gateway,
                .question = question,
                .attempt_index = question->attempt_count++,
                .retry_delay = std::max<Duration>(start_time - question->start_time, Duration(0))});
  }
  found->summary = summary;
  UsageCounts counts;
  if (summary.kind() == wire::RequestSummary::KIND_NEW && HasOutcome(summary))
    counts = CountOutcome(*found);
  const auto has_ended = [](const Request& request) { return !request.summary.is_active(); };
  while (std::ranges::count_if(requests_, has_ended) > kMaxEndedRequestCount) {
    requests_.erase(std::ranges::find_if(requests_, has_ended));
  }
  return counts;
}

std::shared_ptr<RequestLog::Question> RequestLog::FindOrAddQuestion(
    const wire::RequestSummary& summary, Instant start_time) {
  auto question = std::make_shared<Question>(Question{start_time, Duration(summary.deadline_us())});
  if (summary.retry_key().empty()) return question;
  const auto [entry, is_new] = questions_by_retry_key_.try_emplace(summary.retry_key(), question);
  if (is_new) retry_keys_.push_back(summary.retry_key());
  if (retry_keys_.size() > kMaxRetryKeyCount) {
    questions_by_retry_key_.erase(retry_keys_.front());
    retry_keys_.pop_front();
  }
  return entry->second;
}

UsageCounts RequestLog::CountOutcome(const Request& request) {
  Question& question = *request.question;
  if (question.outcome == Outcome::kOnTime || question.outcome == Outcome::kLate) return {};
  const wire::RequestSummary& summary = request.summary;
  const bool is_late = request.retry_delay + Duration(summary.first_token_us()) > question.deadline;
  const Outcome outcome = summary.first_token_us() == 0 ? Outcome::kRefused
                          : is_late                     ? Outcome::kLate
                                                        : Outcome::kOnTime;
  UsageCounts counts;
  const Outcome previous_outcome = std::exchange(question.outcome, outcome);
  if (outcome != Outcome::kRefused) counts.prompt_token_count = summary.prompt_token_count();
  // A flex request or a review's step is no question with a deadline.
  if (question.deadline == Duration()) return counts;
  if (previous_outcome == Outcome::kRefused) --counts.refused_count;
  if (outcome == Outcome::kRefused) {
    ++counts.refused_count;
  } else {
    ++(outcome == Outcome::kOnTime ? counts.on_time_count : counts.late_count);
  }
  return counts;
}

void RequestLog::EndOrphanedRequests(const ClusterView& view) {
  for (Request& request : requests_) {
    if (request.summary.is_active() && !view.IsReachable(request.gateway))
      request.summary.set_is_active(false);
  }
}

bool RequestLog::IsActive(const std::string& response_id) const {
  return std::ranges::any_of(requests_, [&](const Request& request) {
    return request.summary.is_active() && request.summary.response_id() == response_id;
  });
}

json RequestLog::FormatRequests() const {
  json list = json::array();
  for (const Request& request : requests_ | std::views::reverse) {
    json& item = list.emplace_back(FormatRequest(request.gateway, request.summary));
    item["retry_delay_ms"] = ConvertToMilliseconds(request.retry_delay.count());
    item["first_deadline_ms"] = ConvertToMilliseconds(request.question->deadline.count());
    item["is_retried"] = request.attempt_index + 1 < request.question->attempt_count;
  }
  return list;
}

}  // namespace seqsplit
