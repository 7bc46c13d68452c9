#include "net/address.h"

#include <ifaddrs.h>
#include <net/if.h>

#include <algorithm>
#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/address.hpp>
#include <boost/asio/ip/host_name.hpp>
#include <boost/asio/ip/udp.hpp>
#include <charconv>
#include <fstream>
#include <map>
#include <memory>
#include <optional>
#include <ranges>
#include <sstream>

namespace seqsplit {
namespace {

std::optional<boost::asio::ip::address> ParseIpAddress(const std::string& host) {
  boost::system::error_code error;
  const auto address = boost::asio::ip::make_address(host, error);
  return error ? std::nullopt : std::optional(address);
}

std::string FindDefaultInterface() {
  std::ifstream routes("/proc/net/route");
  for (std::string line; std::getline(routes, line);) {
    std::string interface;
    std::string destination;
    std::istringstream(line) >> interface >> destination;
    if (destination == "00000000") return interface;
  }
  return "";
}

// Returns an empty string if there is no route.
std::string FindSourceHost(const HostPort& destination) {
  using boost::asio::ip::udp;
  try {
    boost::asio::io_context context;
    udp::socket socket(context);
    socket.connect(*udp::resolver(context)
                        .resolve(udp::v4(), destination.host, std::to_string(destination.port))
                        .begin());
    return socket.local_endpoint().address().to_string();
  } catch (const boost::system::system_error&) {
    return "";
  }
}

uint32_t GetIpv4Bits(const sockaddr* address) {
  return ntohl(reinterpret_cast<const sockaddr_in*>(address)->sin_addr.s_addr);
}

}  // namespace

Result<HostPort> ParseHostPort(std::string_view text) {
  const size_t colon = text.rfind(':');
  if (colon != std::string_view::npos) {
    std::string_view host = text.substr(0, colon);
    const bool is_bracketed = host.starts_with('[') && host.ends_with(']');
    if (is_bracketed) host = host.substr(1, host.size() - 2);
    uint16_t port = 0;
    const auto [end, error] = std::from_chars(text.begin() + colon + 1, text.end(), port);
    if (!host.empty() && (is_bracketed || !host.contains(':')) && error == std::errc() &&
        end == text.end()) {
      return HostPort{std::string(host), port};
    }
  }
  return MakeError(ErrorCode::kInvalidArgument,
                   "\"{}\" is not an address of the form HOST:PORT with a port up to 65535", text);
}

std::string FormatHostPort(const HostPort& address) {
  return address.host.contains(':') ? fmt::format("[{}]:{}", address.host, address.port)
                                    : fmt::format("{}:{}", address.host, address.port);
}

bool IsIpAddress(const std::string& host) { return ParseIpAddress(host).has_value(); }

bool IsLoopbackHost(const std::string& host) {
  const auto address = ParseIpAddress(host);
  return address ? address->is_loopback() : host == "localhost";
}

bool IsWildcardHost(const std::string& host) {
  const auto address = ParseIpAddress(host);
  return address && address->is_unspecified();
}

std::set<std::string> ResolveHost(const std::string& host) {
  if (const auto address = ParseIpAddress(host)) return {address->to_string()};
  boost::asio::io_context context;
  boost::system::error_code error;
  std::set<std::string> addresses;
  for (const auto& entry : boost::asio::ip::udp::resolver(context).resolve(host, "", error))
    addresses.insert(entry.endpoint().address().to_string());
  return addresses;
}

std::string GetHostName() { return boost::asio::ip::host_name(); }

std::vector<LocalAddress> ListLocalAddresses() {
  ifaddrs* first = nullptr;
  if (getifaddrs(&first) != 0) return {};
  const std::unique_ptr<ifaddrs, decltype(&freeifaddrs)> interfaces(first, freeifaddrs);
  const std::string default_interface = FindDefaultInterface();
  std::multimap<std::pair<bool, bool>, LocalAddress> ranked_addresses;
  for (const ifaddrs* entry = first; entry != nullptr; entry = entry->ifa_next) {
    if (entry->ifa_addr == nullptr || entry->ifa_addr->sa_family != AF_INET ||
        (entry->ifa_flags & (IFF_LOOPBACK | IFF_UP)) != IFF_UP) {
      continue;
    }
    using boost::asio::ip::address_v4;
    const uint32_t bits = GetIpv4Bits(entry->ifa_addr);
    LocalAddress address{.host = address_v4(bits).to_string()};
    if ((entry->ifa_flags & IFF_BROADCAST) != 0) {
      address.broadcast_host = address_v4(bits | ~GetIpv4Bits(entry->ifa_netmask)).to_string();
    }
    ranked_addresses.emplace(
        std::pair((entry->ifa_flags & IFF_RUNNING) == 0, entry->ifa_name != default_interface),
        address);
  }
  const auto addresses = std::views::values(ranked_addresses);
  return {addresses.begin(), addresses.end()};
}

std::string SelectLocalHost(const std::string& previous_host,
                            const std::vector<std::string>& peer_addresses) {
  const std::vector<LocalAddress> addresses = ListLocalAddresses();
  if (std::ranges::count(addresses, previous_host, &LocalAddress::host) > 0) return previous_host;
  for (const std::string& peer_address : peer_addresses) {
    std::string host = FindSourceHost(ParseHostPort(peer_address).value_or(HostPort()));
    if (std::ranges::count(addresses, host, &LocalAddress::host) > 0) return host;
  }
  return addresses.empty() ? "127.0.0.1" : addresses.front().host;
}

}  // namespace seqsplit
