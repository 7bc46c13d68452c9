#pragma once

#include <chrono>
#include <functional>
#include <string>
#include <string_view>

#include "api/http/awaitable.h"
#include "api/http/http_message.h"

namespace seqsplit {

// An event stream sends this comment after each interval of silence. No blank line follows: after
// an event with an ID, the `openai` package dispatches an empty event for one, and fails to parse
// it.
inline constexpr std::string_view kKeepAliveComment = ": keep-alive\n";
inline constexpr std::chrono::milliseconds kKeepAliveInterval{250};
// Tells a client that can fail over to resume its stream on another node.
inline constexpr std::string_view kDrainComment = ": draining\n";

// One request and its response. Used on the connection's strand only. A coroutine throws
// boost::system::system_error if the connection fails or a timeout expires.
class HttpExchange {
 public:
  virtual ~HttpExchange() = default;

  virtual const HttpRequest& GetRequest() const = 0;

  // Fails with status 413 as soon as the body is known to exceed `max_byte_count`. After each
  // read, `on_progress`, unless it is null, gets the body so far, and may erase from it.
  virtual Awaitable<ApiResult<std::string>> ReadBody(
      size_t max_byte_count, std::function<void(std::string&)> on_progress) = 0;

  // Adds a header to the response, which must not have started.
  virtual void AddResponseHeader(const std::string& name, std::string value) = 0;

  virtual Awaitable<void> SendResponse(HttpResponse response) = 0;

  // Sends server-sent events in place of a response. The first call sends the header too. The
  // stream ends when the request's handler returns.
  virtual Awaitable<void> SendEvents(std::string events) = 0;

  // Like SendEvents, but sends the next part of a JSON body with status 200.
  virtual Awaitable<void> SendJsonPart(std::string part) = 0;

  // Returns the status that was sent, or 0 if the response has not started.
  virtual int GetSentStatus() const = 0;

  // Returns when the client has closed the connection. Call it after ReadBody only.
  virtual Awaitable<void> WaitForDisconnect() = 0;

  // Returns a function that tells, without blocking, whether the client has closed the connection.
  // Any thread may call it while this exchange exists.
  virtual std::function<bool()> CreateDisconnectProbe() const = 0;

  // Unless it is null, it is called before each SendEvents and SendJsonPart to a client.
  std::function<void()> on_send_part;
};

}  // namespace seqsplit
