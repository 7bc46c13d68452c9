#include "model/hub_client.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <boost/algorithm/string.hpp>
#include <boost/property_tree/ini_parser.hpp>
#include <chrono>
#include <condition_variable>
#include <cstdlib>
#include <mutex>

#include "base/file.h"
#include "http_client/http_client.h"

namespace seqsplit {
namespace {

constexpr int kMaxFailureCount = 5;  // Consecutive, without progress.
constexpr std::chrono::milliseconds kRetryDelay{500};
constexpr std::chrono::seconds kMaxRetryAfter{600};

// Returns the value of the first of these variables that is not empty, or an empty string.
std::string ReadVariable(std::initializer_list<const char*> names) {
  for (const char* name : names) {
    if (const char* value = std::getenv(name); value && *value) return value;
  }
  return "";
}

// The values are those that huggingface_hub takes for true.
bool ReadFlag(std::initializer_list<const char*> names) {
  const std::string value = boost::to_upper_copy(ReadVariable(names));
  return value == "1" || value == "ON" || value == "YES" || value == "TRUE";
}

std::filesystem::path FindTokenPath() {
  for (const auto& [name, suffix] : {std::pair{"HF_TOKEN_PATH", ""},
                                     {"HF_HOME", "/token"},
                                     {"XDG_CACHE_HOME", "/huggingface/token"},
                                     {"HOME", "/.cache/huggingface/token"}}) {
    if (const std::string path = ReadVariable({name}); !path.empty()) return path + suffix;
  }
  return {};
}

std::string ReadProfileToken(const std::string& profile) try {
  boost::property_tree::ptree tokens;
  read_ini((FindTokenPath().parent_path() / "stored_tokens").string(), tokens);
  return tokens.get<std::string>({"oauth-" + profile + "\nhf_token", '\n'});
} catch (const boost::property_tree::ptree_error&) {
  spdlog::warn("HF_PROFILE is {}, which has no stored token, so none is sent", profile);
  return "";
}

// Follows get_token_to_send of huggingface_hub, which also counts HF_TOKEN as implicit.
std::string ReadToken() {
  if (ReadFlag({"HF_HUB_DISABLE_IMPLICIT_TOKEN"})) return "";
  if (const std::string profile = ReadVariable({"HF_PROFILE"}); !profile.empty())
    return ReadProfileToken(profile);
  const std::string token = ReadVariable({"HF_TOKEN", "HUGGING_FACE_HUB_TOKEN"});
  return token.empty() ? ReadFile(FindTokenPath()).value_or("") : token;
}

// The hub states the wait after a 429 as `RateLimit: "api";r=0;t=SECONDS`.
std::chrono::seconds GetRetryAfter(HttpClientReply& reply) {
  constexpr std::string_view kMarker = ";r=0;t=";
  const std::string value = boost::erase_all_copy(reply.headers["ratelimit"], " ");
  const size_t offset = value.find(kMarker);
  if (reply.status != 429 || offset == std::string::npos) return reply.retry_after;
  return std::chrono::seconds(std::atoi(value.c_str() + offset + kMarker.size()));
}

// Parses `Link: <URL>; rel="next"`. Only the path is used, so the token goes to no other host, and
// a mirror that repeats the hub's header still works.
std::string FindNextPagePath(const std::string& link) {
  const size_t relation_offset = link.find(R"(rel="next")");
  if (relation_offset == std::string::npos) return "";
  const size_t begin = link.find("/api/", link.rfind('<', relation_offset));
  return begin == std::string::npos ? "" : link.substr(begin, link.find('>', begin) - begin);
}

ErrorCode ClassifyHttpStatus(int status) {
  if (status == 404) return ErrorCode::kNotFound;
  if (status == 401 || status == 403) return ErrorCode::kPermissionDenied;
  return status >= 500 || status == 408 || status == 429 ? ErrorCode::kUnavailable
                                                         : ErrorCode::kIoFailure;
}

Result<HttpClientReply> GetRange(const HubSettings& settings, const std::string& path,
                                 uint64_t first_byte, const BodyConsumer& consume_body) {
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
    return !settings.stop.stop_requested() &&
           silence < std::chrono::seconds(settings.idle_timeout_seconds);
  };
  return SendHttpRequest(request);
}

}  // namespace

HubSettings ReadHubSettings() {
  HubSettings settings;
  if (const char* value = std::getenv("HF_ENDPOINT"); value && *value) settings.endpoint = value;
  if (settings.endpoint.ends_with('/')) settings.endpoint.pop_back();
  settings.token = boost::trim_copy(ReadToken());
  settings.allows_download = !ReadFlag({"HF_HUB_OFFLINE", "TRANSFORMERS_OFFLINE"});
  if (const char* value = std::getenv("HF_HUB_DOWNLOAD_TIMEOUT"); value && std::atoi(value) > 0) {
    settings.idle_timeout_seconds = std::atoi(value);
  }
  return settings;
}

Status WaitUnlessStopped(const HubSettings& settings, std::chrono::milliseconds delay) {
  std::mutex mutex;
  std::unique_lock lock(mutex);
  std::condition_variable_any().wait_for(lock, settings.stop, delay, [] { return false; });
  if (!settings.stop.stop_requested()) return {};
  return MakeError(ErrorCode::kCancelled, "the download was stopped");
}

Result<std::string> GetHubResource(const HubSettings& settings, const std::string& path,
                                   uint64_t first_byte, const BodyConsumer& consume_body) {
  uint64_t highest_offset = first_byte;
  for (int failure_count = 0;;) {
    uint64_t end_offset = first_byte;
    Result<HttpClientReply> reply =
        GetRange(settings, path, first_byte, [&](uint64_t offset, std::string_view bytes) {
          end_offset = offset + bytes.size();
          return consume_body(offset, bytes);
        });
    if (reply && reply->status / 100 == 2) return FindNextPagePath(reply->headers["link"]);
    const Error error = reply
                            ? MakeError(ClassifyHttpStatus(reply->status), "{}{} returned HTTP {}",
                                        settings.endpoint, path, reply->status)
                                  .error()
                            : reply.error();
    first_byte = end_offset;
    failure_count = end_offset > highest_offset ? 1 : failure_count + 1;
    highest_offset = std::max(highest_offset, end_offset);
    if (error.code != ErrorCode::kUnavailable || failure_count == kMaxFailureCount ||
        settings.stop.stop_requested()) {
      return std::unexpected(error);
    }
    std::chrono::milliseconds delay = kRetryDelay * failure_count;
    if (reply) delay += std::clamp(GetRetryAfter(*reply), {}, kMaxRetryAfter);
    spdlog::warn("{}; retrying in {} ms", error.message, delay.count());
    SEQSPLIT_RETURN_IF_ERROR(WaitUnlessStopped(settings, delay));
  }
}

}  // namespace seqsplit
