// Fuzzes the target and the JSON body of an HTTP request.

#include "api/answers/generate_calls.h"
#include "api/http/http_message.h"
#include "api/requests/request_fields.h"
#include "fuzz/fuzz_target.h"
#include "tokenizer/utf8.h"

namespace seqsplit::fuzz {
namespace {

constexpr int kMaxJsonDepth = 16;
constexpr int kContextTokenLimit = 1024;

ApiStatus CheckCall(decltype(&ParseChatRequest) parse, const nlohmann::json& body,
                    std::string_view body_text) {
  static const Tokenizer kTokenizer = Tokenizer::CreateByteTokenizer();
  const ApiResult<GenerationRequest> request = parse(body, body_text, kTokenizer);
  SEQSPLIT_RETURN_IF_ERROR(request);
  SEQSPLIT_ASSIGN_OR_RETURN(const std::vector<GenerateCall> calls,
                            BuildGenerateCalls(*request, kTokenizer, kContextTokenLimit));
  const GenerateCall& call = calls.front();
  const auto& tokens = call.header.prompt_tokens();
  const wire::SamplingSettings& sampling = call.header.sampling();
  CheckInvariant(sampling.max_tokens() >= std::max(sampling.min_tokens(), 1));
  CheckInvariant(sampling.max_tokens() <= kContextTokenLimit - tokens.size());
  CheckInvariant(wire::ResponseHeader().ParseFromString(call.header.SerializeAsString()));
  RecordMetadata metadata = DecodeRecordMetadata(call.header.api_metadata());
  if (metadata.instructions_location) {
    metadata.messages.insert(metadata.messages.begin(), *metadata.instructions_location);
  }
  const std::vector<ChatMessage> restored = RestoreMessages(
      metadata.messages, kTokenizer.DecodeTokens(std::span(tokens.data(), tokens.size())));
  CheckInvariant(std::ranges::equal(restored, request->messages, {}, &ChatMessage::content,
                                    &ChatMessage::content));
  return {};
}

bool RunRequest(std::string_view input) {
  ParseRequestTarget(TakeField(input));
  const ApiResult<nlohmann::json> body = ParseJsonBody(input, kMaxJsonDepth);
  if (!body) return false;
  bool is_accepted = false;
  for (const auto parse : {ParseChatRequest, ParseResponsesRequest}) {
    const ApiStatus status = CheckCall(parse, *body, input);
    is_accepted = is_accepted || status;
    if (status) continue;
    const HttpResponse response = BuildErrorResponse(status.error());
    CheckInvariant(response.status == 400 && IsValidUtf8(response.body));
  }
  return is_accepted;
}

}  // namespace

std::vector<FuzzTarget> ListRequestTargets() {
  const std::string target = std::string("/v1/responses?stream=true&limit=1") + '\0';
  return {
      {"http_request",
       {target +
            R"({"model":"m","messages":[{"role":"developer","content":"Be brief."},{"role":)"
            R"("user","content":[{"type":"text","text":"\u6b6a\ud83d\ude38"}]}],"stop":["a"],)"
            R"("seed":-1,"temperature":0.5,"top_p":1,"max_completion_tokens":5,"min_tokens":1,)"
            R"("logprobs":true,"top_logprobs":2,"n":1,"stream":true,"deadline_ms":1e3,)"
            R"("stream_options":{"include_usage":true},"response_format":{"type":"text"}})",
        target +
            R"({"messages":[{"role":"assistant","tool_calls":[{"id":"1","function":)"
            R"({"name":"f","arguments":"{}"}}]},{"role":"tool","tool_call_id":"1","content":"a"}],)"
            R"("tools":[{"type":"function","function":{"name":"f","parameters":{"properties":{"a":)"
            R"({"type":"string","pattern":"(a|[b-c]){1,3}"},"b":{"oneOf":[{"$ref":"#"},)"
            R"({"enum":[1]}]},"c":{"type":["array","integer"],"maxItems":2,"minimum":1}}}}}]})",
        target + R"({"input":"Hi","instructions":"x","max_output_tokens":9,"background":true,)"
                 R"("metadata":{"a":"b"},"include":["message.output_text.logprobs"],"store":true,)"
                 R"("text":{"format":{"type":"text"}},"tools":[],"previous_response_id":"resp_1",)"
                 R"("chat_template_kwargs":{"enable_thinking":false}})"},
       RunRequest}};
}

}  // namespace seqsplit::fuzz
