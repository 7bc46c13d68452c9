#pragma once

#include <span>
#include <string>
#include <vector>

#include "search/index_shard.h"

namespace seqsplit {

struct TermMatch {
  size_t file_index = 0;
  size_t passage_index = 0;
  float score = 0;  // From 0 to 1.
};

// The first stage of a search. Returns the `max_count` passages of `files` with the best BM25 score
// for `terms`, the best first. A passage also gains from terms elsewhere in its file, such as a
// party's name. The result depends on `files` alone, not on other rows of their shards.
Result<std::vector<TermMatch>> RankByTerms(
    std::span<const std::shared_ptr<const IndexedFile>> files, std::span<const std::string> terms,
    size_t max_count);

}  // namespace seqsplit
