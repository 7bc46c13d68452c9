#pragma once

#include <chrono>
#include <filesystem>
#include <functional>
#include <nlohmann/json_fwd.hpp>
#include <string>
#include <vector>

#include "base/error.h"

namespace seqsplit {

struct FailoverOptions {
  std::vector<std::string> node_urls;  // The first is tried first. Not empty.
  std::string api_key;
  std::filesystem::path ca_file;
  // Another route must be safe to repeat, and must repeat its events unchanged.
  std::string path = "/v1/chat/completions";
  // Retries end once this long has passed since the start, the last token or the last progress.
  // A paused stream ends then too if its node is cut off, and else after ten times as long, because
  // a context can take minutes to rebuild.
  std::chrono::milliseconds retry_timeout = std::chrono::seconds(60);
  // The call fails with kDeadlineUnreachable at this time. An observer can postpone it.
  std::chrono::steady_clock::time_point end_time = std::chrono::steady_clock::time_point::max();
};

struct StreamObserver {
  // Receives each chunk exactly once, in order.
  std::function<void(const nlohmann::json& chunk)> on_chunk;
  // Receives the cause of each retry.
  std::function<void(const std::string& cause)> on_retry;
  // Receives the cluster's suggested deadline, with which a request without "deadline_ms" is sent
  // again. If it is empty, the refusal is returned instead.
  std::function<void(std::chrono::milliseconds deadline)> on_longer_deadline;
  // Receives the progress of the prefill, if the request has "include_progress". May be empty.
  std::function<void(double completed_share, std::chrono::milliseconds predicted_time)> on_progress;
};

// Streams a chat completion and blocks until it ends. When a node fails, falls silent or drains,
// the request, or after the first token the stream, continues on a random ready node. A busy
// refusal is retried after its Retry-After. Any other refusal is returned with the server's
// message. Returns the URL of the node that ended the stream.
Result<std::string> StreamChatCompletion(const FailoverOptions& options,
                                         nlohmann::ordered_json request_body,
                                         const StreamObserver& observer);

}  // namespace seqsplit
