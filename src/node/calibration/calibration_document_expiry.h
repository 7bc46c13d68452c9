#pragma once

#include <memory>
#include <string>

#include "cluster/cluster_service.h"
#include "cluster/node_core.h"

namespace seqsplit {

// Ends the storage of the documents in the setting "calibration" after the retention period, by
// replacing that setting with the table in use. Used on the event loop's thread.
class CalibrationDocumentExpiry {
 public:
  // Both must outlive it.
  CalibrationDocumentExpiry(const NodeCore& core, ClusterService& service)
      : core_(core), service_(service) {}

  // Records when the current documents were first seen, or replaces them if they have expired.
  void UpdateRegistry();

 private:
  // Applies `write`, unless a setting or the recorded time has changed meanwhile.
  void StartConditionalWrite(WriteRegistryCall write);

  const NodeCore& core_;
  ClusterService& service_;
  std::shared_ptr<const ClusterSettings> settings_;
  std::string documents_hash_;  // Of settings_. Empty without documents.
  bool is_writing_ = false;
};

}  // namespace seqsplit
