#include "api/http/http_connection.h"

#include <fmt/chrono.h>
#include <netinet/tcp.h>
#include <poll.h>

#include <boost/algorithm/string/case_conv.hpp>
#include <boost/asio/as_tuple.hpp>
#include <boost/asio/ssl/stream.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/asio/use_awaitable.hpp>
#include <boost/asio/write.hpp>
#include <boost/beast/core.hpp>
#include <boost/beast/http.hpp>
#include <sstream>

#include "api/http/event_stream_filter.h"

namespace seqsplit {
namespace {

namespace asio = boost::asio;
namespace beast = boost::beast;
namespace http = beast::http;
using boost::system::error_code;
using boost::system::system_error;

constexpr uint32_t kMaxHeaderBytes = 16 * 1024;
// A parsed field takes about 200 bytes, although its text can be four.
constexpr int kMaxFieldCount = 256;
// Beast's header and body limits cover neither a chunk header nor a trailer, so this bounds both.
constexpr size_t kReadBufferBytes = 64 * 1024;
constexpr size_t kMaxCopiedBodyBytes = size_t{1} << 20;
constexpr int kKeepAliveIntervalSeconds = 10;
constexpr auto kLingerTimeout = std::chrono::seconds(5);
constexpr auto kDisconnectPollInterval = std::chrono::milliseconds(20);
constexpr auto kUseTuple = asio::as_tuple(asio::use_awaitable);

// The state that the exchanges of one connection share.
struct Connection {
  beast::tcp_stream tcp;
  HttpLimits limits;
  std::optional<asio::ssl::stream<beast::tcp_stream&>> tls;
  beast::flat_buffer buffer{kReadBufferBytes};

  // Returns `start(stream)` for the TLS stream if there is one, and else for the TCP stream.
  auto StartOperation(auto start) { return tls ? start(*tls) : start(tcp); }
};

bool IsParseError(error_code error) {
  return error.category() == http::make_error_code(http::error::bad_method).category() &&
         error != http::error::end_of_stream && error != http::error::partial_message;
}

bool IsClosedByPeer(int socket_descriptor) {
  pollfd descriptor{.fd = socket_descriptor, .events = POLLRDHUP};
  return poll(&descriptor, 1, 0) > 0;
}

class BeastExchange final : public HttpExchange {
 public:
  explicit BeastExchange(Connection& connection) : connection_(connection) {
    parser_.header_limit(kMaxHeaderBytes);
    parser_.body_limit(std::numeric_limits<uint64_t>::max());  // ReadBody sets the route's limit.
    response_header_.set(http::field::cache_control, "no-store");
    response_header_.set("X-Content-Type-Options", "nosniff");
  }

  // Serves the next request. Returns whether the connection can carry another.
  Awaitable<bool> Serve(const ExchangeHandler& handler) {
    connection_.tcp.expires_after(connection_.limits.read_timeout);
    auto [error, byte_count] = co_await connection_.StartOperation([this](auto& stream) {
      return http::async_read_header(stream, connection_.buffer, parser_, kUseTuple);
    });
    if (HasTooManyFields()) error = http::error::header_limit;
    if (IsParseError(error)) {
      HttpResponse response = BuildErrorResponse(DescribeParseError(error));
      response.closes_connection = true;
      co_await SendResponse(std::move(response));
      co_return false;
    }
    if (error) throw system_error(error);

    request_ = ParseRequestTarget(parser_.get().target());
    request_.method = parser_.get().method_string();
    for (const auto& field : parser_.get()) {
      request_.headers.emplace(boost::to_lower_copy(std::string(field.name_string())),
                               field.value());
    }
    co_await handler(*this);
    if (is_chunked_) co_await Write("0\r\n\r\n");
    if (ends_with_connection_) SetResetOnClose(false);
    co_return keeps_alive_;
  }

  const HttpRequest& GetRequest() const override { return request_; }

  Awaitable<ApiResult<std::string>> ReadBody(
      size_t max_byte_count, std::function<void(std::string&)> on_progress) override {
    if (parser_.is_done()) co_return std::string();
    error_code error = http::error::body_limit;
    if (parser_.content_length().value_or(0) <= max_byte_count) {
      if (beast::iequals(request_.GetHeader("expect"), "100-continue")) {
        co_await Write("HTTP/1.1 100 Continue\r\n\r\n");
      }
      parser_.body_limit(max_byte_count);
      connection_.tcp.expires_after(connection_.limits.read_timeout);
      parser_.eager(true);
      do {
        error = std::get<0>(co_await connection_.StartOperation([this](auto& stream) {
          return http::async_read_some(stream, connection_.buffer, parser_, kUseTuple);
        }));
        if (on_progress) on_progress(parser_.get().body());
      } while (!error && !parser_.is_done());
      if (HasTooManyFields()) error = http::error::header_limit;
    }
    if (error == http::error::body_limit) {
      co_return MakeApiError(
          413, "body_too_large",
          fmt::format("The request body exceeds the limit of {} bytes.", max_byte_count));
    }
    if (IsParseError(error)) co_return std::unexpected(DescribeParseError(error));
    if (error) throw system_error(error);
    co_return std::move(parser_.get().body());
  }

