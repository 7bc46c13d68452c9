#pragma once

// A review's step is unlinked if its record has no key by which a deletion marker erases it with
// its document. Release 0.3.0 stored only such steps, and its tables' attached rows still get them.
// So is a step whose row has lost its tag in an edit by that release.

#include "api/routes/route.h"
#include "library/library.h"

namespace seqsplit {

struct StepSearchOptions {
  std::string owner_id;
  // The results name only those removed rows that have a cell.
  RemovalQueue::Rows removed_rows;
  bool includes_deleted_reviews = false;  // Their steps stay after `keep_records=true`.
};

// Calls `visit_step` with the response ID of each unlinked step of the owner whose stored file is
// deleted, or whose attached document its table has lost. An error does not stop the search of the
// other reviews, and the first one is returned. Blocks.
Status VisitObsoleteSteps(ApiServices& services, const StepSearchOptions& options,
                          const std::function<Status(const std::string&)>& visit_step);

}  // namespace seqsplit
