#include "net/address.h"

#include <ifaddrs.h>
#include <net/if.h>

#include <boost/asio/ip/address.hpp>
#include <boost/asio/ip/host_name.hpp>
#include <charconv>
#include <fstream>
#include <memory>
#include <optional>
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

std::string GetHostName() { return boost::asio::ip::host_name(); }

std::vector<std::string> ListLocalAddresses() {
  ifaddrs* first = nullptr;
  if (getifaddrs(&first) != 0) return {};
  const std::unique_ptr<ifaddrs, decltype(&freeifaddrs)> interfaces(first, freeifaddrs);
  const std::string default_interface = FindDefaultInterface();
  std::vector<std::string> addresses;
  for (const ifaddrs* entry = first; entry != nullptr; entry = entry->ifa_next) {
    if (entry->ifa_addr == nullptr || entry->ifa_addr->sa_family != AF_INET ||
        (entry->ifa_flags & (IFF_LOOPBACK | IFF_RUNNING)) != IFF_RUNNING) {
      continue;
    }
    const auto* address = reinterpret_cast<const sockaddr_in*>(entry->ifa_addr);
    addresses.insert(entry->ifa_name == default_interface ? addresses.begin() : addresses.end(),
                     boost::asio::ip::address_v4(ntohl(address->sin_addr.s_addr)).to_string());
  }
  return addresses;
}

}  // namespace seqsplit
