#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/crypto.h"
#include "base/posix_file.h"
#include "store/rows.pb.h"

namespace seqsplit {

// Encrypts the rows of one record. Each ciphertext starts with a random nonce.
struct RecordKey {
  std::string Encrypt(std::string plaintext) const;
  std::string Decrypt(std::string_view ciphertext) const;

  wire::KeyReference reference;
  std::string bytes;
};

// The keys of a store's records, in slots at fixed offsets of one file. A key is erased by
// overwriting its slot with the next random key, which needs no free disk space. Keys are synced
// before they are allocated, so a new record costs no sync of this file. Not thread-safe.
class KeyFile {
 public:
  // Opens or creates `path`; with an empty one, the keys are only in memory. `file_id` is the
  // database's, and seeds the slots' checksums. Erases every key that is not in `references`. Fails
  // with kDataCorrupt, and writes no slot, if one of those is neither present nor was erased.
  Status Open(const std::string& path, std::string file_id,
              std::span<const wire::KeyReference> references);

  // The first step of Open, which erases nothing.
  Status ReadSlots(const std::string& path, std::string file_id);
  // True if the key is neither present nor was erased.
  bool IsMissing(const wire::KeyReference& reference) const;

  // Replaces the keys with those of `source`. Requires that they are only in memory.
  void CopyFrom(const KeyFile& source);

  Result<RecordKey> Allocate();

  // Returns nothing if the key was erased.
  std::optional<RecordKey> Find(const wire::KeyReference& reference) const;

  // Returns the keys of all intact slots, whether or not they are allocated.
  std::vector<RecordKey> ListKeys() const;

  // The key leaves the disk at the next successful Sync.
  void Erase(const wire::KeyReference& reference);
  // The same for a key whose record's deletion could not be committed, so that its rows remain.
  void EraseAfterFailedDeletion(const wire::KeyReference& reference);
  Status Sync();

  // True if EraseAfterFailedDeletion has erased this key, or a later one of its slot.
  bool HasFailedDeletion(const wire::KeyReference& reference) const;

 private:
  // No slot crosses a disk sector, so a power loss leaves each either old or new.
  struct Slot {
    std::array<char, StreamCipher::kKeySize> key{};
    uint64_t generation = 0;
    uint64_t checksum = 0;
  };
  static_assert(sizeof(Slot) == 32);

  uint64_t ComputeChecksum(uint32_t slot_index) const;
  RecordKey GetKey(uint32_t slot_index) const;
  bool HasKey(const wire::KeyReference& reference) const;
  void ReplaceKey(uint32_t slot_index);
  Status AppendSlots();

  std::optional<PosixFile> file_;
  std::string file_id_;
  std::vector<Slot> slots_;
  std::vector<uint32_t> free_slot_indexes_;
  std::set<uint32_t> unsynced_slot_indexes_;  // Free after the next Sync.
};

}  // namespace seqsplit
