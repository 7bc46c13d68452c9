#pragma once

#include <functional>
#include <nlohmann/json_fwd.hpp>
#include <string>
#include <vector>

#include "api/http/awaitable.h"

namespace seqsplit {

using ElementVisitor = std::function<void(const nlohmann::json&)>;
// Passes the array elements that belong to an index, which can be none, to the visitor.
using ElementFormatter = std::function<void(int index, const ElementVisitor&)>;

// Long JSON arrays that are formatted while they are sent, so that their text is never in memory as
// a whole. Not thread-safe.
class DeferredArrays {
 public:
  using PartSender = std::function<Awaitable<void>(std::string)>;

  // Returns a placeholder for the elements of the indices in [begin, end). Only SerializeJson can
  // print it, and only SendText can send that text. `format_elements` must stay valid until then.
  nlohmann::json AddArray(int begin, int end, ElementFormatter format_elements);

  bool IsEmpty() const { return arrays_.empty(); }

  // Sends `text` in at least one part, with each placeholder replaced by its array.
  Awaitable<void> SendText(std::string text, PartSender send_part) const;

 private:
  struct Array {
    int begin = 0;
    int end = 0;
    ElementFormatter format_elements;
  };

  std::vector<Array> arrays_;
};

}  // namespace seqsplit
