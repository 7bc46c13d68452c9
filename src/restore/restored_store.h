#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "cluster/client_call.h"
#include "restore/merge_inputs.h"

namespace seqsplit {

struct NewCluster {
  NodeId founder_id;
  std::string founder_machine_id;
  std::string admin_api_key;
  RegistryEntries settings;  // They replace those of the inputs.
  int64_t unix_ms = 0;       // The current time.
};

struct RestoreSummary {
  int64_t record_count = 0;
  int64_t erased_record_count = 0;             // An input has a copy, but it is deleted or expired.
  std::vector<std::string> lost_response_ids;  // An input knows of them, and none has a copy.
  int disabled_key_count = 0;
  bool lacks_retention_setting = false;  // The period is then unlimited.
};

// Writes the store and the vocabularies of the first node of a new cluster to `directory`, which
// must not have a store. The admin key replaces that of the inputs' first admin. Fails with
// kInvalidArgument if the inputs have that key as a revoked one or as another role's.
Result<RestoreSummary> WriteRestoredStore(MergeInputs& inputs, const NewCluster& cluster,
                                          const std::filesystem::path& directory);

}  // namespace seqsplit
