#include "cluster/gateway/request_log.h"

#include <algorithm>
#include <nlohmann/json.hpp>
#include <ranges>

namespace seqsplit {
namespace {

using nlohmann::json;

constexpr int kMaxEndedRequestCount = 100;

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

void RequestLog::AddSummary(const NodeId& gateway, const wire::RequestSummary& summary) {
  const auto found = std::ranges::find_if(requests_, [&](const auto& entry) {
    return entry.first == gateway && entry.second.request_number() == summary.request_number();
  });
  const bool was_counted = found != requests_.end() && HasOutcome(found->second);
  if (summary.kind() == wire::RequestSummary::KIND_NEW && HasOutcome(summary) && !was_counted) {
    totals_.AddOutcome(summary);
    totals_by_person_[summary.principal()].AddOutcome(summary);
  }
  if (found != requests_.end()) {
    found->second = summary;
  } else {
    requests_.emplace_back(gateway, summary);
  }
  const auto has_ended = [](const auto& entry) { return !entry.second.is_active(); };
  while (std::ranges::count_if(requests_, has_ended) > kMaxEndedRequestCount) {
    requests_.erase(std::ranges::find_if(requests_, has_ended));
  }
}

void RequestLog::EndOrphanedRequests(const ClusterView& view) {
  for (auto& [gateway, summary] : requests_) {
    if (summary.is_active() && !view.IsReachable(gateway)) summary.set_is_active(false);
  }
}

bool RequestLog::IsActive(const std::string& response_id) const {
  return std::ranges::any_of(requests_, [&](const auto& entry) {
    return entry.second.is_active() && entry.second.response_id() == response_id;
  });
}

json RequestLog::FormatRequests() const {
  json list = json::array();
  for (const auto& [gateway, summary] : requests_ | std::views::reverse) {
    list.push_back(FormatRequest(gateway, summary));
  }
  return list;
}

json RequestLog::FormatTotals() const { return totals_.FormatJson(); }

json RequestLog::FormatTotalsByPerson() const {
  json people = json::object();
  for (const auto& [person_id, totals] : totals_by_person_) people[person_id] = totals.FormatJson();
  return people;
}

void RequestLog::Totals::AddOutcome(const wire::RequestSummary& summary) {
  if (summary.first_token_us() == 0) {
    ++refused_count;
    return;
  }
  ++(summary.first_token_us() <= summary.deadline_us() ? on_time_count : late_count);
  prompt_token_count += summary.prompt_token_count();
}

json RequestLog::Totals::FormatJson() const {
  return {{"on_time_count", on_time_count},
          {"late_count", late_count},
          {"refused_count", refused_count},
          {"prompt_token_count", prompt_token_count}};
}

}  // namespace seqsplit
