#include "node/https_certificate.h"

#include <spdlog/spdlog.h>

#include <boost/asio/io_context.hpp>
#include <boost/asio/post.hpp>
#include <optional>
#include <sstream>

#include "base/crypto.h"
#include "base/file.h"
#include "base/posix_file.h"
#include "net/certificate.h"

namespace seqsplit {
namespace {

constexpr std::chrono::days kRenewalPeriod(30);
constexpr std::chrono::milliseconds kQueryPeriod(250);
constexpr int kQueryCountPerWarning = 16;
constexpr int kMaxQueryCount = 120;
constexpr int kMaxQueuedTaskCount = 256;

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

struct Authority : KeyedCertificate {
  int64_t creation_unix_ns = 0;  // As in wire::ReplacedAuthorities.
};

bool IsKeyOfCertificate(const KeyedCertificate& pair) {
  return IsCertificateUsable(pair, {}, std::chrono::days(0));
}

// Returns the CA of ca.key, also if it has been replaced.
Result<Authority> ReadAuthority(const CertificateFiles& files) {
  Authority authority;
  SEQSPLIT_ASSIGN_OR_RETURN(authority.private_key, ReadFile(files.authority_key));
  // A backup that is copied over the directory can pair the key with an earlier CA's ca.crt.
  std::istringstream created(ReadFile(files.created_authority).value_or(""));
  std::getline(created >> authority.creation_unix_ns >> std::ws, authority.certificate, '\0');
  if (!IsKeyOfCertificate(authority)) {
    authority.creation_unix_ns = 0;
    SEQSPLIT_ASSIGN_OR_RETURN(authority.certificate, ReadFile(files.authority_certificate));
  }
  return authority;
}

// Returns the CA of this node's key. Fails with kNotFound if it has been replaced.
Result<Authority> LoadAuthority(const CertificateFiles& files) {
  SEQSPLIT_ASSIGN_OR_RETURN(Authority authority, ReadAuthority(files));
  if (!IsReplaced(files, authority.certificate)) return authority;
  return MakeError(ErrorCode::kNotFound, "another node's CA has replaced this node's");
}

Status WriteAuthority(const CertificateFiles& files, const Authority& authority) {
  SEQSPLIT_RETURN_IF_ERROR(WriteFileAtomically(
      files.created_authority,
      fmt::format("{}\n{}", authority.creation_unix_ns, authority.certificate)));
  return WriteFileAtomically(files.authority_key, authority.private_key);
}

Result<std::vector<std::filesystem::path>> ListAuthorityCopies(const CertificateFiles& files) {
  std::vector<std::filesystem::path> directories;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(files.authority_copy_directory, error), end;
       !error && entry != end; entry.increment(error)) {
    directories.push_back(entry->path());
  }
  if (!error || error == std::errc::no_such_file_or_directory) return directories;
  return MakeError(ErrorCode::kIoFailure, "cannot list {}: {}",
                   files.authority_copy_directory.string(), error.message());
}

Status SaveAuthorityCopy(const CertificateFiles& files, const Authority& authority) {
  const std::string replaced_hashes = ReadFile(files.replaced_authorities).value_or("");
  const std::filesystem::path directory =
      files.authority_copy_directory / EncodeHex(ComputeSha256(authority.certificate));
  const CertificateFiles copy(directory);
  // No backup has an earlier key than that of the cluster's first CA.
  if (replaced_hashes.empty()) return {};
  SEQSPLIT_RETURN_IF_ERROR(CreateDirectories(directory));
  SEQSPLIT_RETURN_IF_ERROR(AddAuthorityHashes(copy.replaced_authorities, replaced_hashes));
  return ReadAuthority(copy) ? Status() : WriteAuthority(copy, authority);
}

Result<wire::CertificateReply> AnswerRequest(const CertificateFiles& files,
                                             const wire::CertificateRequest& request) {
  SEQSPLIT_ASSIGN_OR_RETURN(const Authority authority, LoadAuthority(files));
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
      created_authority(data_directory / "ca.created"),
      replaced_authorities(data_directory / "ca.replaced"),
      peer_authorities(data_directory / "ca.peers"),
      authority_copy_directory(data_directory / "ca.copies"),
      server_certificate(data_directory / "https.crt"),
      server_key(data_directory / "https.key") {}

Status CreateAuthority(const NodeSettings& settings) {
  const CertificateFiles files(settings.data_directory);
  // The new CA also has to replace one whose ca.key a backup has overwritten.
  std::ignore = ReconcileAuthorityKeys(files);
  std::vector<std::string> names = settings.authority_names;
  if (!settings.certificate_hosts.empty()) names.push_back(settings.certificate_hosts.front());
  const std::string key = GeneratePrivateKey();
  SEQSPLIT_ASSIGN_OR_RETURN(
      const std::string certificate,
      CreateAuthorityCertificate(key, "seqsplit cluster " + EncodeHex(GenerateRandomBytes(4)),
                                 names));
  const std::string replaced_hashes =
      HashOwnAuthority(files) + ReadFile(files.peer_authorities).value_or("");
  if (!replaced_hashes.empty()) {
    const std::chrono::nanoseconds time = std::chrono::system_clock::now().time_since_epoch();
    SEQSPLIT_RETURN_IF_ERROR(WriteFileAtomically(files.created_authority,
                                                 fmt::format("{}\n{}", time.count(), certificate)));
  }
  SEQSPLIT_RETURN_IF_ERROR(WriteFileAtomically(files.authority_certificate, certificate));
  SEQSPLIT_RETURN_IF_ERROR(WriteFileAtomically(files.authority_key, key));
  SEQSPLIT_RETURN_IF_ERROR(AddAuthorityHashes(files.replaced_authorities, replaced_hashes));
  std::ignore = ReconcileAuthorityKeys(files);  // The node repeats this, and logs the error.
  return {};
}

Result<bool> ImportAuthority(std::vector<std::filesystem::path> source_directories,
                             const std::filesystem::path& data_directory) {
  for (const std::filesystem::path& directory : std::vector(source_directories)) {
    SEQSPLIT_ASSIGN_OR_RETURN(const auto copies, ListAuthorityCopies(CertificateFiles(directory)));
    std::ranges::copy(copies, std::back_inserter(source_directories));
  }
  std::string replaced_hashes;
  for (const std::filesystem::path& directory : source_directories)
    replaced_hashes += ReadFile(CertificateFiles(directory).replaced_authorities).value_or("");
  std::optional<Authority> latest;
  for (const std::filesystem::path& directory : source_directories) {
    const Result<Authority> authority = ReadAuthority(CertificateFiles(directory));
    if (!authority && authority.error().code != ErrorCode::kNotFound)
      return std::unexpected(authority.error());
    if (authority && IsKeyOfCertificate(*authority) &&
        !replaced_hashes.contains(HashAuthority(authority->certificate)) &&
        (!latest || latest->creation_unix_ns < authority->creation_unix_ns)) {
      latest = *authority;
    }
  }
  if (!latest) return false;
  const CertificateFiles files(data_directory);
  SEQSPLIT_RETURN_IF_ERROR(AddAuthorityHashes(files.replaced_authorities, replaced_hashes));
  SEQSPLIT_RETURN_IF_ERROR(WriteFileAtomically(files.authority_certificate, latest->certificate));
  SEQSPLIT_RETURN_IF_ERROR(WriteAuthority(files, *latest));
  return true;
}

Status ReconcileAuthorityKeys(const CertificateFiles& files) {
  std::error_code ignored;
  // The listing comes first, because `create-ca` can write ca.key and then a copy meanwhile.
  SEQSPLIT_ASSIGN_OR_RETURN(const std::vector<std::filesystem::path> directories,
                            ListAuthorityCopies(files));
  if (const Result<std::string> key = ReadFile(files.authority_key); !key) {
    if (key.error().code != ErrorCode::kNotFound) return std::unexpected(key.error());
    for (const auto& directory : directories) std::filesystem::remove_all(directory, ignored);
    return {};
  }
  // A backup can have overwritten ca.replaced too.
  for (const auto& directory : directories) {
    SEQSPLIT_RETURN_IF_ERROR(AddAuthorityHashes(
        files.replaced_authorities,
        ReadFile(CertificateFiles(directory).replaced_authorities).value_or("")));
  }
  std::optional<Authority> saved;
  for (const auto& directory : directories) {
    const Result<Authority> copy = ReadAuthority(CertificateFiles(directory));
    if (!copy && copy.error().code != ErrorCode::kNotFound) return std::unexpected(copy.error());
    if (!copy) continue;
    if (IsReplaced(files, copy->certificate)) {
      std::filesystem::remove_all(directory, ignored);
    } else if (!saved || saved->creation_unix_ns < copy->creation_unix_ns) {
      saved = *copy;
    }
  }
  const Result<Authority> own = ReadAuthority(files);
  if (!own || !IsKeyOfCertificate(*own)) return {};
  if (!IsReplaced(files, own->certificate)) return SaveAuthorityCopy(files, *own);
  if (!saved) {
    std::filesystem::remove(files.authority_key, ignored);
    return {};
  }
  SEQSPLIT_RETURN_IF_ERROR(WriteAuthority(files, *saved));
  spdlog::info("{} had the key of a replaced CA, as after a restore, and has the current one again",
               files.authority_key.string());
  return WriteFileAtomically(files.authority_certificate, saved->certificate);
}

bool HasAuthorityKey(const NodeSettings& settings) {
  return LoadAuthority(CertificateFiles(settings.data_directory)).has_value();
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
    // A member can dial an address that another machine has now, and finds its peers later.
    if (!has_certificate) SEQSPLIT_RETURN_IF_ERROR(client.CheckAdmission());
    if (query_count % kQueryCountPerWarning != 0) continue;
    spdlog::warn("{}", timeout.message);
    if (has_certificate) return {};
  }
  return std::unexpected(timeout);
}

CertificateExchange::CertificateExchange(boost::asio::io_context& event_loop, PeerNetwork& network,
                                         const NodeSettings& settings,
                                         std::function<bool(const NodeId&)> is_admitted,
                                         std::function<void()> on_renewal)
    : event_loop_(event_loop),
      network_(network),
      settings_(settings),
      files_(settings.data_directory),
      on_renewal_(std::move(on_renewal)),
      is_authority_holder_(HasAuthorityKey(settings)) {
  network.SubscribeToEvents([this](const NodeId&, PeerEvent event) {
    if (event == PeerEvent::kConnected) PostTask([this] { AnnounceAuthorities(); });
  });
  network.SubscribeToMessages([this, is_admitted = std::move(is_admitted)](
                                  const NodeId& sender, const wire::PeerMessage& message,
                                  const SharedBytes&) {
    if (message.has_certificate_reply()) {
      PostTask(
          [this, message] { ReportOutcome(StoreReply(settings_, message.certificate_reply())); });
    } else if (message.has_replaced_authorities()) {
      PostTask([this, message] { MergeAuthorities(message.replaced_authorities()); });
    } else if (message.has_certificate_request() && is_admitted(sender)) {
      PostTask([this, sender, message] { ServeRequest(sender, message.certificate_request()); });
    }
  });
}

void CertificateExchange::CheckCertificate() {
  PostTask([this] { RenewCertificate(); });
}

void CertificateExchange::PostTask(std::function<void()> task) {
  if (queued_task_count_ >= kMaxQueuedTaskCount) return;
  ++queued_task_count_;
  boost::asio::post(file_thread_, [this, task = std::move(task)] {
    task();
    --queued_task_count_;
  });
}

void CertificateExchange::RenewCertificate() {
  AnnounceAuthorities();
  if (!IsCertificateDue(settings_)) return;
  const Status status = IssueOwnCertificate(settings_);
  if (status || status.error().code != ErrorCode::kNotFound) return ReportOutcome(status);
  const Result<wire::CertificateRequest> request = BuildRequest(settings_);
  if (!request) return ReportOutcome(std::unexpected(request.error()));
  wire::PeerMessage message;
  *message.mutable_certificate_request() = *request;
  SendToPeers(message);
}

void CertificateExchange::AnnounceAuthorities() {
  if (const Status status = ReconcileAuthorityKeys(files_); !status) ReportOutcome(status);
  wire::PeerMessage message;
  wire::ReplacedAuthorities& authorities = *message.mutable_replaced_authorities();
  authorities.set_hashes(ReadFile(files_.replaced_authorities).value_or(""));
  authorities.set_current_hash(HashOwnAuthority(files_));
  const Result<Authority> authority = LoadAuthority(files_);
  is_authority_holder_ = authority.has_value();
  if (authority) {
    authorities.set_signing_hash(HashAuthority(authority->certificate));
    authorities.set_creation_unix_ns(authority->creation_unix_ns);
  }
  if (authorities.ByteSizeLong() != 0) SendToPeers(message);
}

// After a failure, the peer's next message repeats the writes.
void CertificateExchange::MergeAuthorities(const wire::ReplacedAuthorities& authorities) {
  std::ignore = AddAuthorityHashes(files_.peer_authorities, authorities.current_hash());
  std::string hashes = authorities.hashes();
  if (const Result<Authority> own = LoadAuthority(files_);
      own && IsKeyOfCertificate(*own) && authorities.creation_unix_ns() != 0 &&
      !ReadFile(files_.replaced_authorities).value_or("").contains(authorities.signing_hash())) {
    const std::string own_hash = HashAuthority(own->certificate);
    // A copy of ca.key and ca.crt is the same CA, without its creation time.
    if (own_hash != authorities.signing_hash() &&
        std::pair(own->creation_unix_ns, own_hash) <
            std::pair(authorities.creation_unix_ns(), authorities.signing_hash())) {
      hashes += own_hash;
    }
  }
  const Result<bool> is_new = AddAuthorityHashes(files_.replaced_authorities, hashes);
  if (!is_new) return ReportOutcome(std::unexpected(is_new.error()));
  if (*is_new) RenewCertificate();
}

void CertificateExchange::ServeRequest(const NodeId& peer,
                                       const wire::CertificateRequest& request) {
  const Result<wire::CertificateReply> reply = AnswerRequest(files_, request);
  if (reply) {
    wire::PeerMessage message;
    *message.mutable_certificate_reply() = *reply;
    boost::asio::post(event_loop_,
                      [this, peer, message] { network_.Send(peer, Channel::kControl, message); });
    spdlog::info("issued an HTTPS certificate to node {}", peer);
  } else if (reply.error().code != ErrorCode::kNotFound) {
    spdlog::error("cannot issue a certificate to node {}: {}", peer, reply.error().message);
  }
}

void CertificateExchange::ReportOutcome(const Status& status) {
  if (!status) return spdlog::error("{}", status.error().message);
  boost::asio::post(event_loop_, on_renewal_);
}

void CertificateExchange::SendToPeers(const wire::PeerMessage& message) {
  boost::asio::post(event_loop_, [this, message] {
    for (const NodeId& peer : network_.GetTransport().ListConnectedPeers())
      network_.Send(peer, Channel::kControl, message);
  });
}

}  // namespace seqsplit
