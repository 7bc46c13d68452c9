#include "cli/cluster_restore.h"

#include <fcntl.h>
#include <fmt/format.h>

#include <algorithm>
#include <nlohmann/json.hpp>
#include <set>

#include "backup/archive.h"
#include "base/bytes.h"
#include "base/crypto.h"
#include "base/posix_file.h"
#include "cli/node_options.h"
#include "cluster/cluster_settings.h"
#include "node/https_certificate.h"
#include "node/storage/state_file.h"
#include "restore/store_salvage.h"

namespace seqsplit {
namespace {

namespace fs = std::filesystem;

constexpr const char* kTemporaryDirectoryName = "restore.tmp";

// `init` has one node in the data directory, and `up` has one in each subdirectory.
std::vector<fs::path> ListNodeDirectories(const fs::path& data_directory) {
  std::error_code ignored;
  std::vector<fs::path> directories{data_directory};
  directories.insert(directories.end(), fs::directory_iterator(data_directory, ignored), {});
  return directories;
}

// Returns the latest cluster's storage nodes that no input is from. An archive covers all of them.
std::set<NodeId> ListMissingNodes(const MergeInputs& inputs) {
  const MergeInputs::Input& latest = inputs.GetInputs().front();
  std::set<NodeId> nodes;
  for (const wire::StorageNode& node : latest.description.configuration.nodes())
    nodes.insert(node.node_id());
  for (const MergeInputs::Input& input : inputs.GetInputs()) {
    if (input.restore_version != latest.restore_version) break;
    if (input.description.is_archive) return {};
    nodes.erase(input.description.node_id);
  }
  return nodes;
}

}  // namespace

CLI::Option* RestoreOptions::AddOptions(CLI::App& parser, const std::string& paths_name) {
  CLI::Option* paths_option =
      parser
          .add_option(paths_name, paths, "Backup archives, and data directories of stopped nodes")
          ->type_name("PATH")
          ->default_str("")
          ->configurable(false);
  parser.add_option("--passphrase-file", passphrase_file, "Holds the archives' passphrase")
      ->needs(paths_option)
      ->configurable(false);
  parser.add_flag("--accept-loss", accepts_loss, "Take the intact parts of a damaged directory")
      ->needs(paths_option)
      ->configurable(false);
  return paths_option;
}

Result<std::unique_ptr<MergeInputs>> RestoreOptions::OpenInputs(
    const fs::path& temporary_directory) const {
  MergeInputOptions options{
      .paths = {paths.begin(), paths.end()},
      .accepts_loss = accepts_loss,
      .report = [](const std::string& message) { fmt::print(stderr, "{}\n", message); }};
  if (!passphrase_file.empty()) {
    SEQSPLIT_ASSIGN_OR_RETURN(options.passphrase, ReadPassphraseFile(passphrase_file));
  }
  SEQSPLIT_RETURN_IF_ERROR(CreatePrivateDirectory(temporary_directory));
  return MergeInputs::Open(std::move(options), temporary_directory);
}

std::string DescribeInputVersions(const RestoreOptions& options) {
  std::set<fs::path> paths(options.paths.begin(), options.paths.end());
  std::error_code error;
  for (const std::string& path : options.paths) {
    for (fs::recursive_directory_iterator entry(path, error), end; !error && entry != end;
         entry.increment(error)) {
      paths.insert(*entry);
    }
  }
  Sha256 hash;
  for (const fs::path& path : paths) {
    hash.Update(fmt::format("{} {} {}\n", fs::absolute(path, error).string(),
                            fs::file_size(path, error),
                            fs::last_write_time(path, error).time_since_epoch().count()));
  }
  return EncodeHex(hash.Finish());
}

Status CheckNoInterruptedRestore(const fs::path& data_directory) {
  if (!PathExists(data_directory / kTemporaryDirectoryName)) return {};
  return MakeError(ErrorCode::kConflict,
                   "a restore into {} was interrupted; repeat it, or use another --data-dir",
                   data_directory.string());
}

Status CheckRestoredModelExists(const SourceDescription& source) {
  if (!source.model_name.starts_with('/') || PathExists(source.model_name)) return {};
  return MakeError(ErrorCode::kNotFound,
                   "the cluster of {} ran the model {}, which is not on this machine; copy it "
                   "there, or pass --model",
                   source.path.string(), source.model_name);
}

ClusterRestore::ClusterRestore(RestoreOptions options, fs::path data_directory)
    : options_(std::move(options)),
      data_directory_(std::move(data_directory)),
      temporary_directory_(data_directory_ / kTemporaryDirectoryName) {}

ClusterRestore::~ClusterRestore() {
  inputs_.reset();
  if (erases_temporary_directory_) EraseTemporaryDirectory(temporary_directory_);
}

Status ClusterRestore::PrepareDestination(const fs::path& config_file) const {
  const auto is_used = [&](const fs::path& directory) {
    const bool has_store = std::ranges::any_of(
        kStoreFileNames, [&](const char* name) { return PathExists(directory / name); });
    return (has_store && !PathExists(temporary_directory_)) ||
           ReadNodeState(directory).value_or(wire::NodeState()).members_size() > 0;
  };
  std::vector<std::string> used_paths;
  if (std::ranges::any_of(ListNodeDirectories(data_directory_), is_used))
    used_paths.push_back(data_directory_);
  if (used_paths.empty() && PathExists(temporary_directory_) && PathExists(config_file)) {
    std::error_code ignored;
    if (const Result<NodeOptions> options = ReadNodeOptions(config_file);
        options && fs::equivalent(options->settings.data_directory, data_directory_, ignored)) {
      fs::remove(config_file, ignored);
    }
  }
  if (PathExists(config_file)) used_paths.push_back(config_file);
  if (used_paths.empty()) return {};
  return MakeError(ErrorCode::kConflict,
                   "a restore creates a new cluster, and this machine has an earlier one. Stop it, "
                   "and move {} away. You can then name the moved data after --restore",
                   fmt::join(used_paths, " and "));
}

Status ClusterRestore::ReadInputs() {
  erases_temporary_directory_ = !PathExists(temporary_directory_);
  for (const char* name : {"inputs", "output"})
    EraseTemporaryDirectory(temporary_directory_ / name);
  SEQSPLIT_ASSIGN_OR_RETURN(inputs_, options_.OpenInputs(temporary_directory_ / "inputs"));
  for (const char* name : {"secret", "admin.key"}) {
    std::error_code error;
    fs::remove(data_directory_ / name, error);
    if (!error) continue;
    return MakeError(ErrorCode::kIoFailure, "cannot replace {}: {}",
                     (data_directory_ / name).string(), error.message());
  }
  return {};
}

const SourceDescription* ClusterRestore::FindModelSource() const {
  for (const MergeInputs::Input& input : inputs_->GetInputs()) {
    if (!input.description.model_name.empty()) return &input.description;
  }
  return nullptr;
}

Status ClusterRestore::RestoreAuthority(const fs::path& node_directory) const {
  std::vector<fs::path> directories;
  for (const MergeInputs::Input& input : inputs_->GetInputs())
    directories.push_back(input.description.file_directory);
  SEQSPLIT_ASSIGN_OR_RETURN(const bool is_imported, ImportAuthority(directories, node_directory));
  if (!is_imported && std::ranges::any_of(directories, [](const fs::path& directory) {
        return PathExists(CertificateFiles(directory).authority_certificate);
      })) {
    fmt::print(stderr,
               "Warning: no input has the key of the current CA, so browsers have to import the "
               "new ca.crt.\n");
  }
  return {};
}

Status ClusterRestore::RestoreStore(NewCluster cluster, const SettingTexts& setting_texts,
                                    const ModelShape& model, const fs::path& node_directory) {
  SEQSPLIT_ASSIGN_OR_RETURN(const nlohmann::json values, ParseSettingTexts(setting_texts));
  SEQSPLIT_ASSIGN_OR_RETURN(cluster.settings, EncodeSettings(values, model));
  cluster.unix_ms =
      std::chrono::system_clock::now().time_since_epoch() / std::chrono::milliseconds(1);
  const fs::path output_directory = temporary_directory_ / "output";
  SEQSPLIT_ASSIGN_OR_RETURN(summary_, WriteRestoredStore(*inputs_, cluster, output_directory));
  erases_temporary_directory_ = false;
  const auto move_output = [&](const char* name) -> Status {
    std::error_code ignored;
    fs::remove_all(node_directory / name, ignored);
    if (!PathExists(output_directory / name)) return {};
    SEQSPLIT_RETURN_IF_ERROR(RenamePath(output_directory / name, node_directory / name));
    return SyncParentDirectory(node_directory / name);
  };
  SEQSPLIT_RETURN_IF_ERROR(move_output(kVocabularyDirectoryName));
  for (const char* name : kStoreFileNames) SEQSPLIT_RETURN_IF_ERROR(move_output(name));
  return {};
}

Status ClusterRestore::FinishRestore() {
  std::fflush(stdout);
  EraseTemporaryDirectory(temporary_directory_);
  return SyncParentDirectory(temporary_directory_);
}

void ClusterRestore::PrintOutcome() {
  const std::set<NodeId> missing_nodes = ListMissingNodes(*inputs_);
  inputs_.reset();
  EraseTemporaryDirectory(temporary_directory_ / "inputs");
  fmt::print("Restored {} records into a new cluster, and left out {} deleted or expired ones.\n",
             summary_.record_count, summary_.erased_record_count);
  if (!missing_nodes.empty()) {
    fmt::print(
        "No input is from {}. If you find their data, add its records, deletions and revocations "
        "with `seqsplit merge`.\n",
        fmt::join(missing_nodes, ", "));
  }
  if (!summary_.lost_response_ids.empty()) {
    fmt::print("{} records have no intact copy in the inputs, such as {}.\n",
               summary_.lost_response_ids.size(), summary_.lost_response_ids.front());
  }
  if (summary_.lacks_retention_setting) {
    fmt::print(
        "The inputs state no retention period, so records do not expire until you run `seqsplit "
        "settings retention_days=DAYS`.\n");
  }
  if (summary_.disabled_key_count > 0) {
    fmt::print(
        "{} API keys are disabled, because later revocations can be lost. Check `seqsplit keys "
        "list`, and run `seqsplit keys confirm --all`.\n",
        summary_.disabled_key_count);
  }
  fmt::print("Keep the inputs until `seqsplit doctor` reports no record with too few copies.\n\n");
}

}  // namespace seqsplit
