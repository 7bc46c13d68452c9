#pragma once

#include <string_view>

#include "api/routes/route.h"
#include "documents/page_image.h"

namespace seqsplit {

struct ConvertedFile {
  Document document;
  size_t token_count = 0;
};

enum class ConversionMode : uint8_t {
  kInteractive,
  kWithProgress,  // OCR starts an event stream and sends its progress there.
  kBackground,    // It has the lowest CPU priority, and longer timeouts for that.
};

// Fails as busy. A flex request waits until its deadline.
Awaitable<ApiResult<SharedQuota::Permit>> AcquireConversionPermit(const RequestContext& context);

// Converts `bytes` on a thread of its own, with the text encoding of the request's query. The
// caller holds a result of AcquireConversionPermit. Cancelling the coroutine stops the conversion.
Awaitable<ApiResult<ConvertedFile>> ConvertFile(const RequestContext& context,
                                                std::string_view bytes,
                                                ConversionMode mode = ConversionMode::kInteractive);

// As ConvertFile, for the image of one page of a PDF.
Awaitable<ApiResult<PageImage>> RenderFilePage(const RequestContext& context,
                                               std::string_view bytes, PageRequest request);

}  // namespace seqsplit
