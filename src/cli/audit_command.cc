#include <map>

#include "cli/cluster_client.h"
#include "http_client/http_client.h"

namespace seqsplit {
namespace {

using nlohmann::json;

constexpr int64_t kPageEntryCount = 5000;
constexpr int64_t kDefaultTextEntryCount = 100;

struct AuditOptions {
  std::map<std::string, std::string> filters;
  std::string format = "text";
  std::optional<int64_t> limit;
};

// Names are printed as JSON strings, so that none can imitate a further line or field.
void PrintEntry(const json& entry) {
  std::string line =
      fmt::format("{} {} {}", entry["time"].get<std::string>(), entry["action"].get<std::string>(),
                  entry["outcome"].get<std::string>());
  for (const std::string field : {"person", "target", "matter"}) {
    const json& name = entry[field + "_name"];
    const json& value = name.is_null() ? entry[field + "_id"] : name;
    if (!value.is_null()) line += fmt::format(" {}={}", field, value.dump());
  }
  if (!entry["details"].empty()) line += " " + entry["details"].dump();
  fmt::print("{}\n", line);
}

Status PrintAuditLog(const AuditOptions& options, const ClusterEndpoints& endpoints) {
  const bool is_csv = options.format == "csv";
  std::string path = fmt::format("/v1/admin/audit-log?format={}", is_csv ? "csv" : "json");
  for (const auto& [name, value] : options.filters)
    path += fmt::format("&{}={}", name, EscapePathSegment(value));
  int64_t remaining_count =
      options.limit.value_or(options.format == "text" ? kDefaultTextEntryCount : INT64_MAX);
  bool is_complete = true;
  for (std::string cursor; remaining_count > 0;) {
    const JsonRequest request{
        .path = fmt::format("{}&limit={}&after={}", path,
                            std::min(remaining_count, kPageEntryCount), cursor),
        .timeout = std::chrono::seconds(60)};
    SEQSPLIT_ASSIGN_OR_RETURN(const json page, RequestJson(endpoints, request));
    const std::string csv = page.value("csv", "");
    fmt::print("{}", csv);
    // No cell has a line break, and the first page has a header.
    if (is_csv) remaining_count -= std::ranges::count(csv, '\n') - (cursor.empty() ? 1 : 0);
    for (const json& entry : page.value("data", json::array())) {
      options.format == "text" ? PrintEntry(entry) : fmt::print("{}\n", entry.dump());
      --remaining_count;
    }
    is_complete &= page.value("is_complete", true);
    if (!page.value("has_more", false)) break;
    cursor = page["last_id"];
    if (remaining_count == 0) fmt::print(stderr, "Older entries are omitted; see --limit.\n");
  }
  if (std::fflush(stdout) != 0)
    return MakeError(ErrorCode::kIoFailure, "cannot write to standard output");
  if (is_complete) return {};
  return MakeError(ErrorCode::kUnavailable,
                   "entries can be missing, because several storage nodes are unreachable");
}

CommandAction DefineAudit(CLI::App& parser) {
  const auto options = std::make_shared<AuditOptions>();
  const auto add_filter = [&](const std::string& name, const char* description) {
    parser.add_option("--" + name, options->filters[name], description);
  };
  add_filter("since", "Earliest time, as 2027-01-31 (UTC) or 2027-01-31T09:30:00+01:00");
  add_filter("until", "Only entries before this time");
  add_filter("action", "An action such as file.delete, or a group such as file");
  add_filter("person", "Who acted: an ID, or a part of a name");
  add_filter("target", "A file, matter, person or node: an ID, or a part of a name");
  add_filter("outcome", "succeeded, refused or unknown");
  parser.add_option("--format", options->format, "Output format")
      ->check(CLI::IsMember({"text", "csv", "jsonl"}))
      ->capture_default_str();
  parser
      .add_option("--limit", options->limit,
                  "Number of entries; default: 100 as text, otherwise all")
      ->check(CLI::PositiveNumber);
  return BindToCluster(parser, [options](const ClusterEndpoints& endpoints) {
    return PrintAuditLog(*options, endpoints);
  });
}

const CommandRegistration kAuditCommand({"audit", "Show or export the audit log", DefineAudit});

}  // namespace
}  // namespace seqsplit
