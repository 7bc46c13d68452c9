#pragma once

#include <array>
#include <cstdint>
#include <map>
#include <string>
#include <string_view>
#include <vector>

#include "cluster/replication.pb.h"

namespace seqsplit {

using SummarySlot = uint32_t;

// Record summaries in numbered slots, at about 60 bytes each besides their idempotency keys. The
// fields that many records have in common are stored once. See journal/million-records.md.
class PackedSummaries {
 public:
  // Yields the summaries by value, in the order of their slots.
  struct Iterator {
    wire::RecordSummary operator*() const { return summaries->Unpack(slot); }
    Iterator& operator++() {
      slot = summaries->FindUsedSlot(slot + 1);
      return *this;
    }
    bool operator==(const Iterator&) const = default;

    const PackedSummaries* summaries;
    SummarySlot slot;
  };

  // Uses the slot that was erased last, or a new one.
  SummarySlot Add(const wire::RecordSummary& summary);
  // These require a used slot.
  void Replace(SummarySlot slot, const wire::RecordSummary& summary);
  void Erase(SummarySlot slot);
  wire::RecordSummary Unpack(SummarySlot slot) const;
  // Reuses the allocations of `summary`.
  void UnpackTo(SummarySlot slot, wire::RecordSummary& summary) const;
  std::string GetResponseId(SummarySlot slot) const;
  int64_t GetCreationTime(SummarySlot slot) const;

  // Returns the first used slot from `slot` on, or GetSlotCount().
  SummarySlot FindUsedSlot(SummarySlot slot) const;
  bool IsUsed(SummarySlot slot) const { return !GetBytes(slot).empty(); }
  SummarySlot GetSlotCount() const { return slot_count_; }

  size_t size() const { return slot_count_ - free_slots_.size(); }
  bool empty() const { return size() == 0; }
  Iterator begin() const { return {this, FindUsedSlot(0)}; }
  Iterator end() const { return {this, slot_count_}; }

 private:
  static constexpr SummarySlot kPageSlotCount = 64;

  struct Page {
    std::string bytes;
    std::array<uint32_t, kPageSlotCount + 1> offsets{};
  };

  // Strings with reference counts.
  class SharedValues {
   public:
    uint32_t Acquire(const std::string& value);
    void Release(uint32_t index);
    const std::string& GetValue(uint32_t index) const { return values_[index].first; }

   private:
    std::map<std::string, uint32_t> indexes_;
    std::vector<std::pair<std::string, uint32_t>> values_;
    std::vector<uint32_t> free_indexes_;
  };

  std::string_view GetBytes(SummarySlot slot) const;
  // Releases the shared values of the slot's previous bytes.
  void SetBytes(SummarySlot slot, std::string_view bytes);

  std::vector<Page> pages_;
  SummarySlot slot_count_ = 0;
  std::vector<SummarySlot> free_slots_;
  SharedValues shared_values_;
  // Replace reuses their allocations.
  wire::RecordSummary remaining_fields_;
  wire::RecordSummary location_fields_;
};

}  // namespace seqsplit
