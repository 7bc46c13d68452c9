#include "api/http/http_server.h"

#include <spdlog/spdlog.h>

#include <thread>

#include "api/http/connection_table.h"
#include "api/http/http_connection.h"
#include "api/people/authentication.h"
#include "api/people/directory_service.h"
#include "api/people/directory_sync.h"
#include "api/people/initial_key_marker.h"
#include "api/reviews/review_cleanup.h"
#include "api/reviews/step_cleanup.h"
#include "api/routes/router.h"
// Keep the order: see api/http/awaitable.h.
#include <boost/asio/as_tuple.hpp>
#include <boost/asio/bind_cancellation_slot.hpp>
#include <boost/asio/co_spawn.hpp>
#include <boost/asio/detached.hpp>
#include <boost/asio/io_context.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/asio/strand.hpp>
#include <boost/asio/use_awaitable.hpp>

namespace seqsplit {
namespace {

namespace asio = boost::asio;
using asio::ip::tcp;

// This many connections past the limit get a 503. Further ones are closed without a response.
constexpr int kMaxRefusedConnectionCount = 128;
constexpr auto kRefusedReadTimeout = std::chrono::seconds(2);
constexpr auto kAcceptRetryInterval = std::chrono::milliseconds(50);

Result<std::unique_ptr<asio::ssl::context>> LoadTlsContext(const HttpServerSettings& settings) {
  if (settings.certificate_chain_file.empty()) return nullptr;
  try {
    auto context = std::make_unique<asio::ssl::context>(asio::ssl::context::tls_server);
    SSL_CTX_set_min_proto_version(context->native_handle(), TLS1_2_VERSION);
    context->use_certificate_chain_file(settings.certificate_chain_file);
    context->use_private_key_file(settings.private_key_file, asio::ssl::context::pem);
    return context;
  } catch (const boost::system::system_error& error) {
    return MakeError(ErrorCode::kIoFailure, "cannot use the certificate {} with the key {}: {}",
                     settings.certificate_chain_file.string(), settings.private_key_file.string(),
                     error.what());
  }
}

class AsioHttpServer final : public HttpServer {
 public:
  AsioHttpServer(const HttpServerSettings& settings, ClusterService& cluster,
                 const Tokenizer& tokenizer, std::unique_ptr<asio::ssl::context> tls_context)
      : services_{settings, cluster, tokenizer, ApiMetrics(*settings.metrics_registry),
                  std::make_shared<DirectoryService>(cluster)},
        router_(services_),
        tls_context_(std::move(tls_context)) {}

  ~AsioHttpServer() override {
    io_context_.stop();
    threads_.clear();
    services_.directory->StopThreads();
    services_.workers.StopThreads();
    services_.body_scan_workers.StopThreads();
    services_.library_workers.StopThreads();
    services_.library_write_workers.StopThreads();
    services_.library_deletion_workers.StopThreads();
    services_.encoder_workers.StopThreads();
    services_.long_text_encoder_workers.StopThreads();
  }

  Status StartListening() {
    const HttpServerSettings& settings = services_.settings;
    // A node with a full disk must still serve.
    if (const Status status = services_.vocabularies.SaveCurrentVocabulary(); !status) {
      spdlog::warn("{}", status.error().message);
    }
    try {
      tcp::acceptor acceptor(io_context_,
                             {asio::ip::make_address(settings.listen_address), settings.port});
      port_ = acceptor.local_endpoint().port();
      asio::co_spawn(io_context_, AcceptConnections(std::move(acceptor)), asio::detached);
    } catch (const boost::system::system_error& error) {
      return MakeError(ErrorCode::kIoFailure, "cannot listen for HTTP on {} port {}: {}",
                       settings.listen_address, settings.port, error.code().message());
    }
    asio::co_spawn(asio::make_strand(io_context_),
                   RegisterInitialKey(services_.cluster, settings.initial_api_key_hash),
                   [this](const std::exception_ptr& exception) {
                     services_.is_initial_key_registered = exception == nullptr;
                   });
    asio::co_spawn(asio::make_strand(io_context_), RunDirectorySync(services_), asio::detached);
    asio::co_spawn(asio::make_strand(io_context_), RunReviewCleanup(services_), asio::detached);
    asio::co_spawn(asio::make_strand(io_context_), RunStepCleanup(services_), asio::detached);
    asio::co_spawn(asio::make_strand(io_context_), RecordInitialKeyRevocation(services_),
                   asio::detached);
    for (int index = 0; index < settings.thread_count; ++index) {
      threads_.emplace_back([this] {
        pthread_setname_np(pthread_self(), "http");
        io_context_.run();
      });
    }
    return {};
  }

