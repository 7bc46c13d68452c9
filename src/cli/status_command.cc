#include <algorithm>

#include "cli/cluster_client.h"
#include "cli/command.h"
#include "cli/release_summary.h"
#include "plan/weight_agreement.h"

namespace seqsplit {
namespace {

using nlohmann::json;
using Row = std::vector<std::string>;

void PrintTable(const std::vector<Row>& rows) {
  std::vector<size_t> widths(rows.front().size());
  for (const Row& row : rows) {
    for (size_t column = 0; column < row.size(); ++column) {
      widths[column] = std::max(widths[column], row[column].size());
    }
  }
  for (const Row& row : rows) {
    for (size_t column = 0; column + 1 < row.size(); ++column) {
      fmt::print("{:<{}}  ", row[column], widths[column]);
    }
    fmt::print("{}\n", row.back());
  }
}

Row FormatNode(const json& node, const json& status) {
  std::string role = node["stores_records"] ? "storage" : "worker";
  const std::string url = node.value("url", "via " + node.value("parent", ""));
  if (node["id"] == status["scheduler"]) role += ",scheduler";
  if (!node["is_reachable"]) return {node["id"], "DOWN", role, "-", "-", "-", "-", "-", "-", url};
  const auto format_number = [&](const char* key, double unit, int digit_count) {
    return fmt::format("{:.{}f}", node[key].get<double>() / unit, digit_count);
  };
  return {node["id"],
          !node["can_compute"]  ? "other-model"
          : node["is_draining"] ? "draining"
                                : "up",
          role,
          format_number("operations_per_second", 1e12, 2),
          format_number("send_bits_per_second", 1e6, 0),
          format_number("receive_bits_per_second", 1e6, 0),
          format_number("round_trip_ms", 1, 1),
          format_number("generating_session_count", 1, 0),
          format_number("memory_reserved_bytes", 1 << 20, 0) + "/" +
              format_number("memory_budget_bytes", 1 << 20, 0),
          url};
}

CommandAction DefineStatus(CLI::App& parser) {
  const auto options = std::make_shared<ClientOptions>();
  options->AddOptions(parser);
  const auto* is_json = parser.add_flag("--json")->description("Print the body of GET /v1/cluster");
  return [options, is_json]() -> Status {
    SEQSPLIT_ASSIGN_OR_RETURN(const ClusterEndpoints endpoints, options->ResolveEndpoints());
    SEQSPLIT_ASSIGN_OR_RETURN(const json status, ReadClusterStatus(endpoints));
    if (*is_json) {
      fmt::print("{}\n", status.dump(2));
      return {};
    }
    fmt::print("As seen by {}, which is {}. Model {}, deadline {} ms, accuracy floor {}.\n\n",
               status.value("self", ""), status.value("is_ready", false) ? "ready" : "NOT READY",
               status.value("model", ""), status.value("deadline_ms", 0),
               status.value("accuracy_floor", 0.0));
    if (status.contains("weight_agreement")) {
      fmt::print("{}\n\n", DescribeWeightAgreement(status["weight_agreement"]));
    }
    std::vector<Row> rows{{"NODE", "STATE", "ROLE", "TOP/S", "SEND-MBIT/S", "RECEIVE-MBIT/S",
                           "RTT-MS", "SESSIONS", "MEMORY-MIB", "URL"}};
    for (const json& node : status["nodes"]) rows.push_back(FormatNode(node, status));
    for (const json& node : status.value("workers", json::array()))
      rows.push_back(FormatNode(node, status));
    PrintTable(rows);
    fmt::print("\nRelease {}.\n", SummarizeReleases(status).text);
    if (const json calibration = status.value("self_calibration", json()); !calibration.is_null()) {
      fmt::print("\n{}\n", calibration.value("summary", ""));
    }
    if (const json probe = status.value("routing_probe", json());
        probe.is_object() && probe.value("state", "") != "ready") {
      fmt::print("\n{}\n", probe.value("summary", ""));
    }
    if (status.contains("deadline_warning"))
      fmt::print("\n{}\n", status.value("deadline_warning", ""));
    if (!status.value("is_ready", false)) fmt::print("\n`seqsplit doctor` names the cause.\n");
    return {};
  };
}

const CommandRegistration kStatusCommand({"status", "Show the nodes, their links and their load",
                                          DefineStatus});

}  // namespace
}  // namespace seqsplit
