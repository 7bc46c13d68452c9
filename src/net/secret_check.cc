#include "net/secret_check.h"

#include <spdlog/spdlog.h>

#include <boost/asio/io_context.hpp>

#include "net/certificate.h"
#include "net/connection.h"

namespace seqsplit {
namespace {

asio::awaitable<void> DialNode(Connection& connection, std::string address,
                               asio::io_context& event_loop) {
  try {
    co_await connection.Dial(address, {}, {});
  } catch (const std::runtime_error& failure) {
    spdlog::debug("secret check at {}: {}", address, failure.what());
  }
  event_loop.stop();
}

}  // namespace

bool IsSecretRejected(const std::string& node_id, const HostPort& address,
                      const std::string& secret) {
  Credentials credentials{.node_id = node_id,
                          .advertised_address = FormatHostPort(address),
                          .trust = {.secrets = {secret}}};
  // The node would accept its own key without a secret.
  if (!ConfigureTls(credentials.tls, GeneratePrivateKey())) return false;
  asio::io_context event_loop(1);
  const auto connection =
      std::make_shared<Connection>(asio::ip::tcp::socket(event_loop), credentials);
  SpawnCoroutine(event_loop.get_executor(),
                 DialNode(*connection, credentials.advertised_address, event_loop));
  event_loop.run();
  return connection->GetPeerHello().rejection() == kSecretRejection;
}

}  // namespace seqsplit
