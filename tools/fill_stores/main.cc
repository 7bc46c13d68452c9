// Usage: fill_stores RECORD_COUNT DATA_DIRECTORY...
//
// Adds records to the stopped nodes of a cluster, for benchmarks. Each is a copy of one of the
// cluster's records under a new ID, on three random nodes. Prints each new ID and its original's.

#include <algorithm>
#include <map>
#include <random>

#include "node/storage/state_file.h"
#include "plan/record.h"
#include "store/record_store.h"

namespace seqsplit {
namespace {

constexpr size_t kCopyCount = 3;
constexpr size_t kBatchCommandCount = 4096;

struct Destination {
  Status FlushCommands() {
    for (const StoreEvent& event : store->ExecuteBatch(std::exchange(commands, {})))
      SEQSPLIT_RETURN_IF_ERROR(event.status);
    return {};
  }

  std::unique_ptr<RecordStore> store;
  wire::ReplicaLocation location;
  std::vector<StoreCommand> commands;
};

Result<Destination> OpenDestination(const std::string& directory,
                                    std::map<std::string, wire::RecordCopy>& originals) {
  Destination destination;
  SEQSPLIT_ASSIGN_OR_RETURN(const wire::NodeState state, ReadNodeState(directory));
  SEQSPLIT_ASSIGN_OR_RETURN(destination.store, RecordStore::Open(directory));
  const StoreSnapshot snapshot = destination.store->LoadSnapshot();
  destination.location.set_node(state.node_id());
  destination.location.set_disk_id(snapshot.state.disk_id());
  for (const wire::RecordSummary& summary : snapshot.records) {
    const std::string& response_id = summary.metadata().response_id();
    const std::vector<StoreCommand> read = {{0, ReadStoredRecord{response_id}}};
    if (const auto copy = destination.store->ExecuteBatch(read)[0].copy)
      originals[response_id] = *copy;
  }
  return destination;
}

wire::WriteRequest BuildClone(const wire::RecordCopy& original, uint64_t nonce) {
  wire::ResponseHeader header;
  header.ParseFromString(original.header());
  header.set_nonce(std::to_string(nonce));
  header.set_response_id(ComputeResponseId(header));
  wire::WriteRequest write;
  write.set_response_id(header.response_id());
  *write.mutable_copy() = original;
  write.mutable_copy()->set_header(header.SerializeAsString());
  write.mutable_copy()->mutable_metadata()->set_response_id(header.response_id());
  return write;
}

Status FillStores(int record_count, const std::vector<std::string>& directories) {
  std::map<std::string, wire::RecordCopy> originals;
  std::vector<Destination> destinations;
  for (const std::string& directory : directories) {
    SEQSPLIT_ASSIGN_OR_RETURN(destinations.emplace_back(), OpenDestination(directory, originals));
  }
  if (originals.empty() || destinations.size() < kCopyCount)
    return MakeError(ErrorCode::kInvalidArgument, "expected three directories and one record");
  std::mt19937_64 random(std::random_device{}());
  auto original = originals.begin();
  for (int index = 0; index < record_count; ++index, ++original) {
    if (original == originals.end()) original = originals.begin();
    const wire::WriteRequest write = BuildClone(original->second, random());
    fmt::print("{} {}\n", write.response_id(), original->first);
    std::ranges::shuffle(destinations, random);
    const std::span holders = std::span(destinations).first(kCopyCount);
    wire::LocationUpdate update;
    update.set_response_id(write.response_id());
    update.set_token_count(write.copy().tokens_size());
    for (const Destination& holder : holders) *update.add_locations() = holder.location;
    for (Destination& holder : holders) {
      holder.commands.push_back({0, WriteStoredRecord{write}});
      holder.commands.push_back({0, SaveLocations{update}});
      if (holder.commands.size() >= kBatchCommandCount)
        SEQSPLIT_RETURN_IF_ERROR(holder.FlushCommands());
    }
  }
  for (Destination& destination : destinations)
    SEQSPLIT_RETURN_IF_ERROR(destination.FlushCommands());
  return {};
}

}  // namespace
}  // namespace seqsplit

int main(int argument_count, char** arguments) {
  if (argument_count < 3) {
    fmt::print(stderr, "usage: fill_stores RECORD_COUNT DATA_DIRECTORY...\n");
    return 1;
  }
  const seqsplit::Status status =
      seqsplit::FillStores(std::stoi(arguments[1]), {arguments + 2, arguments + argument_count});
  if (!status) fmt::print(stderr, "fill_stores: {}\n", status.error().message);
  return status ? 0 : 1;
}
