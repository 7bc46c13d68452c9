#pragma once

#include <map>
#include <string>
#include <string_view>
#include <vector>

#include "documents/converter/css_selector.h"

namespace seqsplit {

// Values by the name of a longhand property. Values without strings are in lower case.
using CssProperties = std::map<std::string, std::string, std::less<>>;

struct CssDeclaration {
  std::string name;
  std::string value;
  bool is_important = false;
};

// The style sheets of a page, as they apply on a desktop screen.
class CssCascade {
 public:
  // Reads the style elements below `root`.
  explicit CssCascade(const GumboNode& root) { AddStyleElements(root); }

  // Overrides `defaults` by the rules and the style attribute of `element` or its `pseudo_element`.
  CssProperties ResolveProperties(const GumboNode& element, std::string_view pseudo_element,
                                  CssProperties defaults) const;

  // Whether the page refers to a style sheet that the file does not contain.
  bool HasExternalSheet() const { return has_external_sheet_; }

  // Whether a rule that can hide, strike through or number text has unsupported syntax.
  bool HasUnsupportedRule() const { return has_unsupported_rule_; }

  // Whether a rule that can set a color or a background has unsupported syntax.
  bool HasUnsupportedColorRule() const { return has_unsupported_color_rule_; }

  // Whether a keyframe can set a color or a background.
  bool HasColorKeyframe() const { return has_color_keyframe_; }

  bool HasPseudoElementRule() const { return has_pseudo_element_rule_; }

 private:
  struct Rule {
    CssSelector selector;
    size_t block_index;
  };

  void AddStyleElements(const GumboNode& element);
  void RecordUnsupportedRule(std::string_view block);
  void AddRules(std::string_view css);
  void AddStyleRule(std::string_view selectors, std::string_view block);

  std::vector<std::vector<CssDeclaration>> blocks_;
  // By a class or ID, or else the element name, of the selector's last compound, in lower case.
  std::multimap<std::string, Rule> rules_;
  mutable SiblingCountCache sibling_counts_;
  bool has_external_sheet_ = false;
  bool has_unsupported_rule_ = false;
  bool has_unsupported_color_rule_ = false;
  bool has_color_keyframe_ = false;
  bool has_pseudo_element_rule_ = false;
};

}  // namespace seqsplit
