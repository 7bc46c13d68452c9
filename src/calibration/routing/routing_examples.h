#pragma once

// The training set of a RoutingProbe. Its texts are model-written and model-labelled.

#include <map>
#include <string>
#include <vector>

namespace seqsplit {

inline constexpr int kProbeFoldCount = 5;

struct RoutingExample {
  std::string text;
  std::map<size_t, bool> labels;  // By head index. Other heads do not use the example.
  // In [0, kProbeFoldCount). Examples that are built from the same text are in the same fold.
  int fold_index = 0;
};

// Requests alone, combined and with remarks; continuations; and system messages.
std::vector<RoutingExample> ListRequestExamples();

// Lines and sentences of documents and of their users, also cut as by a line wrap.
std::vector<RoutingExample> ListLineExamples();

}  // namespace seqsplit
