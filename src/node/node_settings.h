#pragma once

#include <chrono>
#include <cstdint>
#include <filesystem>
#include <string>
#include <vector>

#include "cluster/types.h"
#include "net/address.h"
#include "plan/calibration.h"

namespace seqsplit {

using FractionalDays = std::chrono::duration<double, std::chrono::days::period>;

// Everything that configures one node. docs/operations.md describes each setting.
struct NodeSettings {
  std::string node_id;
  std::string machine_id;
  std::filesystem::path data_directory;
  bool stores_records = true;

  HostPort peer_listen_address;
  HostPort peer_address;
  bool is_peer_address_detected = false;  // It is an interface's address, which can change.
  std::vector<std::string> seed_addresses;
  std::string secret;
  std::string url;
  // The names in this node's HTTPS certificate from the cluster CA. Empty if it needs none.
  std::vector<std::string> certificate_hosts;

  std::string model;  // Empty: the model that the peers run.
  int weight_bit_count = 8;
  std::filesystem::path cache_directory;  // See LoadOptions.
  int thread_count = 1;
  int64_t memory_budget_bytes = 0;  // 0: half of the memory that the weights leave.
  std::filesystem::path calibration_file;
  bool borrows_calibration = false;  // See BorrowCalibrationTable.

  std::chrono::milliseconds deadline{4000};
  double accuracy_floor = kDefaultAccuracyFloor;
  Balancing balancing = Balancing::kAuto;
  FractionalDays retention_period{30};
};

}  // namespace seqsplit
