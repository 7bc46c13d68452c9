#pragma once

#include <chrono>
#include <future>
#include <nlohmann/json_fwd.hpp>

#include "node/node_settings.h"
#include "node/peers/peer_client.h"
#include "selection/request_expander.h"

namespace seqsplit {

// Keeps the draft model that the calibration table or NodeSettings::draft_model names. It finds the
// files as OpenAuxiliaryModel does, and loads them in the background once their memory is free. It
// is ExternalMemory::optional_bytes. A failure is retried each minute. Used on the event loop's
// thread only.
class DraftModelLoader {
 public:
  // `budget_bytes` is the node's session memory. The other arguments must
  // outlive this object.
  DraftModelLoader(boost::asio::io_context& event_loop, PeerNetwork& network,
                   const NodeSettings& settings, int64_t budget_bytes)
      : client_(event_loop, network), settings_(settings), budget_bytes_(budget_bytes) {}
  // Interrupts a copy or a download, and waits for a conversion of the weights.
  ~DraftModelLoader() { attempt_.stop_source.request_stop(); }

  // Call it periodically; it does not block. `free_bytes` is the memory that the model may take.
  void UpdateModel(const std::string& name_in_table, int64_t free_bytes);

  // Releases a loaded model that takes more than `free_bytes`. It first calls `release_references`,
  // which must drop the results of GetExpander.
  void UnloadIfAbove(int64_t free_bytes, const std::function<void()>& release_references);

  // Releases a loaded model that has failed a checksum, in its expander or as `has_drafting_error`
  // says, so that UpdateModel loads it again. `release_references` is as for UnloadIfAbove.
  void UnloadIfCorrupt(bool has_drafting_error, const std::function<void()>& release_references);

  // Returns the memory of a model that is loaded or loading.
  int64_t GetMemoryBytes() const { return attempt_.reserved_bytes; }

  // Null until the model is loaded. RequestExpander::GetModel shares the weights.
  std::shared_ptr<RequestExpander> GetExpander() const { return attempt_.expander; }

  // Returns the files that have passed their check, even if they do not fit the memory.
  std::span<const ModelFile> GetFiles() const { return attempt_.located.files; }

  // Returns the field `draft_model` of /v1/cluster, or null if no model is named.
  nlohmann::json DescribeModel() const;

 private:
  struct LocatedFiles {
    std::string location;  // The argument of LoadModel. Empty until the files are found.
    std::vector<ModelFile> files;
    int64_t memory_bytes = 0;
  };
  struct Attempt {
    std::string name;
    std::stop_source stop_source;
    std::future<Result<LocatedFiles>> pending_files;
    LocatedFiles located;
    int64_t reserved_bytes = 0;
    bool awaits_memory = false;
    std::future<Result<std::shared_ptr<RequestExpander>>> pending_model;
    std::shared_ptr<RequestExpander> expander;
    std::string previous_failure;
    std::chrono::steady_clock::time_point start_time;
  };

  Result<LocatedFiles> LocateFiles(const std::string& name, const std::stop_token& stop);
  // Stores the result of `pending`, if it has one, in `value`. Returns false while it is running.
  template <typename Value>
  bool CollectResult(std::future<Result<Value>>& pending, Value& value);
  bool FitsBudget() const;
  void UnloadModel(const std::function<void()>& release_references);

  PeerClient client_;
  const NodeSettings& settings_;
  const int64_t budget_bytes_;
  Attempt attempt_;
  std::future<void> pending_unload_;
};

}  // namespace seqsplit
