#include "node/core_io.h"

#include <spdlog/spdlog.h>

#include <array>
#include <ctime>
#include <utility>

namespace seqsplit {

Instant ReadBootClock() {
  timespec time{};
  clock_gettime(CLOCK_BOOTTIME, &time);
  return Instant(std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec / 1000));
}

void WriteLogEntry(const LogEntry& entry) {
  constexpr std::array kLevels{spdlog::level::info, spdlog::level::warn, spdlog::level::err};
  spdlog::log(kLevels[std::to_underlying(entry.level)], "{}", entry.text);
}

void SendCoreMessage(PeerNetwork& network, OutgoingMessage message) {
  constexpr std::array kChannels{Channel::kControl, Channel::kBulk, Channel::kBackground,
                                 Channel::kRepair};
  wire::PeerMessage wrapper;
  *wrapper.mutable_envelope() = std::move(message.envelope);
  network.Send(message.destination, kChannels[std::to_underlying(message.lane)], wrapper,
               std::move(message.attachment), message.transfer_id, message.order);
}

}  // namespace seqsplit
