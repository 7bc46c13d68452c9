#include "cli/sectioned_answer.h"

#include <cstdio>

#include "cli/cluster_client.h"
#include "cli/temporary_review.h"
#include "reviews/review_expiry.h"

namespace seqsplit {

using nlohmann::json;

Status PrintSectionedAnswer(FailoverOptions failover, std::span<const PromptDocument> documents,
                            const std::string& question, const PrintOptions& options) {
  ClusterEndpoints endpoints{failover.node_urls, failover.api_key, failover.ca_file};
  const std::string path = "/v1/reviews/" + GenerateTemporaryReviewId();
  json body = {{"question", question}};
  for (const PromptDocument& document : documents)
    body["documents"].push_back({{"name", document.name}, {"text", document.text}});
  using std::chrono::milliseconds;
  // An abandoned creation could take effect after the deletion, so a healthy node gets this time.
  constexpr milliseconds kMinCreationTimeout(3000);
  const auto remaining_time =
      std::chrono::floor<milliseconds>(failover.end_time - std::chrono::steady_clock::now());
  const auto retry_timeout = std::min(failover.retry_timeout, remaining_time);
  TemporaryReview temporary_review(endpoints, path);
  // The review's deletion can wait for absent nodes, so the failure is reported before it.
  const auto report_failure = [&](const Error& error) {
    if (std::chrono::steady_clock::now() >= failover.end_time)
      fmt::print(stderr, "seqsplit: the deadline has passed; deleting the documents' review\n");
    return error;
  };
  JsonRequest request{
      .method = "PUT", .path = path, .body = std::move(body), .is_idempotent = true};
  request.timeout = std::clamp(remaining_time, kMinCreationTimeout, request.timeout);
  const Result<json> review = RetryRequest(endpoints, request, retry_timeout);
  if (!review) return std::unexpected(report_failure(review.error()));
  const int section_count = review->value("section_count", 0);
  if (!options.is_quiet) {
    fmt::print(stderr, "seqsplit: the text exceeds the context limit; reading it in {} sections\n",
               section_count);
  }

  int read_count = 0;
  const auto print_event = [&](const json& event) {
    if (event.value("/result/type"_json_pointer, "") == "answer")
      failover.end_time = std::chrono::steady_clock::time_point::max();
    if (options.prints_json) fmt::print("{}\n", event.dump());
    const json result =
        options.prints_json ? json::object() : event.value("result", json::object());
    const std::string type = result.value("type", "");
    const std::string text = result.value("text", "");
    const std::string response_id = result.value("/response_ids/0"_json_pointer, "");
    if (type == "section" && !options.is_quiet) {
      fmt::print(stderr, "seqsplit: {} of {} read: {} ({})\n{}\n\n", ++read_count, section_count,
                 result.value("label", ""), response_id, text);
    }
    if (type == "answer") fmt::print("{}\n", text);
    std::fflush(stdout);
    if (type != "answer") return;
    if (result.value("is_truncated", false))
      fmt::print(stderr, "seqsplit: the answer reached its length limit\n");
    fmt::print(stderr, "seqsplit: {} ({})\n", result.value("method", ""), response_id);
  };
  AnswerPrinter printer(options);
  failover.path = path + "/run";
  const Result<std::string> node_url = StreamChatCompletion(
      failover, nlohmann::ordered_json::object(),
      {.on_chunk = print_event, .on_retry = std::bind_front(&AnswerPrinter::PrintRetry, &printer)});
  if (!node_url) return std::unexpected(report_failure(node_url.error()));
  return temporary_review.DeleteReview(*node_url);
}

}  // namespace seqsplit
