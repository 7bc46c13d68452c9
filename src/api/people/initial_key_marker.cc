#include "api/people/initial_key_marker.h"

#include <spdlog/spdlog.h>

#include <boost/asio/steady_timer.hpp>
#include <boost/asio/use_awaitable.hpp>

#include "api/routes/route.h"
#include "base/file.h"

namespace seqsplit {
namespace {

constexpr std::chrono::seconds kPollInterval(1);

}  // namespace

std::filesystem::path GetRevocationMarkerPath(std::filesystem::path key_path) {
  return key_path += ".revoked";
}

bool HasRevocationMarker(const std::filesystem::path& key_path, const std::string& api_key_hash) {
  return ReadFile(GetRevocationMarkerPath(key_path)) == GetApiKeyId(api_key_hash);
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
  const auto write_marker = [&] {
    const std::filesystem::path& key_path = settings.initial_api_key_file;
    const Status status = WriteFileAtomically(GetRevocationMarkerPath(key_path),
                                              GetApiKeyId(settings.initial_api_key_hash));
    if (status || HasRevocationMarker(key_path, settings.initial_api_key_hash)) return;
    spdlog::warn("the key in {} is revoked; delete that file: {}", key_path.string(),
                 status.error().message);
  };
  co_await services.library_write_workers.RunJob("initial key", std::chrono::steady_clock::now(),
                                                 write_marker);
}

}  // namespace seqsplit
