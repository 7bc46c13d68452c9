#pragma once

#include <functional>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "simulator/fake_span_store.h"
#include "simulator/process.h"
#include "store/record_store.h"

namespace seqsplit::simulator {

// A node's disk: the real SQLite store, in memory, behind a queue. A batch runs only when its sync
// completes, so a crash drops every unsynced write. It outlives the node's processes.
class FakeDisk {
 public:
  using EventHandler = std::function<void(StoreEvent)>;
  using TokenCounts = std::map<std::string, int>;

  FakeDisk(Environment& environment, int node_index)
      : environment_(environment), node_index_(node_index) {}

  // Drops the previous process's queue and returns what a new process finds.
  StoreSnapshot Attach(Process& process, EventHandler handler);
  void Submit(StoreCommand command);

  FakeSpanStore& GetSpanStore() { return span_store_; }

  void SetFull(bool is_full);
  void SetSlow(bool is_slow);
  // Makes every command fail with kDataCorrupt.
  void Corrupt() { is_corrupt_ = true; }

  // Returns the synced token count of every record that this disk has, or had until a deletion.
  const TokenCounts& GetWrittenCounts() const { return written_counts_; }
  StoreSnapshot LoadSnapshot();

  // Returns a disk with the synced contents of this one.
  std::unique_ptr<FakeDisk> CreateBackup();
  // Writes at once, as a command does while the node is off.
  void SaveState(const wire::StoreState& state) {
    ExecuteBatch({{.operation = SaveStoreState{state}}});
  }

 private:
  void StartSync();
  std::vector<StoreEvent> ExecuteBatch(const std::vector<StoreCommand>& batch);

  Environment& environment_;
  int node_index_;
  std::unique_ptr<RecordStore> store_ = RecordStore::OpenInMemory();
  FakeSpanStore span_store_{environment_};
  Process* process_ = nullptr;
  EventHandler handler_;
  std::vector<StoreCommand> queue_;
  bool is_syncing_ = false;
  bool is_slow_ = false;
  bool is_corrupt_ = false;
  TokenCounts written_counts_;
};

inline bool HasTokens(const FakeDisk::TokenCounts& counts, const std::string& response_id,
                      int count) {
  const auto found = counts.find(response_id);
  return found != counts.end() && found->second >= count;
}

}  // namespace seqsplit::simulator
