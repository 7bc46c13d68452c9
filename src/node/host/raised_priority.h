#pragma once

namespace seqsplit {

// Gives the calling thread the lowest real-time priority for its lifetime, if the process may
// (root, or RLIMIT_RTPRIO). Threads and processes that the caller starts do not inherit it. Destroy
// it on the same thread.
class RaisedPriority {
 public:
  RaisedPriority();
  ~RaisedPriority();
  RaisedPriority(const RaisedPriority&) = delete;
  RaisedPriority& operator=(const RaisedPriority&) = delete;

 private:
  bool is_raised_ = false;
};

}  // namespace seqsplit
