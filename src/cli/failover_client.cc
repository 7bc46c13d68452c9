#include "cli/failover_client.h"

#include <algorithm>
#include <nlohmann/json.hpp>
#include <optional>
#include <random>
#include <set>
#include <sstream>
#include <thread>

#include "api/http/api_error.h"
#include "base/bytes.h"
#include "base/crypto.h"
#include "cli/node_probes.h"
#include "http_client/http_client.h"

namespace seqsplit {
namespace {

using nlohmann::json;
using std::chrono::milliseconds;
using Clock = std::chrono::steady_clock;

// Follows each failure but the first since the last token.
constexpr milliseconds kRetryDelay{250};
// A delay is extended by up to this share, so that clients do not return together.
constexpr double kDelayJitterShare = 0.2;
// See FailoverOptions::retry_timeout.
constexpr int kRebuildTimeoutFactor = 10;
constexpr milliseconds kMinPauseTimeout{1000};

struct AttemptFailure {
  std::string message;
  bool is_retryable = true;
  milliseconds retry_after{0};  // Not 0 if the cluster is busy and the node has not failed.
  ErrorCode permanent_code = ErrorCode::kInvalidArgument;  // Applies unless `is_retryable`.
  milliseconds suggested_deadline{0};
};

ErrorCode ParseErrorCode(const std::string& code) {
  if (code == "deadline_unreachable") return ErrorCode::kDeadlineUnreachable;
  if (code == "not_found") return ErrorCode::kNotFound;
  const bool is_too_long =
      code == "context_length_exceeded" || code == "limit_exceeded" || code == "body_too_large";
  return is_too_long ? ErrorCode::kLimitExceeded : ErrorCode::kInvalidArgument;
}

// `error` is the value of "error" in a reply or an event.
AttemptFailure ParseFailure(const json& error, milliseconds retry_after) {
  const std::string code = error.value("code", "");
  const std::string message = error.value("message", code);
  const bool must_wait = code == "busy" || error.value("type", "") == "rate_limit_error";
  return {.message = message,
          .is_retryable = must_wait || code == "unavailable" || code == "too_many_connections",
          .retry_after = must_wait ? std::max(retry_after, kRetryDelay) : milliseconds(0),
          .permanent_code = ParseErrorCode(code),
          .suggested_deadline = milliseconds(error.value("suggested_deadline_ms", 0))};
}

AttemptFailure ParseRefusal(const std::string& url, const HttpClientReply& reply) {
  try {
    return ParseFailure(json::parse(reply.body).at("error"), reply.retry_after);
  } catch (const json::exception&) {  // The reply is from a proxy or another server.
    const bool must_wait = reply.status == 429;
    return {.message = fmt::format("{}: HTTP status {}", url, reply.status),
            .is_retryable = must_wait || reply.status >= 500,
            .retry_after = must_wait ? std::max<milliseconds>(reply.retry_after, kRetryDelay)
                                     : milliseconds(0)};
  }
}

class FailoverStream {
 public:
  FailoverStream(const FailoverOptions& options, nlohmann::ordered_json body,
                 const StreamObserver& observer)
      : options_(options), body_(std::move(body)), observer_(observer) {
    for (std::string& url : urls_) {
      if (url.ends_with('/')) url.pop_back();
      if (url.ends_with("/v1")) url.resize(url.size() - 3);
    }
    // The clients of one node fail over to different nodes.
    std::shuffle(urls_.begin() + 1, urls_.end(), random_);
  }

  Result<std::string> Run() {
    while (true) {
      const AttemptFailure failure = RunAttempt(urls_.front());
      if (is_done_) return urls_.front();
      if (Clock::now() >= options_.end_time) {
        return MakeError(ErrorCode::kDeadlineUnreachable,
                         "The answer did not start before its deadline. Allow more time");
      }
      if (failure.suggested_deadline.count() > 0 && observer_.on_longer_deadline &&
          !body_.contains("deadline_ms")) {
        body_["deadline_ms"] = failure.suggested_deadline.count();
        observer_.on_longer_deadline(failure.suggested_deadline);
        continue;
      }
      if (handover_index_) {
        SwitchNode(*std::exchange(handover_index_, std::nullopt));
        continue;
      }
      const bool is_busy = failure.retry_after.count() > 0;
      const bool is_repeated = std::exchange(has_failed_since_progress_, true);
      const auto delay =
          std::max(failure.retry_after, is_repeated ? kRetryDelay : milliseconds(0)) *
          std::uniform_real_distribution(1.0, 1 + kDelayJitterShare)(random_);
      if (!failure.is_retryable || Clock::now() + delay > progress_time_ + options_.retry_timeout) {
        return MakeError(failure.is_retryable ? ErrorCode::kUnavailable : failure.permanent_code,
                         "{}", failure.message);
      }
      observer_.on_retry(failure.message);
      std::this_thread::sleep_for(delay);
      if (is_busy) continue;
      const NodeSelection selection = SelectOtherNode();
      if (selection.health != NodeHealth::kSilent) SwitchNode(selection.index);
    }
  }

 private:
  NodeSelection SelectOtherNode() const {
    return SelectNode(std::span(urls_).subspan(1), options_.ca_file);
  }

  // `other_index` is from SelectOtherNode.
  void SwitchNode(size_t other_index) {
    std::ranges::rotate(urls_, urls_.begin() + 1 + other_index);
  }

