#include "api/reviews/review_cleanup.h"

#include <boost/asio/steady_timer.hpp>
#include <boost/asio/use_awaitable.hpp>

#include "api/people/people.h"
#include "api/routes/route.h"
#include "reviews/review_expiry.h"

namespace seqsplit {
namespace {

using std::chrono::milliseconds;

constexpr std::chrono::seconds kPollInterval(2);
// Each pass lists every person's files. The shorter delay follows a start or an unfinished pass.
constexpr milliseconds kMaxPassInterval = std::chrono::hours(6);
constexpr milliseconds kMaxRetryDelay = std::chrono::minutes(10);
constexpr int kPassesPerRetentionPeriod = 4;
// A wall clock that jumps ahead expires the review of a running `ask` too. So a review must also
// get no result for this long by the monotonic clock, or for a pass interval if that is shorter.
constexpr milliseconds kMaxIdleTimeout = std::chrono::hours(1);

// When this node first saw an expired review, by its person, its ID and its expiry time.
using ObservationTimes =
    std::map<std::tuple<std::string, std::string, int64_t>, std::chrono::steady_clock::time_point>;

// Returns false if an expired review can remain.
Awaitable<bool> DeleteAllExpiredReviews(ApiServices& services, milliseconds retention_period,
                                        ObservationTimes& observation_times) {
  const ClientCall call = ReadRegistryCall{};
  const auto registry = co_await CallCluster<RegistryRead>(services.cluster, call);
  if (!registry) co_return false;
  const milliseconds idle_timeout =
      std::min(retention_period / kPassesPerRetentionPeriod, kMaxIdleTimeout);
  ObservationTimes earlier_times = std::exchange(observation_times, {});
  bool is_complete = true;
  for (const Person& person : ListPeople(MakeRegistryReader(registry->entries))) {
    const std::string& person_id = person.keys.back().id;
    const auto now = std::chrono::steady_clock::now();
    const auto is_idle = [&](const std::string& review_id, int64_t expiry_unix_ms) {
      const auto entry =
          earlier_times.try_emplace({person_id, review_id, expiry_unix_ms}, now).first;
      observation_times.insert(*entry);
      return now - entry->second >= idle_timeout;
    };
    const auto delete_reviews = [&] {
      is_complete &=
          DeleteExpiredReviews(*services.settings.library, person_id, retention_period, is_idle)
              .has_value();
    };
    co_await services.library_write_workers.RunJob("review cleanup", now, delete_reviews);
  }
  co_return is_complete&& observation_times.empty();
}

}  // namespace

Awaitable<void> RunReviewCleanup(ApiServices& services) {
  using Clock = std::chrono::system_clock;  // That of the expiry times.
  const auto strand = co_await boost::asio::this_coro::executor;
  boost::asio::steady_timer timer(strand);
  Clock::time_point pass_time = Clock::now();
  ObservationTimes observation_times;
  milliseconds max_delay = kMaxRetryDelay;
  while (true) {
    timer.expires_after(kPollInterval);
    co_await timer.async_wait(boost::asio::use_awaitable);
    const auto period =
        std::chrono::floor<milliseconds>(services.cluster.GetSettings()->GetRetentionPeriod());
    // With an unlimited period, a pass still finds the obsolete files that a restart has left.
    const milliseconds delay =
        period.count() == 0 ? max_delay : std::min(period / kPassesPerRetentionPeriod, max_delay);
    if (!services.settings.library || std::chrono::abs(Clock::now() - pass_time) < delay) continue;
    const bool is_complete = co_await DeleteAllExpiredReviews(services, period, observation_times);
    max_delay = is_complete ? kMaxPassInterval : kMaxRetryDelay;
    pass_time = Clock::now();
  }
}

}  // namespace seqsplit
