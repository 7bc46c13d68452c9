#pragma once

#include <set>
#include <string>
#include <string_view>

#include "api/http/http_message.h"

namespace seqsplit {

// Rewrites the text of one event stream for clients that parse it by lines.
//
// The Go client sashabaranov/go-openai fails after 300 consecutive lines without data. So in a long
// wait, a repeated comment only extends a padding comment by one byte, and is sent when that ends.
// Each padding lasts an eighth of the wait so far: a day takes under 300 lines of under 64 KiB.
// See journal/keep-alive-comments.md.
class EventStreamFilter {
 public:
  explicit EventStreamFilter(const HttpRequest& request);

  // `text` continues the stream. A comment must be whole, and in a text that has only comments.
  // The result is empty only if `text` is, or has only lines that this client must not get.
  std::string FilterText(std::string_view text);

 private:
  std::string LimitComments(std::string_view text);
  std::string EndPadding();
  std::string RemoveOtherFields(std::string_view text);

  // That client parses an error event together with all earlier lines that are not data or blank.
  const bool is_data_only_;
  bool is_at_line_start_ = true;
  char line_type_ = '\n';  // The first byte of the line that RemoveOtherFields is in.
  // All since the last event.
  int comment_count_ = 0;
  int padding_byte_count_ = 0;
  std::set<std::string, std::less<>> sent_comments_;
  std::set<std::string> withheld_comments_;
};

}  // namespace seqsplit
