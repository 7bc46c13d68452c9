#pragma once

#include <map>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "documents/converter/html/css_selector.h"
#include "documents/converter/html/style_sheet_archive.h"

namespace seqsplit {

// Values by the name of a longhand property. Values without strings are in lower case.
using CssProperties = std::map<std::string, std::string, std::less<>>;

// A pseudo-property. It is set if a rule that may apply to the element has a color or a background.
inline constexpr const char* kUncertainColorProperty = "-uncertain-color";

struct CssDeclaration {
  std::string name;
  std::string value;
  bool is_important = false;
};

// The style sheets of a page, as they apply on a desktop screen.
class CssCascade {
 public:
  // Reads the style elements below `root`, and the sheets of `archive` that they and its links
  // name.
  CssCascade(const GumboNode& root, const StyleSheetArchive& archive, std::string base_url)
      : archive_(archive), base_url_(std::move(base_url)) {
    AddStyleElements(root);
  }

  // Overrides `defaults` by the rules and the style attribute of `element` or its `pseudo_element`.
  CssProperties ResolveProperties(const GumboNode& element, std::string_view pseudo_element,
                                  CssProperties defaults) const;

  // Whether the page refers to a style sheet that the file does not contain.
  bool HasExternalSheet() const { return has_external_sheet_; }

  // Whether a rule that can hide, strike through or number text has unsupported syntax.
  bool HasUnsupportedRule() const { return has_unsupported_rule_; }

  // Whether a rule can set a color or a background of elements that are not known.
  bool HasUnsupportedColorRule() const { return has_unsupported_color_rule_; }

  // Whether a rule that can change the painting order of boxes has unsupported syntax.
  bool HasUnsupportedStackingRule() const { return has_unsupported_stacking_rule_; }

  // Whether a keyframe can set a color or a background.
  bool HasColorKeyframe() const { return has_color_keyframe_; }

  bool HasPseudoElementRule() const { return has_pseudo_element_rule_; }

 private:
  // The declaration indexes of a cascade layer's ancestors and of the layer, and then SIZE_MAX,
  // because a layer's own rules follow those of its sublayers.
  using LayerOrder = std::vector<size_t>;

  // What the enclosing rules contribute to a rule.
  struct RuleContext {
    std::string selectors;  // Empty outside a style rule.
    LayerOrder layer = {SIZE_MAX};
    bool is_uncertain = false;  // A condition is not evaluated.
  };

  struct Block {
    std::vector<CssDeclaration> declarations;
    LayerOrder layer;
  };

  struct Rule {
    CssSelector selector;
    size_t block_index;
    bool is_uncertain;  // It can display an element, and has no other effect on the text.
  };

  void AddStyleElements(const GumboNode& element);
  void AddLinkedSheet(std::string_view reference, const RuleContext& context);
  void AddImportedSheet(std::string_view argument, RuleContext context);
  void RecordUnsupportedRule(std::string_view block, bool has_known_subject = false);
  // `name` is relative to `parent`, and empty for an anonymous layer.
  LayerOrder DeclareLayer(LayerOrder parent, std::string_view name);
  void AddRules(std::string_view css, const RuleContext& context);
  void AddRule(std::string_view prelude, std::optional<std::string_view> block,
               RuleContext context);
  void AddDeclarations(std::string_view block, const RuleContext& context);

  const StyleSheetArchive& archive_;
  std::string base_url_;                                // Of the page or sheet that is being read.
  std::vector<const ArchivedStyleSheet*> open_sheets_;  // Each imports the next.
  size_t linked_byte_count_ = 0;
  bool has_base_element_ = false;
  std::string preferred_title_;  // A sheet with another title is an alternative.
  std::vector<Block> blocks_;
  std::map<std::pair<LayerOrder, std::string>, size_t> layer_indexes_;  // By parent and name.
  // By a class or ID, or else the element name, of the selector's last compound, in lower case.
  std::multimap<std::string, Rule> rules_;
  mutable SelectorCache selector_cache_;
  bool has_external_sheet_ = false;
  bool has_unsupported_rule_ = false;
  bool has_unsupported_color_rule_ = false;
  bool has_unsupported_stacking_rule_ = false;
  bool has_color_keyframe_ = false;
  bool has_pseudo_element_rule_ = false;
};

}  // namespace seqsplit
