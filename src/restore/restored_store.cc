#include "restore/restored_store.h"

#include <algorithm>
#include <limits>
#include <nlohmann/json.hpp>
#include <ranges>

#include "api/answers/vocabulary_archive.h"
#include "api/people/key_merge.h"
#include "api/people/people.h"
#include "base/crypto.h"
#include "cluster/catalog/offline_changes.h"
#include "cluster/cluster_settings.h"
#include "cluster/library_keys.h"
#include "library/moved_files.h"
#include "node/node_settings.h"
#include "store/record_store.h"

namespace seqsplit {
namespace {

constexpr auto kRegistry = wire::CatalogEntry::REGISTRY;

wire::StoreState BuildRestoredState(const MergeInputs& inputs, const NewCluster& cluster) {
  wire::StoreState state =
      BuildFounderState(cluster.founder_id, cluster.founder_machine_id, GenerateRandomNumber() | 1);
  wire::Configuration& configuration = *state.mutable_voter()->mutable_configuration();
  for (const MergeInputs::Input& input : inputs.GetInputs() | std::views::reverse) {
    const SourceDescription& source = input.description;
    state.set_cluster_time_ms(std::max(state.cluster_time_ms(), source.cluster_time_ms));
    state.set_latest_unix_ms(std::max(state.latest_unix_ms(), source.latest_unix_ms));
    if (source.configuration.identity().cluster_id() != 0)
      configuration.set_upgrade_retention_ms(source.configuration.upgrade_retention_ms());
  }
  return state;
}

// The wall clock orders two restores of the same inputs. The other terms cover a clock that is
// late.
int64_t ComputeMinRestoreVersion(const MergeInputs& inputs, int64_t unix_ms) {
  int64_t version = unix_ms;
  for (const MergeInputs::Input& input : inputs.GetInputs()) {
    for (const wire::CatalogEntry& entry : input.description.entries)
      version = std::max(version, entry.version() + 1);
  }
  return version;
}

// A node's catalog and clock without its core, and the store that they are written to.
class StoreBuilder {
 public:
  StoreBuilder(RecordStore& store, std::filesystem::path directory, wire::StoreState state,
               int64_t unix_ms, int64_t min_restore_version)
      : store_(store),
        directory_(std::move(directory)),
        state_(std::move(state)),
        context_{.unix_ms = unix_ms},
        clock_(context_, {.retention_period = Duration(0)}, state_),
        unused_store_(context_, clock_, {}, /*random_id=*/1),
        catalog_(unused_store_, clock_, {}) {
    clock_.SetUpgradeRetentionMs(state_.voter().configuration().upgrade_retention_ms());
    AddRestoreVersion(catalog_, clock_, min_restore_version);
  }

  Status ApplyBatch(wire::MergeBatch batch) {
    for (const std::string& file : batch.vocabulary_files())
      SEQSPLIT_RETURN_IF_ERROR(SaveVocabularyFile(directory_ / kVocabularyDirectoryName, file));
    std::vector<StoreCommand> commands;
    for (wire::RecordCopy& record : *batch.mutable_records()) {
      const wire::RecordMetadata metadata = record.metadata();
      std::optional<wire::RecordCopy> copy =
          SelectMergedRecord(catalog_, clock_, batch, std::move(record));
      // An earlier cluster's erasure of a matter covers a blob's parts, which precede its
      // manifests, but not a later cluster's manifests.
      if (IsBlobPrincipal(metadata.principal())) {
        const std::string key =
            FormatConversationKey(metadata.principal(), metadata.conversation_hash());
        const bool is_owner_erased =
            catalog_.IsDeleted(FormatConversationKey(metadata.principal(), kAllRecordsHash));
        if (!copy && is_owner_erased && !catalog_.IsDeleted(metadata.response_id()))
          erased_blob_keys_.insert(key);
        if (erased_blob_keys_.contains(key)) copy.reset();
      }
      ++(copy ? summary_.record_count : summary_.erased_record_count);
      if (!copy) continue;
      WriteStoredRecord write;
      write.request.set_response_id(copy->metadata().response_id());
      SaveLocations save{BuildFounderLocation(*copy)};
      *write.request.mutable_copy() = *std::move(copy);
      commands.push_back({.operation = std::move(write)});
      commands.push_back({.operation = std::move(save)});
    }
    SEQSPLIT_RETURN_IF_ERROR(ExecuteCommands(commands));
    SEQSPLIT_ASSIGN_OR_RETURN(Catalog::Entries entries,
                              BuildMergedEntries(catalog_, batch, warnings_));
    for (wire::CatalogEntry& entry : entries) {
      if (entry.kind() == wire::CatalogEntry::CANCELLATION)
        SEQSPLIT_RETURN_IF_ERROR(ClearExceededFinalLength(entry));
    }
    catalog_.Merge(entries);
    context_.outbox = {};
    return {};
  }

