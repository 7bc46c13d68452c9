#pragma once

// The steps of an answer about documents that no context holds: notes on each section, merges of
// notes until they fit one request, and the answer from those.

#include <span>

#include "reviews/review.h"

namespace seqsplit {

// Appends sections that cover `text` to `review`, which needs its `context_token_limit`. A section
// ends before a heading if possible, or else after a paragraph, sentence or word.
void AppendSections(Review& review, size_t document_index, std::string_view text);

// Returns a text such as "lease.pdf, part 3 of 12, pages 9-14".
std::string FormatSectionLabel(const Review& review, size_t section_index);

ModelRequest BuildSectionRequest(const Review& review, size_t section_index,
                                 std::string_view document_text);

// Divides `notes`, which are results with "text" and any "label", into consecutive groups that each
// fit one request. There are fewer groups than notes, unless there is one note.
std::vector<std::span<const nlohmann::json>> GroupNotes(const Review& review,
                                                        std::span<const nlohmann::json> notes);

// With `is_final`, the request gives the answer. Otherwise it gives one merged note.
ModelRequest BuildMergeRequest(const Review& review, std::span<const nlohmann::json> notes,
                               bool is_final);

// Returns the distinct quotations of `answer`, as views of it.
std::vector<std::string_view> ListQuotations(std::string_view answer);

// Removes those `quotations` of `answer` that the current text of `document` confirms.
void RemoveConfirmedQuotations(std::string_view answer, std::string_view document,
                               std::vector<std::string_view>& quotations);

// Returns the sentence that ends the method of an answer with `quotation_count` quotations.
std::string DescribeQuotationCheck(size_t quotation_count,
                                   std::span<const std::string_view> unconfirmed_quotations);

// Returns a sentence or two for the reader on how the answer was made, and on what it can lack.
std::string DescribeMethod(const Review& review, const ReviewResults& results);

}  // namespace seqsplit
