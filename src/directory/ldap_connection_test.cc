#include "directory/ldap_connection.h"

#include <arpa/inet.h>
#include <gtest/gtest.h>
#include <malloc.h>
#include <sys/socket.h>
#include <unistd.h>

namespace seqsplit {
namespace {

TEST(LdapConnectionTest, LeaksNoMemoryForItsTlsConfiguration) {
  // A socket that does not listen refuses each connection, after TLS has been configured.
  const int server = socket(AF_INET, SOCK_STREAM, 0);
  sockaddr_in address{.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
  socklen_t address_size = sizeof(address);
  ASSERT_EQ(bind(server, reinterpret_cast<sockaddr*>(&address), address_size), 0);
  ASSERT_EQ(getsockname(server, reinterpret_cast<sockaddr*>(&address), &address_size), 0);
  const std::string url = fmt::format("ldaps://127.0.0.1:{}", ntohs(address.sin_port));
  const auto measure_allocated_bytes = [&](int connection_count) {
    for (int index = 0; index < connection_count; ++index) {
      const Result<LdapConnection> connection = LdapConnection::Open(url, "", {});
      EXPECT_TRUE(!connection && connection.error().message.contains("connecting failed"));
    }
    return static_cast<int64_t>(mallinfo2().uordblks);
  };
  const int64_t initial_bytes = measure_allocated_bytes(10);
  EXPECT_LT(measure_allocated_bytes(40) - initial_bytes, 40 * 2048);
  close(server);
}

}  // namespace
}  // namespace seqsplit
