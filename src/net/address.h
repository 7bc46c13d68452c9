#pragma once

#include <cstdint>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "base/error.h"

namespace seqsplit {

struct HostPort {
  std::string host;  // A name, or an IP address without brackets.
  uint16_t port = 0;
};

// Parses "HOST:PORT" or "[IPV6]:PORT". Fails with kInvalidArgument.
Result<HostPort> ParseHostPort(std::string_view text);

std::string FormatHostPort(const HostPort& address);

bool IsIpAddress(const std::string& host);
bool IsLoopbackHost(const std::string& host);

// True for 0.0.0.0 and ::.
bool IsWildcardHost(const std::string& host);

std::string GetHostName();

// Returns the IP addresses of a name or an address in their canonical form, or none after a
// failure.
std::set<std::string> ResolveHost(const std::string& host);

struct LocalAddress {
  std::string host;
  std::string broadcast_host;  // Empty on a point-to-point link.
};

// Returns the IPv4 addresses of the enabled interfaces other than loopback. That of the default
// route's interface is first, and those without a carrier are last.
std::vector<LocalAddress> ListLocalAddresses();

// Returns this machine's address for other machines: `previous_host` if it still has that, else the
// source address of its route to one of `peer_addresses`, else the first of ListLocalAddresses. It
// resolves host names, but sends nothing to the peers.
std::string SelectLocalHost(const std::string& previous_host,
                            const std::vector<std::string>& peer_addresses);

}  // namespace seqsplit
