#pragma once

#include <memory>
#include <semaphore>
#include <string_view>

#include "api/route.h"
#include "documents/document.h"

namespace seqsplit {

// Returns the limit on this process's open conversions, for AcquirePermit.
std::shared_ptr<std::counting_semaphore<>> GetConversionLimit();

struct ConvertedFile {
  Document document;
  size_t token_count = 0;
};

// Converts `bytes` on a thread of its own, with the text encoding of the request's query. The
// caller holds a permit of GetConversionLimit. Cancelling the coroutine stops the conversion.
Awaitable<ApiResult<ConvertedFile>> ConvertFile(const RequestContext& context,
                                                std::string_view bytes);

}  // namespace seqsplit
