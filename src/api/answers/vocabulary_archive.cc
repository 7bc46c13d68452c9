#include "api/answers/vocabulary_archive.h"

#include <thread>

#include "base/file.h"
#include "base/json_fields.h"
#include "base/posix_file.h"
#include "tokenizer/byte_alphabet.h"
#include "tokenizer/vocabulary_id.h"

namespace seqsplit {
namespace {

using nlohmann::json;

constexpr int kFileVersion = 1;
constexpr std::chrono::seconds kLoadTimeout(5);

std::string SerializeVocabulary(const Tokenizer& tokenizer) {
  json tokens = json::array();
  json control_ids = json::array();
  for (TokenId id = 0; id < tokenizer.GetVocabularySize(); ++id) {
    tokens.push_back(EncodeByteAlphabet(tokenizer.GetTokenBytes(id)));
    if (tokenizer.IsControlToken(id)) control_ids.push_back(id);
  }
  return json{{"version", kFileVersion},
              {"tokens", std::move(tokens)},
              {"control_ids", std::move(control_ids)},
              {"end_of_sequence_ids", tokenizer.GetEndOfSequenceTokens()}}
      .dump();
}

Result<Tokenizer> ParseDecoder(const std::filesystem::path& path, const std::string& vocabulary_id,
                               const std::shared_future<Result<std::string>>& read) {
  SEQSPLIT_ASSIGN_OR_RETURN(const std::string file, Result<std::string>(read.get()));
  if (ComputeVocabularyId(file) != vocabulary_id) {
    return MakeError(ErrorCode::kDataCorrupt, "{} has another hash", path.string());
  }
  const json parsed = json::parse(file, nullptr, /*allow_exceptions=*/false);
  const JsonFields fields(parsed, path);
  TokenizerData data;
  data.vocabulary = fields.Get<std::vector<std::string>>("tokens");
  data.end_of_sequence_tokens = fields.Get<std::vector<TokenId>>("end_of_sequence_ids");
  for (const TokenId id : fields.Get<std::vector<TokenId>>("control_ids")) {
    const std::string text = DecodeByteAlphabet(data.vocabulary.at(id)).value_or("");
    data.added_tokens.push_back({.token_id = id, .text = text, .is_control = true});
  }
  SEQSPLIT_RETURN_IF_ERROR(fields.GetStatus());
  return Tokenizer::Create(data);
}

}  // namespace

VocabularyArchive::VocabularyArchive(std::filesystem::path directory, const Tokenizer& tokenizer)
    : directory_(std::move(directory)),
      current_file_(SerializeVocabulary(tokenizer)),
      current_id_(ComputeVocabularyId(current_file_)),
      current_decoder_(tokenizer) {}

Status SaveVocabularyFile(const std::filesystem::path& directory, const std::string& contents) {
  const std::filesystem::path path = directory / (ComputeVocabularyId(contents) + ".json");
  if (ReadFile(path).value_or("") == contents) return {};
  SEQSPLIT_RETURN_IF_ERROR(CreateDirectories(directory));
  return WriteFileAtomically(path, contents);
}

Status VocabularyArchive::SaveCurrentVocabulary() const {
  return directory_.empty() ? Status() : SaveVocabularyFile(directory_, current_file_);
}

ApiResult<Tokenizer> VocabularyArchive::FindDecoder(const std::string& vocabulary_id) {
  if (vocabulary_id == current_id_) return current_decoder_;
  std::unique_lock lock(mutex_);
  const auto [entry, is_new] = loads_.try_emplace(vocabulary_id);
  if (is_new) {
    // A read of a hung disk cannot be cancelled, so its thread can outlive this object and run
    // during the process's exit. The first caller therefore hashes and parses the file.
    const std::filesystem::path path = directory_ / (vocabulary_id + ".json");
    std::packaged_task<Result<std::string>()> task([path] { return ReadFile(path); });
    const std::shared_future<Result<std::string>> read = task.get_future();
    entry->second = {read,
                     std::async(std::launch::deferred, ParseDecoder, path, vocabulary_id, read),
                     std::chrono::steady_clock::now() + kLoadTimeout};
    std::thread(std::move(task)).detach();
  }
  const DecoderLoad load = entry->second;
  lock.unlock();
  if (load.read.wait_until(load.deadline) == std::future_status::timeout) {
    return MakeError(ErrorCode::kUnavailable,
                     "The response is from an earlier model, whose vocabulary this node's disk has "
                     "not returned. Use another node.");
  }
  const Result<Tokenizer>& decoder = load.result.get();
  if (!decoder) {
    lock.lock();
    loads_.erase(vocabulary_id);
    return MakeApiError(409, "vocabulary_missing",
                        "The response is from an earlier model, whose vocabulary this node lacks. "
                        "It copies it from any running node that has it.");
  }
  return *decoder;
}

}  // namespace seqsplit
