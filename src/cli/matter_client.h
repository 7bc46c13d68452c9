#pragma once

#include <atomic>
#include <mutex>

#include "cli/cluster_client.h"
#include "http_client/http_client.h"

namespace seqsplit {

// Calls the routes of one matter. A request that fails for its node is repeated on the others, and
// fails with kUnavailable after two minutes. Thread-safe.
class MatterClient {
 public:
  explicit MatterClient(ClusterEndpoints endpoints)
      : endpoints_(std::move(endpoints)),
        retry_times_(endpoints_.urls.size()),
        is_outdated_(endpoints_.urls.size()) {}

  // Selects the caller's matter with this name or ID, which they must edit. Returns true if there
  // was none, and it has created one. Not thread-safe.
  Result<bool> OpenMatter(const std::string& name);

  // Returns all documents, oldest first. Fails with kUnavailable if some can be missing.
  Result<std::vector<nlohmann::json>> ListFiles();

  // `source` is a "sync_source" of the API, which makes a repetition harmless. `text_encoding` can
  // be empty.
  Result<nlohmann::json> UploadFile(const std::string& name, const std::string& bytes,
                                    const nlohmann::json& source, const std::string& text_encoding);

  // Adds or replaces one of the caller's sources of a file, and moves the file to its path. Fails
  // with kConflict if another source has another path.
  Result<nlohmann::json> SetSource(const std::string& file_id, const nlohmann::json& source);

  // Deletes the file if it has no other source, which `is_last` expects. Returns true if the file
  // is gone. `replacement_id` can be empty. Fails with kConflict if that file is gone, or
  // if `is_last` is wrong and `retries_conflict` is false.
  Result<bool> RemoveSource(const std::string& file_id, const std::string& source_id, bool is_last,
                            const std::string& replacement_id, bool can_be_renamed,
                            bool retries_conflict);

 private:
  using Clock = std::chrono::steady_clock;

  size_t SelectNode();
  Result<nlohmann::json> SendOnce(const std::string& path, HttpClientRequest& request);
  Result<nlohmann::json> SendWithRetries(const std::string& path, HttpClientRequest request);
  Result<std::vector<nlohmann::json>> ListItems(const std::string& path);

  const ClusterEndpoints endpoints_;
  std::string files_path_;
  std::mutex large_body_mutex_;  // Held while a large body is being sent.
  std::atomic<size_t> request_count_ = 0;
  std::vector<std::atomic<Clock::time_point>> retry_times_;  // By the index of a failed node.
  std::vector<std::atomic<bool>> is_outdated_;               // By node index.
};

}  // namespace seqsplit
