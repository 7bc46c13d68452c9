#include "api/requests/request_deadline.h"

namespace seqsplit {

using namespace std::chrono_literals;

void RequestDeadline::StartTimer(Clock::time_point last_byte_time,
                                 std::chrono::milliseconds deadline) {
  // A client sends a deadline that no prompt can meet to learn the predicted time.
  if (deadline < 500ms) deadline = 2s;
  if (deadline_.exchange(deadline) == 0ms) refusal_time_ = last_byte_time + deadline;
}

bool RequestDeadline::StopTimer() {
  return Clock::now() < refusal_time_.exchange(Clock::time_point::max());
}

EmbeddingLimits RequestDeadline::BuildEmbeddingLimits() const {
  EmbeddingLimits limits{stop_source_.get_token()};
  if (GetRefusalTime() != Clock::time_point::max())
    limits.latest_start_time = Clock::now() + deadline_.load() / 4;
  return limits;
}

std::unexpected<ApiError> MakePreparationRefusal() {
  ApiError error(MakeError(ErrorCode::kBusy,
                           "the cluster is busy: the request's files or passages are not ready in "
                           "time for its deadline. Repeat it, or send a greater 'deadline_ms'.")
                     .error());
  error.retry_after = 1s;
  return std::unexpected(error);
}

}  // namespace seqsplit
