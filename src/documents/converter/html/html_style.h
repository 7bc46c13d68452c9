#pragma once

// The computed style of an element, as far as it decides which text a reader sees.

#include <memory>
#include <string>
#include <string_view>

#include "documents/converter/html/css_cascade.h"
#include "documents/converter/html/css_syntax.h"

namespace seqsplit {

// The effects of list attributes, which counter-reset and counter-set do not override.
inline constexpr const char* kListResetProperty = "-list-reset";
inline constexpr const char* kListSetProperty = "-list-set";

struct InheritedStyle {
  std::string list_style_type = "disc";
  std::string font_family;
  std::string text_shadow;
  std::string color = "#000000";
  std::string background_color = "#ffffff";  // Empty if an image or another box is behind the text.
  std::shared_ptr<const CssProperties> custom_properties = std::make_shared<CssProperties>();
  double font_pixels = kDefaultFontPixels;
  double root_font_pixels = kDefaultFontPixels;
  double scale = 1;  // An upper bound of the magnification by transforms, zoom and SVG viewports.
  bool is_visible = true;     // The property visibility, which a descendant can override.
  bool is_clipped = false;    // Without area or opacity, or off the screen.
  bool is_collapsed = false;  // Clipped, whatever a descendant's style.
  // Whether the overflow of a box without area clips a descendant with this kind of position. It
  // does if that box is or contains the descendant's containing block.
  bool clips_in_flow_box = false, clips_absolute_box = false, clips_fixed_box = false;
  bool is_first_line_off_screen = false;                         // By text-indent.
  double off_screen_left_pixels = 0, off_screen_top_pixels = 0;  // 0 on the screen.
  double containing_block_left_pixels = 0;  // That of the nearest positioned element.
  bool has_text_effect =
      false;  // An outline, a fill, a filter or an animation can show the letters.
  bool is_preformatted = false;
  bool keeps_line_breaks = false;
  bool is_in_displaced_box = false;
  // A positioned box is painted after the text of all boxes that are in no stacking context of
  // their own, unless it has a negative z-index (CSS 2.1, appendix E).
  bool is_in_positioned_box = false, can_have_stacking_context = false,
       has_negative_z_index = false;
  bool is_underlined = false;
  bool is_deleted = false;
  bool is_inserted = false;
};

struct HtmlStyle : InheritedStyle {
  // Returns an empty string if the property has no value on this element.
  std::string_view GetValue(std::string_view name) const;

  // Returns 0 if the property is no length.
  double GetPixels(std::string_view name) const;

  bool IsBlock() const;
  bool IsOutOfFlow() const;

  // Returns whether the box can overlap boxes other than its ancestors and descendants.
  bool IsDisplaced() const;

  // Returns whether the element itself has a background color or image.
  bool HasBackground() const;

  // Returns whether the text has a shadow in a color other than its own.
  bool HasContrastingShadow() const;

  // Returns pixels upwards, or 0 if the shift is too small for a script. `is_smaller` compares the
  // font with that of the preceding text.
  double GetBaselineShift(bool is_smaller) const;

  // Returns whether a gap separates the text from its neighbour at `side`, "left" or "right".
  bool HasGap(const std::string& side) const;

  CssProperties properties;
  bool is_layout_item = false;  // A child of a flex or grid container.
};

HtmlStyle ComputeHtmlStyle(const CssCascade& cascade, const GumboNode& element,
                           std::string_view pseudo_element, const HtmlStyle& parent);

// Returns whether a browser never displays the content of `element`, such as a script.
bool IsMetadataElement(const GumboNode& element);

// Returns `default_value` if the attribute is absent or no integer.
int GetIntegerAttribute(const GumboNode& element, const char* name, int default_value);

}  // namespace seqsplit