  Result<RestoreSummary> FinishStore(MergeInputs& inputs, const NewCluster& cluster) {
    for (const std::string& warning : warnings_) inputs.ReportWarning(warning);
    for (const wire::RecordMetadata& record : inputs.ListRecordsWithoutCopy()) {
      if (!catalog_.IsErased(record) && !clock_.IsExpired(record))
        summary_.lost_response_ids.push_back(record.response_id());
    }
    SEQSPLIT_RETURN_IF_ERROR(WriteSettings(cluster.settings));
    WriteRegistry(kHasRecordTimesKey, "true");
    SEQSPLIT_ASSIGN_OR_RETURN(const RegistryChange change,
                              BuildAdminKeyChange(HashApiKey(cluster.admin_api_key)));
    for (const auto& [key, value] : change.writes) WriteRegistry(key, value);
    for (const Person& person : ListPeople(read_registry_))
      summary_.disabled_key_count += person.HasDisabledKey() ? 1 : 0;

    Catalog::Entries entries;
    for (int bucket = 0; bucket < Catalog::kBucketCount; ++bucket)
      catalog_.AppendBucket(bucket, /*known_change_count=*/0, entries);
    state_.set_cluster_time_ms(clock_.GetTimeMs());
    SEQSPLIT_RETURN_IF_ERROR(
        ExecuteCommands({{.operation = SaveCatalogEntries{{entries.begin(), entries.end()}}},
                         {.operation = SaveStoreState{state_}}}));
    return summary_;
  }

 private:
  // A copy with a location needs no lookup, so it is replicated in a batch.
  wire::LocationUpdate BuildFounderLocation(const wire::RecordCopy& copy) const {
    wire::LocationUpdate update;
    update.set_response_id(copy.metadata().response_id());
    update.set_token_count(copy.tokens_size());
    wire::ReplicaLocation& location = *update.add_locations();
    location.set_node(state_.voter().configuration().nodes(0).node_id());
    location.set_disk_id(state_.disk_id());
    location.set_copy_delay_s(copy.metadata().copy_delay_s());
    return update;
  }

  Status ExecuteCommands(const std::vector<StoreCommand>& commands) {
    const std::vector<StoreEvent> events = store_.ExecuteBatch(commands);
    for (size_t index = 0; index < events.size(); ++index) {
      SEQSPLIT_RETURN_IF_ERROR(events[index].status);
      const auto* write = std::get_if<WriteStoredRecord>(&commands[index].operation);
      if (write != nullptr && events[index].outcome != wire::WriteReply::SYNCED) {
        return MakeError(ErrorCode::kDataCorrupt, "the copy of {} has no header",
                         write->request.response_id());
      }
    }
    return {};
  }

  // A longer copy is from another cluster, which has delivered its tokens.
  Status ClearExceededFinalLength(wire::CatalogEntry& marker) {
    const StoreCommand command{.operation = ReadStoredRecord{marker.key()}};
    StoreEvent event = std::move(store_.ExecuteBatch({&command, 1}).front());
    if (event.copy && TruncateToFinalLength(marker, *event.copy)) marker.clear_value();
    return event.status;
  }

  void WriteRegistry(const std::string& key, const std::optional<std::string>& value) {
    catalog_.MergeEntry(catalog_.BuildEntry(kRegistry, key, value));
  }

