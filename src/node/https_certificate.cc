#include "node/https_certificate.h"

#include <spdlog/spdlog.h>

#include "base/crypto.h"
#include "base/file.h"
#include "net/certificate.h"

namespace seqsplit {
namespace {

constexpr std::chrono::days kRenewalPeriod(30);
constexpr std::chrono::milliseconds kQueryPeriod(250);
constexpr int kQueryCountPerWarning = 16;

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

Result<wire::CertificateReply> AnswerRequest(const CertificateFiles& files,
                                             const wire::CertificateRequest& request) {
  KeyedCertificate authority;
  SEQSPLIT_ASSIGN_OR_RETURN(authority.private_key, ReadFile(files.authority_key));
  SEQSPLIT_ASSIGN_OR_RETURN(authority.certificate, ReadFile(files.authority_certificate));
  wire::CertificateReply reply;
  reply.set_authority_certificate(authority.certificate);
  SEQSPLIT_ASSIGN_OR_RETURN(
      *reply.mutable_certificate(),
      IssueServerCertificate(authority, request.public_key(),
                             {request.hosts().begin(), request.hosts().end()}));
  return reply;
}

Status StoreReply(const CertificateFiles& files, const wire::CertificateReply& reply) {
  SEQSPLIT_RETURN_IF_ERROR(
      WriteFileAtomically(files.authority_certificate, reply.authority_certificate()));
  return WriteFileAtomically(files.server_certificate, reply.certificate());
}

}  // namespace

CertificateFiles::CertificateFiles(const std::filesystem::path& data_directory)
    : authority_certificate(data_directory / "ca.crt"),
      authority_key(data_directory / "ca.key"),
      server_certificate(data_directory / "https.crt"),
      server_key(data_directory / "https.key") {}

Status CreateAuthority(const std::filesystem::path& data_directory) {
  const CertificateFiles files(data_directory);
  if (ReadFile(files.authority_key)) return {};
  const std::string key = GeneratePrivateKey();
  SEQSPLIT_ASSIGN_OR_RETURN(
      const std::string certificate,
      CreateAuthorityCertificate(key, "seqsplit cluster " + EncodeHex(GenerateRandomBytes(4))));
  SEQSPLIT_RETURN_IF_ERROR(WriteFileAtomically(files.authority_certificate, certificate));
  return WriteFileAtomically(files.authority_key, key);
}

bool IsCertificateDue(const NodeSettings& settings) {
  const CertificateFiles files(settings.data_directory);
  return !settings.certificate_hosts.empty() &&
         !IsCertificateUsable({ReadFile(files.server_certificate).value_or(""),
                               ReadFile(files.server_key).value_or("")},
                              settings.certificate_hosts, kRenewalPeriod);
}

Status IssueOwnCertificate(const NodeSettings& settings) {
  const CertificateFiles files(settings.data_directory);
  SEQSPLIT_ASSIGN_OR_RETURN(const wire::CertificateRequest request, BuildRequest(settings));
  SEQSPLIT_ASSIGN_OR_RETURN(const wire::CertificateReply reply, AnswerRequest(files, request));
  return StoreReply(files, reply);
}

Status RequestCertificate(PeerClient& client, const NodeSettings& settings) {
  const CertificateFiles files(settings.data_directory);
  wire::PeerMessage message;
  SEQSPLIT_ASSIGN_OR_RETURN(*message.mutable_certificate_request(), BuildRequest(settings));
  for (int query_count = 1;; ++query_count) {
    for (const PeerClient::Reply& reply : client.QueryPeers(message, kQueryPeriod, {})) {
      if (reply.message.has_certificate_reply()) {
        return StoreReply(files, reply.message.certificate_reply());
      }
    }
    SEQSPLIT_RETURN_IF_ERROR(client.CheckAdmission());
    if (query_count % kQueryCountPerWarning != 0) continue;
    spdlog::warn(
        "no HTTPS certificate yet: the node that has the cluster CA's ca.key does not answer");
    if (ReadFile(files.server_certificate)) return {};
  }
}

void ServeCertificates(PeerNetwork& network, const std::filesystem::path& data_directory) {
  network.SubscribeToMessages(
      [&network, files = CertificateFiles(data_directory)](
          const NodeId& sender, const wire::PeerMessage& message, const SharedBytes&) {
        if (!message.has_certificate_request()) return;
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
