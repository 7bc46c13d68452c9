#pragma once

#include <algorithm>
#include <string>
#include <string_view>
#include <vector>

#include "tokenizer/chat.h"

namespace seqsplit {

// Text that records, for each byte, whether it came from the chat template, from a message, or from
// other user input. AddedTokenMatcher decides by the origin which added tokens the bytes can form.
class PromptText {
 public:
  static constexpr size_t kMaxMessageCount = 30'000;

  static PromptText FromTemplate(std::string_view text) { return {text, kTemplateOrigin}; }
  static PromptText FromUser(std::string_view text) { return {text, kUserOrigin}; }

  // Requires index < kMaxMessageCount.
  static PromptText FromMessage(const ChatMessage& message, size_t index) {
    const int answer_flag = message.role == "assistant" ? kAnswerFlag : 0;
    return {message.content, static_cast<char16_t>((kFirstMessageOrigin + index) | answer_flag)};
  }

  PromptText() = default;

  std::string_view GetBytes() const { return bytes_; }

  bool IsFromTemplate(size_t offset, size_t size) const {
    return GetOrigins(offset, size).find_first_not_of(kTemplateOrigin) == std::string::npos;
  }

  bool IsFromTemplateOrAnswer(size_t offset, size_t size) const {
    return std::ranges::all_of(GetOrigins(offset, size), [](char16_t origin) {
      return origin == kTemplateOrigin || (origin & kAnswerFlag) != 0;
    });
  }

  // Returns, for each message, the range from its first byte to its last one before another
  // message begins. The range of a message without bytes in this text is empty.
  std::vector<ByteRange> FindMessageRanges(size_t message_count) const {
    std::vector<ByteRange> ranges(message_count);
    const ByteRange* open_range = nullptr;
    for (size_t offset = 0; offset < origins_.size(); ++offset) {
      const int index = (origins_[offset] & ~kAnswerFlag) - kFirstMessageOrigin;
      if (index < 0) continue;
      ByteRange& range = ranges[index];
      if (range.end == 0) {
        range.begin = offset;
        open_range = &range;
      }
      if (open_range == &range) range.end = offset + 1;
    }
    return ranges;
  }

  PromptText GetSubstring(size_t offset, size_t size = std::string::npos) const {
    PromptText substring;
    substring.bytes_ = bytes_.substr(offset, size);
    substring.origins_ = origins_.substr(offset, size);
    return substring;
  }

  void Append(const PromptText& suffix) {
    bytes_ += suffix.bytes_;
    origins_ += suffix.origins_;
  }

  // Appends `bytes`, which replace the character of `source` at `offset` and inherit its origin.
  void AppendDerived(std::string_view bytes, const PromptText& source, size_t offset) {
    bytes_ += bytes;
    origins_.append(bytes.size(), source.origins_[offset]);
  }

 private:
  static constexpr char16_t kTemplateOrigin = 0;
  static constexpr char16_t kUserOrigin = 1;
  static constexpr char16_t kFirstMessageOrigin = 2;
  static constexpr char16_t kAnswerFlag = 0x8000;

  PromptText(std::string_view text, char16_t origin)
      : bytes_(text), origins_(text.size(), origin) {}

  std::u16string_view GetOrigins(size_t offset, size_t size) const {
    return std::u16string_view(origins_).substr(offset, size);
  }

  std::string bytes_;
  std::u16string origins_;
};

}  // namespace seqsplit
