#pragma once

#include <nlohmann/json_fwd.hpp>
#include <string>
#include <vector>

#include "base/error.h"

namespace seqsplit {

// An LDAP directory or Active Directory. docs/sign-in.md describes the fields.
struct DirectoryConfiguration {
  std::vector<std::string> urls;  // Replicas of one directory.
  std::string ca_certificates;    // PEM. Empty selects the system's.
  std::string bind_dn;            // Empty for anonymous searches.
  std::string bind_password;
  std::string base_dn;
  std::vector<std::string> user_groups;
  std::vector<std::string> admin_groups;
  // For these two, empty selects the default for the kind of server.
  std::string username_attribute;
  std::string id_attribute;
  int session_lifetime_s = 12 * 3600;
  int sync_interval_s = 60;
  std::string admin_person_id;  // Who stored the configuration.

  // Returns a hash of the fields whose change can give an account's ID to somebody else.
  std::string ComputeFingerprint() const;
};

// Fails with kInvalidArgument for an unknown or invalid field. No message quotes a value.
Result<DirectoryConfiguration> ParseDirectoryConfiguration(const nlohmann::json& object);

// The result includes bind_password.
nlohmann::json FormatDirectoryConfiguration(const DirectoryConfiguration& configuration);

}  // namespace seqsplit
