#pragma once

// A store that cannot continue in its cluster moves to DATA_DIRECTORY/set-aside/UTC_TIME/, with a
// copy of the state file and the file reason.txt. Only SetAsideErasure changes it afterwards.

#include <filesystem>
#include <string>
#include <vector>

#include "base/error.h"
#include "cluster/rejoin_request.h"

namespace seqsplit {

// Returns the directories of the set-aside stores, oldest first.
std::vector<std::filesystem::path> ListSetAsideStores(const std::filesystem::path& data_directory);

// Returns why the store in `directory`, a result of ListSetAsideStores, was set aside.
std::string ReadSetAsideReason(const std::filesystem::path& directory);

// Saves `request` for FinishSetAside, and so makes every write that needs disk space. The store can
// be open. Fails with kConflict for a corrupt store if three are set aside already.
Status PrepareSetAside(const std::filesystem::path& data_directory, const RejoinRequest& request);

// If a request is saved, moves the store's files and creates an empty store. The store must be
// closed. After a crash or a failure, the next call continues.
Status FinishSetAside(const std::filesystem::path& data_directory);

}  // namespace seqsplit
