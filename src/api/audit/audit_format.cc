#include "api/audit/audit_format.h"

#include <fmt/chrono.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <ctime>
#include <nlohmann/json.hpp>

#include "exports/table_export.h"
#include "http_client/http_client.h"

namespace seqsplit {
namespace {

using nlohmann::json;

// By AuditEntry::Outcome.
constexpr std::array<std::string_view, 3> kOutcomeNames = {"unknown", "succeeded", "refused"};
constexpr std::array kColumnNames = {"time",           "action",      "outcome",   "person_name",
                                     "target_name",    "matter_name", "details",   "status",
                                     "client_address", "node",        "person_id", "key_id",
                                     "target_id",      "matter_id",   "id"};

std::string FormatTime(int64_t unix_ms) {
  return fmt::format("{:%FT%T}.{:03}Z", fmt::gmtime(unix_ms / 1000), unix_ms % 1000);
}

// Returns the Unix milliseconds of a date in UTC, or of an RFC 3339 time.
std::optional<int64_t> ParseTime(const std::string& text) {
  std::tm fields{};
  const char* rest = strptime(text.c_str(), "%Y-%m-%d", &fields);
  double fraction = 0;
  if (rest != nullptr && *rest != '\0') {
    rest = strptime(rest, "T%H:%M:%S", &fields);
    if (rest != nullptr && *rest == '.')
      rest =
          std::from_chars(rest, text.data() + text.size(), fraction, std::chars_format::fixed).ptr;
    if (rest != nullptr) rest = strptime(rest, "%z", &fields);
  }
  if (rest != text.data() + text.size()) return std::nullopt;
  std::tm normalized = fields;
  const int64_t unix_s = timegm(&normalized) - fields.tm_gmtoff;
  if (normalized.tm_mday != fields.tm_mday || fields.tm_year < 0) return std::nullopt;
  return unix_s * 1000 + std::lround(fraction * 1000);
}

json FormatEntry(const AuditEntry& entry) {
  const auto format_text = [](const std::string& text) {
    return text.empty() ? json() : json(text);
  };
  return {{"id", entry.id()},
          {"object", "audit_log.entry"},
          {"time", FormatTime(entry.unix_ms())},
          {"action", entry.action()},
          {"outcome", kOutcomeNames.at(entry.outcome())},
          {"status", entry.status() == 0 ? json() : json(entry.status())},
          {"node", entry.node_id()},
          {"client_address", format_text(entry.client_address())},
          {"person_id", format_text(entry.person_id())},
          {"person_name", format_text(entry.person_name())},
          {"key_id", format_text(entry.key_id())},
          {"matter_id", format_text(entry.matter_id())},
          {"matter_name", format_text(entry.matter_name())},
          {"target_id", format_text(entry.target_id())},
          {"target_name", format_text(entry.target_name())},
          {"details",
           entry.details_json().empty() ? json::object() : json::parse(entry.details_json())}};
}

std::string FormatCsvPart(const AuditPage& page, bool has_header) {
  TableRows rows = {{kColumnNames.begin(), kColumnNames.end()}};
  for (const AuditEntry& entry : page.entries) {
    const json fields = FormatEntry(entry);
    auto& row = rows.emplace_back();
    for (const char* name : kColumnNames)
      row.push_back(fields[name].empty() ? json() : fields[name]);
  }
  const std::string text = FormatTableAsCsv(rows);
  return has_header ? text : text.substr(text.find('\n') + 1);
}

}  // namespace

ApiResult<AuditQuery> ParseAuditQuery(const StringMap& parameters) {
  AuditQuery query;
  const std::map<std::string_view, std::string*> texts = {{"action", &query.action},
                                                          {"person", &query.person},
                                                          {"target", &query.target},
                                                          {"after", &query.cursor}};
  for (const auto& [name, encoded_value] : parameters) {
    if (encoded_value.empty() || name == "limit") continue;
    const auto reject_value = [&name](std::string_view expected) {
      return MakeApiError(400, "invalid_value",
                          fmt::format("Parameter '{}' must be {}.", name, expected), name);
    };
    if (const auto text = texts.find(name); text != texts.end()) {
      std::string value = encoded_value;
      std::ranges::replace(value, '+', ' ');
      *text->second = UnescapePathSegment(value);
    } else if (name == "since" || name == "until") {
      const std::optional<int64_t> unix_ms = ParseTime(UnescapePathSegment(encoded_value));
      if (!unix_ms)
        return reject_value(
            "a date such as 2027-01-31 or a time such as 2027-01-31T09:30:00+01:00");
      (name == "since" ? query.since_unix_ms : query.until_unix_ms) = *unix_ms;
    } else if (name == "outcome") {
      const auto* outcome = std::ranges::find(kOutcomeNames, encoded_value);
      if (outcome == kOutcomeNames.end()) return reject_value("succeeded, refused or unknown");
      query.outcome = static_cast<AuditEntry::Outcome>(outcome - kOutcomeNames.begin());
    } else if (name == "format") {
      if (encoded_value != "json" && encoded_value != "csv") return reject_value("json or csv");
    } else {
      return MakeApiError(400, "unknown_parameter",
                          "The parameters are since, until, action, person, target, outcome, "
                          "format, limit and after.");
    }
  }
  if (query.cursor.empty() || query.cursor.starts_with("audit_")) return query;
  return MakeApiError(400, "invalid_value", "Parameter 'after' must be the last_id of a page.",
                      "after");
}

json FormatAuditPage(const AuditPage& page, const StringMap& parameters) {
  const std::vector<AuditEntry>& entries = page.entries;
  json reply = {{"object", "list"},
                {"first_id", entries.empty() ? json() : json(entries.front().id())},
                {"last_id", entries.empty() ? json() : json(entries.back().id())},
                {"has_more", !page.next_cursor.empty()},
                {"is_complete", page.is_complete}};
  if (!page.next_cursor.empty()) reply["last_id"] = page.next_cursor;
  const HttpRequest request{.query = parameters};
  if (request.GetQueryValue("format") == "csv") {
    reply["csv"] = FormatCsvPart(page, /*has_header=*/request.GetQueryValue("after").empty());
    return reply;
  }
  SerializedArray data;
  for (const AuditEntry& entry : entries) data.AppendElement(FormatEntry(entry));
  reply["data"] = std::move(data).Finish();
  return reply;
}

}  // namespace seqsplit
