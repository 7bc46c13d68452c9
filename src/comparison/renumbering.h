#pragma once

// Decides which changed numbers keep their meaning. Any doubt makes a number a replaced one.

#include <map>
#include <set>
#include <string>
#include <vector>

#include "comparison/alignment.h"

namespace seqsplit {

class Renumbering {
 public:
  // The documents must outlive this.
  Renumbering(const ComparedDocument& old_document, const ComparedDocument& new_document,
              const Alignment& alignment);

  // The parameters are indices of words. True if the label has changed only because an item of
  // their sequence was inserted, deleted or moved.
  bool IsRenumberedLabel(size_t old_index) const { return new_indices_.contains(old_index); }

  // True if both words are references to one section of the file, which was renumbered.
  bool IsRenumberedReference(size_t old_index, size_t new_index) const;

 private:
  const ComparedDocument& old_document_;
  const ComparedDocument& new_document_;
  std::map<size_t, size_t> new_indices_;  // Of the renumbered labels, by their old indices.
  // By an old section's label, the new labels of all headings that have it.
  std::map<std::string, std::set<std::string>> new_labels_;
  std::map<std::string, std::set<std::string>> new_body_labels_;  // Before the first attachment.
  const char* old_body_end_;
};

}  // namespace seqsplit
