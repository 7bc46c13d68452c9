#pragma once

#include <string>

#include "extraction/field_schema.h"

namespace seqsplit {

// Asks the model for the field `name`, finds its quotation in the document, and asks whether that
// passage alone gives the value. Returns {"status", "value", "page", "quote"}, where "quote" is the
// document's own text and "page" counts from 1.
//
//   "found"        All four are set.
//   "unsupported"  No passage confirms the value, so "page" and "quote" are null.
//   "not_found"    The value is null or empty.
//
// The last two have "closest_passage": {"page", "quote"} if the model cited one.
//
// A document that is too long is read in parts. The result is the first part's with the best
// status. It has "is_partial": true if the parts gave different values, and "is_merged": true if it
// joins their lists. Equal answers give equal requests and results.
Result<nlohmann::json> ExtractField(const FieldSchema& schema, const std::string& name,
                                    const DocumentView& document,
                                    const AnswerGenerator& generate_answer);

// Returns the result of ExtractField for each name. The fields run on concurrent threads, so that
// one prefill serves them all.
Result<nlohmann::json> ExtractFields(const FieldSchema& schema, std::string_view document_text,
                                     const AnswerGenerator& generate_answer);

}  // namespace seqsplit
