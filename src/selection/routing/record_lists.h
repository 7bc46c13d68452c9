#pragma once

#include <string_view>

namespace seqsplit {

// Returns whether `document` is a list of similar records, such as invoices or log lines, and
// `request` has no identifier of a single one. "What does Acme owe?" needs one clause of a
// contract, but every record of a ledger, so the request alone cannot decide.
bool MayNeedEveryRecord(std::string_view document, std::string_view request);

}  // namespace seqsplit
