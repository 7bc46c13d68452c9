#pragma once

#include <functional>

#include "api/http/http_exchange.h"
#include "api/http/http_server.h"
// Keep the order: see api/http/awaitable.h.
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/ssl/context.hpp>

namespace seqsplit {

// Must send a response unless the client has left.
using ExchangeHandler = std::function<Awaitable<void>(HttpExchange&)>;

// Serves HTTP/1.1 requests on `socket`, one at a time, until the connection ends. With a
// `tls_context`, only requests over TLS reach `handler`. The socket's executor must be the strand
// that runs this coroutine. Throws boost::system::system_error if the connection fails.
Awaitable<void> ServeConnection(boost::asio::ip::tcp::socket socket,
                                boost::asio::ssl::context* tls_context, HttpLimits limits,
                                ExchangeHandler handler);

}  // namespace seqsplit