  uint16_t GetPort() const override { return port_; }
  bool HasOpenRequest() const override { return services_.open_request_token.use_count() > 1; }

 private:
  Awaitable<void> AcceptConnections(tcp::acceptor acceptor) {
    asio::steady_timer retry_timer(io_context_);
    while (true) {
      tcp::socket socket(asio::make_strand(io_context_));
      const auto [error] =
          co_await acceptor.async_accept(socket, asio::as_tuple(asio::use_awaitable));
      if (!error) {
        StartConnection(std::move(socket));
        continue;
      }
      retry_timer.expires_after(kAcceptRetryInterval);
      co_await retry_timer.async_wait(asio::use_awaitable);
    }
  }

  void StartConnection(tcp::socket socket) {
    boost::system::error_code ignored;  // The first read of such a connection fails too.
    const auto strand = socket.get_executor();
    const auto cancellation = std::make_shared<asio::cancellation_signal>();
    const auto entry = std::make_shared<ConnectionTable::Entry>();
    entry->address = socket.remote_endpoint(ignored).address().to_string();
    entry->close = [strand, cancellation] {
      asio::post(strand, [cancellation] { cancellation->emit(asio::cancellation_type::terminal); });
    };
    HttpLimits limits = services_.settings.limits;
    ExchangeHandler handler = [this, entry](HttpExchange& exchange) {
      return router_.HandleExchange(exchange, entry->address, entry->is_authenticated);
    };
    const bool is_refused = !connections_.AddConnection(entry, refused_connection_count_);
    if (is_refused) {
      if (refused_connection_count_ >= kMaxRefusedConnectionCount) return;
      ++refused_connection_count_;
      limits.read_timeout = kRefusedReadTimeout;
      handler = std::bind_front(&AsioHttpServer::RefuseConnection, this);
    }
    services_.metrics.open_connections.Increment();
    // An exception means that the connection failed, which concerns only its client.
    const auto on_end = [this, entry, is_refused](const std::exception_ptr& /*exception*/) {
      connections_.RemoveConnection(entry);
      refused_connection_count_ -= is_refused;
      services_.metrics.open_connections.Decrement();
    };
    asio::co_spawn(
        strand, ServeConnection(std::move(socket), tls_context_.get(), limits, std::move(handler)),
        asio::bind_cancellation_slot(cancellation->slot(), on_end));
  }

  Awaitable<void> RefuseConnection(HttpExchange& exchange) {
    const ApiError error(503, "too_many_connections",
                         fmt::format("This node has reached the limit of {} connections.",
                                     services_.settings.limits.max_connection_count));
    services_.metrics.errors.Add({{"code", error.code}}).Increment();
    HttpResponse response = BuildErrorResponse(error);
    response.closes_connection = true;
    return exchange.SendResponse(std::move(response));
  }

  ApiServices services_;
  Router router_;
  std::unique_ptr<asio::ssl::context> tls_context_;
  std::atomic<int> refused_connection_count_ = 0;
  uint16_t port_ = 0;
  // The threads are joined first. The context then destroys the suspended coroutines, which close
  // their calls and use the members above.
  asio::io_context io_context_;
  // It holds strands of the context.
  ConnectionTable connections_{static_cast<size_t>(services_.settings.limits.max_connection_count)};
  std::vector<std::jthread> threads_;
};

}  // namespace

Result<std::unique_ptr<HttpServer>> HttpServer::Start(const HttpServerSettings& settings,
                                                      ClusterService& cluster,
                                                      const Tokenizer& tokenizer) {
  SEQSPLIT_ASSIGN_OR_RETURN(auto tls_context, LoadTlsContext(settings));
  auto server =
      std::make_unique<AsioHttpServer>(settings, cluster, tokenizer, std::move(tls_context));
  SEQSPLIT_RETURN_IF_ERROR(server->StartListening());
  return server;
}

}  // namespace seqsplit
