// The route that returns the sentence encoder's vectors. It stores and caches nothing.

#include <fmt/format.h>
#include <openssl/evp.h>

#include "api/search/search_routes.h"
#include "base/bytes.h"
#include "selection/selection_service.h"

namespace seqsplit {
namespace {

using nlohmann::json;

constexpr size_t kMaxInputCount = 2048;
constexpr size_t kMaxInputBytes = size_t{32} << 10;
// Other requests get the encoder between two batches.
constexpr size_t kBatchInputCount = 16;
constexpr size_t kMaxValueBytes = 16;  // In the reply.
constexpr std::string_view kQueryPrefix = "query: ";
constexpr std::string_view kPassagePrefix = "passage: ";

struct EmbeddingRequest {
  std::vector<std::string> inputs;
  std::string model_name;
  bool uses_base64 = false;
};

// The encoder drops the tokens after its last position, so a further word then adds none.
bool FillsEncoder(const SentenceEncoder& encoder, const std::string& input) {
  if (input.size() > kMaxInputBytes) return true;
  const std::string text = std::string(kQueryPrefix) + input;
  return encoder.TokenizeText(text).size() == encoder.TokenizeText(text + " a").size();
}

ApiResult<EmbeddingRequest> ParseEmbeddingRequest(const RequestContext& context,
                                                  const SentenceEncoder& encoder) {
  SEQSPLIT_ASSIGN_OR_RETURN(const json body, context.ParseBody());
  RequestFields fields(body);
  EmbeddingRequest request{.model_name = fields.GetLabel("model")};
  fields.IgnoreFields({"user"});
  fields.RequireNeutralValue("dimensions", json::array({encoder.GetHiddenSize()}));
  fields.RequireNeutralValue("encoding_format", json::array({"float", "base64"}));
  request.uses_base64 = fields.GetString("encoding_format") == "base64";
  // A string is a range of one element.
  if (const json* input = fields.GetJson("input");
      input != nullptr && !input->is_object() && std::ranges::all_of(*input, &json::is_string)) {
    for (const json& text : *input) request.inputs.emplace_back(text);
  }
  if (request.inputs.empty() || request.inputs.size() > kMaxInputCount ||
      std::ranges::any_of(request.inputs, &std::string::empty)) {
    fields.RejectValue(
        "input", fmt::format("1 to {} strings that are not empty, and not token IDs (in LangChain, "
                             "set check_embedding_ctx_length=False)",
                             kMaxInputCount));
  }
  SEQSPLIT_RETURN_IF_ERROR(fields.Finish());
  for (size_t index = 0; index < request.inputs.size(); ++index) {
    if (!FillsEncoder(encoder, request.inputs[index])) continue;
    return MakeApiError(400, "context_length_exceeded",
                        fmt::format("Input {} exceeds the sentence encoder's limit. Split it into "
                                    "texts of at most 500 tokens, or about 1,500 characters.",
                                    index),
                        "input");
  }
  return request;
}

std::string EncodeBase64(std::string_view bytes) {
  std::string text((bytes.size() + 2) / 3 * 4, '\0');
  EVP_EncodeBlock(reinterpret_cast<unsigned char*>(text.data()),
                  reinterpret_cast<const unsigned char*>(bytes.data()),
                  static_cast<int>(bytes.size()));
  return text;
}

// Collects the reply's `data` as text, which takes a tenth of the memory of a JSON tree.
struct EmbeddingList {
  std::string elements;
  size_t element_count = 0;
  size_t token_count = 0;

  void AppendBatch(Selector& selector, std::span<const std::string> inputs, bool uses_base64) {
    std::vector<std::string> passages;
    std::vector<std::string> queries;
    for (const std::string& input : inputs) {
      const bool is_passage = input.starts_with(kPassagePrefix);
      const std::string_view prefix = is_passage ? kPassagePrefix : kQueryPrefix;
      const std::string text = input.substr(input.starts_with(prefix) ? prefix.size() : 0);
      token_count += selector.GetEncoder().TokenizeText(std::string(prefix) + text).size();
      (is_passage ? passages : queries).push_back(text);
    }
    const PassageEmbeddings passage_embeddings = selector.EmbedPassageTexts(passages);
    const std::vector<QueryEmbedding> query_embeddings = selector.EmbedQueryTexts(queries);
    auto next_passage = passage_embeddings.begin();
    auto next_query = query_embeddings.begin();
    for (const std::string& input : inputs) {
      const std::span<const float> values = input.starts_with(kPassagePrefix)
                                                ? (*next_passage++)->direction
                                                : (next_query++)->direction;
      if (element_count > 0) elements += ',';
      elements +=
          fmt::format(R"({{"object":"embedding","index":{},"embedding":{}}})", element_count++,
                      uses_base64 ? fmt::format("\"{}\"", EncodeBase64(ViewAsBytes(values)))
                                  : fmt::format("[{}]", fmt::join(values, ",")));
    }
  }
};

RouteResult CreateEmbeddings(RequestContext& context) {
  std::shared_ptr<Selector> selector;
  const auto parse_request = [&]() -> ApiResult<EmbeddingRequest> {
    const auto loaded = context.services.settings.selection->GetSelector();
    if (!loaded) {
      return MakeError(ErrorCode::kUnavailable, "This node has no sentence encoder: {}",
                       loaded.error().message);
    }
    selector = *loaded;
    return ParseEmbeddingRequest(context, selector->GetEncoder());
  };
  const size_t byte_count = context.body.size() + 1;
  SEQSPLIT_ASSIGN_OR_CO_RETURN(const EmbeddingRequest request,
                               co_await context.RunOnWorker(parse_request, byte_count));
  const ApiStatus status = co_await context.ReserveDerivedBytes(
      request.inputs.size() * selector->GetEncoder().GetHiddenSize() * kMaxValueBytes);
  if (!status) co_return std::unexpected(status.error());
  EmbeddingList list;
  const auto append_batch = [&] {
    const auto rest = std::span(request.inputs).subspan(list.element_count);
    list.AppendBatch(*selector, rest.first(std::min(rest.size(), kBatchInputCount)),
                     request.uses_base64);
  };
  while (list.element_count < request.inputs.size())
    co_await context.RunOnWorker(append_batch, byte_count);
  HttpResponse response = BuildJsonResponse(nullptr);
  response.body = fmt::format(
      R"({{"object":"list","data":[{0}],"model":{1},"usage":{{"prompt_tokens":{2},"total_tokens":{2}}}}})",
      list.elements, SerializeJson(request.model_name), list.token_count);
  co_return std::move(response);
}

}  // namespace

std::vector<Route> BuildEmbeddingRoutes() {
  return {{"POST", "/v1/embeddings", Access::kUser, CreateEmbeddings}};
}

}  // namespace seqsplit
