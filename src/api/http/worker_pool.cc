#include "api/http/worker_pool.h"

#include <algorithm>
#include <atomic>
#include <boost/asio/associated_cancellation_slot.hpp>
#include <boost/asio/error.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/use_awaitable.hpp>

namespace seqsplit {

namespace asio = boost::asio;

WorkerPool::WorkerPool(int thread_count) : thread_count_(thread_count) {
  for (int index = 0; index < thread_count; ++index) {
    threads_.emplace_back(std::bind_front(&WorkerPool::ProcessJobs, this));
  }
}

Awaitable<void> WorkerPool::RunJob(std::string principal_id, Clock::time_point request_time,
                                   std::function<void()> job) {
  std::atomic<bool> is_cancelled = false;
  const auto start_job = [&](auto resume_caller) {
    if (auto slot = asio::get_associated_cancellation_slot(resume_caller); slot.is_connected()) {
      slot.assign([&](asio::cancellation_type) { is_cancelled = true; });
    }
    EnqueueJob(principal_id, request_time,
               [&job, &is_cancelled, resume = std::move(resume_caller)]() mutable {
                 if (!is_cancelled) job();
                 asio::post(std::move(resume));
               });
  };
  co_await asio::async_initiate<const asio::use_awaitable_t<>, void()>(start_job,
                                                                       asio::use_awaitable);
  if (is_cancelled) throw boost::system::system_error(asio::error::operation_aborted);
}

void WorkerPool::StopThreads() {
  for (std::jthread& thread : threads_) thread.request_stop();
  threads_.clear();
  queues_.clear();
}

void WorkerPool::EnqueueJob(const std::string& principal_id, Clock::time_point request_time,
                            Job job) {
  const std::scoped_lock lock(mutex_);
  auto queue = std::ranges::find(queues_, principal_id, &PrincipalQueue::principal_id);
  if (queue == queues_.end()) queue = queues_.emplace(queues_.begin(), principal_id);
  queue->jobs.emplace(request_time, std::move(job));
  condition_.notify_one();
}

void WorkerPool::ProcessJobs(const std::stop_token& stop_token) {
  pthread_setname_np(pthread_self(), "http-worker");
  std::unique_lock lock(mutex_);
  auto queue = queues_.end();
  const auto find_ready_queue = [&] {
    queue = std::ranges::find_if(queues_, [this](const PrincipalQueue& candidate) {
      return !candidate.jobs.empty() && candidate.running_job_count < thread_count_ / 2;
    });
    return queue != queues_.end();
  };
  while (condition_.wait(lock, stop_token, find_ready_queue) && !stop_token.stop_requested()) {
    const auto entry = queue->jobs.extract(queue->jobs.begin());
    ++queue->running_job_count;
    queues_.splice(queues_.end(), queues_, queue);
    lock.unlock();
    entry.mapped()();
    lock.lock();
    if (--queue->running_job_count == 0 && queue->jobs.empty()) queues_.erase(queue);
  }
}

}  // namespace seqsplit
