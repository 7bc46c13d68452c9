#pragma once

#include <CLI/App.hpp>
#include <filesystem>
#include <string>
#include <vector>

#include "base/error.h"
#include "cli/setting_options.h"
#include "node/node_settings.h"

namespace seqsplit {

inline constexpr uint16_t kDefaultHttpPort = 7400;
inline constexpr uint16_t kDefaultPeerPort = 7401;
inline constexpr std::string_view kAuthorityNameDescription =
    "A public domain, host name or address that a new cluster CA may sign for; repeatable";

// A node's options, as the command line and the TOML file give them. A file's key is the option's
// name with underscores, and the command line takes precedence.
struct NodeOptions {
  NodeOptions();

  // Adds every option, and --config. This object must outlive the parsing.
  void AddOptions(CLI::App& parser);

  // Applies `config_file`; or, with neither --config nor --data-dir, the default file if it exists.
  // Fails with kInvalidArgument, naming the file, the line and the key.
  Status ApplyConfigFile(CLI::App& parser);

  // True if the HTTP API uses TLS: always with a supplied certificate, and else beyond loopback.
  bool UsesHttps() const;

  // Returns `url`, or else the URL under which other machines reach the HTTP API.
  std::string GetUrl() const;

  std::filesystem::path GetSecretFile() const {
    return secret_file.empty() ? settings.data_directory / "secret" : secret_file;
  }

  // Fills in the defaults that depend on the machine. The first form reads the secret's file.
  Result<NodeSettings> BuildSettings() const;
  Result<NodeSettings> BuildSettings(std::string secret) const;

  std::filesystem::path config_file;
  NodeSettings settings;  // The fields that an option sets directly.
  std::string peer_listen_address;
  std::string peer_address;
  std::string http_listen_address;
  std::filesystem::path secret_file;
  std::filesystem::path initial_api_key_file;
  std::filesystem::path certificate_file;
  std::filesystem::path private_key_file;
  std::vector<std::string> backup_clients;
  bool is_plain_http = false;
  bool is_lend_only = false;
  int64_t memory_budget_mb = 0;
  int64_t context_disk_mb = -1;  // Negative selects the default.
  SettingTexts setting_texts;
  std::string log_level = "info";

 private:
  void AddNetworkOptions(CLI::App& parser);
  void AddServingOptions(CLI::App& parser);
};

// System-wide for root and for the service's user, and else under the home directory.
std::filesystem::path GetDefaultConfigFile();
std::filesystem::path GetDefaultDataDirectory();

// Returns the options that `config_file` sets, or the default file if that is empty. Fails with
// kPermissionDenied if this user cannot read the node's data directory.
Result<NodeOptions> ReadNodeOptions(const std::filesystem::path& config_file);

}  // namespace seqsplit
