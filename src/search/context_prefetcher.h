#pragma once

#include <condition_variable>
#include <filesystem>
#include <map>
#include <mutex>
#include <thread>

#include "base/shared_snapshot.h"
#include "library/cluster_client.h"
#include "library/library_reader.h"
#include "model/model.h"

namespace seqsplit {

// Has idle nodes compute the contexts of this node's share of the filed documents, and keeps those
// on its disk within a limit. It runs on its own thread. See docs/internals/stored-contexts.md.
class ContextPrefetcher {
 public:
  // The referents must outlive the prefetcher. Call client.StopCalls before its destructor.
  struct Dependencies {
    LibraryReader& library;
    ClusterService& service;
    ClusterClient& client;
    const Model& model;
    std::string node_id;
    std::filesystem::path data_directory;
    int64_t limit_bytes = 0;  // The contexts also take at most half of the disk's free space.
  };

  struct NodeState {
    std::vector<std::string> storage_nodes;  // Reachable or not. Empty until the node has a lease.
    bool is_idle = false;
    bool is_draining = false;
    uint64_t worker_exclusion_hash = 0;  // It is part of the cache scopes.
  };

  // Of this node's share of the documents.
  struct Progress {
    size_t document_count = 0;
    size_t stored_count = 0;
  };

  explicit ContextPrefetcher(Dependencies dependencies);

  // These two are thread-safe, and do not block.
  void SetNodeState(NodeState state);
  Progress GetProgress() const { return {document_count_, stored_count_}; }

 private:
  using Clock = std::chrono::steady_clock;

  struct Document {
    std::shared_ptr<const FileInfo> file;
    int64_t matter_activity_day = 0;
  };

  // This node's share of the documents.
  struct Share {
    std::vector<std::string> storage_nodes;
    std::vector<Document> documents;  // In order of priority.
    bool is_complete = false;
  };

  struct Attempt {
    Clock::time_point retry_time;
    Clock::duration retry_interval{0};
  };

  void RunUpdates(const std::stop_token& stop_token);
  // Returns whether more work is due at once.
  Result<bool> UpdateContexts(const std::stop_token& stop_token);
  Result<Share> ListDocuments(const NodeState& state);
  // Returns the options that a request has now, and sets `prompt_version_`.
  Result<ChatOptions> UpdatePromptVersion(const NodeState& state);
  int64_t ComputeLimitBytes(const StoredContextsListed& listed) const;
  Status PrefillDocument(const FileInfo& file, const std::string& key, const ChatOptions& options,
                         const std::stop_token& stop_token);

  const Dependencies dependencies_;
  SharedSnapshot<NodeState> state_{std::make_shared<const NodeState>()};
  std::atomic<size_t> document_count_ = 0;
  std::atomic<size_t> stored_count_ = 0;
  std::atomic<bool> has_library_changed_ = false;
  std::shared_ptr<void> change_listener_;
  // Only `thread_` uses these three.
  Share share_;
  std::string prompt_version_;  // A hash of all that a context depends on, besides its file.
  std::map<std::string, Attempt> attempts_;  // By key.
  std::jthread thread_;
};

}  // namespace seqsplit
