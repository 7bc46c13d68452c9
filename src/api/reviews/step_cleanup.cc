#include "api/reviews/step_cleanup.h"

#include <boost/asio/experimental/awaitable_operators.hpp>

#include "api/people/people.h"
#include "api/reviews/internal_client.h"
#include "api/reviews/unlinked_steps.h"

namespace seqsplit {
namespace {

using namespace boost::asio::experimental::awaitable_operators;
using SteadyClock = std::chrono::steady_clock;

constexpr std::chrono::seconds kPollInterval(1);
constexpr std::chrono::seconds kRetryDelay(30);
// A sync deletes files for a long time, and each search lists all records of its owner.
constexpr int kIdleTimePerSearchTime = 4;
constexpr std::chrono::minutes kPassInterval = std::chrono::hours(6);
constexpr std::chrono::minutes kShortPassInterval(10);  // After a start or an unfinished pass.

// Deletes the obsolete steps that `is_confirmed` accepts. Returns false if a repeat can find more.
Awaitable<bool> DeleteObsoleteSteps(ApiServices& services, const StepSearchOptions& options,
                                    const std::function<bool(const std::string&)>& is_confirmed) {
  const auto delete_step = [&](const std::string& response_id) -> Status {
    if (!is_confirmed(response_id)) return {};
    SEQSPLIT_RETURN_IF_ERROR(services.settings.library->GetClient().RunCall<ChangeApplied>(
        DeleteCall{response_id, options.owner_id}));
    return {};
  };
  Status status;
  const auto search_steps = [&] { status = VisitObsoleteSteps(services, options, delete_step); };
  co_await services.library_write_workers.RunJob("review cleanup", SteadyClock::now(),
                                                 search_steps);
  co_return status.has_value() ||
      (status.error().code != ErrorCode::kUnavailable && status.error().code != ErrorCode::kBusy);
}

Awaitable<void> ProcessRemovalQueue(ApiServices& services) {
  RemovalQueue& queue = services.settings.library->GetRemovalQueue();
  const std::function<bool(const std::string&)> accept_step = [](const std::string&) {
    return true;
  };
  while (true) {
    const SteadyClock::time_point start_time = SteadyClock::now();
    SteadyClock::duration min_delay = kPollInterval;
    const auto owners = queue.TakeOwners();
    for (const auto& [owner_id, rows] : owners) {
      const StepSearchOptions options{owner_id, rows};
      const bool is_complete = co_await DeleteObsoleteSteps(services, options, accept_step);
      if (is_complete) continue;
      queue.AddOwner(owner_id, rows);
      min_delay = kRetryDelay;
    }
    co_await WaitForDelay(std::clamp<SteadyClock::duration>(
        kIdleTimePerSearchTime * (SteadyClock::now() - start_time), min_delay, kShortPassInterval));
  }
}

// A merge can add a step before its file, so this deletes only those in `obsolete_ids`, which it
// replaces with those that it finds. Returns false if an obsolete step can remain.
Awaitable<bool> SearchAllOwners(ApiServices& services, std::set<std::string>& obsolete_ids) {
  const ClientCall call = ReadRegistryCall{};
  const auto registry = co_await CallCluster<RegistryRead>(services.cluster, call);
  if (!registry) co_return false;
  const RegistryReader read_registry = MakeRegistryReader(registry->entries);
  std::vector<std::string> owner_ids;
  for (const Person& person : ListPeople(read_registry)) owner_ids.push_back(person.keys.back().id);
  for (const MatterEntry& matter : ListMatterEntries(read_registry)) owner_ids.push_back(matter.id);
  const std::set<std::string> earlier_ids = std::exchange(obsolete_ids, {});
  const std::function<bool(const std::string&)> is_confirmed = [&](const std::string& response_id) {
    obsolete_ids.insert(response_id);
    return earlier_ids.contains(response_id);
  };
  bool is_complete = true;
  for (const std::string& owner_id : owner_ids) {
    const StepSearchOptions options{.owner_id = owner_id, .includes_deleted_reviews = true};
    is_complete &= co_await DeleteObsoleteSteps(services, options, is_confirmed);
  }
  co_return is_complete&& std::ranges::includes(earlier_ids, obsolete_ids);
}

// Finds what the queue misses: a removal through a node of release 0.3.0 or one that has stopped,
// and the steps of a private review that has read a matter's file.
Awaitable<void> SearchPeriodically(ApiServices& services) {
  using Clock = std::chrono::system_clock;  // It also advances while the machine is suspended.
  std::set<std::string> obsolete_ids;
  for (std::chrono::minutes interval = kShortPassInterval;;) {
    const Clock::time_point pass_time = Clock::now();
    while (std::chrono::abs(Clock::now() - pass_time) < interval)
      co_await WaitForDelay(kPollInterval);
    const bool is_complete = co_await SearchAllOwners(services, obsolete_ids);
    interval = is_complete ? kPassInterval : kShortPassInterval;
  }
}

}  // namespace

Awaitable<void> RunStepCleanup(ApiServices& services) {
  if (services.settings.library)
    co_await (ProcessRemovalQueue(services) && SearchPeriodically(services));
}

}  // namespace seqsplit
