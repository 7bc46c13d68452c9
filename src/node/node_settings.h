#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "cluster/types.h"
#include "net/address.h"

namespace seqsplit {

inline constexpr const char* kVocabularyDirectoryName = "vocabularies";

// Everything that configures one node. docs/operations.md describes each setting.
struct NodeSettings {
  std::string node_id;
  std::string machine_id;
  std::filesystem::path data_directory;

  HostPort peer_listen_address;
  HostPort peer_address;
  bool is_peer_address_detected = false;  // It is an interface's address, which can change.
  std::vector<std::string> seed_addresses;
  std::vector<std::string> zones;  // See ParseZoneSetting. If it is empty, they are measured.
  std::string secret;              // The cluster secret, or a worker node's enrolment token.
  std::string enrolment_id;        // Only of a worker node.
  std::string url;
  // The names for this node's certificate from the cluster CA, the URL's first. Empty if it needs
  // none.
  std::vector<std::string> certificate_hosts;
  std::vector<std::string> authority_names;  // See CreateAuthorityCertificate's extra_names.

  std::string model;  // Empty: the model that the peers run.
  int weight_bit_count = 8;
  std::string encoder;                    // See SelectorOptions. Empty selects the default.
  std::string draft_model;                // See SelectDraftModelName.
  std::filesystem::path cache_directory;  // See LoadOptions.
  int thread_count = 1;
  int64_t memory_budget_bytes = 0;            // 0 stands for ComputeDefaultBudgetBytes.
  std::optional<int64_t> context_disk_bytes;  // The limit of stored contexts.
  Balancing balancing = Balancing::kAuto;

  // The argument of EncodeSettings, as JSON text. The registry's settings take precedence.
  std::string initial_settings_json = "{}";

  bool IsWorker() const { return !enrolment_id.empty(); }

  std::filesystem::path GetVocabularyDirectory() const {
    return data_directory / kVocabularyDirectoryName;
  }
};

}  // namespace seqsplit
