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
  std::filesystem::path server_certificate;
  std::filesystem::path server_key;
};

// Creates the cluster CA in the data directory, unless its key exists.
Status CreateAuthority(const std::filesystem::path& data_directory);

// True if the node needs a certificate, and its own is absent, lacks a host or expires soon.
bool IsCertificateDue(const NodeSettings& settings);

// Issues this node's certificate. Fails with kNotFound if the CA's key is not on this node.
Status IssueOwnCertificate(const NodeSettings& settings);

// Gets this node's certificate from the peer that has the CA's key. Without an earlier certificate
// it blocks until that peer answers; with one, it keeps that one after a few seconds. Fails with
// kUnauthenticated if the peers reject this node, or with kIoFailure.
Status RequestCertificate(PeerClient& client, const NodeSettings& settings);

// Answers the peers' requests for certificates, whenever the CA's key is in the data directory.
void ServeCertificates(PeerNetwork& network, const std::filesystem::path& data_directory);

}  // namespace seqsplit
