#include "selection/prompt_analysis.h"

#include <utility>

namespace seqsplit {

std::string_view DescribeSelectability(Selectability selectability) {
  switch (selectability) {
    case Selectability::kSelectable:
      return "the question is about clauses of the document";
    case Selectability::kNoDocument:
      return "no user message holds a document";
    case Selectability::kNoQuestion:
      return "no question was found before or after the document";
    case Selectability::kUnfamiliarText:
      return "the document or the question is not English prose";
    case Selectability::kWholeDocumentRequest:
      return "the request is about the whole document";
  }
  std::unreachable();
}

}  // namespace seqsplit
