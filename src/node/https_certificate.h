#pragma once

// The cluster CA and this node's HTTPS certificate. The CA's key stays on the machine that created
// it, so a removed node cannot impersonate the others. The other nodes ask it for certificates.

#include <filesystem>

#include "base/error.h"
#include "node/peer_client.h"

namespace seqsplit {

struct CertificateFiles {
  explicit CertificateFiles(const std::filesystem::path& data_directory);

  std::filesystem::path authority_certificate;
  std::filesystem::path authority_key;
  std::filesystem::path replaced_authorities;  // See wire::ReplacedAuthorities.
  std::filesystem::path peer_authorities;      // The hashes of the CAs that peers have used.
  std::filesystem::path server_certificate;
  std::filesystem::path server_key;
};

// Creates or replaces the cluster CA in the data directory. It permits private names, the host of
// this node's URL and `settings.authority_names`.
Status CreateAuthority(const NodeSettings& settings);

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

// Returns a task for the event loop, which replaces this node's certificate if it is due, without
// blocking, and tells the peers which CAs were replaced. `on_renewal` runs once a new one is
// stored. `settings` must outlive the network.
std::function<void()> BuildRenewalTask(PeerNetwork& network, const NodeSettings& settings,
                                       const std::function<void()>& on_renewal);

// Answers admitted peers' requests for certificates, whenever the CA's key is in the data
// directory.
void ServeCertificates(PeerNetwork& network, const std::filesystem::path& data_directory,
                       std::function<bool(const NodeId&)> is_admitted);

}  // namespace seqsplit
