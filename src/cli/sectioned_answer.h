#pragma once

#include "cli/answer_printer.h"
#include "cli/failover_client.h"

namespace seqsplit {

// Answers `question` section by section, for documents that no context holds. Prints the answer to
// standard output, and the progress, the notes and the method to standard error. Fails with
// kDeadlineUnreachable if the answer is not there at `failover.end_time`.
Status PrintSectionedAnswer(FailoverOptions failover, std::span<const PromptDocument> documents,
                            const std::string& question, const PrintOptions& options);

}  // namespace seqsplit
