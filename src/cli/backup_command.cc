#include <fmt/chrono.h>
#include <unistd.h>

#include <future>

#include "cli/backup_files.h"
#include "cli/backup_location.h"
#include "cluster/export/export_calls.h"
#include "cluster/library_keys.h"
#include "cluster/merge/merge_rules.h"
#include "cluster/replication/deletion_markers.h"
#include "http_client/http_client.h"
#include "restore/file_index.h"

namespace seqsplit {
namespace {

namespace fs = std::filesystem;
using std::chrono::steady_clock;
using Passphrase = std::optional<std::string>;

struct BackupOptions {
  ClientOptions client;
  fs::path output_path;
  fs::path verified_path;
  fs::path passphrase_file;
  int retry_timeout_s = 60;
  bool allows_unmounted = false;
};

// Prints a line to standard error each second on a terminal, and else every 10 s.
class ProgressPrinter {
 public:
  void ReportPage(const wire::ExportPage& page, int64_t record_count, size_t byte_count) {
    if (steady_clock::now() < next_time_) return;
    next_time_ = steady_clock::now() + std::chrono::seconds(isatty(STDERR_FILENO) ? 1 : 10);
    fmt::print(stderr, "{:3.0f}%  {} records, {:.1f} MB\n", 100 * page.completed_share(),
               record_count, static_cast<double>(byte_count) / 1e6);
  }

 private:
  steady_clock::time_point next_time_;
};

Status AppendPage(wire::ExportPage& page, ArchiveWriter& writer, wire::ArchivedCluster& cluster) {
  if (cluster.has_configuration() && cluster.configuration().identity().cluster_id() !=
                                         page.configuration().identity().cluster_id()) {
    return MakeError(ErrorCode::kConflict, "the URLs belong to different clusters");
  }
  *cluster.mutable_configuration() = page.configuration();
  cluster.set_cluster_time_ms(std::max(cluster.cluster_time_ms(), page.cluster_time_ms()));
  cluster.set_latest_unix_ms(std::max(cluster.latest_unix_ms(), page.latest_unix_ms()));
  wire::ArchiveEntry entry;
  for (wire::RecordCopy& record : *page.mutable_records()) {
    *entry.mutable_record() = std::move(record);
    SEQSPLIT_RETURN_IF_ERROR(writer.AppendEntry(entry));
  }
  for (wire::CatalogEntry& catalog_entry : *page.mutable_catalog_entries()) {
    *entry.mutable_catalog_entry() = std::move(catalog_entry);
    SEQSPLIT_RETURN_IF_ERROR(writer.AppendEntry(entry));
  }
  return {};
}

// Visits the pages from `cursor` on. The next page is requested while the current one is visited.
// `first_page_time_ms` is set by the first page, unless it is set already.
Status VisitPages(BackupClient& client, const std::string& cursor, bool has_earlier_release,
                  std::optional<int64_t>& first_page_time_ms,
                  const std::function<Status(wire::ExportPage&, size_t byte_count)>& visit) {
  const auto request_page = [&](const std::string& page_cursor) {
    std::string path = "/pages?cursor=" + EscapePathSegment(page_cursor);
    // The pages of release 0.3.0 start no hold.
    if (first_page_time_ms && !has_earlier_release)
      path += fmt::format("&first_page_time_ms={}", *first_page_time_ms);
    return std::async(std::launch::async,
                      [&client, path] { return client.RequestFromCluster(path); });
  };
  for (auto next_body = request_page(cursor); next_body.valid();) {
    SEQSPLIT_ASSIGN_OR_RETURN(const std::string body, next_body.get());
    wire::ExportPage page;
    // A reply that is cut between two fields lacks this last one.
    if (!page.ParseFromString(body) || !page.has_configuration())
      return MakeError(ErrorCode::kDataCorrupt, "a node sent an invalid page");
    if (!first_page_time_ms) first_page_time_ms = page.cluster_time_ms();
    if (!page.next_cursor().empty()) next_body = request_page(page.next_cursor());
    SEQSPLIT_RETURN_IF_ERROR(visit(page, body.size()));
  }
  return {};
}

// Copies a cluster's records, registry and markers into an archive.
//
// A file moves by a copy and a deletion. The markers are read after the records, so they can have
// the deletion although the records lack the copy. A further pass then adds the blobs of that time.
// The copy can move again before that pass reads it, so the markers are read once more, and replace
// the earlier ones, with another pass, if they show that.
class PageCopier {
 public:
  PageCopier(BackupClient& client, ArchiveWriter& writer, wire::ArchivedCluster& cluster)
      : client_(client), writer_(writer), cluster_(cluster) {}

