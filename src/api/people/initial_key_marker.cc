#include "api/people/initial_key_marker.h"

#include <spdlog/spdlog.h>

#include <array>
#include <boost/asio/steady_timer.hpp>
#include <boost/asio/use_awaitable.hpp>

#include "api/routes/route.h"
#include "base/file.h"

namespace seqsplit {
namespace {

namespace fs = std::filesystem;

constexpr std::chrono::seconds kPollInterval(1);

// A StateDirectory of packaging/seqsplit.service, whose user cannot write beside a file in /etc.
constexpr const char* kServiceMarkerDirectory = "/var/lib/seqsplit-revoked-keys";

std::array<fs::path, 2> ListMarkerPaths(const fs::path& key_path, const std::string& api_key_hash) {
  return {key_path.string() + ".revoked",
          fs::path(kServiceMarkerDirectory) / GetApiKeyId(api_key_hash)};
}

void WriteMarkers(const fs::path& key_path, const std::string& api_key_hash) {
  std::vector<std::string> error_messages;
  for (const fs::path& path : ListMarkerPaths(key_path, api_key_hash)) {
    const Status status = WriteFileAtomically(path, GetApiKeyId(api_key_hash));
    if (!status) error_messages.push_back(status.error().message);
  }
  if (FindRevocationMarker(key_path, api_key_hash)) return;
  spdlog::warn("the key in {} is revoked; delete that file: {}", key_path.string(),
               fmt::join(error_messages, "; "));
}

}  // namespace

std::optional<fs::path> FindRevocationMarker(const fs::path& key_path,
                                             const std::string& api_key_hash) {
  for (const fs::path& path : ListMarkerPaths(key_path, api_key_hash)) {
    if (ReadFile(path) == GetApiKeyId(api_key_hash)) return path;
  }
  return std::nullopt;
}

void RemoveRevocationMarkers(const fs::path& key_path, const std::string& api_key_hash) {
  std::error_code ignored_error;
  for (const fs::path& path : ListMarkerPaths(key_path, api_key_hash))
    fs::remove(path, ignored_error);
}

Awaitable<void> RecordInitialKeyRevocation(ApiServices& services) {
  const HttpServerSettings& settings = services.settings;
  if (settings.initial_api_key_file.empty()) co_return;
  const ClientCall call = ReadRegistryCall{std::string(kDeletedKeyPrefix) +
                                           GetApiKeyRegistryKey(settings.initial_api_key_hash)};
  const auto strand = co_await boost::asio::this_coro::executor;
  boost::asio::steady_timer timer(strand);
  while (true) {
    timer.expires_after(kPollInterval);
    co_await timer.async_wait(boost::asio::use_awaitable);
    const auto tombstones = co_await CallCluster<RegistryRead>(services.cluster, call);
    if (tombstones && !tombstones->entries.empty()) break;
  }
  const auto write_markers = [&] {
    WriteMarkers(settings.initial_api_key_file, settings.initial_api_key_hash);
  };
  co_await services.library_write_workers.RunJob("initial key", std::chrono::steady_clock::now(),
                                                 write_markers);
}

}  // namespace seqsplit
