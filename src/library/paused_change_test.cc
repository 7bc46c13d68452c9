// Pauses a change before each of its calls in turn, while another node takes its locks over.

#include <gmock/gmock.h>
#include <pthread.h>

#include <nlohmann/json.hpp>

#include "cluster/listed_metadata.h"
#include "cluster/replication/deletion_markers.h"
#include "library/backup_hold.h"
#include "library/library.h"

namespace seqsplit {
namespace {

using testing::ElementsAre;
using testing::SizeIs;

// One catalog and one store for all nodes. Every change is visible at once.
class FakeCluster final : public ClusterService {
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
    ADD_FAILURE() << "FakeCluster does not handle this call.";
    return CallFailed{};
  }

  const std::thread::id test_thread_id_ = std::this_thread::get_id();
  const RegistryReader read_registry_ = std::bind_front(&FakeCluster::ReadRegistry, this);
  std::map<std::string, std::string> registry_;
  std::set<std::string> marker_keys_;
  std::map<std::string, SharedHeader> records_;
  int64_t time_ms_ = 1;
  int remaining_point_count_ = 0;
  std::function<void()> during_pause_;
};

// Two nodes, and a person with the files "old" and "new".
struct TwoNodeLibrary {
  explicit TwoNodeLibrary(bool has_backup_hold) {
    for (const auto& [name, id] : {std::pair("old", &old_id), std::pair("new", &new_id)})
      *id = other_node.StoreFile(user, {.owner_id = "ann", .name = name}, name, {}).value().id;
    if (has_backup_hold)
      RenewBackupHold(other_node.GetClient(), /*is_first_page=*/true, std::nullopt).value();
  }

  std::vector<std::string> ListNames() {
    std::vector<std::string> names;
    const std::shared_ptr<const FileTable> table = other_node.ListFiles("ann").value();
    for (const auto& [id, file] : table->files) names.push_back(file->name);
    return names;
  }

  FakeCluster cluster;
  Library paused_node{cluster, "paused"};
  Library other_node{cluster, "other"};
  const LibraryUser user{.person_id = "ann"};
  std::string old_id;
  std::string new_id;
};

// The parameter is true during a backup's hold.
class PausedChangeTest : public testing::TestWithParam<bool> {
 protected:
  using Step = std::function<void(TwoNodeLibrary&)>;

  static void RunWithEachPause(const Step& paused_change, const Step& during_pause,
                               const Step& check_outcome) {
    for (int point_index = 0;; ++point_index) {
      SCOPED_TRACE(testing::Message() << "point_index " << point_index);
      TwoNodeLibrary library(GetParam());
      library.cluster.SchedulePause(point_index, [&] { during_pause(library); });
      paused_change(library);
      if (library.cluster.CancelPause()) {
        EXPECT_GT(point_index, 10);
        EXPECT_THAT(library.ListNames(), ElementsAre("new"));
        return;
      }
      check_outcome(library);
    }
  }

  static void ReplaceOldFile(TwoNodeLibrary& library) {
    std::ignore =
        library.paused_node.ReplaceFile(library.user, "ann", library.old_id, library.new_id);
  }

  // As the deletion by a sync source, which another source prevents.
  static Status RefuseRenamedFile(const FileInfo& file) {
    if (file.name == "old") return {};
    return MakeError(ErrorCode::kConflict, "The file is renamed.");
  }

  static void ExpectRenamePrevents(const Step& deletion) {
    bool is_renamed = false;
    const auto rename_file = [&](TwoNodeLibrary& library) {
      const auto set_name = [](FileInfo& file) {
        file.name = "renamed";
        return Status();
      };
      is_renamed =
          library.other_node.UpdateFile(library.user, "ann", library.old_id, set_name).has_value();
    };
    RunWithEachPause(deletion, rename_file, [&](TwoNodeLibrary& library) {
      EXPECT_THAT(library.ListNames(), SizeIs(is_renamed ? 2 : 1));
    });
  }
};

TEST_P(PausedChangeTest, OppositeReplacementsLeaveOneFile) {
  bool is_replaced = false;
  const auto replace_new_file = [&](TwoNodeLibrary& library) {
    is_replaced =
        library.other_node.ReplaceFile(library.user, "ann", library.new_id, library.old_id)
            .has_value();
  };
  RunWithEachPause(ReplaceOldFile, replace_new_file, [&](TwoNodeLibrary& library) {
    EXPECT_THAT(library.ListNames(), ElementsAre(is_replaced ? "old" : "new"));
  });
}

// The list during the pause is also the result if the paused node never resumes.
TEST_P(PausedChangeTest, FileThatOutlastsTheDeletionOfItsSuccessorStays) {
  std::vector<std::string> expected_names;
  const auto delete_new_file = [&](TwoNodeLibrary& library) {
    EXPECT_TRUE(library.other_node.DeleteFile(library.user, "ann", library.new_id));
    expected_names = library.ListNames();
  };
  RunWithEachPause(ReplaceOldFile, delete_new_file, [&](TwoNodeLibrary& library) {
    EXPECT_EQ(library.ListNames(), expected_names);
  });
}

TEST_P(PausedChangeTest, DeletionDoesNotFollowAnUpdateThatItsHookRefuses) {
  ExpectRenamePrevents([](TwoNodeLibrary& library) {
    std::ignore =
        library.paused_node.DeleteFile(library.user, "ann", library.old_id, RefuseRenamedFile);
  });
}

TEST_P(PausedChangeTest, ReplacementDoesNotFollowAnUpdateThatItsHookRefuses) {
  ExpectRenamePrevents([](TwoNodeLibrary& library) {
    std::ignore = library.paused_node.ReplaceFile(library.user, "ann", library.old_id,
                                                  library.new_id, RefuseRenamedFile);
  });
}

INSTANTIATE_TEST_SUITE_P(BackupHold, PausedChangeTest, testing::Bool());

}  // namespace
}  // namespace seqsplit
