#include "api/reviews/internal_client.h"

#include <boost/asio/steady_timer.hpp>
#include <boost/asio/use_awaitable.hpp>

namespace seqsplit {
namespace {

using nlohmann::json;

class MemoryExchange final : public HttpExchange {
 public:
  MemoryExchange(const HttpExchange& outer_exchange, HttpRequest request, std::string body)
      : outer_exchange_(outer_exchange),
        request_(std::move(request)),
        request_body_(std::move(body)) {}

  const HttpRequest& GetRequest() const override { return request_; }
  const std::string& GetResponseBody() const { return response_.body; }
  int GetSentStatus() const override { return response_.status; }
  void AddResponseHeader(const std::string& /*name*/, std::string /*value*/) override {}

  Awaitable<ApiResult<std::string>> ReadBody(
      size_t max_byte_count, std::function<void(std::string&)> /*on_progress*/) override {
    if (request_body_.size() <= max_byte_count) co_return std::move(request_body_);
    co_return MakeApiError(413, "body_too_large",
                           fmt::format("The body exceeds {} bytes.", max_byte_count));
  }

  Awaitable<void> SendResponse(HttpResponse response) override {
    response_ = std::move(response);
    co_return;
  }

  Awaitable<void> SendJsonPart(std::string part) override {
    response_.status = 200;
    response_.body += part;
    co_return;
  }

  Awaitable<void> SendEvents(std::string events) override {
    return SendJsonPart(std::move(events));
  }

  // Only the cancellation of the outer request ends this wait.
  Awaitable<void> WaitForDisconnect() override {
    return WaitForDelay(std::chrono::steady_clock::duration::max());
  }

  std::function<bool()> CreateDisconnectProbe() const override {
    return outer_exchange_.CreateDisconnectProbe();
  }

 private:
  const HttpExchange& outer_exchange_;
  HttpRequest request_;
  std::string request_body_;
  HttpResponse response_{.status = 0};
};

}  // namespace

Awaitable<void> WaitForDelay(std::chrono::steady_clock::duration delay) {
  const auto strand = co_await boost::asio::this_coro::executor;
  boost::asio::steady_timer timer(strand, delay);
  co_await timer.async_wait(boost::asio::use_awaitable);
}

Awaitable<ApiResult<json>> InternalClient::RequestJson(std::string method, std::string path,
                                                       std::string body,
                                                       std::string idempotency_key,
                                                       ReviewStep step) {
  HttpRequest request{.method = std::move(method),
                      .path = std::move(path),
                      .headers = context_.GetRequest().headers};
  request.headers.erase("transfer-encoding");
  request.headers["content-length"] = std::to_string(body.size());
  request.headers["idempotency-key"] = std::move(idempotency_key);
  MemoryExchange exchange(context_.exchange, std::move(request), std::move(body));
  std::atomic<bool> is_authenticated = false;
  co_await router_.HandleExchange(exchange, context_.client_address, is_authenticated,
                                  std::move(step));
  json reply = json::parse(exchange.GetResponseBody());
  if (exchange.GetSentStatus() == 200) co_return reply;
  const json& error = reply.at("error");
  co_return MakeApiError(exchange.GetSentStatus(), error.at("code"), error.at("message"));
}

}  // namespace seqsplit
