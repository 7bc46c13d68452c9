#include "cluster/replication/deletion_markers.h"

#include <fmt/compile.h>
#include <xxhash.h>

#include <array>
#include <charconv>
#include <vector>

namespace seqsplit {
namespace {

constexpr std::string_view kConversationKeyPrefix = "conversation/";
constexpr std::string_view kGenerationKeyPrefix = "generation/";
constexpr std::string_view kSuccessorPrefix = " successor/";
constexpr std::string_view kNoSuccessorSuffix = " no_successor";
constexpr std::string_view kCopyPrefix = " copy/";
constexpr size_t kHashDigitCount = 16;

uint64_t HashText(std::string_view text) { return XXH3_64bits(text.data(), text.size()); }

std::string FormatKey(std::string_view prefix, const std::string& principal, uint64_t hash) {
  std::string key(prefix.size() + kHashDigitCount + principal.size(), '\0');
  fmt::format_to(key.data(), FMT_COMPILE("{}{:016x}{}"), prefix, hash, principal);
  return key;
}

std::optional<std::pair<std::string, uint64_t>> ParseKey(std::string_view prefix,
                                                         const std::string& key) {
  const size_t offset = prefix.size() + kHashDigitCount;
  if (!key.starts_with(prefix) || key.size() < offset) return std::nullopt;
  uint64_t hash = 0;
  std::from_chars(key.data() + prefix.size(), key.data() + offset, hash, 16);
  return std::pair(key.substr(offset), hash);
}

// Returns the numbers at the start of `text`, which spaces separate.
std::vector<uint64_t> ParseNumbers(std::string_view text) {
  std::vector<uint64_t> numbers;
  for (uint64_t number = 0; !text.empty();) {
    const auto [end, error] = std::from_chars(text.begin(), text.end(), number);
    if (error != std::errc()) break;
    numbers.push_back(number);
    text.remove_prefix(std::min<size_t>(end - text.begin() + 1, text.size()));
  }
  return numbers;
}

// Returns the hashes of the markers that can cover a volatile generation, in the order of its flag.
std::array<uint64_t, 4> ListVolatileMarkerHashes(uint64_t generation_id) {
  const bool has_rotation = (generation_id & 0b1111) == EncodeRotation(0);
  const uint64_t common_id = GetVolatileGenerationsId(0);
  const uint64_t own_id = GetVolatileGenerationsId(
      has_rotation ? static_cast<int>(generation_id >> kRotationShift) : 0);
  return {common_id, common_id + kProgramConversationsHash, own_id,
          own_id + kProgramConversationsHash};
}

// Releases up to 0.2.4 wrote one marker, with the generation ID 0, and ordered it by clocks. Its
// value is a setting version.
bool PrecedesLegacyMarker(const wire::RecordMetadata& record, const wire::CatalogEntry& marker) {
  const std::string& value = marker.value();
  int64_t setting_version = 0;
  std::from_chars(value.data(), value.data() + value.size(), setting_version);
  if (std::pair(record.created_setting_version(), record.created_cluster_time_ms()) >=
      std::pair(setting_version, marker.version())) {
    return false;
  }
  if (record.created_unix_ms() < marker.record_created_unix_ms()) return true;
  return record.created_majority_unix_ms() == 0
             ? marker.follows_legacy_records()
             : record.created_majority_unix_ms() < marker.record_created_unix_ms();
}

}  // namespace

uint64_t ComputeClusterGenerationId(uint64_t cluster_id, std::optional<uint32_t> epoch) {
  return MakeGenerationId(
      HashText(fmt::format("{}/{}", cluster_id, epoch ? std::to_string(*epoch) : "")));
}

std::string FormatConversationKey(const std::string& principal, uint64_t conversation_hash) {
  return FormatKey(kConversationKeyPrefix, principal, conversation_hash);
}

std::string FormatGenerationKey(const std::string& principal, uint64_t generation_id) {
  return FormatKey(kGenerationKeyPrefix, principal, generation_id);
}

std::string FormatKeyDeletionKey(const wire::RecordMetadata& record) {
  return FormatKey("", record.principal(), HashText(record.idempotency_key()));
}

std::optional<std::pair<std::string, uint64_t>> ParseConversationKey(const std::string& key) {
  return ParseKey(kConversationKeyPrefix, key);
}

std::optional<std::pair<std::string, uint64_t>> ParseGenerationKey(const std::string& key) {
  return ParseKey(kGenerationKeyPrefix, key);
}

MarkerOrigin ParseMarkerOrigin(const wire::CatalogEntry& marker) {
  std::vector<uint64_t> numbers = ParseNumbers(marker.value());
  if (numbers.size() < 2) numbers.resize(2);
  MarkerOrigin origin{static_cast<int64_t>(numbers[0]), numbers[1]};
  if (numbers.size() >= 6) {
    origin.unix_ms = static_cast<int64_t>(numbers[4]);
    origin.cluster_time_ms = static_cast<int64_t>(numbers[5]);
  }
  return origin;
}

void AppendSuccessor(uint64_t conversation_hash, wire::CatalogEntry& marker) {
  *marker.mutable_value() += FormatKey(kSuccessorPrefix, "", conversation_hash);
}

void AppendNoSuccessorFlag(wire::CatalogEntry& marker) {
  marker.mutable_value()->append(kNoSuccessorSuffix);
}

bool HasNoSuccessorFlag(const wire::CatalogEntry& marker) {
  return marker.value().ends_with(kNoSuccessorSuffix);
}

void AppendCopyKey(const std::string& copy_key, wire::CatalogEntry& marker) {
  marker.mutable_value()->append(kCopyPrefix).append(copy_key);
}

std::string ParseCopyKey(const wire::CatalogEntry& entry) {
  if (entry.kind() != wire::CatalogEntry::DELETION || !HasNoSuccessorFlag(entry)) return "";
  std::string_view value = entry.value();
  value.remove_suffix(kNoSuccessorSuffix.size());
  const size_t offset = value.find(kCopyPrefix);
  return std::string(offset == std::string::npos ? "" : value.substr(offset + kCopyPrefix.size()));
}

std::optional<std::string> ParseSuccessorKey(const wire::CatalogEntry& entry) {
  if (entry.kind() != wire::CatalogEntry::DELETION) return std::nullopt;
  const size_t offset = entry.value().find(kSuccessorPrefix);
  if (offset == std::string::npos) return std::nullopt;
  const auto conversation = ParseConversationKey(entry.key());
  const auto successor = ParseKey(kSuccessorPrefix, entry.value().substr(offset));
  if (!conversation || !successor) return std::nullopt;
  return FormatConversationKey(conversation->first, successor->second);
}

bool IsConversationDeleted(const EntryFinder& find_entry, const wire::RecordMetadata& record) {
  const auto find_marker = [&](uint64_t hash) {
    const wire::CatalogEntry* marker =
        find_entry(wire::CatalogEntry::DELETION, FormatConversationKey(record.principal(), hash));
    const bool applies =
        marker != nullptr && record.created_setting_version() < GetSettingVersionLimit(*marker);
    return applies ? marker : nullptr;
  };
  if (find_marker(kAllRecordsHash) != nullptr) return true;
  uint64_t scope = 0;
  if (record.conversation_hash() != 0) {
    if (find_marker(record.conversation_hash()) != nullptr) return true;
    // A released summary of release 0.2.2 does not have the field.
    if (!record.has_has_turn_index() || record.has_turn_index()) return false;
    scope = kProgramConversationsHash;
  }
  if (record.generation_id() != 0) {
    const uint64_t cluster_id = record.created_cluster_id();
    const uint64_t history_id = ComputeClusterGenerationId(cluster_id, record.created_epoch());
    const auto is_covered = [&](uint64_t generation_id) {
      const wire::CatalogEntry* marker = find_marker(generation_id + scope);
      if (marker == nullptr) return false;
      const MarkerOrigin origin = ParseMarkerOrigin(*marker);
      return origin.history_id == history_id ||
             (record.created_unix_ms() < origin.latest_unix_ms &&
              (record.created_unix_ms() < origin.unix_ms ||
               record.created_cluster_time_ms() <= origin.cluster_time_ms));
    };
    return is_covered(record.generation_id()) || is_covered(history_id) ||
           IsVolatileGenerationDeleted(find_entry, record.principal(), record.generation_id(),
                                       scope) ||
           is_covered(ComputeClusterGenerationId(cluster_id, std::nullopt)) ||
           is_covered(ComputeClusterGenerationId(0, std::nullopt));  // Any earlier cluster.
  }
  const wire::CatalogEntry* legacy_marker = find_marker(scope);
  return find_marker(kLegacyGenerationId + scope) != nullptr ||
         (legacy_marker != nullptr && PrecedesLegacyMarker(record, *legacy_marker));
}

std::string FormatVolatileFlag(const EntryFinder& find_entry, const std::string& principal,
                               uint64_t generation_id, const MarkerOrigin& origin) {
  std::string value = fmt::format("{} {}", origin.latest_unix_ms, origin.history_id);
  for (const uint64_t hash : ListVolatileMarkerHashes(generation_id)) {
    const wire::CatalogEntry* marker =
        find_entry(wire::CatalogEntry::DELETION, FormatConversationKey(principal, hash));
    value += fmt::format(" {}", marker != nullptr ? marker->version() : 0);
  }
  return value;
}

// The gateway knew every confirmed deletion when it wrote the flag. The wall clock only keeps a
// marker that a rollback had hidden from covering a later generation.
bool IsVolatileGenerationDeleted(const EntryFinder& find_entry, const std::string& principal,
                                 uint64_t generation_id, uint64_t scope) {
  const auto find_marker = [&](uint64_t hash) {
    return find_entry(wire::CatalogEntry::DELETION, FormatConversationKey(principal, hash));
  };
  const wire::CatalogEntry* flag = find_marker(GetVolatileFlagHash(generation_id));
  if (flag == nullptr) return false;
  const std::array hashes = ListVolatileMarkerHashes(generation_id);
  const std::vector<uint64_t> numbers = ParseNumbers(flag->value());
  if (numbers.size() != 2 + hashes.size()) return false;
  for (size_t index = scope == 0 ? 0 : 1; index < hashes.size(); index += 2) {
    const wire::CatalogEntry* marker = find_marker(hashes[index]);
    if (marker == nullptr || std::cmp_less_equal(marker->version(), numbers[2 + index])) continue;
    const MarkerOrigin origin = ParseMarkerOrigin(*marker);
    if (origin.history_id == numbers[1] && std::cmp_less(numbers[0], origin.latest_unix_ms))
      return true;
  }
  return false;
}

bool IsErased(const EntryFinder& find_entry, const wire::RecordMetadata& record) {
  return find_entry(wire::CatalogEntry::DELETION, record.response_id()) != nullptr ||
         find_entry(wire::CatalogEntry::PURGE, record.principal()) != nullptr ||
         IsConversationDeleted(find_entry, record);
}

}  // namespace seqsplit
