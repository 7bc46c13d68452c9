#include "api/http/event_stream_filter.h"

#include <algorithm>
#include <utility>

namespace seqsplit {
namespace {

constexpr int kMaxUnpaddedCommentCount = 60;  // 15 s of keep-alive comments.
constexpr int kPaddingDivisor = 8;

}  // namespace

// go-openai keeps Go's default user agent. It reads the errors of the Responses API as events.
EventStreamFilter::EventStreamFilter(const HttpRequest& request)
    : is_data_only_(request.path.ends_with("/completions") &&
                    request.GetHeader("user-agent").starts_with("Go-http-client/") &&
                    request.GetHeader("cache-control") == "no-cache") {}

std::string EventStreamFilter::FilterText(std::string_view text) {
  if (text.empty()) return {};
  std::string output;
  if (is_at_line_start_ && text.starts_with(':') && !text.contains("\ndata:")) {
    output = LimitComments(text);
  } else {
    withheld_comments_.clear();
    sent_comments_.clear();
    comment_count_ = 0;
    output = EndPadding().append(text);
  }
  is_at_line_start_ = text.ends_with('\n');
  return is_data_only_ ? RemoveOtherFields(output) : output;
}

std::string EventStreamFilter::LimitComments(std::string_view text) {
  ++comment_count_;
  bool has_new_comment = false;
  for (size_t begin = 0, end = 0; begin < text.size(); begin = end) {
    end = std::min(text.find('\n', begin), text.size() - 1) + 1;
    const std::string_view comment = text.substr(begin, end - begin);
    has_new_comment |= sent_comments_.emplace(comment).second;
    withheld_comments_.emplace(comment);
  }
  if (has_new_comment || comment_count_ <= kMaxUnpaddedCommentCount ||
      padding_byte_count_ >= comment_count_ / kPaddingDivisor) {
    return EndPadding();
  }
  return padding_byte_count_++ == 0 ? ":" : " ";
}

std::string EventStreamFilter::EndPadding() {
  std::string output = std::exchange(padding_byte_count_, 0) > 0 ? "\n" : "";
  for (const std::string& comment : std::exchange(withheld_comments_, {})) output += comment;
  return output;
}

// Drops `id:` lines, and turns a comment into white space.
std::string EventStreamFilter::RemoveOtherFields(std::string_view text) {
  std::string output;
  for (const char byte : text) {
    if (line_type_ == '\n') line_type_ = byte;
    if (line_type_ != 'i') output += line_type_ == ':' && byte != '\n' ? ' ' : byte;
    if (byte == '\n') line_type_ = '\n';
  }
  return output;
}

}  // namespace seqsplit
