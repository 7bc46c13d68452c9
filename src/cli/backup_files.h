#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>

#include "backup/archive.h"
#include "cli/backup_client.h"

namespace seqsplit {

// Adds what the nodes keep outside their stores to an archive: the vocabularies, and the CA, whose
// key only one node has. The references must outlive this object.
class BackupFileCollector {
 public:
  BackupFileCollector(BackupClient& client, ArchiveWriter& writer)
      : client_(client), writer_(writer) {}

  // Asks every node, and fails if none answers. A repeated call adds what was missing. Sets the
  // model fields of `cluster`.
  Status CollectFiles(wire::ArchivedCluster& cluster);

  // Writes the CA's files. If no node has sent the key, it takes it from the archive at
  // `previous_path`, provided that has the same CA. Prints a warning for each file that is missing.
  Status Finish(const std::filesystem::path& previous_path,
                const std::optional<std::string>& passphrase);

  // Returns the root and data file systems of the nodes that have answered.
  const std::set<std::string>& GetFileSystemIds() const { return file_system_ids_; }

 private:
  Status CollectNodeFiles(const std::string& url, const nlohmann::json& listing);

  BackupClient& client_;
  ArchiveWriter& writer_;
  std::map<std::string, bool> is_vocabulary_written_;  // By ID.
  std::map<std::string, std::string> authority_files_;
  std::set<std::string> replaced_authority_hashes_;
  std::set<std::string> file_system_ids_;
};

}  // namespace seqsplit
