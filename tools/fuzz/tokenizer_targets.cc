// Fuzzes the tokenizer's files, chat templates, and the encoding and decoding of text.

#include <algorithm>
#include <array>

#include "fuzz/fuzz_target.h"
#include "tokenizer/byte_alphabet.h"
#include "tokenizer/chat_template.h"
#include "tokenizer/response_text.h"
#include "tokenizer/utf8.h"

namespace seqsplit::fuzz {
namespace {

using namespace std::string_literals;

constexpr TokenId kThinkTokenId = 258;

// The fields are tokenizer.json, tokenizer_config.json and a message.
bool RunTokenizerFiles(std::string_view input) {
  const std::filesystem::path path = WriteInputFile("tokenizer.json", TakeField(input));
  WriteInputFile("tokenizer_config.json", TakeField(input));
  const Result<TokenizerData> data = ReadTokenizerData(path.parent_path());
  if (!data) return false;
  const Result<Tokenizer> tokenizer = Tokenizer::Create(*data);
  if (!tokenizer) return false;
  const std::vector<ChatMessage> messages = {{"user", std::string(input)}};
  const auto tokens = tokenizer->EncodeChat(messages);
  if (!tokens) return false;
  for (const TokenId token_id : *tokens) {
    CheckInvariant(token_id >= 0 && token_id < tokenizer->GetVocabularySize());
  }
  CheckInvariant(IsValidUtf8(tokenizer->DecodeTokens(*tokens)));
  return tokenizer->EncodeChatPrefix(messages).has_value();
}

// The fields are a template and a message.
bool RunChatTemplate(std::string_view input) {
  const auto chat_template = ChatTemplate::Compile(
      {.chat_template = std::string(TakeField(input)), .bos_token = "<s>", .eos_token = "</s>"});
  const std::string content(input);
  return chat_template &&
         chat_template->Render({{{"system", " é "}, {"assistant", content}, {"user", content}}},
                               {.unix_time_s = 0, .enable_thinking = false});
}

// Returns the byte tokenizer with a merge for each pair of some common characters.
Tokenizer BuildMergingTokenizer(std::string_view pre_tokenizer_name) {
  TokenizerData data = BuildByteTokenizerData();
  data.pre_tokenizer = GetNamedPreTokenizer(pre_tokenizer_name).value();
  data.added_tokens.push_back({kThinkTokenId, "<think>"});
  data.vocabulary.resize(kThinkTokenId + 1);
  constexpr std::string_view kMergedBytes = " \n\tale's1.<\xc3\xa9\xcc\x81";
  for (const char left : kMergedBytes) {
    for (const char right : kMergedBytes) {
      data.merges.emplace_back(EncodeByteAlphabet({&left, 1}), EncodeByteAlphabet({&right, 1}));
      data.vocabulary.push_back(EncodeByteAlphabet(std::string{left, right}));
    }
  }
  return Tokenizer::Create(data).value();
}

void CheckResponseText(const Tokenizer& tokenizer, const std::vector<TokenId>& tokens,
                       const std::string& stop_string) {
  ResponseText response(tokenizer, {{stop_string}, 0, static_cast<int>(tokens.size())});
  std::string text;
  for (const TokenId token_id : tokens) {
    const std::string event_text = response.AppendToken(token_id).text;
    CheckInvariant(IsValidUtf8(event_text));
    text += event_text;
  }
  const std::string decoded = tokenizer.DecodeTokens(tokens);
  CheckInvariant(text ==
                 (stop_string.empty() ? decoded : decoded.substr(0, decoded.find(stop_string))));
}

// The input is a pre-tokenizer index, a document, and text that is appended and is a stop string.
bool RunText(std::string_view input) {
  static const std::array kTokenizers = {BuildMergingTokenizer("llama3"),
                                         BuildMergingTokenizer("smollm"),
                                         BuildMergingTokenizer("qwen2")};
  const size_t index = TakeByte(input) % kTokenizers.size();
  const Tokenizer& tokenizer = kTokenizers[index];
  const std::string document(TakeField(input));
  const std::string question(input);
  const auto tokens = tokenizer.EncodeText(document);
  CheckInvariant(tokens.has_value() == IsValidUtf8(document));
  if (!tokens || !IsValidUtf8(question)) return false;
  CheckInvariant(tokenizer.DecodeTokens(*tokens) ==
                 (index == 2 ? NormalizeToNfc(document) : document));
  CheckInvariant(std::ranges::none_of(
      *tokens, [](TokenId token_id) { return token_id >= 256 && token_id <= kThinkTokenId; }));
  CheckResponseText(tokenizer, *tokens, question);

  const auto prefix = tokenizer.EncodeChatPrefix({{{"user", document}}}).value();
  const auto prompt = tokenizer.EncodeChat({{{"user", document + question}}}).value();
  CheckInvariant(std::ranges::mismatch(prefix, prompt).in1 == prefix.end());
  return true;
}

std::string BuildTokenizerFilesSeed() {
  return R"({"model":{"type":"BPE","ignore_merges":true,"vocab":{"a":0,"b":1,"ab":2,"Ġ":3,"Ġa":4},)"
         R"("merges":["a b",["Ġ","a"]]},"normalizer":{"type":"NFC"},"pre_tokenizer":{"type":)"
         R"("Sequence","pretokenizers":[{"type":"Digits","individual_digits":true},{"type":"Split",)"
         R"("pattern":{"Regex":" ?\\p{L}+|\\s"},"behavior":"Isolated"},{"type":"ByteLevel",)"
         R"("add_prefix_space":false}]},"added_tokens":[{"id":5,"content":"<s>","special":true}]})"
         "\0"
         R"({"eos_token":{"content":"<s>"},"added_tokens_decoder":{"6":{"content":"<t>"}},)"
         R"("chat_template":[{"name":"default","template":"<s>{{ messages[0].content }}<t>"}]})"
         "\0abab a<s> 12 é"s;
}

std::vector<std::string> BuildTemplateSeeds() {
  return {
      "{{ bos_token }}{%- set ns = namespace(count=0, text='') -%}{# comment #}\n"
      "{% for message in messages[::-1] %}{% if loop.first and message['role'] != 'system' %}"
      "{% set ns.count = ns.count + loop.index0 * 2 % 3 - 1 // 1 %}{% continue %}"
      "{% elif '</think>' in message.content or message.tool is not defined %}"
      "{{ message.content.split('</think>')[-1].lstrip('\\n') | trim ~ eos_token }}"
      "{% else %}{% break %}{% endif %}{% endfor %}\0 a</think>\nb"s,
      "{% set d = {'a': [1, 2] + [3], \"b\\u00e9\": none} %}{{ d.get('a', 0) | join(', ') }}"
      "{{ range(1, 9, 2) | last | string if d | length >= 2 else raise_exception('no') }}"
      "{{ strftime_now('%d %b %Y') }}{{ (messages | first).content.replace('é', 'e') }}"
      "{{ x | default(-1) }}{{ 'ab'.startswith('a') }}{{ enable_thinking is false }}\0text"s};
}

}  // namespace

std::vector<FuzzTarget> ListTokenizerTargets() {
  const std::string text =
      "All's  well,\r\n\n  1,234 e\u0301 歪😸 <|im_end|><think> a seal'l  \0l. a"s;
  return {{"tokenizer_files", {BuildTokenizerFilesSeed()}, RunTokenizerFiles},
          {"chat_template", BuildTemplateSeeds(), RunChatTemplate},
          {"text", {"0" + text, "1" + text, "2" + text}, RunText}};
}

}  // namespace seqsplit::fuzz