  // Returns the number of records.
  Result<int64_t> CopyPages() {
    SEQSPLIT_ASSIGN_OR_RETURN(CatalogEntries catalog, CopySeries(""));
    const auto is_concurrent_deletion = [&](const wire::CatalogEntry& entry) {
      return entry.version() >= GetWholeInterval().start_time_ms &&
             (IsBlobMarker(entry) || entry.kind() == wire::CatalogEntry::PURGE);
    };
    if (!cluster_.has_earlier_release() && std::ranges::any_of(catalog, is_concurrent_deletion))
      SEQSPLIT_RETURN_IF_ERROR(CopyRecentBlobs(catalog));
    wire::ArchiveEntry entry;
    for (wire::CatalogEntry& catalog_entry : catalog) {
      *entry.mutable_catalog_entry() = std::move(catalog_entry);
      SEQSPLIT_RETURN_IF_ERROR(writer_.AppendEntry(entry));
    }
    return record_count_;
  }

 private:
  using CatalogEntries = std::vector<wire::CatalogEntry>;

  // Covers a page's duration, and the records that were not committed at its start.
  static constexpr int64_t kIntervalMarginMs = 60'000;
  static constexpr int kMaxPassCount = 8;

  BlobInterval GetWholeInterval() const {
    return {first_page_time_ms_.value_or(0) - kIntervalMarginMs, INT64_MAX};
  }

  // Appends the blobs that precede `catalog`, which it can replace with a later one.
  Status CopyRecentBlobs(CatalogEntries& catalog) {
    BlobInterval interval = GetWholeInterval();
    for (int pass_count = 1;; ++pass_count) {
      interval.end_time_ms = cluster_.cluster_time_ms();
      SEQSPLIT_RETURN_IF_ERROR(CopySeries(FormatIntervalCursor(interval)));
      SEQSPLIT_ASSIGN_OR_RETURN(CatalogEntries later_catalog,
                                CopySeries(std::string(kRegistryCursor)));
      if (!CanLackMovedFile(catalog, later_catalog)) return {};
      if (pass_count == kMaxPassCount) break;
      catalog = std::move(later_catalog);
      interval.start_time_ms = interval.end_time_ms - kIntervalMarginMs;
    }
    fmt::print(stderr,
               "Warning: new files were deleted during each of the backup's last {} passes, so "
               "the archive can lack a file that was moved twice meanwhile. Take another backup.\n",
               kMaxPassCount);
    return {};
  }

  // True if an entry that only `later_catalog` has is the deletion of a matter, a person or a blob
  // that the archive lacks, or is a matter of which the archive has a blob.
  bool CanLackMovedFile(const CatalogEntries& catalog, const CatalogEntries& later_catalog) const {
    std::set<std::pair<wire::CatalogEntry::Kind, std::string_view>> known_keys;
    for (const wire::CatalogEntry& entry : catalog) known_keys.emplace(entry.kind(), entry.key());
    return std::ranges::any_of(later_catalog, [&](const wire::CatalogEntry& entry) {
      if (known_keys.contains({entry.kind(), entry.key()})) return false;
      if (IsBlobMarker(entry)) return !files_.HasAllRecords(entry.key());
      return entry.kind() == wire::CatalogEntry::PURGE || recent_matter_keys_.contains(entry.key());
    });
  }

