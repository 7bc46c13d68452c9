#include "cli/ask_arguments.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <ranges>
#include <regex>

namespace seqsplit {
namespace {

namespace fs = std::filesystem;

// A pipe counts too.
bool NamesFile(const std::string& word) {
  std::error_code ignored;
  return fs::exists(word, ignored) && !fs::is_directory(word, ignored);
}

bool HasPathSyntax(const std::string& word) {
  static const std::regex kExtension(R"(\.[A-Za-z][A-Za-z0-9]{1,4})");
  return word.contains('/') || std::regex_match(fs::path(word).extension().string(), kExtension);
}

bool IsQuotedQuestion(const std::string& word) {
  return word.find_first_of(" \n") != std::string::npos && !NamesFile(word);
}

bool IsOptionName(const std::string& word) {
  return word.starts_with("--") ||
         (word.size() > 1 && word[0] == '-' && std::isalpha(static_cast<unsigned char>(word[1])));
}

}  // namespace

Result<AskArguments> ParseAskArguments(const std::string& first_file, const std::string& first_word,
                                       const std::vector<std::string>& extra_arguments) {
  std::vector<std::string> words = {first_word};
  bool has_options_ended = false;
  for (const std::string& word : extra_arguments) {
    if (has_options_ended || !IsOptionName(word)) {
      words.push_back(word);
    } else if (word == "--") {
      has_options_ended = true;
    } else {
      return MakeError(ErrorCode::kInvalidArgument, "unknown option {}", word);
    }
  }

  AskArguments arguments{.document_paths = {first_file}};
  const auto reversed_words = std::views::reverse(words);
  if (const auto quoted = std::ranges::find_if(reversed_words, IsQuotedQuestion);
      quoted != reversed_words.end()) {
    arguments.question = *quoted;
    words.erase(std::prev(quoted.base()));
    if (const auto word = std::ranges::find_if_not(words, NamesFile); word != words.end()) {
      return MakeError(ErrorCode::kInvalidArgument,
                       "{} is no file. If it is a part of the question, put the whole question in "
                       "one pair of quotation marks",
                       *word);
    }
    arguments.document_paths.insert(arguments.document_paths.end(), words.begin(), words.end());
    return arguments;
  }

  // The only word is the question, such as "And/or?", unless it names a file.
  while (!words.empty() && HasPathSyntax(words.front()) &&
         (words.size() > 1 || NamesFile(words.front()))) {
    arguments.document_paths.emplace_back(words.front());
    words.erase(words.begin());
  }
  if (std::ranges::all_of(words, &std::string::empty)) {
    return MakeError(ErrorCode::kInvalidArgument, "no question follows the file {}",
                     arguments.document_paths.back().string());
  }
  for (const std::string& word : words) {
    std::error_code ignored;
    const bool can_be_path = &word == &words.front() || HasPathSyntax(word);
    if (can_be_path && fs::exists(word, ignored) &&
        std::ranges::count(arguments.document_paths, fs::path(word)) == 0) {
      return MakeError(ErrorCode::kInvalidArgument,
                       "{} is a path, but can be a word of the question too. Put the question in "
                       "quotation marks",
                       word);
    }
  }
  arguments.question = fmt::to_string(fmt::join(words, " "));
  return arguments;
}

}  // namespace seqsplit
