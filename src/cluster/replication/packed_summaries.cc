#include "cluster/replication/packed_summaries.h"

#include <google/protobuf/io/coded_stream.h>

#include <span>
#include <utility>

// A slot has these parts, of which all numbers but the hashes are varints:
//  - created_unix_ms;
//  - the response ID: 0 and its 16 bytes, or one more than its length and its text;
//  - the indexes of two shared values: the serialized locations, and all remaining fields;
//  - a mask of the fields of VisitNumbers that are not 0, and their values;
//  - the copy_delay_s of each location;
//  - the idempotency key.

namespace seqsplit {
namespace {

using google::protobuf::io::CodedInputStream;
using google::protobuf::io::CodedOutputStream;

constexpr std::string_view kIdPrefix = "resp_";
constexpr std::string_view kIdDigits = "0123456789abcdef";
constexpr size_t kIdByteCount = 16;
constexpr size_t kMaxVarintByteCount = 10;
constexpr size_t kTypicalSlotByteCount = 128;
constexpr int kSharedValueCount = 2;
constexpr size_t kMaxSpareByteCount = 512;  // Of a page.

enum class Encoding : uint8_t { kVarint, kFixed };

void AppendNumber(std::string& bytes, uint64_t value, Encoding encoding = Encoding::kVarint) {
  std::array<uint8_t, kMaxVarintByteCount> buffer{};
  const uint8_t* end = encoding == Encoding::kFixed
                           ? CodedOutputStream::WriteLittleEndian64ToArray(value, buffer.data())
                           : CodedOutputStream::WriteVarint64ToArray(value, buffer.data());
  bytes.append(reinterpret_cast<const char*>(buffer.data()), end - buffer.data());
}

class SlotReader {
 public:
  explicit SlotReader(std::string_view bytes)
      : bytes_(bytes),
        stream_(reinterpret_cast<const uint8_t*>(bytes.data()), static_cast<int>(bytes.size())),
        created_unix_ms_(static_cast<int64_t>(ReadNumber())),
        id_tag_(ReadNumber()),
        id_bytes_(ReadBytes(id_tag_ == 0 ? kIdByteCount : id_tag_ - 1)) {}

  uint64_t ReadNumber(Encoding encoding = Encoding::kVarint) {
    uint64_t value = 0;
    if (encoding == Encoding::kFixed) {
      stream_.ReadLittleEndian64(&value);
    } else {
      stream_.ReadVarint64(&value);
    }
    return value;
  }

  std::string_view ReadBytes(size_t max_byte_count) {
    const std::string_view bytes = bytes_.substr(stream_.CurrentPosition(), max_byte_count);
    stream_.Skip(static_cast<int>(bytes.size()));
    return bytes;
  }

  int64_t GetCreationTime() const { return created_unix_ms_; }

  void CopyResponseId(std::string& response_id) const {
    response_id = id_tag_ == 0 ? kIdPrefix : id_bytes_;
    if (id_tag_ != 0) return;
    response_id.resize(kIdPrefix.size() + 2 * kIdByteCount);
    char* digit = &response_id[kIdPrefix.size()];
    for (const uint8_t byte : id_bytes_) {
      *digit++ = kIdDigits[byte / 16];
      *digit++ = kIdDigits[byte % 16];
    }
  }

