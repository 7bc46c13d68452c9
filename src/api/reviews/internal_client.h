#pragma once

#include "api/routes/router.h"

namespace seqsplit {

// Sends requests to this node's own routes with the headers of an open request. They are
// authenticated, limited, stored and logged like the client's own. Used on that request's strand.
class InternalClient {
 public:
  explicit InternalClient(const RequestContext& context)
      : context_(context), router_(context.services) {}

  // Returns the body of the reply, which must not be a stream.
  Awaitable<ApiResult<nlohmann::json>> RequestJson(std::string method, std::string path,
                                                   std::string body, std::string idempotency_key,
                                                   ReviewStep step = {});

 private:
  const RequestContext& context_;
  Router router_;
};

Awaitable<void> WaitForDelay(std::chrono::steady_clock::duration delay);

}  // namespace seqsplit
