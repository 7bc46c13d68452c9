#pragma once

// What `init --restore`, `up --restore` and `merge` share.

#include <CLI/App.hpp>
#include <filesystem>
#include <memory>
#include <string>
#include <vector>

#include "cli/setting_options.h"
#include "plan/model_shape.h"
#include "restore/restored_store.h"

namespace seqsplit {

struct RestoreOptions {
  // Returns the option `paths_name`. This object must outlive the parsing.
  CLI::Option* AddOptions(CLI::App& parser, const std::string& paths_name);

  // Reports progress on standard error.
  Result<std::unique_ptr<MergeInputs>> OpenInputs(
      const std::filesystem::path& temporary_directory) const;

  std::vector<std::string> paths;
  std::filesystem::path passphrase_file;
  bool accepts_loss = false;
};

// Returns a hash that changes when a file of the inputs is written.
std::string DescribeInputVersions(const RestoreOptions& options);

// Fails with kConflict if a restore into `data_directory` has begun and has not finished.
Status CheckNoInterruptedRestore(const std::filesystem::path& data_directory);

// Fails with kNotFound if the source's model is a path that this machine lacks.
Status CheckRestoredModelExists(const SourceDescription& source);

// The steps of a restore, in order. They work in a temporary directory inside the data directory.
// While that exists, the data directory's store is a restore's unused output, and can be replaced.
class ClusterRestore {
 public:
  ClusterRestore(RestoreOptions options, std::filesystem::path data_directory);
  ~ClusterRestore();

  // Fails with kConflict if `config_file` exists, or if the data directory has a cluster's data.
  // It deletes a `config_file` that an interrupted restore into the data directory has written.
  Status PrepareDestination(const std::filesystem::path& config_file) const;

  // Verifies the inputs, and then deletes any earlier secret and admin key. Requires the data
  // directory's lock.
  Status ReadInputs();

  // Returns the latest input that names a model, or null.
  const SourceDescription* FindModelSource() const;

  Status RestoreAuthority(const std::filesystem::path& node_directory) const;

  // Sets the settings and the time of `cluster`.
  Status RestoreStore(NewCluster cluster, const SettingTexts& setting_texts,
                      const ModelShape& model, const std::filesystem::path& node_directory);

  // Erases the copies of the inputs, and prints the outcome.
  void PrintOutcome();

  // Deletes the temporary directory. Until then, the restore can be repeated.
  Status FinishRestore();

 private:
  const RestoreOptions options_;
  const std::filesystem::path data_directory_;
  const std::filesystem::path temporary_directory_;
  std::unique_ptr<MergeInputs> inputs_;
  RestoreSummary summary_;
  bool erases_temporary_directory_ = false;  // The data directory has no output of a restore.
};

}  // namespace seqsplit