 private:
  std::string_view bytes_;
  CodedInputStream stream_;
  int64_t created_unix_ms_;
  uint64_t id_tag_;
  std::string_view id_bytes_;
};

void AppendResponseId(std::string& bytes, std::string_view id) {
  // A table avoids a mispredicted branch for each digit.
  static constexpr auto kDigitValues = [] {
    std::array<int, 256> values{};
    values.fill(-1);
    for (int value = 0; value < 16; ++value) values[kIdDigits[value]] = value;
    return values;
  }();
  bool is_standard = id.starts_with(kIdPrefix) && id.size() == kIdPrefix.size() + 2 * kIdByteCount;
  std::array<char, kIdByteCount> id_bytes{};
  for (size_t index = 0; is_standard && index < 2 * kIdByteCount; ++index) {
    const int value = kDigitValues[static_cast<uint8_t>(id[kIdPrefix.size() + index])];
    is_standard = value >= 0;
    id_bytes[index / 2] = static_cast<char>(id_bytes[index / 2] * 16 + value);
  }
  AppendNumber(bytes, is_standard ? 0 : id.size() + 1);
  bytes += is_standard ? std::string_view(id_bytes.data(), kIdByteCount) : id;
}

// Adds `sign` times the creation times to the activity times, modulo 2^64.
void ShiftActivityTime(wire::RecordMetadata& metadata, int sign) {
  if (!metadata.has_activity()) return;
  const auto shift = [&](uint64_t time, uint64_t offset) {
    return static_cast<int64_t>(time + static_cast<uint64_t>(sign) * offset);
  };
  wire::ActivityTime& activity = *metadata.mutable_activity();
  activity.set_unix_ms(shift(activity.unix_ms(), metadata.created_unix_ms()));
  activity.set_cluster_time_ms(
      shift(activity.cluster_time_ms(), metadata.created_cluster_time_ms()));
}

// Replaces each number that varies between records with `exchange(value, encoding)`. A field that
// is missing here is still preserved, as part of a shared value.
void VisitNumbers(wire::RecordSummary& summary, const auto& exchange) {
  using enum Encoding;
  using Metadata = wire::RecordMetadata;
  using Summary = wire::RecordSummary;
  const auto visit = [&](auto& message, auto get, auto set, Encoding encoding) {
    const auto value = (message.*get)();
    (message.*set)(static_cast<decltype(value)>(exchange(static_cast<uint64_t>(value), encoding)));
  };
  Metadata& metadata = *summary.mutable_metadata();
  visit(summary, &Summary::token_count, &Summary::set_token_count, kVarint);
  visit(summary, &Summary::generation, &Summary::set_generation, kVarint);
  visit(summary, &Summary::released_length, &Summary::set_released_length, kVarint);
  visit(metadata, &Metadata::prompt_key_hash, &Metadata::set_prompt_key_hash, kFixed);
  visit(metadata, &Metadata::conversation_hash, &Metadata::set_conversation_hash, kFixed);
  visit(metadata, &Metadata::first_message_hash, &Metadata::set_first_message_hash, kFixed);
  visit(metadata, &Metadata::generation_id, &Metadata::set_generation_id, kFixed);
  visit(metadata, &Metadata::created_cluster_time_ms, &Metadata::set_created_cluster_time_ms,
        kVarint);
  visit(metadata, &Metadata::copy_delay_s, &Metadata::set_copy_delay_s, kVarint);
  visit(metadata, &Metadata::created_setting_version, &Metadata::set_created_setting_version,
        kVarint);
  if (metadata.has_activity()) {
    wire::ActivityTime& activity = *metadata.mutable_activity();
    visit(activity, &wire::ActivityTime::cluster_time_ms, &wire::ActivityTime::set_cluster_time_ms,
          kVarint);
    visit(activity, &wire::ActivityTime::unix_ms, &wire::ActivityTime::set_unix_ms, kVarint);
  }
  if (metadata.has_key_vote()) {
    wire::KeyVote& vote = *metadata.mutable_key_vote();
    visit(vote, &wire::KeyVote::promised_ballot, &wire::KeyVote::set_promised_ballot, kVarint);
    visit(vote, &wire::KeyVote::accepted_ballot, &wire::KeyVote::set_accepted_ballot, kVarint);
  }
  visit(metadata, &Metadata::created_majority_unix_ms, &Metadata::set_created_majority_unix_ms,
        kVarint);
  visit(metadata, &Metadata::key_deletion_version, &Metadata::set_key_deletion_version, kVarint);
}

// Unlike Clear, this keeps the metadata's allocations.
void ResetSummary(wire::RecordSummary& summary) {
  wire::RecordMetadata* metadata = summary.release_metadata();
  summary.Clear();
  summary.set_allocated_metadata(metadata);
  summary.mutable_metadata()->Clear();
}

}  // namespace

uint32_t PackedSummaries::SharedValues::Acquire(const std::string& value) {
  const auto [entry, is_new] = indexes_.try_emplace(value, values_.size());
  if (is_new && free_indexes_.empty()) {
    values_.emplace_back(value, 0);
  } else if (is_new) {
    entry->second = free_indexes_.back();
    free_indexes_.pop_back();
    values_[entry->second].first = value;
  }
  ++values_[entry->second].second;
  return entry->second;
}

void PackedSummaries::SharedValues::Release(uint32_t index) {
  auto& [value, reference_count] = values_[index];
  if (--reference_count > 0) return;
  indexes_.erase(std::exchange(value, {}));
  free_indexes_.push_back(index);
}

SummarySlot PackedSummaries::Add(const wire::RecordSummary& summary) {
  if (free_slots_.empty()) free_slots_.push_back(slot_count_++);
  const SummarySlot slot = free_slots_.back();
  free_slots_.pop_back();
  if (slot / kPageSlotCount == pages_.size()) pages_.emplace_back();
  Replace(slot, summary);
  return slot;
}

void PackedSummaries::Replace(SummarySlot slot, const wire::RecordSummary& summary) {
  ResetSummary(remaining_fields_);
  remaining_fields_.MergeFrom(summary);
  wire::RecordMetadata& metadata = *remaining_fields_.mutable_metadata();
  ShiftActivityTime(metadata, /*sign=*/-1);
  std::string numbers;
  numbers.reserve(kTypicalSlotByteCount);
  uint64_t mask = 0;
  int field_index = 0;
  VisitNumbers(remaining_fields_, [&](uint64_t value, Encoding encoding) {
    mask |= uint64_t{value != 0} << field_index++;
    if (value != 0) AppendNumber(numbers, value, encoding);
    return 0;
  });
  location_fields_.mutable_locations()->Swap(remaining_fields_.mutable_locations());
  remaining_fields_.clear_locations();
  for (wire::ReplicaLocation& location : *location_fields_.mutable_locations()) {
    AppendNumber(numbers, location.copy_delay_s());
    location.clear_copy_delay_s();
  }
  metadata.clear_created_unix_ms();
  metadata.clear_response_id();
  metadata.clear_idempotency_key();

  std::string bytes;
  bytes.reserve(kTypicalSlotByteCount);
  AppendNumber(bytes, summary.metadata().created_unix_ms());
  AppendResponseId(bytes, summary.metadata().response_id());
  for (const wire::RecordSummary* fields : {&location_fields_, &remaining_fields_})
    AppendNumber(bytes, shared_values_.Acquire(fields->SerializeAsString()));
  AppendNumber(bytes, mask);
  SetBytes(slot, bytes.append(numbers).append(summary.metadata().idempotency_key()));
}

void PackedSummaries::Erase(SummarySlot slot) {
  SetBytes(slot, "");
  free_slots_.push_back(slot);
}

wire::RecordSummary PackedSummaries::Unpack(SummarySlot slot) const {
  wire::RecordSummary summary;
  UnpackTo(slot, summary);
  return summary;
}

void PackedSummaries::UnpackTo(SummarySlot slot, wire::RecordSummary& summary) const {
  ResetSummary(summary);
  SlotReader reader(GetBytes(slot));
  for (int count = 0; count < kSharedValueCount; ++count)
    summary.MergeFromString(shared_values_.GetValue(reader.ReadNumber()));
  const uint64_t mask = reader.ReadNumber();
  int field_index = 0;
  VisitNumbers(summary, [&](uint64_t /*value*/, Encoding encoding) {
    return (mask >> field_index++ & 1) != 0 ? reader.ReadNumber(encoding) : 0;
  });
  for (wire::ReplicaLocation& location : *summary.mutable_locations())
    location.set_copy_delay_s(reader.ReadNumber());
  wire::RecordMetadata& metadata = *summary.mutable_metadata();
  metadata.set_created_unix_ms(reader.GetCreationTime());
  reader.CopyResponseId(*metadata.mutable_response_id());
  *metadata.mutable_idempotency_key() = reader.ReadBytes(std::string_view::npos);
  ShiftActivityTime(metadata, /*sign=*/1);
}

std::string PackedSummaries::GetResponseId(SummarySlot slot) const {
  std::string response_id;
  SlotReader(GetBytes(slot)).CopyResponseId(response_id);
  return response_id;
}

int64_t PackedSummaries::GetCreationTime(SummarySlot slot) const {
  return SlotReader(GetBytes(slot)).GetCreationTime();
}

SummarySlot PackedSummaries::FindUsedSlot(SummarySlot slot) const {
  while (slot < slot_count_ && !IsUsed(slot)) ++slot;
  return slot;
}

std::string_view PackedSummaries::GetBytes(SummarySlot slot) const {
  const auto& [bytes, offsets] = pages_[slot / kPageSlotCount];
  const size_t index = slot % kPageSlotCount;
  return std::string_view(bytes).substr(offsets[index], offsets[index + 1] - offsets[index]);
}

void PackedSummaries::SetBytes(SummarySlot slot, std::string_view bytes) {
  const std::string_view previous_bytes = GetBytes(slot);
  if (!previous_bytes.empty()) {
    SlotReader reader(previous_bytes);
    for (int count = 0; count < kSharedValueCount; ++count)
      shared_values_.Release(reader.ReadNumber());
  }
  Page& page = pages_[slot / kPageSlotCount];
  const size_t index = slot % kPageSlotCount;
  page.bytes.replace(page.offsets[index], previous_bytes.size(), bytes);
  for (uint32_t& offset : std::span(page.offsets).subspan(index + 1))
    offset += bytes.size() - previous_bytes.size();
  // A string doubles its capacity when it grows.
  const bool is_page_complete = slot / kPageSlotCount < slot_count_ / kPageSlotCount;
  if (is_page_complete && page.bytes.capacity() > page.bytes.size() + kMaxSpareByteCount)
    page.bytes.shrink_to_fit();
}

}  // namespace seqsplit
