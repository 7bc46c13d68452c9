#pragma once

#include <pthread.h>

namespace seqsplit {

// A mutex whose holder inherits the priority of its waiters. Use it for state that the real-time
// event loop shares with other threads: on saturated CPUs, a holder that has been preempted would
// otherwise block the event loop until its next time slice. See journal/event-loop-priority.md.
class InheritingMutex {
 public:
  InheritingMutex() {
    pthread_mutexattr_t attributes;
    pthread_mutexattr_init(&attributes);
    pthread_mutexattr_setprotocol(&attributes, PTHREAD_PRIO_INHERIT);
    // If the kernel lacks priority inheritance, this fails and leaves an ordinary mutex.
    pthread_mutex_init(&mutex_, &attributes);
    pthread_mutexattr_destroy(&attributes);
  }
  ~InheritingMutex() { pthread_mutex_destroy(&mutex_); }
  InheritingMutex(const InheritingMutex&) = delete;
  InheritingMutex& operator=(const InheritingMutex&) = delete;

  // NOLINTBEGIN(readability-identifier-naming): BasicLockable requires these names.
  void lock() { pthread_mutex_lock(&mutex_); }
  void unlock() { pthread_mutex_unlock(&mutex_); }
  // NOLINTEND(readability-identifier-naming)

 private:
  pthread_mutex_t mutex_ = PTHREAD_MUTEX_INITIALIZER;
};

}  // namespace seqsplit
