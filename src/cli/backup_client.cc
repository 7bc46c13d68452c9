#include "cli/backup_client.h"

#include <fmt/format.h>

#include <algorithm>
#include <set>
#include <thread>

#include "cli/node_probes.h"
#include "http_client/http_client.h"

namespace seqsplit {
namespace {

using nlohmann::json;
using std::chrono::steady_clock;

constexpr std::chrono::milliseconds kRetryDelay(500);
// For a node that still answers /health. A page can wait for a large record on a slow link.
constexpr std::chrono::seconds kPageSilenceTimeout(120);
constexpr std::chrono::seconds kSilenceTimeout(15);

}  // namespace

Result<std::string> BackupClient::RequestFromNode(const std::string& url,
                                                  const std::string& subpath,
                                                  const std::string& body) const {
  const auto timeout = subpath.starts_with("/pages") ? kPageSilenceTimeout : kSilenceTimeout;
  NodeMonitor monitor(url, endpoints_.ca_file);
  const auto should_continue = [&](std::chrono::milliseconds silence) {
    return silence < timeout && (silence < kClientSilenceTimeout || monitor.PollNode());
  };
  SEQSPLIT_ASSIGN_OR_RETURN(HttpClientReply reply,
                            SendHttpRequest({.method = body.empty() ? "GET" : "POST",
                                             .url = url + "/v1/admin/backup" + subpath,
                                             .api_key = endpoints_.api_key,
                                             .body = body,
                                             .ca_file = endpoints_.ca_file,
                                             .should_continue = should_continue}));
  if (reply.status == 200) return std::move(reply.body);
  const json error = json::parse(reply.body, nullptr, /*allow_exceptions=*/false);
  const json::json_pointer message("/error/message");
  const bool is_retryable = reply.status == 429 || reply.status >= 500;
  return MakeError(reply.status == 401 ? ErrorCode::kUnauthenticated
                   : is_retryable      ? ErrorCode::kUnavailable
                                       : ErrorCode::kInvalidArgument,
                   "{}",
                   error.contains(message) && error[message].is_string()
                       ? error[message].get<std::string>()
                       : fmt::format("{} answered with status {}", url, reply.status));
}

Result<std::string> BackupClient::RequestFromCluster(const std::string& subpath,
                                                     const std::string& body) {
  const auto deadline = steady_clock::now() + retry_timeout_;
  std::vector<std::string>& urls = endpoints_.urls;
  for (bool is_first_round = true;; is_first_round = false) {
    std::set<std::string> failures;
    bool is_retryable = false;
    for (size_t attempt_count = 0; attempt_count < urls.size(); ++attempt_count) {
      Result<std::string> reply = RequestFromNode(urls.front(), subpath, body);
      if (reply || reply.error().code == ErrorCode::kUnauthenticated) return reply;
      is_retryable |= reply.error().code == ErrorCode::kUnavailable;
      failures.insert(reply.error().message);
      std::ranges::rotate(urls, urls.begin() + 1);
    }
    const std::string causes = fmt::to_string(fmt::join(failures, "\n  "));
    if (!is_retryable || steady_clock::now() >= deadline)
      return MakeError(ErrorCode::kUnavailable, "{}", causes);
    if (is_first_round) fmt::print(stderr, "seqsplit: retrying: {}\n", causes);
    std::this_thread::sleep_for(kRetryDelay);
  }
}

}  // namespace seqsplit
