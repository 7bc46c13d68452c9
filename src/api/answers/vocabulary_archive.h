#pragma once

#include <chrono>
#include <filesystem>
#include <future>
#include <map>
#include <mutex>
#include <string>

#include "api/http/api_error.h"
#include "tokenizer/tokenizer.h"

namespace seqsplit {

// Writes the file of a VocabularyArchive to `directory`, unless it is there. Fails with kIoFailure.
Status SaveVocabularyFile(const std::filesystem::path& directory, const std::string& contents);

// The vocabulary of each model that the cluster has served. A record holds token IDs, so it needs
// its own model's vocabulary to stay readable after the model is changed. VocabularyExchange copies
// the files between the nodes. Thread-safe.
class VocabularyArchive {
 public:
  // With an empty `directory`, the archive has only the vocabulary of `tokenizer`.
  VocabularyArchive(std::filesystem::path directory, const Tokenizer& tokenizer);

  // Writes the current vocabulary to the directory, unless it is there. Fails with kIoFailure.
  Status SaveCurrentVocabulary() const;

  // Returns a hash of the current vocabulary.
  const std::string& GetCurrentId() const { return current_id_; }

  // Returns a tokenizer that can decode the vocabulary with this ID. Fails with status 409, or with
  // 503 once a read of its file has taken 5 s, as on a hung disk.
  ApiResult<Tokenizer> FindDecoder(const std::string& vocabulary_id);

 private:
  struct DecoderLoad {
    std::shared_future<Result<std::string>> read;
    std::shared_future<Result<Tokenizer>> result;
    std::chrono::steady_clock::time_point deadline;
  };

  const std::filesystem::path directory_;
  const std::string current_file_;
  const std::string current_id_;
  const Tokenizer current_decoder_;
  std::mutex mutex_;
  std::map<std::string, DecoderLoad> loads_;  // By vocabulary ID.
};

}  // namespace seqsplit
