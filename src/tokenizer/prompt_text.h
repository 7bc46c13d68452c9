#pragma once

#include <string>
#include <string_view>

namespace seqsplit {

// Text that records, for each byte, whether it came from the chat template, an earlier answer or
// another message. AddedTokenMatcher decides by the origin which added tokens the bytes can form.
class PromptText {
 public:
  static PromptText FromTemplate(std::string_view text) { return {text, kTemplateOrigin}; }
  static PromptText FromAnswer(std::string_view text) { return {text, kAnswerOrigin}; }
  static PromptText FromMessage(std::string_view text) { return {text, kMessageOrigin}; }

  PromptText() = default;

  std::string_view GetBytes() const { return bytes_; }

  bool IsFromTemplate(size_t offset, size_t size) const {
    return IsFromTemplateOrAnswer(offset, size) && !ContainsOrigin(offset, size, kAnswerOrigin);
  }

  bool IsFromTemplateOrAnswer(size_t offset, size_t size) const {
    return !ContainsOrigin(offset, size, kMessageOrigin);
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

 private:
  static constexpr char kTemplateOrigin = 't';
  static constexpr char kAnswerOrigin = 'a';
  static constexpr char kMessageOrigin = 'm';

  PromptText(std::string_view text, char origin) : bytes_(text), origins_(text.size(), origin) {}

  bool ContainsOrigin(size_t offset, size_t size, char origin) const {
    return std::string_view(origins_).substr(offset, size).contains(origin);
  }

  std::string bytes_;
  std::string origins_;
};

}  // namespace seqsplit
