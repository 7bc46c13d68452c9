#include <fmt/format.h>
#include <sys/stat.h>

#include <algorithm>
#include <set>
#include <thread>

#include "base/file.h"
#include "base/wall_clock.h"
#include "cli/cluster_client.h"
#include "cli/command.h"
#include "cli/network_summary.h"
#include "cli/node_options.h"
#include "cli/release_summary.h"
#include "cluster/replication/store_directory.h"
#include "kernels/instruction_set.h"
#include "net/certificate.h"
#include "net/secret_check.h"
#include "net/socket_options.h"
#include "node/https_certificate.h"
#include "node/storage/state_file.h"

namespace seqsplit {
namespace {

namespace fs = std::filesystem;
using nlohmann::json;

constexpr uintmax_t kMinFreeDiskBytes = 1'000'000'000;
constexpr double kSlowLinkBitsPerSecond = 50e6;
constexpr std::chrono::seconds kAuditTimeout(10);
constexpr std::chrono::milliseconds kAuditPollInterval(100);

// Prints one line a check.
class Report {
 public:
  // `problem` names the cause and the remedy. A failure stops answers; a warning slows or risks
  // them.
  void RequireCheck(bool is_passed, std::string_view subject, std::string_view problem) {
    PrintLine(is_passed, "FAIL", subject, problem);
    failure_count_ += is_passed ? 0 : 1;
  }
  static void RecommendCheck(bool is_passed, std::string_view subject, std::string_view problem) {
    PrintLine(is_passed, "warn", subject, problem);
  }
  int GetFailureCount() const { return failure_count_; }

 private:
  static void PrintLine(bool is_passed, std::string_view label, std::string_view subject,
                        std::string_view problem) {
    is_passed ? fmt::print("ok    {}\n", subject)
              : fmt::print("{}  {}: {}\n", label, subject, problem);
  }

