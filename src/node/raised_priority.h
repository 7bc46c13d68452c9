#pragma once

namespace seqsplit {

// Raises the calling thread's priority for its lifetime, if the process may (root, or RLIMIT_NICE).
// Threads and processes that the caller starts do not inherit it. Destroy it on the same thread.
class RaisedPriority {
 public:
  RaisedPriority();
  ~RaisedPriority();
  RaisedPriority(const RaisedPriority&) = delete;
  RaisedPriority& operator=(const RaisedPriority&) = delete;

 private:
  int previous_nice_value_;
};

}  // namespace seqsplit