  void AddResponseHeader(const std::string& name, std::string value) override {
    response_header_.set(name, value);
  }

  Awaitable<void> SendResponse(HttpResponse response) override {
    for (const auto& [name, value] : response.headers) response_header_.set(name, value);
    if (response.status != 204) response_header_.content_length(response.body.size());
    if (request_.method == "HEAD") response.body.clear();
    std::string header = StartResponse(response.status, !response.closes_connection);
    if (response.body.size() > kMaxCopiedBodyBytes) {
      co_await Write(std::move(header));
      co_await Write(std::move(response.body));
    } else {
      co_await Write(header + response.body);
    }
  }

  Awaitable<void> SendEvents(std::string events) override {
    // Disables nginx's response buffer.
    if (sent_status_ == 0) response_header_.set("X-Accel-Buffering", "no");
    if (!event_filter_) event_filter_.emplace(request_);
    return SendPart("text/event-stream; charset=utf-8", event_filter_->FilterText(events));
  }

  Awaitable<void> SendJsonPart(std::string part) override {
    return SendPart("application/json", part);
  }

  int GetSentStatus() const override { return sent_status_; }

  // Reads nothing, so a pipelined request and the TLS state stay intact when it is cancelled.
  Awaitable<void> WaitForDisconnect() override {
    asio::ip::tcp::socket& socket = connection_.tcp.socket();
    asio::steady_timer timer(socket.get_executor());
    while (true) {
      const auto [error] = co_await socket.async_wait(asio::socket_base::wait_read, kUseTuple);
      if (error || IsClosedByPeer(socket.native_handle())) co_return;
      timer.expires_after(kDisconnectPollInterval);
      co_await timer.async_wait(kUseTuple);
    }
  }

  std::function<bool()> CreateDisconnectProbe() const override {
    return std::bind_front(IsClosedByPeer, connection_.tcp.socket().native_handle());
  }

 private:
  Awaitable<void> SendPart(const char* content_type, const std::string& part) {
    if (on_send_part) on_send_part();
    std::string bytes;
    if (sent_status_ == 0) {
      is_chunked_ = parser_.get().version() >= 11;
      response_header_.set(http::field::content_type, content_type);
      response_header_.chunked(is_chunked_);
      bytes = StartResponse(200, is_chunked_);
      ends_with_connection_ = !is_chunked_;
      if (ends_with_connection_) SetResetOnClose(true);
    }
    if (!part.empty()) {
      bytes += is_chunked_ ? fmt::format("{:x}\r\n{}\r\n", part.size(), part) : part;
    }
    return Write(std::move(bytes));
  }

  // An HTTP/1.0 stream, as nginx requests by default, ends with its connection. Only a reset tells
  // the client that this process has died before the end.
  void SetResetOnClose(bool is_enabled) {
    connection_.tcp.socket().set_option(asio::socket_base::linger(is_enabled, 0));
  }

  // Counts the fields of the trailer too.
  bool HasTooManyFields() const {
    return std::distance(parser_.get().begin(), parser_.get().end()) > kMaxFieldCount;
  }

  static ApiError DescribeParseError(error_code error) {
    if (error == http::error::header_limit) {
      return {431, "header_too_large",
              fmt::format("The request header exceeds the limit of {} bytes or {} fields.",
                          kMaxHeaderBytes, kMaxFieldCount)};
    }
    if (error == http::error::buffer_overflow) {
      return {431, "header_too_large",
              fmt::format("A chunk header or the trailer exceeds the limit of {} bytes.",
                          kReadBufferBytes)};
    }
    return {400, "invalid_http",
            fmt::format("The HTTP request is malformed: {}.", error.message())};
  }

  // Returns the serialized header.
  std::string StartResponse(int status, bool allows_reuse) {
    sent_status_ = status;
    keeps_alive_ = allows_reuse && parser_.is_done() && parser_.keep_alive();
    response_header_.result(status);
    response_header_.set(http::field::date, fmt::format("{:%a, %d %b %Y %H:%M:%S} GMT",
                                                        fmt::gmtime(std::time(nullptr))));
    response_header_.set(http::field::connection, keeps_alive_ ? "keep-alive" : "close");
    std::ostringstream text;
    text << response_header_.base();
    return text.str();
  }