  int failure_count_ = 0;
};

template <typename Value>
std::string GetErrorMessage(const Result<Value>& result) {
  return result ? "" : result.error().message;
}

void CheckMachine() {
  const InstructionSet instruction_set = GetInstructionSet();
  Report::RecommendCheck(
      instruction_set != InstructionSet::kScalar,
      fmt::format("processor ({})", GetInstructionSetName(instruction_set)),
      "it has no supported vector instructions, so it is far slower than others");
  Report::RecommendCheck(
      IsBbrAvailable(), "TCP congestion control",
      "BBR is unavailable, so lossy links are slow; run `modprobe tcp_bbr` and add bbr "
      "to the sysctl net.ipv4.tcp_allowed_congestion_control");
}

// The node runs as the owner of `data_directory`, and reads another user's file through its group.
void CheckFileMode(Report& report, const fs::path& path, const fs::path& data_directory) {
  struct stat file{};
  struct stat directory{};
  if (stat(path.c_str(), &file) != 0 || stat(data_directory.c_str(), &directory) != 0) return;
  const bool needs_group = file.st_uid != directory.st_uid;
  const mode_t forbidden_bits = S_IRWXO | (needs_group ? S_IWGRP : S_IRWXG);
  report.RequireCheck((file.st_mode & forbidden_bits) == 0, "file mode of " + path.string(),
                      "other users have access; run " +
                          (needs_group ? fmt::format("`chown {0} {1}` and `chmod go= {1}`",
                                                     directory.st_uid, path.string())
                                       : fmt::format("`chmod go= {}`", path.string())));
}

// A member has a recorded key, but a machine that has only joined needs the current secret.
void CheckJoinSecret(Report& report, const NodeSettings& settings) {
  const Result<wire::NodeState> state = ReadNodeState(settings.data_directory);
  if (!state || !state->member_keys().keys().empty() || state->members_size() > 1) return;
  for (const std::string& seed : settings.seed_addresses) {
    const Result<HostPort> address = ParseHostPort(seed);
    if (!address || !IsSecretRejected(settings.node_id, *address, settings.secret)) continue;
    return report.RequireCheck(
        false, "cluster secret",
        fmt::format("the node at {} rejects it, so this one is never admitted. {}", seed,
                    kRejoinAdvice));
  }
}

// Returns the node's ID, unless it is a worker or its configuration is invalid.
std::optional<std::string> CheckLocalNode(Report& report, const fs::path& config_file) {
  const Result<NodeOptions> options = ReadNodeOptions(config_file);
  const Result<NodeSettings> settings =
      options ? options->BuildSettings() : std::unexpected(options.error());
  report.RequireCheck(settings.has_value(), "configuration", GetErrorMessage(settings));
  if (!settings) return std::nullopt;
  const fs::path& directory = settings->data_directory;
  for (const fs::path& path : {directory, options->secret_file, options->initial_api_key_file,
                               options->private_key_file}) {
    if (path.empty()) continue;
    CheckFileMode(report, path, directory);
  }
  std::error_code error;
  const uintmax_t free_bytes = fs::space(directory, error).available;
  Report::RecommendCheck(
      free_bytes >= kMinFreeDiskBytes, "free disk space",
      fmt::format("only {} MB; a node with a full disk stores no records", free_bytes / 1'000'000));
  if (settings->IsWorker()) return std::nullopt;
  CheckJoinSecret(report, *settings);
  Report::RecommendCheck(
      !IsCertificateDue(*settings), "HTTPS certificate",
      "it is missing, not yet valid, expires soon or lacks this machine's address. It is renewed "
      "while this node and the one with ca.key run with correct clocks");
  const Status url_status = CheckUrlIsPermitted(*settings);
  report.RequireCheck(url_status.has_value(), "URL " + settings->url, GetErrorMessage(url_status));
  if (const auto authority = ReadFile(CertificateFiles(directory).authority_certificate)) {
    Report::RecommendCheck(!IsHostPermitted(*authority, "any-site.invalid"),
                           "name constraints of the CA",
                           "it can sign for any site; see `seqsplit create-ca --replace`");
  }
  Report::RecommendCheck(
      options->UsesHttps() || IsLoopbackHost(ParseHostPort(options->http_listen_address)->host),
      "encryption of the HTTP API", "plain_http sends documents unencrypted");
  return settings->node_id;
}

void CheckModel(Report& report, const std::string& node_subject, const json& own_status) {
  const std::string subject = node_subject + " model";
  if (own_status.contains("model_error")) {
    return report.RequireCheck(false, subject, own_status.value("model_error", ""));
  }
  json check = own_status.value("model_perplexity", json());
  if (check["state"] == "plausible") {
    report.RequireCheck(
        true, fmt::format("{} (perplexity {:.1f})", subject, check.value("perplexity", 0.0)), "");
  } else if (check.contains("summary")) {
    report.RequireCheck(false, subject, check.value("summary", ""));
  }
  if (json calibration = own_status.value("self_calibration", json());
      calibration["state"] == "failed") {
    Report::RecommendCheck(false, subject, calibration.value("summary", ""));
  }
}

// Returns a node's own status, after its search for lost records if that is running.
Result<json> ReadAuditedStatus(const ClusterEndpoints& endpoints) {
  const auto deadline = std::chrono::steady_clock::now() + kAuditTimeout;
  while (true) {
    SEQSPLIT_ASSIGN_OR_RETURN(json status, ReadClusterStatus(endpoints));
    if (!status["storage"].value("is_auditing", false) ||
        std::chrono::steady_clock::now() >= deadline)
      return status;
    std::this_thread::sleep_for(kAuditPollInterval);
  }
}

void CheckLostRecords(Report& report, const std::string& subject, const ClusterEndpoints& endpoints,
                      const json& storage, bool accepts_loss) {
  std::vector<std::string> problems;
  if (const int lost_count = storage.value("lost_record_count", 0); lost_count > 0) {
    problems.push_back(
        fmt::format("{} records that it once held have no copy on any node", lost_count));
  }
  if (storage.value("may_have_lost_records", false)) {
    problems.emplace_back(
        "several stores were emptied at once, removed without a handover or replaced by backups, "
        "so any record that only they held is lost");
  }
  const std::string_view remedy =
      "If a backup, a set-aside store or a stopped node's data directory has them, run `seqsplit "
      "merge` with it. Then `seqsplit doctor --accept-loss` ends this report";
  if (problems.empty()) return;
  const std::string problem = fmt::format("{}", fmt::join(problems, "; "));
  if (!accepts_loss)
    return report.RequireCheck(false, subject, fmt::format("{}. {}", problem, remedy));
  const Result<json> reply =
      RequestJson(endpoints, {.method = "DELETE", .path = "/v1/admin/lost-records"});
  if (!reply) return report.RequireCheck(false, subject, reply.error().message);
  Report::RecommendCheck(false, subject, problem + ". The loss is now accepted");
}

// Each field has the greatest value of any node that has answered.
struct MemberSummary {
  int unavailable_machine_count = 0;
  bool can_commit = false;
  bool needs_authority_key = false;
  bool has_authority_key = false;
};

void CheckMember(Report& report, const ClusterEndpoints& endpoints, const json& status,
                 const json& node, bool accepts_loss, MemberSummary& summary) {
  const std::string subject = "node " + node.value("id", "");
  if (!node["is_reachable"]) {
    Report::RecommendCheck(false, subject,
                           "it is down; start it, open its peer port in the firewalls, or use "
                           "`seqsplit remove` if it is gone for good");
    return;
  }
  const ClusterEndpoints node_endpoints{{node["url"]}, endpoints.api_key, endpoints.ca_file};
  const Result<json> own_status = ReadAuditedStatus(node_endpoints);
  report.RequireCheck(own_status.has_value(), subject + " answers clients",
                      GetErrorMessage(own_status));
  if (!own_status) return;
  const auto warn_if = [&](bool has_problem, const std::string& problem) {
    if (has_problem) Report::RecommendCheck(false, subject, problem);
  };
  warn_if(!node["can_compute"],
          "it has another model or release, or damaged weights, so it shares no work");
  warn_if(node["is_draining"], "it is drained; see `seqsplit drain --undo`");
  for (const char* direction : {"send", "receive"}) {
    const double rate = node[fmt::format("{}_bits_per_second", direction)];
    warn_if(rate < kSlowLinkBitsPerSecond,
            fmt::format("its link {}s only {:.0f} Mbit/s", direction, rate / 1e6));
  }
  for (const json& peer : own_status->at("nodes")) {
    warn_if(
        !peer["is_reachable"] && std::ranges::any_of(status["nodes"],
                                                     [&](const json& other) {
                                                       return other["id"] == peer["id"] &&
                                                              other["is_reachable"];
                                                     }),
        fmt::format("it cannot reach {}, which is up; check the firewalls", peer.value("id", "")));
  }
  CheckModel(report, subject, *own_status);
  warn_if(own_status->contains("encoder_failure"),
          "it selects no passages, because " + own_status->value("encoder_failure", ""));
  if (const json draft_model = own_status->value("draft_model", json());
      draft_model.contains("failure")) {
    warn_if(true, "it reads more of each document without the draft model, because " +
                      draft_model.value("failure", ""));
  }
  const json& storage = own_status->at("storage");
  const bool is_excluded = storage.value("is_excluded", false);
  warn_if(
      is_excluded,
      fmt::format("its removal is unfinished, so it stores no records; repeat `seqsplit remove {}`",
                  node.value("id", "")));
  warn_if(!is_excluded && status["nodes"].size() > 1 && node["stores_records"] &&
              !storage.value("is_restored", true),
          "its records are still being restored; replace no other disk until this warning ends");
  const int under_replicated_count = storage.value("under_replicated_record_count", 0);
  warn_if(
      under_replicated_count > 0,
      fmt::format("{} of its records have too few copies. Repair adds them while enough storage "
                  "nodes run; replace no disk until this warning ends",
                  under_replicated_count));
  for (const json& store : own_status->value("set_aside_stores", json::array())) {
    Report::RecommendCheck(
        false, subject,
        fmt::format("it has set a store aside: {}. On its machine, run `seqsplit merge {}`, with "
                    "--accept-loss if it is corrupt. Then delete that directory",
                    store.value("reason", ""), store.value("path", "")));
  }
  warn_if(storage.value("is_auditing", false), "it is still searching for lost records");
  CheckLostRecords(report, subject + " records", node_endpoints, storage, accepts_loss);
  const json failure = storage.value("storage_failure", json());
  if (failure.is_string() && !failure.get<std::string>().empty()) {
    report.RequireCheck(false, subject + " storage", failure.get<std::string>());
  }
  summary.unavailable_machine_count =
      std::max(summary.unavailable_machine_count, storage.value("unavailable_machine_count", 0));
  summary.can_commit |= storage.value("can_commit", false);
  summary.needs_authority_key |= own_status->value("needs_ca_key", false);
  summary.has_authority_key |= own_status->value("has_ca_key", false);
}

void CheckDisabledKeys(const ClusterEndpoints& endpoints) {
  const Result<json> keys = RequestJson(endpoints, {.path = "/v1/admin/keys"});
  if (!keys) return;
  const auto disabled_count = std::ranges::count_if(
      keys->at("data"), [](const json& key) { return key.value("is_disabled", false); });
  if (disabled_count == 0) return;
  Report::RecommendCheck(
      false, "API keys",
      fmt::format("{} are disabled, because backups or copied data directories lack later changes. "
                  "Repeat any later revocation or deletion, then run `seqsplit keys confirm --all`",
                  disabled_count));
}

// Each node checks the passwords of its own clients, so each must reach the directory.
void CheckSignIn(Report& report, const ClusterEndpoints& endpoints, const json& status) {
  const Result<json> methods = RequestJson(endpoints, {.path = "/v1/sign_in"});
  if (!methods) return;
  if (!methods->value("has_directory", false)) {
    const Result<json> keys = RequestJson(endpoints, {.path = "/v1/admin/keys"});
    const auto has_account = [](const json& key) { return key.contains("directory_username"); };
    if (keys && std::ranges::any_of(keys->at("data"), has_account)) {
      Report::RecommendCheck(
          false, "directory",
          "none is set, so the people with an account have no access. Run "
          "`seqsplit directory set`, or give them keys with `seqsplit keys rotate`");
    }
    return;
  }
  const JsonRequest request{.path = "/v1/admin/directory/status",
                            .timeout = std::chrono::seconds(90)};
  for (const json& node : status.at("nodes")) {
    if (!node["is_reachable"]) continue;
    const Result<json> reply =
        RequestJson({{node["url"]}, endpoints.api_key, endpoints.ca_file}, request);
    const json problem = reply ? reply->value("problem", json()) : json(reply.error().message);
    report.RequireCheck(problem.is_null(), "directory from node " + node.value("id", ""),
                        problem.is_string() ? problem.get<std::string>() : "");
    for (const std::string& message :
         reply.value_or(json::object()).value("server_problems", std::vector<std::string>()))
      Report::RecommendCheck(false, "directory server from node " + node.value("id", ""), message);
  }
}

void CheckDamagedFiles(Report& report, const json& damaged_files) {
  std::vector<std::string> names;
  for (const json& file : damaged_files)
    names.push_back(fmt::format("{} of {}", file.value("id", ""), file.value("owner_id", "")));
  if (names.empty()) return;
  report.RequireCheck(false, "files",
                      fmt::format("{} have lost a part: {}. Run `seqsplit merge` with a backup, or "
                                  "delete them and upload them again",
                                  names.size(), fmt::join(names, ", ")));
}

void CheckLastBackup(Report& report, const ClusterEndpoints& endpoints) {
  constexpr std::chrono::hours kMaxAge(48);  // A nightly backup has then been missed.
  const Result<json> reply = RequestJson(endpoints, {.path = "/v1/admin/backup"});
  if (!reply) return Report::RecommendCheck(false, "last backup", reply.error().message);
  CheckDamagedFiles(report, reply->value("damaged_files", json::array()));
  const json backup = reply->value("last_backup", json());
  if (backup.is_null()) {
    return Report::RecommendCheck(false, "last backup",
                                  "there is none; run `seqsplit backup --output FILE`");
  }
  const std::chrono::seconds age(std::max<int64_t>(backup.value("age_s", int64_t{0}), 0));
  const std::string age_text =
      age < std::chrono::hours(2) ? fmt::format("{} min", age / std::chrono::minutes(1))
      : age < kMaxAge             ? fmt::format("{} hours", age / std::chrono::hours(1))
                                  : fmt::format("{} days", age / std::chrono::days(1));
  Report::RecommendCheck(
      age < kMaxAge,
      fmt::format("last backup ({} ago, {} records, by key {} from {})", age_text,
                  backup.value("record_count", 0), backup.value("key_id", ""),
                  backup.value("client_address", "")),
      "run `seqsplit backup`, or read `journalctl -u seqsplit-backup` if the timer is enabled");
  // With right clocks, the age is never more than that by the wall clock.
  const std::chrono::seconds wall_clock_age(ReadWallClockMs() / 1000 -
                                            backup.value("completed_at", int64_t{0}));
  if (wall_clock_age + std::chrono::hours(1) < age) {
    Report::RecommendCheck(false, "time of the last backup",
                           "a clock was wrong, so the backup can be older; set the clocks, and run "
                           "`seqsplit backup`");
  }
  if (backup.value("is_on_node_disk", false)) {
    Report::RecommendCheck(false, "backup location",
                           "the last archive is on a node's own disk, and would be lost with that "
                           "machine; write it to a share or another disk, and check its mount");
  }
}

void CheckCluster(Report& report, const ClientOptions& options,
                  const std::optional<std::string>& local_node_id, bool accepts_loss) {
  const Result<ClusterEndpoints> endpoints = options.ResolveEndpoints();
  if (!endpoints && endpoints.error().code == ErrorCode::kUnauthenticated) {
    return Report::RecommendCheck(false, "cluster not checked", endpoints.error().message);
  }
  const Result<json> status =
      endpoints ? ReadClusterStatus(*endpoints) : std::unexpected(endpoints.error());
  const bool is_unreachable = !status && status.error().code == ErrorCode::kUnavailable;
  report.RequireCheck(
      status.has_value(), "cluster status",
      GetErrorMessage(status) +
          (is_unreachable ? "\n  Start the node, or read its log: `systemctl status seqsplit`"
                          : ""));
  if (!status) return;
  if (local_node_id) {
    report.RequireCheck(
        std::ranges::any_of(status->at("nodes"),
                            [&](const json& node) { return node["id"] == *local_node_id; }),
        "membership of " + *local_node_id,
        "the cluster does not list this machine's node. Start it or, if it was removed, erase its "
        "data directory and configuration file and join again");
  }
  std::set<std::string> storage_machines;
  std::set<std::string> absent_machines;
  MemberSummary summary;
  for (const json& node : status->at("nodes")) {
    CheckMember(report, *endpoints, *status, node, accepts_loss, summary);
    if (node["stores_records"])
      (node["is_reachable"] ? storage_machines : absent_machines).insert(node["machine_id"]);
  }
  for (const auto& [subject, problem] : ListNetworkFindings(*status))
    Report::RecommendCheck(problem.empty(), subject, problem);
  // A node of release 0.3.0 reports no count.
  if (const int unavailable_count =
          std::max(summary.unavailable_machine_count, static_cast<int>(absent_machines.size()));
      unavailable_count >= kReplicaCount) {
    report.RequireCheck(false, "record copies",
                        fmt::format("{} storage machines are down, or emptied or removed and not "
                                    "yet repaired. A record is on only {}, so some can have no "
                                    "reachable copy; start those that are down",
                                    unavailable_count, kReplicaCount));
  }
  if (summary.needs_authority_key) {
    Report::RecommendCheck(
        summary.has_authority_key, "key of the CA",
        "no running node has ca.key, so none can join or renew its certificate. "
        "Start the machine that has it, or run `seqsplit create-ca` on a member");
  }
  CheckDisabledKeys(*endpoints);
  CheckSignIn(report, *endpoints, *status);
  CheckLastBackup(report, *endpoints);
  const ReleaseSummary releases = SummarizeReleases(*status);
  Report::RecommendCheck(releases.problem.empty(), "release " + releases.text, releases.problem);
  Report::RecommendCheck(!status->contains("deadline_warning"), "deadline",
                         status->value("deadline_warning", ""));
  const std::string subject = fmt::format("storage on {} machine{}", storage_machines.size(),
                                          storage_machines.size() == 1 ? "" : "s");
  if (storage_machines.size() < 2) {
    report.RequireCheck(false, subject, "answers need two; see `seqsplit join-command`");
  } else if (!summary.can_commit) {
    report.RequireCheck(false, subject,
                        "fewer than two accept writes, so every question is refused. A new machine "
                        "stores nothing until two members admit it; start the members that are "
                        "down, or `seqsplit remove --force` one that is gone for good");
  } else {
    Report::RecommendCheck(storage_machines.size() > 2, subject,
                           "answers stop if one of them fails");
  }
}

CommandAction DefineDoctor(CLI::App& parser) {
  const auto options = std::make_shared<ClientOptions>();
  options->AddOptions(parser);
  const auto accepts_loss = std::make_shared<bool>(false);
  parser.add_flag("--accept-loss", *accepts_loss,
                  "Stop reporting the records that have been lost so far");
  return [options, accepts_loss]() -> Status {
    Report report;
    CheckMachine();
    std::optional<std::string> local_node_id;
    if (!options->config_file.empty() ||
        (options->cluster_file.empty() && options->endpoints.urls.empty())) {
      local_node_id = CheckLocalNode(report, options->config_file);
    }
    CheckCluster(report, *options, local_node_id, *accepts_loss);
    if (report.GetFailureCount() == 0) return {};
    return MakeError(ErrorCode::kUnavailable, "failed checks: {}", report.GetFailureCount());
  };
}

const CommandRegistration kDoctorCommand({"doctor",
                                          "Check this machine and the cluster, and name remedies",
                                          DefineDoctor});

}  // namespace
}  // namespace seqsplit
