#include "node/https_certificate.h"

#include <spdlog/spdlog.h>

#include <sstream>

#include "base/crypto.h"
#include "base/file.h"
#include "net/certificate.h"

namespace seqsplit {
namespace {

constexpr std::chrono::days kRenewalPeriod(30);
constexpr std::chrono::milliseconds kQueryPeriod(250);
constexpr int kQueryCountPerWarning = 16;
constexpr int kMaxQueryCount = 120;

Result<wire::CertificateRequest> BuildRequest(const NodeSettings& settings) {
  SEQSPLIT_ASSIGN_OR_RETURN(
      const std::string key,
      LoadOrGeneratePrivateKey(CertificateFiles(settings.data_directory).server_key));
  wire::CertificateRequest request;
  SEQSPLIT_ASSIGN_OR_RETURN(*request.mutable_public_key(), ExtractPublicKey(key));
  request.mutable_hosts()->Assign(settings.certificate_hosts.begin(),
                                  settings.certificate_hosts.end());
  return request;
}

std::string HashAuthority(const std::string& certificate) {
  return EncodeHex(ComputeSha256(certificate)) + "\n";
}

// Returns an empty string if this node has no CA.
std::string HashOwnAuthority(const CertificateFiles& files) {
  const Result<std::string> certificate = ReadFile(files.authority_certificate);
  return certificate ? HashAuthority(*certificate) : "";
}

bool IsReplaced(const CertificateFiles& files, const std::string& authority_certificate) {
  return ReadFile(files.replaced_authorities)
      .value_or("")
      .contains(HashAuthority(authority_certificate));
}

// Adds `hashes` to the file `path`. Returns whether one of them was new.
Result<bool> AddAuthorityHashes(const std::filesystem::path& path, const std::string& hashes) {
  const std::string stored = ReadFile(path).value_or("");
  std::string merged = stored;
  std::istringstream lines(hashes);
  for (std::string hash; std::getline(lines, hash);) {
    if (!merged.contains(hash + "\n")) merged += hash + "\n";
  }
  if (merged == stored) return false;
  SEQSPLIT_RETURN_IF_ERROR(WriteFileAtomically(path, merged));
  return true;
}

void SendReplacedAuthorities(PeerNetwork& network, const CertificateFiles& files,
                             const NodeId& peer) {
  wire::PeerMessage message;
  wire::ReplacedAuthorities& authorities = *message.mutable_replaced_authorities();
  authorities.set_hashes(ReadFile(files.replaced_authorities).value_or(""));
  authorities.set_current_hash(HashOwnAuthority(files));
  if (authorities.ByteSizeLong() == 0) return;
  network.Send(peer, Channel::kControl, message);
}

// Deletes the CA's key if that CA has been replaced.
Result<wire::CertificateReply> AnswerRequest(const CertificateFiles& files,
                                             const wire::CertificateRequest& request) {
  KeyedCertificate authority;
  SEQSPLIT_ASSIGN_OR_RETURN(authority.private_key, ReadFile(files.authority_key));
  SEQSPLIT_ASSIGN_OR_RETURN(authority.certificate, ReadFile(files.authority_certificate));
  if (IsReplaced(files, authority.certificate)) {
    std::error_code ignored;
    std::filesystem::remove(files.authority_key, ignored);
    return MakeError(ErrorCode::kNotFound, "another node's CA has replaced this node's");
  }
  wire::CertificateReply reply;
  reply.set_authority_certificate(authority.certificate);
  SEQSPLIT_ASSIGN_OR_RETURN(
      *reply.mutable_certificate(),
      IssueServerCertificate(authority, request.public_key(),
                             {request.hosts().begin(), request.hosts().end()}));
  return reply;
}

bool IsUsableHere(const NodeSettings& settings, const std::string& certificate,
                  const std::string& authority_certificate) {
  std::vector<std::string> hosts = settings.certificate_hosts;
  std::erase_if(hosts, std::not_fn(std::bind_front(IsHostPermitted, authority_certificate)));
  const CertificateFiles files(settings.data_directory);
  const Result<std::string> key = ReadFile(files.server_key);
  return !IsReplaced(files, authority_certificate) &&
         IsIssuedBy(certificate, authority_certificate) &&
         IsCertificateUsable({certificate, key.value_or("")}, hosts, kRenewalPeriod);
}

Status StoreReply(const NodeSettings& settings, const wire::CertificateReply& reply) {
  const CertificateFiles files(settings.data_directory);
  if (IsReplaced(files, reply.authority_certificate())) {
    return MakeError(ErrorCode::kConflict, "the new HTTPS certificate is from a replaced CA");
  }
  if (!IsUsableHere(settings, reply.certificate(), reply.authority_certificate())) {
    return MakeError(ErrorCode::kConflict,
                     "the new HTTPS certificate is not valid now: correct the clock of this "
                     "machine or of the one with ca.key");
  }
  SEQSPLIT_RETURN_IF_ERROR(
      WriteFileAtomically(files.authority_certificate, reply.authority_certificate()));
  return WriteFileAtomically(files.server_certificate, reply.certificate());
}

}  // namespace

CertificateFiles::CertificateFiles(const std::filesystem::path& data_directory)
    : authority_certificate(data_directory / "ca.crt"),
      authority_key(data_directory / "ca.key"),
      replaced_authorities(data_directory / "ca.replaced"),
      peer_authorities(data_directory / "ca.peers"),
      server_certificate(data_directory / "https.crt"),
      server_key(data_directory / "https.key") {}

Status CreateAuthority(const NodeSettings& settings) {
  const CertificateFiles files(settings.data_directory);
  std::vector<std::string> names = settings.authority_names;
  if (!settings.certificate_hosts.empty()) names.push_back(settings.certificate_hosts.front());
  const std::string key = GeneratePrivateKey();
  SEQSPLIT_ASSIGN_OR_RETURN(
      const std::string certificate,
      CreateAuthorityCertificate(key, "seqsplit cluster " + EncodeHex(GenerateRandomBytes(4)),
                                 names));
  const std::string replaced_hashes =
      HashOwnAuthority(files) + ReadFile(files.peer_authorities).value_or("");
  SEQSPLIT_RETURN_IF_ERROR(WriteFileAtomically(files.authority_certificate, certificate));
  SEQSPLIT_RETURN_IF_ERROR(WriteFileAtomically(files.authority_key, key));
  SEQSPLIT_RETURN_IF_ERROR(AddAuthorityHashes(files.replaced_authorities, replaced_hashes));
  return {};
}

bool HasAuthorityKey(const NodeSettings& settings) {
  const CertificateFiles files(settings.data_directory);
  if (!ReadFile(files.authority_key)) return false;
  const Result<std::string> certificate = ReadFile(files.authority_certificate);
  return certificate && !IsReplaced(files, *certificate);
}

bool IsCertificateDue(const NodeSettings& settings) {
  const CertificateFiles files(settings.data_directory);
  return !settings.certificate_hosts.empty() &&
         !IsUsableHere(settings, ReadFile(files.server_certificate).value_or(""),
                       ReadFile(files.authority_certificate).value_or(""));
}

Status CheckUrlIsPermitted(const NodeSettings& settings) {
  const auto authority = ReadFile(CertificateFiles(settings.data_directory).authority_certificate);
  if (settings.certificate_hosts.empty() ||
      IsHostPermitted(authority.value_or(""), settings.certificate_hosts.front())) {
    return {};
  }
  return MakeError(
      ErrorCode::kInvalidArgument,
      "the cluster CA cannot sign for {0}. Use a private address or a .local name in "
      "--url, pass --certificate-file, or run `seqsplit create-ca --replace --ca-name {0}`",
      settings.certificate_hosts.front());
}

Status IssueOwnCertificate(const NodeSettings& settings) {
  const CertificateFiles files(settings.data_directory);
  SEQSPLIT_ASSIGN_OR_RETURN(const wire::CertificateRequest request, BuildRequest(settings));
  SEQSPLIT_ASSIGN_OR_RETURN(const wire::CertificateReply reply, AnswerRequest(files, request));
  return StoreReply(settings, reply);
}

Status RequestCertificate(PeerClient& client, const NodeSettings& settings) {
  const CertificateFiles files(settings.data_directory);
  wire::PeerMessage message;
  SEQSPLIT_ASSIGN_OR_RETURN(*message.mutable_certificate_request(), BuildRequest(settings));
  const bool has_certificate = ReadFile(files.server_certificate).has_value();
  const Error timeout{ErrorCode::kUnavailable,
                      "no new HTTPS certificate: the node that has the cluster CA's ca.key does "
                      "not answer. Start it, or run `seqsplit create-ca` on a member"};
  for (int query_count = 1; query_count <= kMaxQueryCount; ++query_count) {
    for (const PeerClient::Reply& reply : client.QueryPeers(message, kQueryPeriod, {})) {
      if (!reply.message.has_certificate_reply()) continue;
      const Status status = StoreReply(settings, reply.message.certificate_reply());
      return has_certificate ? Status() : status;  // The renewal task retries, and logs the error.
    }
    SEQSPLIT_RETURN_IF_ERROR(client.CheckAdmission());
    if (query_count % kQueryCountPerWarning != 0) continue;
    spdlog::warn("{}", timeout.message);
    if (has_certificate) return {};
  }
  return std::unexpected(timeout);
}

std::function<void()> BuildRenewalTask(PeerNetwork& network, const NodeSettings& settings,
                                       const std::function<void()>& on_renewal) {
  const auto report_outcome = [on_renewal](const Status& status) {
    status ? on_renewal() : spdlog::error("{}", status.error().message);
  };
  const CertificateFiles files(settings.data_directory);
  auto renew_certificate = [&network, &settings, files, report_outcome] {
    const std::vector<NodeId> peers = network.GetTransport().ListConnectedPeers();
    for (const NodeId& peer : peers) SendReplacedAuthorities(network, files, peer);
    if (!IsCertificateDue(settings)) return;
    const Status status = IssueOwnCertificate(settings);
    if (status || status.error().code != ErrorCode::kNotFound) return report_outcome(status);
    const Result<wire::CertificateRequest> request = BuildRequest(settings);
    if (!request) return report_outcome(std::unexpected(request.error()));
    wire::PeerMessage message;
    *message.mutable_certificate_request() = *request;
    for (const NodeId& peer : peers) network.Send(peer, Channel::kControl, message);
  };
  network.SubscribeToEvents([&network, files](const NodeId& peer, PeerEvent event) {
    if (event == PeerEvent::kConnected) SendReplacedAuthorities(network, files, peer);
  });
  network.SubscribeToMessages(
      [&settings, files, report_outcome, renew_certificate](
          const NodeId&, const wire::PeerMessage& message, const SharedBytes&) {
        if (message.has_certificate_reply()) {
          report_outcome(StoreReply(settings, message.certificate_reply()));
        }
        if (!message.has_replaced_authorities()) return;
        const wire::ReplacedAuthorities& authorities = message.replaced_authorities();
        // After a failure, the peer's next message repeats the write.
        std::ignore = AddAuthorityHashes(files.peer_authorities, authorities.current_hash());
        const Result<bool> is_new =
            AddAuthorityHashes(files.replaced_authorities, authorities.hashes());
        if (!is_new) return report_outcome(std::unexpected(is_new.error()));
        if (*is_new) renew_certificate();
      });
  return renew_certificate;
}

void ServeCertificates(PeerNetwork& network, const std::filesystem::path& data_directory,
                       std::function<bool(const NodeId&)> is_admitted) {
  network.SubscribeToMessages(
      [&network, files = CertificateFiles(data_directory), is_admitted = std::move(is_admitted)](
          const NodeId& sender, const wire::PeerMessage& message, const SharedBytes&) {
        if (!message.has_certificate_request() || !is_admitted(sender)) return;
        const auto reply = AnswerRequest(files, message.certificate_request());
        if (reply) {
          wire::PeerMessage wrapper;
          *wrapper.mutable_certificate_reply() = *reply;
          network.Send(sender, Channel::kControl, wrapper);
          spdlog::info("issued an HTTPS certificate to node {}", sender);
        } else if (reply.error().code != ErrorCode::kNotFound) {
          spdlog::error("cannot issue a certificate to node {}: {}", sender, reply.error().message);
        }
      });
}

}  // namespace seqsplit
