#pragma once

#include <chrono>
#include <filesystem>
#include <functional>
#include <map>
#include <string>
#include <string_view>
#include <vector>

#include "base/error.h"

namespace seqsplit {

struct HttpClientRequest {
  std::string method = "GET";
  std::string url;
  std::string api_key;               // Sent as a bearer key unless it is empty.
  std::vector<std::string> headers;  // Each is "Name: value".
  std::string body;
  std::string content_type = "application/json";
  std::filesystem::path
      ca_file;  // Default: $SSL_CERT_FILE, or the system's certificate authorities.

  // Follows redirects, obeys the environment's proxy settings and has a longer connect timeout.
  // False for a request to a node, because a document must not leave the office's network.
  // `api_key` is not sent to the target of a redirect to another host.
  bool is_internet_request = false;

  // If set, receives the body of a reply with a 2xx status as it arrives, in place of the reply's
  // `body`. An error ends the request and is its result.
  std::function<Status(int status, std::string_view bytes)> on_body;
  // If set, runs once the socket has accepted the last byte of `body`.
  std::function<void()> on_body_sent;
  // Runs about every 20 ms with the time since the last received byte. False ends the request.
  std::function<bool(std::chrono::milliseconds silence)> should_continue =
      [](std::chrono::milliseconds silence) { return silence < std::chrono::seconds(30); };
};

struct HttpClientReply {
  int status = 0;
  std::string body;
  std::chrono::seconds retry_after{0};
  std::map<std::string, std::string> headers;  // By lower-case name.
};

// Sends one request on a new connection, and blocks until the reply ends. Fails
// with kUnavailable if the connection fails or `should_continue` ends it, and with kInvalidArgument
// if the URL or the server's certificate is invalid. Thread-safe.
Result<HttpClientReply> SendHttpRequest(const HttpClientRequest& request);

// Returns `text` percent-encoded as one segment of a URL's path.
std::string EscapePathSegment(const std::string& text);

// The inverse. The result can have any bytes.
std::string UnescapePathSegment(const std::string& segment);

}  // namespace seqsplit
