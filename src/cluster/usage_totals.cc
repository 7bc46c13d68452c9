#include "cluster/usage_totals.h"

#include <charconv>
#include <nlohmann/json.hpp>

#include "cluster/audit_keys.h"
#include "cluster/library_keys.h"

namespace seqsplit {
namespace {

using nlohmann::json;

constexpr std::chrono::seconds kPeerCountLifetime(15);
// All matters share one entry for each gateway, because their number grows without limit.
constexpr const char* kMattersId = "matters";

std::string EncodeCounts(const UsageCounts& counts) {
  return fmt::format("{} {} {} {}", counts.on_time_count, counts.late_count, counts.refused_count,
                     counts.prompt_token_count);
}

UsageCounts DecodeCounts(std::string_view value) {
  UsageCounts counts;
  for (int64_t* count : {&counts.on_time_count, &counts.late_count, &counts.refused_count,
                         &counts.prompt_token_count}) {
    std::from_chars(value.begin(), value.end(), *count);
    value.remove_prefix(value.find(' ') + 1);
  }
  return counts;
}

std::string_view ParsePersonId(std::string_view key) {
  key.remove_prefix(key.find('/') + 1);
  return key.substr(0, key.find('/'));
}

json FormatCounts(const UsageCounts& counts) {
  return {{"on_time_count", counts.on_time_count},
          {"late_count", counts.late_count},
          {"refused_count", counts.refused_count},
          {"prompt_token_count", counts.prompt_token_count}};
}

}  // namespace

UsageCounts& UsageCounts::operator+=(const UsageCounts& other) {
  on_time_count += other.on_time_count;
  late_count += other.late_count;
  refused_count += other.refused_count;
  prompt_token_count += other.prompt_token_count;
  return *this;
}

void UsageTotals::AddCounts(const NodeId& gateway, const std::string& principal,
                            const UsageCounts& counts, Instant now) {
  if (counts == UsageCounts()) return;
  const std::string key = fmt::format(
      "{}{}/{}", kUsageKeyPrefix, IsMatterPrincipal(principal) ? kMattersId : principal, gateway);
  if (gateway == self_) {
    own_counts_[key] += counts;
    return;
  }
  UnsavedCounts& unsaved = peer_counts_[key];
  if (std::string value = read_value_(key); value != unsaved.saved_value)
    unsaved = {.saved_value = std::move(value)};
  unsaved.counts += counts;
  unsaved.expiry_time = now + kPeerCountLifetime;
}

void UsageTotals::DropStaleCounts(Instant now) {
  std::erase_if(peer_counts_, [&](const auto& entry) { return now >= entry.second.expiry_time; });
}

std::vector<WriteRegistryCall> UsageTotals::TakeWrites() {
  std::vector<WriteRegistryCall> writes;
  for (auto& [key, counts] : std::exchange(own_counts_, {}))
    writes.push_back({key, EncodeCounts(counts += DecodeCounts(read_value_(key)))});
  return writes;
}

json UsageTotals::FormatTotals(const RegistryEntries& saved_entries) const {
  std::map<std::string_view, UsageCounts> counts_by_person;
  for (const auto& [key, value] : saved_entries)
    counts_by_person[ParsePersonId(key)] += DecodeCounts(value);
  for (const auto& [key, counts] : own_counts_) counts_by_person[ParsePersonId(key)] += counts;
  for (const auto& [key, unsaved] : peer_counts_) {
    if (read_value_(key) == unsaved.saved_value)
      counts_by_person[ParsePersonId(key)] += unsaved.counts;
  }
  UsageCounts totals;
  json people = json::object();
  for (auto& [person_id, counts] : counts_by_person) {
    // A crash can lose the refusal that a retry has subtracted.
    counts.refused_count = std::max<int64_t>(counts.refused_count, 0);
    totals += counts;
    people[person_id] = FormatCounts(counts);
  }
  return {{"totals", FormatCounts(totals)}, {"totals_by_person", std::move(people)}};
}

}  // namespace seqsplit
