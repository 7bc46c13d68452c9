// Times the transport between testbed hosts; journal/transport.md has its results. Without --peer,
// it only acknowledges frames. With it, it sends each peer a transfer after each idle period, and
// prints the transfer times, the longest control round trip meanwhile and its own CPU time.

#include <CLI/CLI.hpp>
#include <boost/asio/io_context.hpp>
#include <ctime>

#include "net/certificate.h"
#include "net/coroutine.h"
#include "net/transport.h"

namespace seqsplit {
namespace {

using Clock = std::chrono::steady_clock;
using Milliseconds = std::chrono::duration<double, std::milli>;

constexpr int kChunkCount = 28;

struct Options {
  std::string address;
  std::vector<std::string> peers;
  double transfer_megabytes = 10;
  double link_mbit = 900;
  int idle_ms = 1000;
  int repeat_count = 5;
  bool sends_background = false;
};

class Benchmark {
 public:
  Benchmark(asio::io_context& event_loop, Options options) : options_(std::move(options)) {
    const HostPort address = ParseHostPort(options_.address).value();
    transport_ =
        Transport::Listen(
            event_loop, {options_.address, address, address, GeneratePrivateKey(), {{"benchmark"}}},
            {std::bind_front(&Benchmark::HandleFrame, this), [](const std::string&, PeerEvent) {}})
            .value();
    transport_->SetLinkRates(options_.link_mbit * 1e6, options_.link_mbit * 1e6);
    for (const std::string& peer : options_.peers) transport_->AddPeer(peer, peer);
    if (!options_.peers.empty())
      SpawnCoroutine(event_loop.get_executor(), RunTransfers(event_loop));
  }

 private:
  void HandleFrame(const std::string& peer, const Frame& frame) {
    if (frame.header == "ping" || frame.header == "last") {
      transport_->Send(peer, Channel::kControl, {frame.header + " received"});
    } else if (frame.header == "ping received") {
      max_round_trip_ = std::max<Milliseconds>(max_round_trip_, Clock::now() - ping_time_);
      is_ping_pending_ = false;
    } else if (frame.header == "last received") {
      transfer_times_ms_[peer] = Milliseconds(Clock::now() - start_time_).count();
    }
  }

  void SendTransfer(const std::string& peer, Channel channel, const SharedBytes& chunk) {
    for (int index = 1; index <= kChunkCount; ++index) {
      const bool is_last = index == kChunkCount && channel == Channel::kBulk;
      transport_->Send(peer, channel, {is_last ? "last" : "", chunk});
    }
  }

  asio::awaitable<void> RunTransfers(asio::io_context& event_loop) {
    const SharedBytes chunk =
        ShareBytes(std::string(options_.transfer_megabytes * 1e6 / kChunkCount, 'x'));
    for (int run = 0; run < options_.repeat_count; ++run) {
      co_await SleepFor(std::chrono::milliseconds(options_.idle_ms));
      if (options_.sends_background)
        SendTransfer(options_.peers.front(), Channel::kBackground, chunk);
      transfer_times_ms_.clear();
      max_round_trip_ = {};
      start_time_ = Clock::now();
      const std::clock_t start_cpu_time = std::clock();
      for (const std::string& peer : options_.peers) SendTransfer(peer, Channel::kBulk, chunk);
      while (transfer_times_ms_.size() < options_.peers.size()) {
        if (!std::exchange(is_ping_pending_, true)) {
          ping_time_ = Clock::now();
          transport_->Send(options_.peers.front(), Channel::kControl, {"ping"});
        }
        co_await SleepFor(std::chrono::milliseconds(20));
      }
      for (const auto& [peer, time_ms] : transfer_times_ms_) fmt::print("{:.0f} ", time_ms);
      fmt::print("ms; control round trip {:.0f} ms; CPU {:.0f} ms\n", max_round_trip_.count(),
                 1e3 * (std::clock() - start_cpu_time) / CLOCKS_PER_SEC);
      std::fflush(stdout);
    }
    event_loop.stop();
  }

  const Options options_;
  std::unique_ptr<Transport> transport_;
  Clock::time_point start_time_;
  Clock::time_point ping_time_;
  bool is_ping_pending_ = false;
  Milliseconds max_round_trip_{0};
  std::map<std::string, double> transfer_times_ms_;
};

}  // namespace
}  // namespace seqsplit

int main(int argument_count, char** arguments) {
  seqsplit::Options options;
  CLI::App parser("Times transfers over the transport");
  parser.option_defaults()->always_capture_default();
  parser.add_option("address", options.address, "IP:PORT to listen on")->required();
  parser.add_option("--peer", options.peers, "IP:PORT of a receiver; repeatable");
  parser.add_option("--megabytes", options.transfer_megabytes, "Size of each transfer");
  parser.add_option("--link-mbit", options.link_mbit, "This host's link rate");
  parser.add_option("--idle-ms", options.idle_ms, "Pause before each transfer");
  parser.add_option("--repeats", options.repeat_count, "Number of transfers");
  parser.add_flag("--background", options.sends_background, "Add as much background traffic");
  CLI11_PARSE(parser, argument_count, arguments);
  boost::asio::io_context event_loop(1);
  const seqsplit::Benchmark benchmark(event_loop, options);
  event_loop.run();
}