  // Appends the records and the audit entries of the pages from `cursor` on, and returns their
  // other entries.
  Result<CatalogEntries> CopySeries(const std::string& cursor) {
    CatalogEntries catalog;
    const auto copy_page = [&](wire::ExportPage& page, size_t byte_count) -> Status {
      for (wire::CatalogEntry& entry : std::exchange(*page.mutable_catalog_entries(), {})) {
        if (entry.kind() == wire::CatalogEntry::AUDIT) {
          *page.add_catalog_entries() = std::move(entry);
        } else {
          catalog.push_back(std::move(entry));
        }
      }
      IndexRecords(page);
      byte_count_ += byte_count;
      SEQSPLIT_RETURN_IF_ERROR(AppendPage(page, writer_, cluster_));
      progress_.ReportPage(page, record_count_, byte_count_);
      return {};
    };
    SEQSPLIT_RETURN_IF_ERROR(VisitPages(client_, cursor, cluster_.has_earlier_release(),
                                        first_page_time_ms_, copy_page));
    return catalog;
  }

  // Also removes the records that the archive has already from `page`.
  void IndexRecords(wire::ExportPage& page) {
    const auto is_duplicate = [&](const wire::RecordCopy& record) {
      return recent_record_ids_.contains(record.metadata().response_id());
    };
    auto& records = *page.mutable_records();
    records.erase(std::remove_if(records.begin(), records.end(), is_duplicate), records.end());
    record_count_ += records.size();
    for (const wire::RecordCopy& record : records) {
      files_.AddRecord(record);
      const wire::RecordMetadata& metadata = record.metadata();
      if (!GetWholeInterval().Contains(metadata)) continue;
      recent_record_ids_.insert(metadata.response_id());
      recent_matter_keys_.insert(kMatterKeyPrefix + GetPrincipalOwner(metadata.principal()));
    }
  }

