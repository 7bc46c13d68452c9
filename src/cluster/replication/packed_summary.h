#pragma once

#include <map>
#include <string>

#include "cluster/replication.pb.h"

namespace seqsplit {

// A RecordSummary in its serialized form, which takes a quarter of the message's memory.
class PackedSummary {
 public:
  explicit PackedSummary(const wire::RecordSummary& summary)
      : bytes_(summary.SerializeAsString()) {}

  wire::RecordSummary Unpack() const {
    wire::RecordSummary summary;
    summary.ParseFromString(bytes_);
    return summary;
  }

 private:
  std::string bytes_;
};

using SummaryMap = std::map<std::string, PackedSummary>;  // By response ID.

}  // namespace seqsplit
