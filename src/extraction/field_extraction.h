#pragma once

#include <functional>
#include <string>
#include <string_view>

#include "extraction/field_schema.h"

namespace seqsplit {

// Returns the text of the answer to a chat completion request. Fails with kLimitExceeded if the
// prompt is too long.
using AnswerGenerator = std::function<Result<std::string>(const nlohmann::json& request)>;

// Returns {NAME: {"value", "page", "quote"}, ...}. "quote" is the document's own text, and "page"
// counts from 1. Both are null if ValueSourceFinder finds no source. A value such as "not
// stated" becomes null. A
// document that is too long is read in parts, and each field takes the first part's value that has
// a page, or else the first value. A field whose parts gave different values also has
// "is_partial": true.
Result<nlohmann::json> ExtractFields(const FieldSchema& schema, std::string_view document_text,
                                     const AnswerGenerator& generate_answer);

}  // namespace seqsplit
