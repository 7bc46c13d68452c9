// The route that extracts the text of an uploaded file. It stores nothing.

#include <future>
#include <thread>

#include "api/route.h"
#include "documents/document.h"
#include "tokenizer/tokenizer.h"
// Keep the order: see api/awaitable.h.
#include <boost/asio/steady_timer.hpp>
#include <boost/asio/use_awaitable.hpp>

namespace seqsplit {
namespace {

constexpr int kMaxOpenConversionCount = 4;
constexpr auto kResultPollInterval = std::chrono::milliseconds(2);

ApiError ConvertDocumentError(const Error& error) {
  switch (error.code) {
    case ErrorCode::kUnsupported:
      return {415, "unsupported_document", error.message};
    case ErrorCode::kInvalidArgument:
      return {422, "wrong_text_encoding", error.message, "encoding"};
    case ErrorCode::kDataCorrupt:
      return {422, "damaged_document", error.message};
    default:
      return error;
  }
}

ApiResult<HttpResponse> ConvertBody(const RequestContext& context, std::stop_token stop_token) {
  ConversionOptions options{.stop_token = std::move(stop_token)};
  if (std::string encoding = context.GetRequest().GetQueryValue("encoding"); !encoding.empty()) {
    options.text_encoding = std::move(encoding);
  }
  const Result<Document> document = ConvertDocument(context.body, options);
  if (!document) return std::unexpected(ConvertDocumentError(document.error()));
  SEQSPLIT_ASSIGN_OR_RETURN(const auto tokens,
                            context.services.tokenizer.EncodeText(document->text));
  return BuildJsonResponse(
      {{"text", document->text}, {"token_count", tokens.size()}, {"warnings", document->warnings}});
}

RouteResult ConvertUpload(RequestContext& context) {
  std::packaged_task<ApiResult<HttpResponse>(std::stop_token)> task(
      std::bind_front(ConvertBody, std::cref(context)));
  std::future<ApiResult<HttpResponse>> result = task.get_future();
  const std::jthread thread(std::move(task));  // Its destructor stops the conversion.
  const auto strand = co_await boost::asio::this_coro::executor;
  boost::asio::steady_timer timer(strand);
  while (result.wait_for(std::chrono::seconds(0)) != std::future_status::ready) {
    timer.expires_after(kResultPollInterval);
    co_await timer.async_wait(boost::asio::use_awaitable);
  }
  co_return result.get();
}

}  // namespace

std::vector<Route> BuildDocumentRoutes() {
  return {{"POST", "/v1/documents", Access::kUser, ConvertUpload, kMaxDocumentBytes,
           std::make_shared<std::counting_semaphore<>>(kMaxOpenConversionCount)}};
}

}  // namespace seqsplit