  Awaitable<void> Write(std::string bytes) {
    connection_.tcp.expires_never();  // TCP_USER_TIMEOUT counts from the last accepted byte.
    const auto [error, byte_count] = co_await connection_.StartOperation([&bytes](auto& stream) {
      return asio::async_write(stream, asio::buffer(bytes), kUseTuple);
    });
    if (!error) co_return;
    connection_.tcp.close();  // No later write may follow a partial one.
    throw system_error(error);
  }

  Connection& connection_;
  http::request_parser<http::string_body> parser_;
  HttpRequest request_;
  http::response<http::empty_body> response_header_;
  std::optional<EventStreamFilter> event_filter_;
  int sent_status_ = 0;
  bool is_chunked_ = false;
  bool ends_with_connection_ = false;
  bool keeps_alive_ = false;
};

// Discards input until the client closes. Closing with unread input would send a reset, which can
// destroy a refusal before the client has read it.
Awaitable<void> CloseGracefully(Connection& connection) {
  connection.tcp.expires_after(kLingerTimeout);
  if (connection.tls) co_await connection.tls->async_shutdown(kUseTuple);
  connection.tcp.socket().shutdown(asio::socket_base::shutdown_send);
  connection.buffer.clear();
  const auto discarded = connection.buffer.prepare(kReadBufferBytes);
  while (true) {
    const auto [error, byte_count] = co_await connection.tcp.async_read_some(discarded, kUseTuple);
    if (error) co_return;
  }
}

// A browser uses HTTP for an address that is typed without a scheme. Only the page is redirected,
// because a program that followed a redirect would keep sending its key unencrypted.
Awaitable<void> AnswerPlainRequest(HttpExchange& exchange) {
  const HttpRequest& request = exchange.GetRequest();
  HttpResponse response = BuildErrorResponse(
      {400, "https_required", "This port serves HTTPS. Start the URL with https://."});
  if (request.method == "GET" && request.path == "/") {
    response.status = 307;
    response.headers["Location"] = fmt::format("https://{}/", request.GetHeader("host"));
  }
  response.closes_connection = true;
  return exchange.SendResponse(std::move(response));
}

// Returns false if the client speaks plain HTTP. Its bytes then stay in the connection's buffer.
Awaitable<bool> AcceptTls(Connection& connection, asio::ssl::context& tls_context) {
  connection.tcp.expires_after(connection.limits.read_timeout);
  const bool is_tls =
      co_await beast::async_detect_ssl(connection.tcp, connection.buffer, asio::use_awaitable);
  if (!is_tls) co_return false;
  connection.tls.emplace(connection.tcp, tls_context);
  const size_t byte_count = co_await connection.tls->async_handshake(
      asio::ssl::stream_base::server, connection.buffer.data(), asio::use_awaitable);
  connection.buffer.consume(byte_count);
  co_return true;
}

}  // namespace

Awaitable<void> ServeConnection(asio::ip::tcp::socket socket, asio::ssl::context* tls_context,
                                HttpLimits limits, ExchangeHandler handler) {
  socket.set_option(asio::ip::tcp::no_delay(true));
  // Ends the connection to a client that has vanished, or has stopped reading. Keep-alive
  // probes cover the wait for an unstreamed answer.
  using UserTimeoutMs = asio::detail::socket_option::integer<IPPROTO_TCP, TCP_USER_TIMEOUT>;
  using KeepAliveIdleSeconds = asio::detail::socket_option::integer<IPPROTO_TCP, TCP_KEEPIDLE>;
  using KeepAliveIntervalSeconds = asio::detail::socket_option::integer<IPPROTO_TCP, TCP_KEEPINTVL>;
  socket.set_option(UserTimeoutMs(static_cast<int>(limits.write_timeout.count())));
  socket.set_option(asio::socket_base::keep_alive(true));
  socket.set_option(KeepAliveIdleSeconds(kKeepAliveIntervalSeconds));
  socket.set_option(KeepAliveIntervalSeconds(kKeepAliveIntervalSeconds));

  Connection connection{.tcp = beast::tcp_stream(std::move(socket)), .limits = limits};
  connection.buffer.reserve(kReadBufferBytes);  // Beast reads at most the buffer's free capacity.
  if (tls_context != nullptr) {
    const bool is_tls = co_await AcceptTls(connection, *tls_context);
    if (!is_tls) handler = AnswerPlainRequest;
  }
  for (bool is_open = true; is_open;) {
    BeastExchange exchange(connection);
    is_open = co_await exchange.Serve(handler);
  }
  co_await CloseGracefully(connection);
}

}  // namespace seqsplit
