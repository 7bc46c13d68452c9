#include "cli/temporary_review.h"

#include <cstdio>
#include <functional>
#include <utility>

namespace seqsplit {

TemporaryReview::TemporaryReview(ClusterEndpoints endpoints, std::string path)
    : endpoints_(std::move(endpoints)), path_(std::move(path)) {
  sigemptyset(&signals_);
  for (const int number : {SIGINT, SIGTERM, SIGHUP}) {
    struct sigaction action{};
    sigaction(number, nullptr, &action);
    if (action.sa_handler != SIG_IGN) sigaddset(&signals_, number);
  }
  // A write to a closed pipe then fails, and unwinds through the destructor.
  sigset_t blocked_signals = signals_;
  sigaddset(&blocked_signals, SIGPIPE);
  pthread_sigmask(SIG_BLOCK, &blocked_signals, &previous_mask_);
  signal_thread_ = std::jthread(std::bind_front(&TemporaryReview::WaitForSignal, this));
}

TemporaryReview::~TemporaryReview() {
  DeleteAndReport();
  signal_thread_ = {};
  pthread_sigmask(SIG_SETMASK, &previous_mask_, nullptr);
}

Status TemporaryReview::DeleteReview(const std::string& first_url) {
  const std::scoped_lock lock(mutex_);
  if (std::exchange(has_attempted_deletion_, true)) return {};
  ClusterEndpoints endpoints = endpoints_;
  if (!first_url.empty()) endpoints.urls.insert(endpoints.urls.begin(), first_url);
  const auto reply = RequestJson(
      endpoints, {.method = "DELETE", .path = path_ + "?keep_records=true", .is_idempotent = true});
  if (reply || reply.error().code == ErrorCode::kInvalidArgument) return {};  // As for a 404.
  return MakeError(reply.error().code,
                   "the documents' text can remain in {}; delete it under Reviews on the page: {}",
                   path_, reply.error().message);
}

void TemporaryReview::DeleteAndReport() {
  if (const Status status = DeleteReview(""); !status)
    std::fprintf(stderr, "seqsplit: %s\n", status.error().message.c_str());
}

void TemporaryReview::WaitForSignal(const std::stop_token& stop_token) {
  constexpr timespec kPollInterval{.tv_nsec = 20'000'000};
  while (!stop_token.stop_requested()) {
    const int number = sigtimedwait(&signals_, nullptr, &kPollInterval);
    if (number < 0) continue;
    // A second signal ends the process at once.
    pthread_sigmask(SIG_UNBLOCK, &signals_, nullptr);
    DeleteAndReport();
    std::raise(number);
  }
}

}  // namespace seqsplit
