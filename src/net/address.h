#pragma once

#include <cstdint>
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

// Returns the IPv4 addresses of the running interfaces other than loopback. That of the default
// route's interface is first.
std::vector<std::string> ListLocalAddresses();

}  // namespace seqsplit
