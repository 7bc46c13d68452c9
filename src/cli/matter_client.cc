#include "cli/matter_client.h"

#include <algorithm>
#include <set>
#include <thread>

#include "base/bytes.h"
#include "base/crypto.h"
#include "cluster/library_keys.h"

namespace seqsplit {
namespace {

using nlohmann::json;
using namespace std::chrono_literals;

constexpr auto kRetryTimeout = 2min;
constexpr auto kRetryDelay = 250ms;
constexpr auto kFailedNodeDelay = 10s;
constexpr auto kProbeInterval = 5s;
constexpr size_t kLargeBodyBytes = 1 << 20;

ErrorCode ConvertStatus(int status) {
  if (status == 401) return ErrorCode::kUnauthenticated;
  if (status == 403) return ErrorCode::kPermissionDenied;
  if (status == 404) return ErrorCode::kNotFound;
  if (status == 409) return ErrorCode::kConflict;
  return status == 429 || status > 500 ? ErrorCode::kUnavailable : ErrorCode::kInvalidArgument;
}

// A node of release 0.3.0 neither lists nor accepts the sources of a file.
bool IsFromOutdatedNode(const json& body) {
  const auto has_value = [&](const char* pointer, const char* value) {
    const json::json_pointer location(pointer);
    return body.contains(location) && body[location] == value;
  };
  // This client sends no attributes, which such a node requires in an update.
  return (has_value("/error/code", "unsupported_parameter") &&
          has_value("/error/param", "sync_source")) ||
         has_value("/error/param", "attributes") ||
         (has_value("/data/0/object", "vector_store.file") &&
          !body["data"][0].contains("sync_sources"));
}

template <typename Value>
Result<Value> RepeatWhileUnavailable(const std::function<Result<Value>()>& run_attempt) {
  Result<Value> result = run_attempt();
  const auto deadline = std::chrono::steady_clock::now() + kRetryTimeout;
  while (!result && result.error().code == ErrorCode::kUnavailable &&
         std::chrono::steady_clock::now() < deadline) {
    std::this_thread::sleep_for(kRetryDelay);
    result = run_attempt();
  }
  return result;
}

}  // namespace

size_t MatterClient::SelectNode() {
  size_t index = 0;
  for (size_t attempt = 0; attempt <= retry_times_.size(); ++attempt) {
    index = request_count_++ % retry_times_.size();
    if (Clock::now() >= retry_times_[index].load()) break;
  }
  return index;
}

Result<json> MatterClient::SendOnce(const std::string& path, HttpClientRequest& request) {
  // A node limits the time for a body, which concurrent ones on a slow link would all exceed.
  std::unique_lock body_lock(large_body_mutex_, std::defer_lock);
  if (request.body.size() >= kLargeBodyBytes) body_lock.lock();
  request.on_body_sent = [&] { body_lock = {}; };
  const size_t node_index = SelectNode();
  const std::string& url = endpoints_.urls[node_index];
  request.url = url + path;
  request.api_key = endpoints_.api_key;
  request.ca_file = endpoints_.ca_file;
  // OCR can take minutes without a byte, so only a node that answers no probe has failed.
  request.should_continue = [&, probe_time = Clock::now() +
                                             kProbeInterval](std::chrono::milliseconds) mutable {
    if (Clock::now() < probe_time) return true;
    probe_time = Clock::now() + kProbeInterval;
    const auto awaits_probe = [](std::chrono::milliseconds silence) {
      return silence < kProbeInterval;
    };
    return SendHttpRequest({.url = url + "/health",
                            .ca_file = endpoints_.ca_file,
                            .should_continue = awaits_probe})
        .has_value();
  };
  const Result<HttpClientReply> reply = SendHttpRequest(request);
  if (!reply || reply->status > 500) retry_times_[node_index] = Clock::now() + kFailedNodeDelay;
  if (!reply) return std::unexpected(reply.error());
  json body = json::parse(reply->body, nullptr, /*allow_exceptions=*/false);
  is_outdated_[node_index] = IsFromOutdatedNode(body);
  if (is_outdated_[node_index]) {
    retry_times_[node_index] = Clock::now() + kFailedNodeDelay;
    const bool are_all_outdated = std::ranges::all_of(
        is_outdated_, [](const std::atomic<bool>& flag) { return flag.load(); });
    return MakeError(are_all_outdated ? ErrorCode::kUnsupported : ErrorCode::kUnavailable,
                     "{} has an earlier release; upgrade it, or sync with that release", url);
  }
  if (reply->status == 200 && body.is_object()) {
    if (body.value("is_complete", true)) return body;
    return MakeError(ErrorCode::kUnavailable, "files can be on unreachable storage nodes");
  }
  const json::json_pointer message("/error/message");
  return MakeError(
      ConvertStatus(reply->status), "{} answered with status {}: {}", url, reply->status,
      body.contains(message) && body[message].is_string() ? body[message].get<std::string>()
                                                          : "the reply is not from seqsplit");
}

Result<json> MatterClient::SendWithRetries(const std::string& path, HttpClientRequest request) {
  return RepeatWhileUnavailable<json>([&] { return SendOnce(path, request); });
}

Result<std::vector<json>> MatterClient::ListItems(const std::string& path) {
  std::vector<json> items;
  while (true) {
    const std::string cursor = items.empty() ? "" : items.back().value("id", "");
    SEQSPLIT_ASSIGN_OR_RETURN(
        json page,
        SendWithRetries(fmt::format("{}?order=asc&limit=2000&after={}", path, cursor), {}));
    for (json& item : page["data"]) items.push_back(std::move(item));
    if (!page.value("has_more", false)) return items;
  }
}

Result<bool> MatterClient::OpenMatter(const std::string& name) {
  // As RequestFields::GetLabel stores it.
  std::string stored_name = name;
  std::ranges::replace_if(stored_name, [](unsigned char byte) { return byte < ' '; }, ' ');
  // A creation whose reply is lost can have taken effect, so each attempt lists the matters first.
  return RepeatWhileUnavailable<bool>([&]() -> Result<bool> {
    SEQSPLIT_ASSIGN_OR_RETURN(std::vector<json> matters, ListItems("/v1/vector_stores"));
    std::set<std::string> listed_ids;
    for (const json& matter : matters) listed_ids.insert(matter.value("id", ""));
    std::erase_if(matters, [&](const json& matter) {
      return matter.value("id", "") != name && matter.value("name", "") != stored_name;
    });
    const bool creates_matter = matters.empty();
    if (creates_matter) {
      if (IsMatterPrincipal(name))
        return MakeError(ErrorCode::kNotFound, "you have no matter with the ID {}", name);
      HttpClientRequest request{.method = "POST", .body = json{{"name", name}}.dump()};
      // Concurrent syncs send the same keys. An earlier key can belong to a matter that was
      // renamed.
      for (int index = 0; matters.empty(); ++index) {
        request.headers = {
            fmt::format("Idempotency-Key: sync/{}/{}", EncodeHex(ComputeSha256(name)), index)};
        SEQSPLIT_ASSIGN_OR_RETURN(json matter, SendOnce("/v1/vector_stores", request));
        if (!listed_ids.contains(matter.value("id", ""))) matters.push_back(std::move(matter));
      }
    }
    std::string ids;
    for (const json& matter : matters) ids += (ids.empty() ? "" : ", ") + matter.value("id", "");
    if (matters.size() > 1)
      return MakeError(ErrorCode::kInvalidArgument,
                       "several matters have this name; pass one ID as --matter: {}", ids);
    if (matters.front().value("role", "") != "edit")
      return MakeError(ErrorCode::kPermissionDenied, "you can only read the matter {}", name);
    files_path_ = fmt::format("/v1/vector_stores/{}/files", ids);
    return creates_matter;
  });
}

Result<std::vector<json>> MatterClient::ListFiles() { return ListItems(files_path_); }

Result<json> MatterClient::UploadFile(const std::string& name, const std::string& bytes,
                                      const json& source, const std::string& text_encoding) {
  const std::string boundary = EncodeHex(GenerateRandomBytes(16));
  HttpClientRequest request{.method = "POST",
                            .content_type = "multipart/form-data; boundary=" + boundary};
  const auto add_field = [&](const char* field_name, const std::string& content) {
    fmt::format_to(std::back_inserter(request.body),
                   "--{}\r\nContent-Disposition: form-data; name=\"{}\"\r\n\r\n{}\r\n", boundary,
                   field_name, content);
  };
  add_field("filename", name);  // In a field of its own, it needs no escaping.
  add_field("sync_source", source.dump());
  add_field("file", bytes);
  request.body += fmt::format("--{}--\r\n", boundary);
  return SendWithRetries(files_path_ + "?encoding=" + EscapePathSegment(text_encoding),
                         std::move(request));
}

Result<json> MatterClient::SetSource(const std::string& file_id, const json& source) {
  return SendWithRetries(files_path_ + "/" + file_id,
                         {.method = "POST", .body = json{{"sync_source", source}}.dump()});
}

Result<bool> MatterClient::RemoveSource(const std::string& file_id, const std::string& source_id,
                                        bool is_last, const std::string& replacement_id,
                                        bool can_be_renamed, bool retries_conflict) {
  constexpr int kMaxAttemptCount = 4;
  const std::string deletion_path =
      fmt::format("{}/{}?sync_source={}&replaced_by={}&can_be_renamed={}", files_path_, file_id,
                  EscapePathSegment(source_id), replacement_id == file_id ? "" : replacement_id,
                  can_be_renamed);
  // Each of the two requests gets a conflict if the other one applies.
  for (int attempt = 1;; ++attempt, is_last = !is_last) {
    const Result<json> reply = is_last ? SendWithRetries(deletion_path, {.method = "DELETE"})
                                       : SetSource(file_id, {{"id", source_id}});
    if (reply) return is_last;
    if (reply.error().code == ErrorCode::kNotFound) return true;
    if (reply.error().code != ErrorCode::kConflict || !retries_conflict ||
        attempt == kMaxAttemptCount)
      return std::unexpected(reply.error());
  }
}

}  // namespace seqsplit
