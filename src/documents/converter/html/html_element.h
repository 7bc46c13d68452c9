#pragma once

// Accessors of Gumbo's nodes. Each `element` is of the type GUMBO_NODE_ELEMENT.

#include <gumbo.h>

#include <span>
#include <string>

#include "documents/converter/ascii_text.h"

namespace seqsplit {

inline bool IsElement(const GumboNode* node) { return node->type == GUMBO_NODE_ELEMENT; }

inline std::span<GumboNode*> ListChildren(const GumboNode& element) {
  const GumboVector& children = element.v.element.children;
  return {reinterpret_cast<GumboNode**>(children.data), children.length};
}

// Returns the name in lower case, also of an element that Gumbo does not know.
inline std::string GetElementName(const GumboNode& element) {
  if (element.v.element.tag != GUMBO_TAG_UNKNOWN) {
    return gumbo_normalized_tagname(element.v.element.tag);
  }
  GumboStringPiece name = element.v.element.original_tag;
  if (name.length >= 2) gumbo_tag_from_original_text(&name);
  return ConvertToLowerCase({name.data, name.length});
}

inline bool IsInQuirksMode(const GumboNode& element) {
  const GumboNode* document = &element;
  while (document->parent) document = document->parent;
  return document->v.document.doc_type_quirks_mode == GUMBO_DOCTYPE_QUIRKS;
}

inline bool HasAttribute(const GumboNode& element, const char* name) {
  return gumbo_get_attribute(&element.v.element.attributes, name) != nullptr;
}

inline std::string GetAttribute(const GumboNode& element, const char* name) {
  const GumboAttribute* attribute = gumbo_get_attribute(&element.v.element.attributes, name);
  return attribute ? attribute->value : "";
}

}  // namespace seqsplit