  BackupClient& client_;
  ArchiveWriter& writer_;
  wire::ArchivedCluster& cluster_;
  ProgressPrinter progress_;
  int64_t record_count_ = 0;
  size_t byte_count_ = 0;
  std::optional<int64_t> first_page_time_ms_;
  FileIndex files_;
  // These two are of the archive's records in GetWholeInterval.
  std::set<std::string> recent_record_ids_;
  std::set<std::string> recent_matter_keys_;
};

// Returns the number of records.
Result<int64_t> CopyCluster(BackupClient& client, ArchiveWriter& writer, BackupFileCollector& files,
                            const fs::path& previous_path, const Passphrase& passphrase,
                            bool has_earlier_release) {
  wire::ArchiveEntry cluster_entry;
  wire::ArchivedCluster& cluster = *cluster_entry.mutable_cluster();
  cluster.set_release(SEQSPLIT_VERSION);
  cluster.set_has_earlier_release(has_earlier_release);
  cluster.set_started_unix_ms(std::chrono::system_clock::now().time_since_epoch() /
                              std::chrono::milliseconds(1));
  SEQSPLIT_RETURN_IF_ERROR(files.CollectFiles(cluster));
  SEQSPLIT_ASSIGN_OR_RETURN(const int64_t record_count,
                            PageCopier(client, writer, cluster).CopyPages());
  SEQSPLIT_RETURN_IF_ERROR(files.CollectFiles(cluster));
  SEQSPLIT_RETURN_IF_ERROR(files.Finish(previous_path, passphrase));
  SEQSPLIT_RETURN_IF_ERROR(writer.AppendEntry(cluster_entry));
  return record_count;
}

Result<BackupMountPoints> ReadMountPoints(BackupClient& client) {
  SEQSPLIT_ASSIGN_OR_RETURN(const std::string body, client.RequestFromCluster(""));
  try {
    const nlohmann::json backup = nlohmann::json::parse(body).at("last_backup");
    return backup.is_null() ? BackupMountPoints()
                            : backup.value("mount_points", BackupMountPoints());
  } catch (const nlohmann::json::exception&) {
    return BackupMountPoints();  // Any admin's program can have written the report.
  }
}

void ReportBackup(BackupClient& client, int64_t record_count, const BackupLocation& location,
                  const std::set<std::string>& node_file_system_ids) {
  nlohmann::json report = {{"record_count", record_count}};
  const std::string basic_report = report.dump();
  report["is_on_node_disk"] = location.IsOnAnyFileSystem(node_file_system_ids);
  report["mount_points"] = location.GetMountPoints();
  Result<std::string> reply = client.RequestFromCluster(
      "", report.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace));
  // Nodes of release 0.3.0 reject those two fields, and name no file system.
  if (!reply && node_file_system_ids.empty()) reply = client.RequestFromCluster("", basic_report);
  if (reply) return;
  fmt::print(stderr, "seqsplit: warning: `seqsplit doctor` will not know of this backup: {}\n",
             reply.error().message);
}

// A node of release 0.3.0 reports only its peers' releases, and only of those that it has reached.
bool HasEarlierRelease(const ClusterEndpoints& endpoints) {
  using nlohmann::json;
  const json status = ReadClusterStatus(endpoints).value_or(json::object());
  const json offers = status.value("/protocol/nodes"_json_pointer, json::object());
  return status.contains("has_earlier_release") ||
         std::ranges::any_of(
             offers, [](const json& offer) { return offer.value("release", "") == "0.3.0"; });
}

Status WriteBackup(const BackupOptions& options, const Passphrase& passphrase) {
  const auto start_time = steady_clock::now();
  const fs::path& path = options.output_path;
  const std::chrono::seconds retry_timeout(options.retry_timeout_s);
  SEQSPLIT_ASSIGN_OR_RETURN(ClusterEndpoints endpoints, options.client.ResolveEndpoints());
  SEQSPLIT_ASSIGN_OR_RETURN(endpoints.urls, ListFailoverUrls(endpoints, retry_timeout));
  const bool has_earlier_release = HasEarlierRelease(endpoints);
  BackupClient client(std::move(endpoints), retry_timeout);
  const auto describe_failure = [&](const Error& error) {
    return MakeError(error.code, "{} was not written:\n  {}", path.string(), error.message);
  };
  const Result<BackupMountPoints> mount_points = ReadMountPoints(client);
  if (!mount_points) return describe_failure(mount_points.error());
  const Result<BackupLocation> location =
      BackupLocation::Open(path, *mount_points, options.allows_unmounted);
  if (!location) return describe_failure(location.error());
  SEQSPLIT_ASSIGN_OR_RETURN(ArchiveWriter writer, ArchiveWriter::Create(path, passphrase));
  BackupFileCollector files(client, writer);
  const Result<int64_t> record_count =
      CopyCluster(client, writer, files, path, passphrase, has_earlier_release);
  if (!record_count) return describe_failure(record_count.error());
  SEQSPLIT_ASSIGN_OR_RETURN(const uint64_t byte_count, writer.Commit());
  fmt::print("Wrote {}: {} records, {:.1f} MB in {:.1f} s.\n", path.string(), *record_count,
             static_cast<double>(byte_count) / 1e6,
             std::chrono::duration<double>(steady_clock::now() - start_time).count());
  if (has_earlier_release) {
    fmt::print(stderr,
               "A node runs release 0.3.0, so the archive can lack what was edited meanwhile; "
               "--verify names that. Take another backup after the upgrade.\n");
  }
  if (!passphrase) {
    fmt::print(stderr,
               "It is not encrypted, so whoever can read it can read everybody's records; see "
               "--passphrase-file.\n");
  }
  ReportBackup(client, *record_count, *location, files.GetFileSystemIds());
  return {};
}

using ErasureEntries =
    std::map<std::pair<wire::CatalogEntry::Kind, std::string>, wire::CatalogEntry>;

// A file whose owner was deleted during the backup can lack parts too, and gets no warning.
void WarnOfPartialFiles(FileIndex& files, std::span<const wire::RecordMetadata> manifests,
                        const ErasureEntries& erasures) {
  const auto find_entry = [&](wire::CatalogEntry::Kind kind, const std::string& key) {
    const auto entry = erasures.find({kind, key});
    return entry == erasures.end() ? nullptr : &entry->second;
  };
  std::set<std::string> descriptions;
  for (const wire::RecordMetadata& manifest : manifests) {
    if (files.ClassifyRecord(manifest.response_id()) == FileIndex::RecordRole::kPartial &&
        !IsErased(find_entry, manifest))
      descriptions.insert(files.DescribeFile(manifest.response_id()));
  }
  for (const std::string& description : descriptions) {
    fmt::print(stderr,
               "Warning: the archive lacks a part of {}, so a restore leaves that out. Restore "
               "it together with an earlier archive.\n",
               description);
  }
}

Status VerifyBackup(const fs::path& path, const Passphrase& passphrase) {
  std::optional<wire::ArchivedCluster> cluster;
  int64_t record_count = 0;
  bool has_authority_key = false;
  FileIndex files;
  std::vector<wire::CatalogEntry> markers;
  std::vector<wire::RecordMetadata> manifests;
  ErasureEntries erasures;
  SEQSPLIT_RETURN_IF_ERROR(VisitArchiveEntries(path, passphrase, [&](wire::ArchiveEntry& entry) {
    files.AddRecord(entry.record());
    files.AddHolder(entry.record().metadata().response_id(), /*input_index=*/0);
    if (entry.has_catalog_entry() && ParseConversationKey(entry.catalog_entry().key()))
      markers.push_back(entry.catalog_entry());
    if (!files.DescribeFile(entry.record().metadata().response_id()).empty())
      manifests.push_back(entry.record().metadata());
    if (const wire::CatalogEntry& erasure = entry.catalog_entry();
        erasure.kind() == wire::CatalogEntry::DELETION ||
        erasure.kind() == wire::CatalogEntry::PURGE)
      erasures[{erasure.kind(), erasure.key()}] = erasure;
    if (entry.has_cluster()) cluster = entry.cluster();
    record_count += entry.has_record() ? 1 : 0;
    has_authority_key |= entry.authority_file().name() == "ca.key";
    return Status();
  }));
  if (!cluster) return MakeError(ErrorCode::kDataCorrupt, "{} names no cluster", path.string());
  files.AddEntries(markers, /*complete_time_ms=*/0);
  files.KeepLastVersions();
  for (const std::string& warning : files.ListLostVersionWarnings(*cluster, markers, 0))
    fmt::print(stderr, "{}\n", warning);
  WarnOfPartialFiles(files, manifests, erasures);
  fmt::print("{} is intact: {} records of cluster {:016x} from {:%F %R} UTC, {} the CA's key.\n",
             path.string(), record_count, cluster->configuration().identity().cluster_id(),
             fmt::gmtime(cluster->started_unix_ms() / 1000),
             has_authority_key ? "with" : "without");
  return {};
}

CommandAction DefineBackup(CLI::App& parser) {
  const auto options = std::make_shared<BackupOptions>();
  CLI::Option* output =
      parser.add_option("-o,--output", options->output_path,
                        "The archive; it replaces a file only once it is complete");
  parser.add_option("--verify", options->verified_path, "Check this archive; needs no cluster")
      ->excludes(output);
  const CLI::Option* passphrase_option =
      parser.add_option("--passphrase-file", options->passphrase_file,
                        "Its first line encrypts or decrypts the archive");
  parser
      .add_option("--retry-timeout-s", options->retry_timeout_s,
                  "Seconds without progress after which the backup fails")
      ->check(CLI::Range(0, 86'400))
      ->capture_default_str();
  parser.add_flag("--allow-unmounted", options->allows_unmounted,
                  "Write the archive even if the mount that it belongs on is absent");
  options->client.AddOptions(parser);
  return [options, passphrase_option]() -> Status {
    if (options->output_path.empty() && options->verified_path.empty())
      return MakeError(ErrorCode::kInvalidArgument, "pass --output FILE or --verify FILE");
    if (std::error_code ignored;
        fs::equivalent(options->output_path, options->passphrase_file, ignored))
      return MakeError(ErrorCode::kInvalidArgument, "--output would overwrite --passphrase-file");
    Passphrase passphrase;
    if (passphrase_option->count() > 0) {
      SEQSPLIT_ASSIGN_OR_RETURN(passphrase, ReadPassphraseFile(options->passphrase_file));
    }
    return options->output_path.empty() ? VerifyBackup(options->verified_path, passphrase)
                                        : WriteBackup(*options, passphrase);
  };
}

const CommandRegistration kBackupCommand({"backup",
                                          "Write the running cluster's data to one archive",
                                          DefineBackup});

}  // namespace
}  // namespace seqsplit
