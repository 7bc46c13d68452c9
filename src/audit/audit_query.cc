#include "audit/audit_query.h"

#include <algorithm>
#include <cctype>
#include <map>

namespace seqsplit {
namespace {

bool ContainsIgnoringCase(std::string_view name, std::string_view text) {
  const auto convert_case = [](unsigned char byte) { return std::tolower(byte); };
  return !std::ranges::search(name, text, {}, convert_case, convert_case).empty();
}

// An entry that release 0.3.0 has packed has no cluster time, and expires with its segment.
bool HasExpired(const AuditEntry& entry, const AuditQuery& query) {
  return entry.unix_ms() < query.expiry_unix_ms && entry.has_cluster_time_ms() &&
         entry.cluster_time_ms() < query.expiry_cluster_time_ms;
}

// The outcome is not checked, because a later copy of the entry can have another.
bool MatchesFields(const AuditEntry& entry, const AuditQuery& query) {
  const std::string& action = entry.action();
  const bool has_action = query.action.empty() || action == query.action ||
                          (action.starts_with(query.action) && action[query.action.size()] == '.');
  const bool has_person = query.person.empty() || entry.person_id() == query.person ||
                          entry.key_id() == query.person ||
                          ContainsIgnoringCase(entry.person_name(), query.person);
  return has_action && has_person &&
         (query.target.empty() || entry.target_id() == query.target ||
          entry.matter_id() == query.target ||
          ContainsIgnoringCase(entry.target_name(), query.target) ||
          ContainsIgnoringCase(entry.matter_name(), query.target));
}

}  // namespace

Result<AuditPage> SelectAuditEntries(const AuditPartList& list, const AuditQuery& query) {
  const auto deadline = std::chrono::steady_clock::now() + query.max_duration;
  const std::string begin_id = FormatAuditIdPrefix(query.since_unix_ms);
  std::string end_id = FormatAuditIdPrefix(query.until_unix_ms);
  if (!query.cursor.empty()) end_id = std::min(end_id, query.cursor);

  AuditPage page{.is_complete = list.is_complete};
  std::map<std::string, AuditEntry, std::greater<>> candidates;
  // Moves the candidates from `min_id` on to the page. Returns true if they exceed its limit.
  const auto fill_page = [&](const std::string& min_id) {
    while (!candidates.empty() && candidates.begin()->first >= min_id) {
      AuditEntry entry = std::move(candidates.extract(candidates.begin()).mapped());
      if (query.outcome && entry.outcome() != *query.outcome) continue;
      if (page.entries.size() == query.limit) {
        page.next_cursor = page.entries.back().id();
        return true;
      }
      page.entries.push_back(std::move(entry));
    }
    return false;
  };
  for (const AuditPart& part : list.parts) {
    if (part.last_unix_ms < query.since_unix_ms) break;
    if (FormatAuditIdPrefix(part.first_unix_ms) >= end_id) continue;
    // This sorts after every ID in the remaining parts.
    const std::string unread_end_id = FormatAuditIdPrefix(part.last_unix_ms) + "z";
    if (fill_page(unread_end_id)) return page;
    if (unread_end_id < end_id && std::chrono::steady_clock::now() >= deadline) {
      page.next_cursor = unread_end_id;
      return page;
    }
    SEQSPLIT_ASSIGN_OR_RETURN(std::vector<AuditEntry> entries, part.read_entries());
    for (AuditEntry& entry : entries) {
      if (entry.id() < begin_id || entry.id() >= end_id || HasExpired(entry, query) ||
          !MatchesFields(entry, query))
        continue;
      AuditEntry& candidate = candidates[entry.id()];
      // The copies are in any order. The final one has a status, or only an outcome if no request
      // caused it. A copy from the spool can lack names.
      if ((candidate.status() == 0 && candidate.outcome() == AuditEntry::UNKNOWN) ||
          (candidate.outcome() == entry.outcome() &&
           candidate.ByteSizeLong() < entry.ByteSizeLong()))
        candidate = std::move(entry);
    }
  }
  fill_page("");
  return page;
}

}  // namespace seqsplit
