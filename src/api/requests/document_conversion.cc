#include "api/requests/document_conversion.h"

#include <sys/resource.h>
#include <unistd.h>

#include <future>
#include <thread>

#include "tokenizer/tokenizer.h"
// Keep the order: see api/http/awaitable.h.
#include <boost/asio/steady_timer.hpp>
#include <boost/asio/use_awaitable.hpp>

namespace seqsplit {
namespace {

constexpr auto kResultPollInterval = std::chrono::milliseconds(2);
constexpr int kBackgroundNiceValue = 19;
constexpr auto kBackgroundTimeout = std::chrono::minutes(4);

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

ApiResult<ConvertedFile> RunConversion(const RequestContext& context, std::string_view bytes,
                                       ConversionMode mode, std::atomic<OcrProgress>* progress,
                                       std::stop_token stop_token) {
  ConversionOptions options{.report_progress = [&](const OcrProgress& value) { *progress = value; },
                            .stop_token = std::move(stop_token)};
  if (std::string encoding = context.GetRequest().GetQueryValue("encoding"); !encoding.empty()) {
    options.text_encoding = std::move(encoding);
  }
  if (mode == ConversionMode::kBackground) {
    setpriority(PRIO_PROCESS, gettid(), kBackgroundNiceValue);  // The converter inherits it.
    options.timeout = options.ocr_page_timeout = kBackgroundTimeout;
  }
  Result<Document> document = ConvertDocument(bytes, options);
  if (!document) return std::unexpected(ConvertDocumentError(document.error()));
  SEQSPLIT_ASSIGN_OR_RETURN(const auto tokens,
                            context.services.tokenizer.EncodeText(document->text));
  return ConvertedFile{*std::move(document), tokens.size()};
}

std::string FormatProgressEvent(const OcrProgress& progress) {
  return FormatDataEvent({{"completed_page_count", progress.completed_page_count},
                          {"page_count", progress.page_count}});
}

// Runs `convert` on a thread of its own, and sends `streamed_progress`, unless null, as events.
template <typename Value>
Awaitable<ApiResult<Value>> AwaitConversion(
    const RequestContext& context, std::function<ApiResult<Value>(std::stop_token)> convert,
    const std::atomic<OcrProgress>* streamed_progress) {
  std::packaged_task<ApiResult<Value>(std::stop_token)> task(std::move(convert));
  std::future<ApiResult<Value>> result = task.get_future();
  const std::jthread thread(std::move(task));  // Its destructor stops the conversion.
  const auto strand = co_await boost::asio::this_coro::executor;
  boost::asio::steady_timer timer(strand);
  std::chrono::steady_clock::time_point next_event_time;
  while (result.wait_for(std::chrono::seconds(0)) != std::future_status::ready) {
    const OcrProgress progress = streamed_progress ? streamed_progress->load() : OcrProgress();
    const auto now = std::chrono::steady_clock::now();
    if (progress.page_count > 0 && now >= next_event_time) {
      next_event_time = now + kKeepAliveInterval;
      co_await context.exchange.SendEvents(FormatProgressEvent(progress));
    }
    timer.expires_after(kResultPollInterval);
    co_await timer.async_wait(boost::asio::use_awaitable);
  }
  co_return result.get();
}

}  // namespace

Awaitable<ApiResult<SharedQuota::Permit>> AcquireConversionPermit(const RequestContext& context) {
  return context.services.conversion_quota.AcquirePermit(context.principal.id, 1,
                                                         context.flex_deadline);
}

Awaitable<ApiResult<ConvertedFile>> ConvertFile(const RequestContext& context,
                                                std::string_view bytes, ConversionMode mode) {
  std::atomic<OcrProgress> progress;
  const auto convert = std::bind_front(RunConversion, std::cref(context), bytes, mode, &progress);
  auto conversion = AwaitConversion<ConvertedFile>(
      context, convert, mode == ConversionMode::kWithProgress ? &progress : nullptr);
  co_return co_await std::move(conversion);
}

Awaitable<ApiResult<PageImage>> RenderFilePage(const RequestContext& context,
                                               std::string_view bytes, PageRequest request) {
  const auto render_page = [=](std::stop_token stop_token) -> ApiResult<PageImage> {
    Result<PageImage> page =
        RenderDocumentPage(bytes, request, {.stop_token = std::move(stop_token)});
    if (!page) return std::unexpected(ConvertDocumentError(page.error()));
    return *std::move(page);
  };
  return AwaitConversion<PageImage>(context, render_page, nullptr);
}

}  // namespace seqsplit
