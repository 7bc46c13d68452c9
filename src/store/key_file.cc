#include "store/key_file.h"

#include <fcntl.h>

#include <algorithm>
#include <cstring>

#include "base/bytes.h"

namespace seqsplit {
namespace {

constexpr size_t kNonceByteCount = 12;
constexpr size_t kAppendedSlotCount = 128;
// The lower half of a slot's generation counts its keys. The upper half has the count of the last
// key whose deletion failed, or 0, so the generation still increases.
constexpr int kFailedDeletionShift = 32;
constexpr uint64_t kKeyCountMask = (uint64_t{1} << kFailedDeletionShift) - 1;

void ApplyKeystream(std::string_view key, std::string_view nonce, std::string& bytes) {
  StreamCipher(Sha256().Update(key).Update(nonce).Finish()).ApplyKeystream(bytes);
}

}  // namespace

std::string RecordKey::Encrypt(std::string plaintext) const {
  const std::string nonce = GenerateRandomBytes(kNonceByteCount);
  ApplyKeystream(bytes, nonce, plaintext);
  return nonce + plaintext;
}

std::string RecordKey::Decrypt(std::string_view ciphertext) const {
  const std::string_view nonce = ciphertext.substr(0, kNonceByteCount);
  std::string plaintext(ciphertext.substr(nonce.size()));
  ApplyKeystream(bytes, nonce, plaintext);
  return plaintext;
}

Status KeyFile::ReadSlots(const std::string& path, std::string file_id) {
  file_id_ = std::move(file_id);
  if (!path.empty()) {
    SEQSPLIT_ASSIGN_OR_RETURN(PosixFile file, PosixFile::Open(path, O_RDWR | O_CREAT, 0600));
    SEQSPLIT_RETURN_IF_ERROR(SyncParentDirectory(path));
    SEQSPLIT_ASSIGN_OR_RETURN(const uint64_t byte_count, file.GetSize());
    slots_.resize(byte_count / sizeof(Slot));
    SEQSPLIT_RETURN_IF_ERROR(file.ReadAt(0, std::as_writable_bytes(std::span(slots_))));
    file_.emplace(std::move(file));
  }
  return {};
}

bool KeyFile::IsMissing(const wire::KeyReference& reference) const {
  const uint32_t index = reference.slot_index();
  return index >= slots_.size() || slots_[index].checksum != ComputeChecksum(index) ||
         (!HasKey(reference) && slots_[index].generation <= reference.generation());
}

Status KeyFile::Open(const std::string& path, std::string file_id,
                     std::span<const wire::KeyReference> references) {
  SEQSPLIT_RETURN_IF_ERROR(ReadSlots(path, std::move(file_id)));
  std::vector<bool> is_referenced(slots_.size());
  for (const wire::KeyReference& reference : references) {
    const uint32_t index = reference.slot_index();
    if (IsMissing(reference)) {
      return MakeError(ErrorCode::kDataCorrupt,
                       "{} lacks the key in slot {}: it is corrupt, or was not copied together "
                       "with its database",
                       path, index);
    }
    if (HasKey(reference)) is_referenced[index] = true;
  }
  // A crash can have come between the deletion of a record's rows and the erasure of its key.
  for (uint32_t index = 0; index < slots_.size(); ++index) {
    if (!is_referenced[index]) ReplaceKey(index);
  }
  return Sync();
}

void KeyFile::CopyFrom(const KeyFile& source) {
  file_id_ = source.file_id_;
  slots_ = source.slots_;
  free_slot_indexes_ = source.free_slot_indexes_;
  unsynced_slot_indexes_ = source.unsynced_slot_indexes_;
}

Result<RecordKey> KeyFile::Allocate() {
  if (free_slot_indexes_.empty()) SEQSPLIT_RETURN_IF_ERROR(AppendSlots());
  const uint32_t index = free_slot_indexes_.back();
  free_slot_indexes_.pop_back();
  return GetKey(index);
}

RecordKey KeyFile::GetKey(uint32_t slot_index) const {
  wire::KeyReference reference;
  reference.set_slot_index(slot_index);
  reference.set_generation(slots_[slot_index].generation);
  reference.set_checksum(slots_[slot_index].checksum);
  return *Find(reference);
}

std::vector<RecordKey> KeyFile::ListKeys() const {
  std::vector<RecordKey> keys;
  for (uint32_t index = 0; index < slots_.size(); ++index) {
    if (slots_[index].checksum == ComputeChecksum(index)) keys.push_back(GetKey(index));
  }
  return keys;
}

std::optional<RecordKey> KeyFile::Find(const wire::KeyReference& reference) const {
  if (!HasKey(reference)) return std::nullopt;
  const auto& key = slots_[reference.slot_index()].key;
  return RecordKey{reference, {key.begin(), key.end()}};
}

void KeyFile::Erase(const wire::KeyReference& reference) {
  if (HasKey(reference)) ReplaceKey(reference.slot_index());
}

void KeyFile::EraseAfterFailedDeletion(const wire::KeyReference& reference) {
  if (!HasKey(reference)) return;
  uint64_t& generation = slots_[reference.slot_index()].generation;
  generation = (generation << kFailedDeletionShift) | (generation & kKeyCountMask);
  ReplaceKey(reference.slot_index());
}

bool KeyFile::HasFailedDeletion(const wire::KeyReference& reference) const {
  return reference.slot_index() < slots_.size() &&
         (slots_[reference.slot_index()].generation >> kFailedDeletionShift) ==
             (reference.generation() & kKeyCountMask);
}

Status KeyFile::Sync() {
  if (unsynced_slot_indexes_.empty()) return {};
  if (file_) {
    for (const uint32_t index : unsynced_slot_indexes_) {
      SEQSPLIT_RETURN_IF_ERROR(
          file_->WriteAt(index * sizeof(Slot), ViewAsBytes(std::span(&slots_[index], 1))));
    }
    SEQSPLIT_RETURN_IF_ERROR(file_->Sync());
  }
  free_slot_indexes_.insert(free_slot_indexes_.end(), unsynced_slot_indexes_.rbegin(),
                            unsynced_slot_indexes_.rend());
  unsynced_slot_indexes_.clear();
  return {};
}

uint64_t KeyFile::ComputeChecksum(uint32_t slot_index) const {
  Slot slot = slots_[slot_index];
  slot.checksum = slot_index;
  // The database keeps the checksum after the key is erased, so the hash is a one-way function.
  const std::string digest =
      Sha256().Update(file_id_).Update(ViewAsBytes(std::span(&slot, 1))).Finish();
  uint64_t checksum = 0;
  std::memcpy(&checksum, digest.data(), sizeof(checksum));
  return checksum;
}

bool KeyFile::HasKey(const wire::KeyReference& reference) const {
  return reference.slot_index() < slots_.size() &&
         slots_[reference.slot_index()].checksum == reference.checksum();
}

void KeyFile::ReplaceKey(uint32_t slot_index) {
  Slot& slot = slots_[slot_index];
  std::ranges::copy(GenerateRandomBytes(slot.key.size()), slot.key.begin());
  ++slot.generation;
  slot.checksum = ComputeChecksum(slot_index);
  unsynced_slot_indexes_.insert(slot_index);
}

Status KeyFile::AppendSlots() {
  const size_t old_count = slots_.size();
  slots_.resize(old_count + kAppendedSlotCount);
  for (size_t index = old_count; index < slots_.size(); ++index) ReplaceKey(index);
  const Status status = Sync();
  if (!status) {
    // Slots beyond the end of a full disk must not make every later erasure fail.
    slots_.resize(old_count);
    std::erase_if(unsynced_slot_indexes_, [&](uint32_t index) { return index >= old_count; });
  }
  return status;
}

}  // namespace seqsplit