  // The result is meaningless once `is_done_` or `handover_index_` is set.
  AttemptFailure RunAttempt(const std::string& node_url) {
    HttpClientRequest request{.api_key = options_.api_key, .ca_file = options_.ca_file};
    if (response_id_.empty()) {
      request.method = "POST";
      request.url = node_url + options_.path;
      request.headers = {"Idempotency-Key: " + idempotency_key_};
      request.body = body_.dump(-1, ' ', false, json::error_handler_t::replace);
    } else {
      request.url = fmt::format("{}/v1/streams/{}?starting_after={}", node_url, response_id_,
                                next_token_index_ - 1);
    }
    bool has_stream_started = false;
    std::string partial_line;
    stream_failure_.reset();
    is_node_draining_ = false;
    request.on_body = [&](int /*status*/, std::string_view bytes) {
      has_stream_started = true;
      partial_line += bytes;
      for (size_t end; (end = partial_line.find('\n')) != std::string::npos;) {
        HandleLine(std::string_view(partial_line).substr(0, end));
        partial_line.erase(0, end + 1);
      }
      return Status();
    };
    // A node sends nothing before the first token, so a second connection tests that it is alive.
    NodeMonitor monitor(node_url, options_.ca_file);
    request.should_continue = [&](milliseconds silence) {
      if (is_done_ || handover_index_ || stream_failure_ || Clock::now() >= options_.end_time)
        return false;
      return has_stream_started ? silence < kClientSilenceTimeout : monitor.PollNode();
    };

    const Result<HttpClientReply> reply = SendHttpRequest(request);
    if (stream_failure_) return *stream_failure_;
    // The node had kept the request waiting within its deadline, as in the flex tier's queue.
    if (has_stream_started && response_id_.empty()) progress_time_ = Clock::now();
    if (!reply) return {reply.error().message, reply.error().code == ErrorCode::kUnavailable};
    if (reply->status != 200) return ParseRefusal(request.url, *reply);
    return {fmt::format("{}: the stream ended early", request.url)};
  }

  // The server puts each event's data on one line.
  void HandleLine(std::string_view line) try {
    constexpr std::string_view kDataPrefix = "data: ";
    constexpr std::string_view kProgressPrefix = ": progress ";
    if (line == ": keep-alive") CheckPause();
    if (line == ": draining") {
      is_node_draining_ = true;
      const NodeSelection selection = SelectOtherNode();
      if (selection.health == NodeHealth::kReady) handover_index_ = selection.index;
    }
    if (line.starts_with(kProgressPrefix)) HandleProgress(line.substr(kProgressPrefix.size()));
    if (stream_failure_ || !line.starts_with(kDataPrefix)) return;
    line.remove_prefix(kDataPrefix.size());
    if (line == "[DONE]") {
      is_done_ = true;
      return;
    }
    const json chunk = json::parse(line);
    if (chunk.contains("error")) {
      stream_failure_ = ParseFailure(chunk["error"], milliseconds(0));
    } else if (chunk.contains("seqsplit")) {
      HandleTokenChunk(chunk);
    } else if (end_chunks_.insert(chunk).second) {
      observer_.on_chunk(chunk);
      progress_time_ = Clock::now();
    }
  } catch (const json::exception&) {
    stream_failure_ = {"a node sent a malformed event"};
  }

  void CheckPause() {
    const milliseconds timeout = std::max(options_.retry_timeout, kMinPauseTimeout) *
                                 (is_node_draining_ ? 1 : kRebuildTimeoutFactor);
    if (response_id_.empty() || Clock::now() < progress_time_ + timeout) return;
    stream_failure_ = {fmt::format("the answer {} has made no progress for {} s", response_id_,
                                   timeout / std::chrono::seconds(1))};
  }

  void HandleProgress(std::string_view fields) {
    std::istringstream stream{std::string(fields)};
    double completed_share = 0;
    int64_t predicted_ms = 0;
    if (!(stream >> completed_share >> predicted_ms)) return;
    progress_time_ = Clock::now();
    if (observer_.on_progress) observer_.on_progress(completed_share, milliseconds(predicted_ms));
  }

  void HandleTokenChunk(const json& chunk) {
    if (chunk["seqsplit"].at("index") != next_token_index_ ||
        (!response_id_.empty() && chunk.at("id") != response_id_)) {
      stream_failure_ = {fmt::format("a node did not send token {} next", next_token_index_)};
      return;
    }
    response_id_ = chunk.at("id");
    ++next_token_index_;
    has_failed_since_progress_ = false;
    observer_.on_chunk(chunk);
    progress_time_ = Clock::now();
  }

  const FailoverOptions& options_;
  nlohmann::ordered_json body_;
  const StreamObserver& observer_;
  const std::string idempotency_key_ = EncodeHex(GenerateRandomBytes(16));
  std::minstd_rand random_{std::random_device()()};
  std::vector<std::string> urls_ = options_.node_urls;  // The current node is the first.
  std::optional<size_t> handover_index_;                // The successor of a draining node.
  std::string response_id_;
  int next_token_index_ = 0;
  std::set<json> end_chunks_;  // The chunks after the last token, which a resume repeats.
  bool is_done_ = false;
  bool is_node_draining_ = false;
  std::optional<AttemptFailure> stream_failure_;
  Clock::time_point progress_time_ = Clock::now();
  bool has_failed_since_progress_ = false;
};

}  // namespace

Result<std::string> StreamChatCompletion(const FailoverOptions& options,
                                         nlohmann::ordered_json request_body,
                                         const StreamObserver& observer) {
  request_body["stream"] = true;
  return FailoverStream(options, std::move(request_body), observer).Run();
}

}  // namespace seqsplit
