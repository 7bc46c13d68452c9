#include "model/hub_client.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <chrono>
#include <cstdlib>
#include <thread>

#include "http_client/http_client.h"

namespace seqsplit {
namespace {

constexpr int kMaxFailureCount = 5;  // Consecutive, without progress.
constexpr std::chrono::milliseconds kRetryDelay{500};

ErrorCode ClassifyHttpStatus(int status) {
  if (status == 404) return ErrorCode::kNotFound;
  if (status == 401 || status == 403) return ErrorCode::kPermissionDenied;
  return status >= 500 || status == 408 || status == 429 ? ErrorCode::kUnavailable
                                                         : ErrorCode::kIoFailure;
}

// Fails with kUnavailable if a retry can succeed.
Status GetRange(const HubSettings& settings, const std::string& path, uint64_t first_byte,
                const BodyConsumer& consume_body) {
  HttpClientRequest request{
      .url = settings.endpoint + path, .api_key = settings.token, .is_internet_request = true};
  if (first_byte > 0) request.headers.push_back(fmt::format("Range: bytes={}-", first_byte));
  uint64_t received_byte_count = 0;
  request.on_body = [&](int status, std::string_view bytes) {
    const uint64_t offset = (status == 206 ? first_byte : 0) + received_byte_count;
    received_byte_count += bytes.size();
    return consume_body(offset, bytes);
  };
  request.should_continue = [&](std::chrono::milliseconds silence) {
    return silence < std::chrono::seconds(settings.idle_timeout_seconds);
  };
  SEQSPLIT_ASSIGN_OR_RETURN(const HttpClientReply reply, SendHttpRequest(request));
  if (reply.status / 100 == 2) return {};
  return MakeError(ClassifyHttpStatus(reply.status), "{} returned HTTP {}", request.url,
                   reply.status);
}

}  // namespace

HubSettings ReadHubSettings() {
  HubSettings settings;
  if (const char* value = std::getenv("HF_ENDPOINT"); value && *value) settings.endpoint = value;
  if (settings.endpoint.ends_with('/')) settings.endpoint.pop_back();
  if (const char* value = std::getenv("HF_TOKEN")) settings.token = value;
  if (const char* value = std::getenv("HF_HUB_DOWNLOAD_TIMEOUT"); value && std::atoi(value) > 0) {
    settings.idle_timeout_seconds = std::atoi(value);
  }
  return settings;
}

Status GetHubResource(const HubSettings& settings, const std::string& path, uint64_t first_byte,
                      const BodyConsumer& consume_body) {
  uint64_t highest_offset = first_byte;
  for (int failure_count = 0;;) {
    uint64_t end_offset = first_byte;
    Status status =
        GetRange(settings, path, first_byte, [&](uint64_t offset, std::string_view bytes) {
          end_offset = offset + bytes.size();
          return consume_body(offset, bytes);
        });
    first_byte = end_offset;
    failure_count = end_offset > highest_offset ? 1 : failure_count + 1;
    highest_offset = std::max(highest_offset, end_offset);
    if (status || status.error().code != ErrorCode::kUnavailable ||
        failure_count == kMaxFailureCount) {
      return status;
    }
    spdlog::warn("{}; retrying", status.error().message);
    std::this_thread::sleep_for(kRetryDelay * failure_count);
  }
}

}  // namespace seqsplit
