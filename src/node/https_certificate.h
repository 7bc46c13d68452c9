#pragma once

// The cluster CA and this node's HTTPS certificate. The CA's key stays on the machine that created
// it, so a removed node cannot impersonate the others. The other nodes ask it for certificates.

#include <atomic>
#include <boost/asio/thread_pool.hpp>
#include <filesystem>

#include "base/error.h"
#include "node/peers/peer_client.h"

namespace seqsplit {

struct CertificateFiles {
  explicit CertificateFiles(const std::filesystem::path& data_directory);

  std::filesystem::path authority_certificate;
  std::filesystem::path authority_key;
  // The creation time and the certificate of the latest CA that replaced another on this node.
  std::filesystem::path created_authority;
  std::filesystem::path replaced_authorities;  // See wire::ReplacedAuthorities.
  std::filesystem::path peer_authorities;      // The hashes of the CAs that peers have used.
  // The copies of ca.key, ca.created and ca.replaced, in a directory named by the CA's hash. No
  // earlier backup has files with those paths.
  std::filesystem::path authority_copy_directory;
  std::filesystem::path server_certificate;
  std::filesystem::path server_key;
};

// Creates or replaces the cluster CA in the data directory. It permits private names, the host of
// this node's URL and `settings.authority_names`.
Status CreateAuthority(const NodeSettings& settings);

// Copies the latest CA whose key is in one of `source_directories`, and that none of them knows as
// replaced, to `data_directory`. Returns false if there is none.
Result<bool> ImportAuthority(std::vector<std::filesystem::path> source_directories,
                             const std::filesystem::path& data_directory);

// Deletes the keys of replaced CAs, and keeps a copy of the current one for as long as ca.key
// exists. If a backup has overwritten ca.key with a replaced key, it writes the current one again.
Status ReconcileAuthorityKeys(const CertificateFiles& files);

// True if this node has the key of a CA that has not been replaced.
bool HasAuthorityKey(const NodeSettings& settings);

// True if the node needs a certificate, and its own is absent, lacks a host, is not yet valid,
// expires soon or is from a replaced CA.
bool IsCertificateDue(const NodeSettings& settings);

// Fails with kInvalidArgument, and the remedies, if the cluster CA cannot sign for this node's URL.
Status CheckUrlIsPermitted(const NodeSettings& settings);

// Issues this node's certificate. Fails with kNotFound if the CA's key is not on this node.
Status IssueOwnCertificate(const NodeSettings& settings);

// Gets this node's certificate from the peer that has the CA's key. If that does not answer, it
// keeps an earlier certificate after a few seconds, or else fails with kUnavailable after 30 s.
// Also fails with kUnauthenticated if the peers reject this node, or with kIoFailure.
Status RequestCertificate(PeerClient& client, const NodeSettings& settings);

// Renews this node's certificate, tells the peers which CAs were replaced, and answers admitted
// peers' requests whenever the CA's key is in the data directory. Used on the event loop's thread,
// where it also runs its callbacks; files are read and written on a thread of its own.
class CertificateExchange {
 public:
  // `on_renewal` runs once a new certificate is stored. The references must outlive this object.
  CertificateExchange(boost::asio::io_context& event_loop, PeerNetwork& network,
                      const NodeSettings& settings, std::function<bool(const NodeId&)> is_admitted,
                      std::function<void()> on_renewal);

  // Announces the replaced CAs, and replaces this node's certificate if it is due.
  void CheckCertificate();

  // Returns the result of HasAuthorityKey at the latest check.
  bool IsAuthorityHolder() const { return is_authority_holder_; }

 private:
  // Drops `task` if too many are queued behind a hung disk. Each kind is repeated.
  void PostTask(std::function<void()> task);

  // These run on the file thread.
  void RenewCertificate();
  void AnnounceAuthorities();
  void MergeAuthorities(const wire::ReplacedAuthorities& authorities);
  void ServeRequest(const NodeId& peer, const wire::CertificateRequest& request);
  void ReportOutcome(const Status& status);
  void SendToPeers(const wire::PeerMessage& message);

  boost::asio::io_context& event_loop_;
  PeerNetwork& network_;
  const NodeSettings& settings_;
  const CertificateFiles files_;
  const std::function<void()> on_renewal_;
  std::atomic<bool> is_authority_holder_;
  std::atomic<int> queued_task_count_ = 0;
  boost::asio::thread_pool file_thread_{1};
};

}  // namespace seqsplit