  // Release 0.1.0 kept the retention period in each node's configuration. The default could be
  // shorter, and would then delete records.
  Status WriteSettings(const RegistryEntries& settings) {
    for (const auto& [key, value] : settings) WriteRegistry(key, value);
    if (catalog_.Find(kRegistry, std::string(kRetentionSettingKey)) != nullptr) return {};
    summary_.lacks_retention_setting = true;
    SEQSPLIT_ASSIGN_OR_RETURN(const RegistryEntries unlimited_retention,
                              EncodeSettings({{"retention_days", 0}}, ModelShape()));
    for (const auto& [key, value] : unlimited_retention) WriteRegistry(key, value);
    return {};
  }

  // Returns null if every person whom an initial key created has been purged, is no admin any
  // more, or has a directory account, which a rotation would unlink.
  const Person* FindFirstAdmin(const std::vector<Person>& people) const {
    const Person* first_admin = nullptr;
    int64_t first_version = std::numeric_limits<int64_t>::max();
    for (const Person& person : people) {
      const Principal& key = person.keys.front();
      if (key.role != Role::kAdmin || key.name != kInitialAdminName ||
          person.keys.back().role != Role::kAdmin || person.keys.back().HasDirectoryAccount())
        continue;
      const int64_t version = catalog_.Find(kRegistry, key.registry_key)->version();
      if (version >= first_version) continue;
      first_admin = &person;
      first_version = version;
    }
    return first_admin;
  }

  Result<RegistryChange> BuildAdminKeyChange(const std::string& api_key_hash) const {
    const std::vector<Person> people = ListPeople(read_registry_);
    if (catalog_.Find(kRegistry, GetApiKeyRegistryKey(api_key_hash)) != nullptr) {
      const std::string key_id = GetApiKeyId(api_key_hash);
      const Result<Person> holder = FindPerson(people, key_id);
      if (holder && holder->HasValidKey() && holder->keys.back().key_id == key_id &&
          holder->keys.back().role == Role::kAdmin) {
        return BuildKeyConfirmation(read_registry_, std::vector{key_id});
      }
      return MakeError(ErrorCode::kInvalidArgument,
                       "the inputs have the initial API key {} as a revoked key or as another "
                       "role's; use a new one",
                       key_id);
    }
    const Person* admin = FindFirstAdmin(people);
    if (admin == nullptr) {
      return BuildKeyCreation(read_registry_, {.name = kInitialAdminName, .role = Role::kAdmin},
                              api_key_hash);
    }
    const Principal& key = admin->keys.back();
    return BuildKeyRotation(read_registry_, {.key_id = key.key_id,
                                             .api_key_hash = api_key_hash,
                                             .expected_rotation_count = key.rotation_count,
                                             .hands_over_records = true,
                                             .caller = key,
                                             .unix_ms = context_.unix_ms});
  }

  RecordStore& store_;
  const std::filesystem::path directory_;
  wire::StoreState state_;
  CoreContext context_;
  ClusterClock clock_;
  LocalStore unused_store_;  // FinishStore saves the catalog, without the values that it replaced.
  Catalog catalog_;
  const RegistryReader read_registry_ = std::bind_front(&Catalog::ListRegistry, &catalog_);
  RestoreSummary summary_;
  std::vector<std::string> warnings_;
  std::set<std::string> erased_blob_keys_;
};

}  // namespace

Result<RestoreSummary> WriteRestoredStore(MergeInputs& inputs, const NewCluster& cluster,
                                          const std::filesystem::path& directory) {
  SEQSPLIT_ASSIGN_OR_RETURN(const std::unique_ptr<RecordStore> store, RecordStore::Open(directory));
  StoreBuilder builder(*store, directory, BuildRestoredState(inputs, cluster), cluster.unix_ms,
                       ComputeMinRestoreVersion(inputs, cluster.unix_ms));
  SEQSPLIT_RETURN_IF_ERROR(inputs.VisitBatches([&](wire::MergeBatch batch) {
    const auto is_omitted = [](const wire::RecordMetadata&) { return true; };
    for (const std::string& id : RemovePartialFileRecords(is_omitted, batch))
      inputs.ReportOmittedRecord(id);
    RemoveIdentitiesOfKeptFiles(std::mem_fn(&wire::FileVersions::is_kept), batch);
    RemoveIncompleteMoves([](const std::string&) { return false; }, batch);
    return builder.ApplyBatch(std::move(batch));
  }));
  return builder.FinishStore(inputs, cluster);
}

}  // namespace seqsplit
