#include <memory>
#include <nlohmann/json.hpp>

#include "api/requests/chat_options.h"
#include "base/file.h"
#include "base/json_fields.h"
#include "cli/command.h"
#include "model/model.h"

namespace seqsplit {
namespace {

struct TokenizeOptions {
  std::string model_name{kDefaultModelName};
  std::vector<std::string> paths{"/dev/stdin"};
  bool is_chat = false;
  bool prints_count = false;
};

Result<std::vector<TokenId>> EncodeChatJson(const Tokenizer& tokenizer, const std::string& path,
                                            std::string_view contents) {
  const auto json = nlohmann::json::parse(contents, nullptr, /*allow_exceptions=*/false);
  const JsonFields request(json, path);
  std::vector<ChatMessage> messages;
  for (const JsonFields& message : request.GetObjects("messages")) {
    messages.push_back({message.Get<std::string>("role"), message.Get<std::string>("content")});
  }
  SEQSPLIT_RETURN_IF_ERROR(request.GetStatus());
  RequestFields fields(json);
  const ApiResult<ChatOptions> options = ParseChatOptions(fields, contents, tokenizer);
  if (!options) {
    return MakeError(ErrorCode::kInvalidArgument, "{}: {}", path, options.error().message);
  }
  return tokenizer.EncodeChat(messages, *options);
}

Status RunTokenize(const TokenizeOptions& options) {
  SEQSPLIT_ASSIGN_OR_RETURN(const Tokenizer tokenizer, LoadTokenizer(options.model_name));
  for (const std::string& path : options.paths) {
    SEQSPLIT_ASSIGN_OR_RETURN(const std::string contents, ReadFile(path));
    SEQSPLIT_ASSIGN_OR_RETURN(const std::vector<TokenId> token_ids,
                              options.is_chat ? EncodeChatJson(tokenizer, path, contents)
                                              : tokenizer.EncodeText(contents));
    fmt::print("{}\n", options.prints_count ? std::to_string(token_ids.size())
                                            : nlohmann::json(token_ids).dump());
  }
  return {};
}

CommandAction DefineTokenize(CLI::App& parser) {
  const auto options = std::make_shared<TokenizeOptions>();
  parser.add_option("files", options->paths, "UTF-8 text files; default: standard input");
  parser
      .add_option("--model", options->model_name, "Hugging Face name, model directory or GGUF file")
      ->capture_default_str();
  parser.add_flag("--chat", options->is_chat,
                  R"(Apply the chat template; each file is {"messages": [{"role", "content"}]})");
  parser.add_flag("--count", options->prints_count, "Print the token count instead of the IDs");
  return [options] { return RunTokenize(*options); };
}

const CommandRegistration kTokenizeCommand({"tokenize",
                                            "Print the token IDs of each file as one JSON line",
                                            DefineTokenize});

}  // namespace
}  // namespace seqsplit
