#pragma once

// Counters, list markers and generated content, as CSS Lists Level 3 defines them.

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "documents/converter/html/html_style.h"

namespace seqsplit {

class CssCounters {
 public:
  // Applies the counter properties of an element or pseudo-element, in document order.
  void EnterElement(const HtmlStyle& style);
  void LeaveElement();

  // Returns the marker of the current list item, with its suffix.
  std::string FormatMarker(std::string_view list_style_type);

  // Returns the text of the value `content` of a pseudo-element of `element`.
  std::string FormatContent(std::string_view content, const GumboNode& element);

  bool HasUnsupportedStyle() const { return has_unsupported_style_; }

 private:
  struct Counter {
    std::string name;
    int64_t value = 0;
    int depth = 0;  // Of the element that created it.
    bool is_reversed = false;
  };

  Counter& FindCounter(std::string_view name);
  std::string FormatValue(int64_t value, std::string_view type);

  std::vector<Counter> counters_;
  int depth_ = 0;
  bool has_unsupported_style_ = false;
};

}  // namespace seqsplit
