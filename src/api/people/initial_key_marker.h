#pragma once

// After copies of all data directories are put back, a node enables the key in its
// `initial_api_key_file`. So it records that key's revocation in markers that can outlast the
// rollback: beside the file, and in a directory that the packaged service has for them.

#include <filesystem>
#include <optional>
#include <string>

#include "api/http/awaitable.h"

namespace seqsplit {

struct ApiServices;

std::optional<std::filesystem::path> FindRevocationMarker(const std::filesystem::path& key_path,
                                                          const std::string& api_key_hash);

void RemoveRevocationMarkers(const std::filesystem::path& key_path,
                             const std::string& api_key_hash);

// Writes the markers once the initial key is revoked or rotated, and then returns.
Awaitable<void> RecordInitialKeyRevocation(ApiServices& services);

}  // namespace seqsplit
