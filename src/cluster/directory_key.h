#pragma once

namespace seqsplit {

// The registry entry with the DirectoryConfiguration, which is empty after its removal. It has the
// service account's password, so no backup, restore or merge copies it.
inline constexpr const char* kDirectoryConfigurationKey = "directory/configuration";

}  // namespace seqsplit
