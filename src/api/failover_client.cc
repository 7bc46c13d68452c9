#include "api/failover_client.h"

#include <nlohmann/json.hpp>
#include <optional>
#include <set>
#include <thread>

#include "api/api_error.h"
#include "base/bytes.h"
#include "base/crypto.h"
#include "http_client/http_client.h"

namespace seqsplit {
namespace {

using nlohmann::json;
using std::chrono::milliseconds;
using Clock = std::chrono::steady_clock;

// Four times the interval of a stream's comments.
constexpr milliseconds kSilenceTimeout{1000};
constexpr milliseconds kProbeInterval{250};
// Follows each round in which every node failed.
constexpr milliseconds kRoundDelay{250};

struct AttemptFailure {
  std::string message;
  bool is_retryable = true;
  milliseconds retry_after{0};
  ErrorCode permanent_code = ErrorCode::kInvalidArgument;  // Applies unless `is_retryable`.
};

// `error` is the value of "error" in a reply or an event.
AttemptFailure ParseFailure(const json& error, milliseconds retry_after) {
  const std::string code = error.value("code", "");
  const std::string message = error.value("message", code);
  const bool must_wait = code == "busy" || error.value("type", "") == "rate_limit_error";
  return {.message = message,
          .is_retryable = must_wait || code == "unavailable" || code == "too_many_connections",
          .retry_after = must_wait ? std::max(retry_after, kRoundDelay) : milliseconds(0),
          .permanent_code = code == "deadline_unreachable" ? ErrorCode::kDeadlineUnreachable
                                                           : ErrorCode::kInvalidArgument};
}

AttemptFailure ParseRefusal(const std::string& url, const HttpClientReply& reply) {
  try {
    return ParseFailure(json::parse(reply.body).at("error"), reply.retry_after);
  } catch (const json::exception&) {  // The reply is from a proxy or another server.
    return {fmt::format("{}: HTTP status {}", url, reply.status), reply.status >= 500};
  }
}

class FailoverStream {
 public:
  FailoverStream(const FailoverOptions& options, const json& body, const StreamObserver& observer)
      : options_(options), body_(SerializeJson(body)), observer_(observer) {}

  Status Run() {
    for (size_t attempt_index = 0;; ++attempt_index) {
      std::string url = options_.node_urls[attempt_index % options_.node_urls.size()];
      if (url.ends_with('/')) url.pop_back();
      if (url.ends_with("/v1")) url.resize(url.size() - 3);
      const AttemptFailure failure = RunAttempt(url);
      if (is_done_) return {};
      const bool ends_round = (attempt_index + 1) % options_.node_urls.size() == 0;
      const milliseconds delay =
          std::max(failure.retry_after, ends_round ? kRoundDelay : milliseconds(0));
      if (!failure.is_retryable || Clock::now() + delay > progress_time_ + options_.retry_timeout) {
        return MakeError(failure.is_retryable ? ErrorCode::kUnavailable : failure.permanent_code,
                         "{}", failure.message);
      }
      observer_.on_retry(failure.message);
      std::this_thread::sleep_for(delay);
    }
  }

 private:
  // The result is meaningless once `is_done_` is set.
  AttemptFailure RunAttempt(const std::string& node_url) {
    HttpClientRequest request{.api_key = options_.api_key, .ca_file = options_.ca_file};
    if (response_id_.empty()) {
      request.method = "POST";
      request.url = node_url + "/v1/chat/completions";
      request.headers = {"Idempotency-Key: " + idempotency_key_};
      request.body = body_;
    } else {
      request.url = fmt::format("{}/v1/streams/{}?starting_after={}", node_url, response_id_,
                                next_token_index_ - 1);
    }
    bool has_stream_started = false;
    std::string partial_line;
    stream_failure_.reset();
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
    probe_time_ = Clock::now() + kProbeInterval;
    request.should_continue = [&](milliseconds silence) {
      return !is_done_ && (has_stream_started ? silence < kSilenceTimeout : IsNodeAlive(node_url));
    };

    const Result<HttpClientReply> reply = SendHttpRequest(request);
    if (stream_failure_) return *stream_failure_;
    if (!reply) return {reply.error().message, reply.error().code == ErrorCode::kUnavailable};
    if (reply->status != 200) return ParseRefusal(request.url, *reply);
    return {fmt::format("{}: the stream ended early", request.url)};
  }

  bool IsNodeAlive(const std::string& node_url) {
    if (Clock::now() < probe_time_) return true;
    const Result<HttpClientReply> reply = SendHttpRequest(
        {.url = node_url + "/health",
         .ca_file = options_.ca_file,
         .should_continue = [](milliseconds silence) { return silence < kSilenceTimeout; }});
    probe_time_ = Clock::now() + kProbeInterval;
    return reply.has_value();
  }

  // The server puts each event's data on one line.
  void HandleLine(std::string_view line) try {
    constexpr std::string_view kDataPrefix = "data: ";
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
    }
  } catch (const json::exception&) {
    stream_failure_ = {"a node sent a malformed event"};
  }

  void HandleTokenChunk(const json& chunk) {
    if (chunk["seqsplit"].at("index") != next_token_index_) {
      stream_failure_ = {fmt::format("a node did not send token {} next", next_token_index_)};
      return;
    }
    response_id_ = chunk.at("id");
    ++next_token_index_;
    progress_time_ = Clock::now();
    observer_.on_chunk(chunk);
  }

  const FailoverOptions& options_;
  const std::string body_;
  const StreamObserver& observer_;
  const std::string idempotency_key_ = EncodeHex(GenerateRandomBytes(16));
  std::string response_id_;
  int next_token_index_ = 0;
  std::set<json> end_chunks_;  // The chunks after the last token, which a resume repeats.
  bool is_done_ = false;
  std::optional<AttemptFailure> stream_failure_;
  Clock::time_point progress_time_ = Clock::now();
  Clock::time_point probe_time_;
};

}  // namespace

Status StreamChatCompletion(const FailoverOptions& options, json request_body,
                            const StreamObserver& observer) {
  request_body["stream"] = true;
  return FailoverStream(options, request_body, observer).Run();
}

}  // namespace seqsplit
