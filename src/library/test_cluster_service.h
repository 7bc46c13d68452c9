#pragma once

// For tests that pause a change of the library before one of its calls.

#include <gtest/gtest.h>
#include <pthread.h>

#include <nlohmann/json.hpp>

#include "cluster/listed_metadata.h"
#include "cluster/replication/deletion_markers.h"
#include "library/library.h"

namespace seqsplit {

// One catalog and one store for all nodes, with the files of the person "ann". Every change is
// visible at once.
class TestClusterService final : public ClusterService {
 public:
  CallId StartCall(ClientCall call, EventHandler handler) override {
    if (IsMaintenanceThread()) {
      handler(CallFailed{{ErrorCode::kUnavailable, "Maintenance would make the test vary."}});
      return 1;
    }
    RunPausePoint();
    handler(std::visit([&](const auto& typed_call) { return HandleCall(typed_call); }, call));
    return 1;
  }
  void CloseCall(CallId /*call_id*/) override {}
  bool IsHandoverDue() const override { return false; }
  std::shared_ptr<const ClusterSettings> GetSettings() const override { return nullptr; }

  // Calls `during_pause` at this thread's pause point with `point_index`, once all locks expired.
  void SchedulePause(int point_index, std::function<void()> during_pause) {
    remaining_point_count_ = point_index;
    during_pause_ = std::move(during_pause);
  }

  // Returns false if the pause has taken place.
  bool CancelPause() { return std::exchange(during_pause_, nullptr) != nullptr; }

 private:
  static bool IsMaintenanceThread() {
    std::array<char, 16> name{};
    pthread_getname_np(pthread_self(), name.data(), name.size());
    return std::string_view(name.data()) == "library";
  }

  void RunPausePoint() {
    if (std::this_thread::get_id() != test_thread_id_) return;
    if (!during_pause_ || remaining_point_count_-- > 0) return;
    time_ms_ += 20'000;
    std::exchange(during_pause_, nullptr)();
  }

  bool HasMarker(const std::string& principal, const std::string& blob_id) const {
    return marker_keys_.contains(FormatConversationKey(principal, HashConversation(blob_id)));
  }

  bool IsErased(const wire::ResponseHeader& header) const {
    const auto metadata = nlohmann::json::parse(header.api_metadata());
    return HasMarker(header.principal(), metadata.at("metadata").at("conversation"));
  }

  RegistryEntries ReadRegistry(const std::string& key_prefix) const {
    RegistryEntries entries;
    for (const auto& entry : registry_) {
      if (entry.first.starts_with(key_prefix)) entries.emplace_back(entry);
    }
    return entries;
  }

  Status RunCheck(const AccessCheck& check_access) const {
    return check_access ? check_access(read_registry_) : Status();
  }

  ClientEvent HandleCall(const ChangeRegistryCall& call) {
    if (const Status status = RunCheck(call.check_access); !status)
      return CallFailed{status.error()};
    const Result<RegistryChange> change = call.build_change(read_registry_);
    if (!change) return CallFailed{change.error()};
    for (const std::string& key : change->absent_marker_keys) {
      if (marker_keys_.contains(key)) return CallFailed{{ErrorCode::kConflict, key}};
    }
    // Only an ordered change is atomic with its conditions.
    if (!change->is_ordered) RunPausePoint();
    for (const auto& [key, value] : change->writes) registry_[key] = value.value_or("");
    for (const DeleteCall& deletion : change->conversation_deletions) {
      marker_keys_.insert(FormatConversationKey(
          deletion.principal, HashConversation(deletion.conversation.value_or(""))));
    }
    return ChangeApplied{.writes = change->writes};
  }

  ClientEvent HandleCall(const WriteRegistryCall& call) {
    registry_[call.key] = call.value.value_or("");
    return ChangeApplied{};
  }

  ClientEvent HandleCall(const ReadRegistryCall& call) const {
    if (const Status status = RunCheck(call.check_access); !status)
      return CallFailed{status.error()};
    for (const auto& [id, header] : records_) {
      const std::optional<FileInfo> file = ParseManifest(header->api_metadata());
      if (file && IsErased(*header) &&
          std::ranges::count(call.context_tags, FormatBlobTag({"ann", file->blob_id})) > 0)
        return CallFailed{MakeNotFoundError(id)};
    }
    RegistryRead read{ReadRegistry(call.key_prefix), time_ms_};
    std::ranges::copy_if(call.marker_keys, std::back_inserter(read.marker_keys),
                         [&](const std::string& key) { return marker_keys_.contains(key); });
    return read;
  }

  ClientEvent HandleCall(const StoreBlobCall& call) {
    if (IsErased(*call.header)) return CallFailed{MakeNotFoundError(call.header->response_id())};
    records_[call.header->response_id()] = call.header;
    return ChangeApplied{};
  }

  ClientEvent HandleCall(const ReadRecordCall& call) const {
    const auto record = records_.find(call.response_id);
    if (record == records_.end() || IsErased(*record->second))
      return CallFailed{MakeNotFoundError(call.response_id)};
    return RecordRead{.header = record->second};
  }

  ClientEvent HandleCall(const DeleteCall& call) {
    records_.erase(call.response_id);
    return ChangeApplied{};
  }

  ClientEvent HandleCall(const ListRecordsCall& /*call*/) const {
    RecordsListed listed;
    for (const auto& [id, header] : records_) {
      if (header->blob_part().empty() && !IsErased(*header))
        listed.records.push_back({.response_id = id, .listed_metadata = header->api_metadata()});
    }
    return listed;
  }

  static ClientEvent HandleCall(const auto& /*call*/) {
    ADD_FAILURE() << "TestClusterService does not handle this call.";
    return CallFailed{};
  }

  const std::thread::id test_thread_id_ = std::this_thread::get_id();
  const RegistryReader read_registry_ = std::bind_front(&TestClusterService::ReadRegistry, this);
  std::map<std::string, std::string> registry_;
  std::set<std::string> marker_keys_;
  std::map<std::string, SharedHeader> records_;
  int64_t time_ms_ = 1;
  int remaining_point_count_ = 0;
  std::function<void()> during_pause_;
};

}  // namespace seqsplit
