#pragma once

#include <filesystem>
#include <vector>

#include "documents/document.h"
#include "extraction/field_extraction.h"
#include "extraction/result_table.h"

namespace seqsplit {

struct DirectoryOptions {
  std::filesystem::path directory;
  std::filesystem::path output_path = "extracted.csv";  // Ends in .csv or .jsonl.
  std::string model_hash;  // The stored results of another model are not reused.
  int job_count = 1;       // Of concurrent documents.
  ConversionOptions conversion;
};

// Extracts the fields of every document under the directory, with a progress bar, and keeps the
// output file current. Results are also stored in the directory OUTPUT.progress, so a later run
// reads only the files that are new, changed or failed. A file's failure is the `error` of its row.
// The run fails if `generate_answer`, which must be thread-safe, fails for another reason than the
// document.
Result<std::vector<ResultRow>> ExtractDirectory(const FieldSchema& schema,
                                                const DirectoryOptions& options,
                                                const AnswerGenerator& generate_answer);

}  // namespace seqsplit
