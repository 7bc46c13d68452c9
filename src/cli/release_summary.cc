#include "cli/release_summary.h"

#include <fmt/format.h>

#include <map>
#include <nlohmann/json.hpp>
#include <vector>

namespace seqsplit {

ReleaseSummary SummarizeReleases(const nlohmann::json& status) {
  constexpr const char* kUnknownRelease = "before 0.3.0";
  if (!status.contains("protocol")) return {kUnknownRelease};
  const int active_version = status["protocol"].value("active_version", 0);
  std::map<std::string, std::vector<std::string>> nodes_by_release;
  std::vector<std::string> rejected_nodes;
  for (const auto& [node, offer] : status["protocol"].at("nodes").items()) {
    const std::string release = offer.value("release", "");
    nodes_by_release[release.empty() ? kUnknownRelease : release].push_back(node);
    if (offer.value("max_version", 0) < active_version) rejected_nodes.push_back(node);
  }
  for (const nlohmann::json& worker : status.value("workers", nlohmann::json::array())) {
    if (worker["is_reachable"]) nodes_by_release[worker["release"]].push_back(worker["id"]);
  }
  const bool is_mixed = nodes_by_release.size() > 1;
  ReleaseSummary summary;
  for (const auto& [release, nodes] : nodes_by_release)
    summary.text += release + (is_mixed ? fmt::format(" on {}; ", fmt::join(nodes, ", ")) : ", ");
  summary.text += fmt::format("peer protocol {}", active_version);
  if (!rejected_nodes.empty()) {
    summary.problem = fmt::format("these nodes cannot connect until they are upgraded: {}",
                                  fmt::join(rejected_nodes, ", "));
  } else if (is_mixed) {
    summary.problem = "an upgrade is unfinished; install the latest of these on every machine";
  }
  return summary;
}

}  // namespace seqsplit
