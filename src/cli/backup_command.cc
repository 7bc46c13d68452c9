#include <fmt/chrono.h>
#include <unistd.h>

#include <future>

#include "cli/backup_files.h"
#include "cli/backup_location.h"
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

// Returns the number of records. The next page is requested while the current one is written.
Result<int64_t> CopyPages(BackupClient& client, ArchiveWriter& writer,
                          wire::ArchivedCluster& cluster) {
  const auto request_page = [&client](const std::string& cursor) {
    return std::async(std::launch::async, [&client, cursor] {
      return client.RequestFromCluster("/pages?cursor=" + EscapePathSegment(cursor));
    });
  };
  ProgressPrinter progress;
  int64_t record_count = 0;
  size_t byte_count = 0;
  for (auto next_body = request_page(""); next_body.valid();) {
    SEQSPLIT_ASSIGN_OR_RETURN(const std::string body, next_body.get());
    wire::ExportPage page;
    // A reply that is cut between two fields lacks this last one.
    if (!page.ParseFromString(body) || !page.has_configuration())
      return MakeError(ErrorCode::kDataCorrupt, "a node sent an invalid page");
    if (!page.next_cursor().empty()) next_body = request_page(page.next_cursor());
    record_count += page.records_size();
    byte_count += body.size();
    SEQSPLIT_RETURN_IF_ERROR(AppendPage(page, writer, cluster));
    progress.ReportPage(page, record_count, byte_count);
  }
  return record_count;
}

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
  SEQSPLIT_ASSIGN_OR_RETURN(const int64_t record_count, CopyPages(client, writer, cluster));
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

Status VerifyBackup(const fs::path& path, const Passphrase& passphrase) {
  std::optional<wire::ArchivedCluster> cluster;
  int64_t record_count = 0;
  bool has_authority_key = false;
  FileIndex files;
  std::vector<wire::CatalogEntry> markers;
  SEQSPLIT_RETURN_IF_ERROR(VisitArchiveEntries(path, passphrase, [&](wire::ArchiveEntry& entry) {
    files.AddRecord(entry.record());
    files.AddHolder(entry.record().metadata().response_id(), /*input_index=*/0);
    if (entry.has_catalog_entry() && ParseConversationKey(entry.catalog_entry().key()))
      markers.push_back(entry.catalog_entry());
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
