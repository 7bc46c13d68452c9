#include "net/socket_options.h"

#include <linux/sockios.h>
#include <linux/tcp.h>
#include <netinet/in.h>
#include <sys/ioctl.h>
#include <sys/socket.h>
#include <unistd.h>

#include <string_view>

namespace seqsplit {
namespace {

using std::chrono::microseconds;

// From linux/tcp.h of Linux 6.15.
constexpr int kTcpRtoMaxMs = 44;
constexpr int kTcpRtoMinUs = 45;
constexpr int kTcpStateClose = 7;  // TCP_CLOSE of netinet/tcp.h, which conflicts with linux/tcp.h.
// BBR's window covers this many minimum round trips.
constexpr int kBbrWindowGain = 2;
// On a wired link, scheduling delays alone multiply the round trip.
constexpr microseconds kRoundTripTolerance(2000);

void SetOption(int descriptor, int level, int name, int value) {
  setsockopt(descriptor, level, name, &value, sizeof(value));
}

bool SelectCongestionControl(int descriptor, std::string_view name) {
  return setsockopt(descriptor, IPPROTO_TCP, TCP_CONGESTION, name.data(), name.size()) == 0;
}

}  // namespace

void ConfigureSendingSocket(int descriptor, Channel channel) {
  SelectCongestionControl(descriptor, "bbr");
  SetOption(descriptor, IPPROTO_TCP, kTcpRtoMaxMs, 1000);
  SetOption(descriptor, IPPROTO_TCP, kTcpRtoMinUs, 40'000);
  if (channel == Channel::kControl) {
    // Heartbeats keep data in flight, so this timeout finds every dead path to the peer.
    SetOption(descriptor, IPPROTO_TCP, TCP_USER_TIMEOUT, 1500);
    SetOption(descriptor, IPPROTO_TCP, TCP_THIN_LINEAR_TIMEOUTS, 1);
    // DSCP CS5, which Wi-Fi sends ahead of best-effort traffic, and the highest local queue band.
    SetOption(descriptor, IPPROTO_IP, IP_TOS, 40 << 2);
    SetOption(descriptor, SOL_SOCKET, SO_PRIORITY, 6);
  } else {
    SetOption(descriptor, IPPROTO_TCP, TCP_USER_TIMEOUT, 10'000);
    // Unsent data stays in this process, where it can be cancelled or made to yield.
    SetOption(descriptor, IPPROTO_TCP, TCP_NOTSENT_LOWAT,
              channel == Channel::kBackground ? 128 << 10 : 512 << 10);
  }
}

void ConfigureReceivingSocket(int descriptor, Channel channel) {
  SetOption(descriptor, SOL_SOCKET, SO_KEEPALIVE, 1);
  SetOption(descriptor, IPPROTO_TCP, TCP_KEEPIDLE, 30);
  SetOption(descriptor, IPPROTO_TCP, TCP_KEEPINTVL, 5);
  // A small window stops the sender soon after this end pauses its reads.
  if (channel == Channel::kBackground) SetOption(descriptor, SOL_SOCKET, SO_RCVBUF, 208 << 10);
}

void RestartCongestionControl(int descriptor, microseconds recent_min_round_trip_time) {
  tcp_info statistics{};
  socklen_t size = sizeof(statistics);
  getsockopt(descriptor, IPPROTO_TCP, TCP_INFO, &statistics, &size);
  if (IsMinRoundTripTimeOutdated(microseconds(statistics.tcpi_min_rtt), recent_min_round_trip_time))
    return;
  // Selecting the current algorithm again does nothing. Every process may select Reno.
  static const bool is_bbr_available = IsBbrAvailable();
  if (is_bbr_available && SelectCongestionControl(descriptor, "reno")) {
    SelectCongestionControl(descriptor, "bbr");
  }
}

bool IsMinRoundTripTimeOutdated(microseconds socket_min_round_trip_time,
                                microseconds recent_min_round_trip_time) {
  return recent_min_round_trip_time >
         kBbrWindowGain * socket_min_round_trip_time + kRoundTripTolerance;
}

void UseSmallSegments(int descriptor) {
  SetOption(descriptor, IPPROTO_TCP, TCP_MAXSEG, kSmallSegmentBytes);
}

bool HasEndedInRetransmission(int descriptor) {
  tcp_info statistics{};
  socklen_t size = sizeof(statistics);
  getsockopt(descriptor, IPPROTO_TCP, TCP_INFO, &statistics, &size);
  return statistics.tcpi_state == kTcpStateClose && statistics.tcpi_retransmits >= 2;
}

int64_t CountUnacknowledgedBytes(int descriptor) {
  int byte_count = 0;
  ioctl(descriptor, SIOCOUTQ, &byte_count);
  return byte_count;
}

bool IsBbrAvailable() {
  const int descriptor = socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0);
  const bool is_available = SelectCongestionControl(descriptor, "bbr");
  close(descriptor);
  return is_available;
}

}  // namespace seqsplit
