#include "node/backup_access.h"

#include <algorithm>

#include "base/file.h"
#include "node/https_certificate.h"

namespace seqsplit {

bool IsBackupClient(const std::string& client_address, const wire::NodeState& state,
                    std::vector<std::string> configured_hosts) {
  // A socket that listens on [::] reports an IPv4 client with this prefix.
  constexpr std::string_view kMappedPrefix = "::ffff:";
  const bool is_mapped = client_address.starts_with(kMappedPrefix) && client_address.contains('.');
  const std::string address = client_address.substr(is_mapped ? kMappedPrefix.size() : 0);
  if (IsLoopbackHost(address)) return true;
  std::vector<std::string> hosts = std::move(configured_hosts);
  for (const LocalAddress& local_address : ListLocalAddresses())
    hosts.push_back(local_address.host);
  for (const wire::Member& member : state.members()) {
    if (const Result<HostPort> peer = ParseHostPort(member.peer_address()))
      hosts.push_back(peer->host);
  }
  std::ranges::stable_partition(hosts, IsIpAddress);  // These need no name server.
  return std::ranges::any_of(
      hosts, [&](const std::string& host) { return ResolveHost(host).contains(address); });
}

std::map<std::string, std::string> ReadAuthorityFiles(const NodeSettings& settings) {
  const CertificateFiles paths(settings.data_directory);
  std::map<std::string, std::string> files;
  const auto add_file = [&](const std::filesystem::path& path) {
    if (Result<std::string> contents = ReadFile(path))
      files[path.filename()] = *std::move(contents);
  };
  const bool has_key = HasAuthorityKey(settings);
  if (has_key || !settings.certificate_hosts.empty()) add_file(paths.authority_certificate);
  // An earlier archive can have the key of a replaced CA, which a restore must not use.
  add_file(paths.replaced_authorities);
  if (!has_key) return files;
  for (const auto& path : {paths.authority_key, paths.created_authority}) add_file(path);
  return files;
}

}  // namespace seqsplit
