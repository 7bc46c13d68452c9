// Usage: link_relay TAP TAP SETTINGS_FILE
//
// Creates two tap devices and forwards frames between them with delay, jitter, loss and delay
// spikes in each direction, for kernels without netem. SETTINGS_FILE holds the five numbers of
// LinkSettings and is read again on SIGHUP. Frames are never reordered.

#include <fcntl.h>
#include <linux/if.h>
#include <linux/if_tun.h>
#include <poll.h>
#include <sys/ioctl.h>
#include <sys/signalfd.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <chrono>
#include <csignal>
#include <cstring>
#include <deque>
#include <fstream>
#include <random>
#include <tuple>

#include "base/error.h"
#include "link_relay/frame_loss.h"

namespace seqsplit {
namespace {

constexpr size_t kMaxQueuedBytes = size_t{256} << 20;
constexpr int kMaxFramesPerBatch = 64;

struct LinkSettings {
  double delay_ms = 0;
  double jitter_ms = 0;  // The upper bound of a uniformly distributed extra delay.
  double loss_percent = 0;
  double spike_ms = 0;           // The link forwards nothing for this long.
  double spike_interval_ms = 0;  // The mean of the exponentially distributed time between spikes.
};

struct DelayedFrame {
  double release_time_ms = 0;
  std::string bytes;
};

// A tap device and the frames read from it that wait to be written to the other.
struct Port {
  int descriptor = -1;
  std::deque<DelayedFrame> queue;
  size_t queued_bytes = 0;
};

double GetTimeMs() {
  const auto time = std::chrono::steady_clock::now().time_since_epoch();
  return std::chrono::duration<double, std::milli>(time).count();
}

Result<int> CreateTap(const std::string& name) {
  ifreq request{};
  name.copy(request.ifr_name, IFNAMSIZ - 1);
  request.ifr_flags = IFF_TAP | IFF_NO_PI | IFF_VNET_HDR;
  const int descriptor = open("/dev/net/tun", O_RDWR | O_NONBLOCK);
  if (descriptor < 0 || ioctl(descriptor, TUNSETIFF, &request) < 0 ||
      ioctl(descriptor, TUNSETOFFLOAD, TUN_F_CSUM | TUN_F_TSO4) < 0) {
    return MakeError(ErrorCode::kIoFailure, "cannot create tap {}: {}", name, std::strerror(errno));
  }
  return descriptor;
}

class LinkRelay {
 public:
  // Returns only on failure.
  Status Run(const std::array<std::string, 2>& tap_names, const std::string& settings_path) {
    sigset_t signals;
    sigemptyset(&signals);
    sigaddset(&signals, SIGHUP);
    sigprocmask(SIG_BLOCK, &signals, nullptr);
    const int signal_descriptor = signalfd(-1, &signals, SFD_NONBLOCK);
    SEQSPLIT_RETURN_IF_ERROR(ReadSettings(settings_path));
    SEQSPLIT_ASSIGN_OR_RETURN(ports_[0].descriptor, CreateTap(tap_names[0]));
    SEQSPLIT_ASSIGN_OR_RETURN(ports_[1].descriptor, CreateTap(tap_names[1]));
    while (true) {
      std::array<pollfd, 3> events{{{ports_[0].descriptor, POLLIN, 0},
                                    {ports_[1].descriptor, POLLIN, 0},
                                    {signal_descriptor, POLLIN, 0}}};
      const timespec timeout = ComputeTimeout();
      ppoll(events.data(), events.size(), &timeout, nullptr);
      if (signalfd_siginfo signal;
          events[2].revents != 0 && read(signal_descriptor, &signal, sizeof(signal)) > 0) {
        SEQSPLIT_RETURN_IF_ERROR(ReadSettings(settings_path));
      }
      for (size_t index = 0; index < ports_.size(); ++index) {
        if (events[index].revents & POLLERR) {
          return MakeError(ErrorCode::kIoFailure, "tap {} was deleted", tap_names[index]);
        }
        if (events[index].revents != 0) ReceiveFrames(ports_[index]);
        ReleaseFrames(ports_[index], ports_[1 - index].descriptor);
      }
    }
  }

 private:
  Status ReadSettings(const std::string& path) {
    std::ifstream file(path);
    file >> settings_.delay_ms >> settings_.jitter_ms >> settings_.loss_percent >>
        settings_.spike_ms >> settings_.spike_interval_ms;
    if (!file || settings_.spike_interval_ms <= 0) {
      return MakeError(ErrorCode::kInvalidArgument, "{} does not hold valid settings", path);
    }
    ScheduleSpike(GetTimeMs());
    return {};
  }

  void ScheduleSpike(double earliest_time_ms) {
    spike_begin_ms_ = earliest_time_ms +
                      std::exponential_distribution(1 / settings_.spike_interval_ms)(generator_);
  }

  double DrawReleaseTime() {
    const double now_ms = GetTimeMs();
    while (spike_begin_ms_ + settings_.spike_ms <= now_ms) {
      ScheduleSpike(spike_begin_ms_ + settings_.spike_ms);
    }
    const double send_time_ms =
        now_ms < spike_begin_ms_ ? now_ms : spike_begin_ms_ + settings_.spike_ms;
    return send_time_ms + settings_.delay_ms + settings_.jitter_ms * DrawFraction();
  }

  double DrawFraction() { return std::uniform_real_distribution(0.0, 1.0)(generator_); }

  void ReceiveFrames(Port& port) {
    const auto is_lost = [&] { return 100 * DrawFraction() < settings_.loss_percent; };
    for (int frame_count = 0; frame_count < kMaxFramesPerBatch; ++frame_count) {
      const ssize_t size = read(port.descriptor, buffer_.data(), buffer_.size());
      if (size <= 0) return;
      if (port.queued_bytes > kMaxQueuedBytes) continue;
      for (std::string& frame : ApplyLoss(buffer_.substr(0, size), is_lost)) {
        port.queued_bytes += frame.size();
        port.queue.push_back({DrawReleaseTime(), std::move(frame)});
      }
    }
  }

  static void ReleaseFrames(Port& port, int output_descriptor) {
    const double now_ms = GetTimeMs();
    while (!port.queue.empty() && port.queue.front().release_time_ms <= now_ms) {
      const std::string& frame = port.queue.front().bytes;
      // A write fails only while the device is down, when a real link would drop the frame too.
      std::ignore = write(output_descriptor, frame.data(), frame.size());
      port.queued_bytes -= frame.size();
      port.queue.pop_front();
    }
  }

  timespec ComputeTimeout() const {
    double timeout_ms = 999;
    for (const Port& port : ports_) {
      if (port.queue.empty()) continue;
      timeout_ms = std::clamp(port.queue.front().release_time_ms - GetTimeMs(), 0.0, timeout_ms);
    }
    return {.tv_sec = 0, .tv_nsec = static_cast<long>(timeout_ms * 1e6)};
  }

  LinkSettings settings_;
  std::array<Port, 2> ports_;
  double spike_begin_ms_ = 0;
  std::mt19937_64 generator_{std::random_device{}()};
  std::string buffer_ = std::string(kVirtioHeaderSize + 65536 + 64, '\0');
};

}  // namespace
}  // namespace seqsplit

int main(int argument_count, char** arguments) {
  if (argument_count != 4) {
    fmt::print(stderr, "usage: link_relay TAP TAP SETTINGS_FILE\n");
    return 2;
  }
  const auto status = seqsplit::LinkRelay().Run({arguments[1], arguments[2]}, arguments[3]);
  fmt::print(stderr, "link_relay: {}\n", status.error().message);
  return 1;
}
