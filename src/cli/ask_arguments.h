#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "base/error.h"

namespace seqsplit {

struct AskArguments {
  std::vector<std::filesystem::path> document_paths;
  std::string question;
};

// Divides the positional arguments of `ask` into files and the question. `extra_arguments` is what
// the parser left after the first two, with unknown options and any "--". Fails with
// kInvalidArgument for an unknown option, a missing question, or a word that could be either.
Result<AskArguments> ParseAskArguments(const std::string& first_file, const std::string& first_word,
                                       const std::vector<std::string>& extra_arguments);

}  // namespace seqsplit
