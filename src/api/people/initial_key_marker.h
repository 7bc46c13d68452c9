#pragma once

// After copies of all data directories are put back, a node enables the key in its
// `initial_api_key_file`. So it records that key's revocation in a marker beside the file, which
// can outlast the rollback.

#include <filesystem>
#include <string>

#include "api/http/awaitable.h"

namespace seqsplit {

struct ApiServices;

std::filesystem::path GetRevocationMarkerPath(std::filesystem::path key_path);

bool HasRevocationMarker(const std::filesystem::path& key_path, const std::string& api_key_hash);

// Writes the marker once the initial key is revoked or rotated, and then returns.
Awaitable<void> RecordInitialKeyRevocation(ApiServices& services);

}  // namespace seqsplit
