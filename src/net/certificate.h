#pragma once

// P-256 keys and X.509 certificates, all as PEM text. Malformed input fails with kInvalidArgument.

#include <chrono>
#include <filesystem>
#include <string>
#include <vector>

#include "base/error.h"

struct evp_pkey_st;

namespace seqsplit {

struct KeyedCertificate {
  std::string certificate;
  std::string private_key;
};

std::string GeneratePrivateKey();

// Returns the key in `path`, after generating it if the file does not exist.
Result<std::string> LoadOrGeneratePrivateKey(const std::filesystem::path& path);

Result<std::string> ExtractPublicKey(const std::string& private_key);

// Returns the SHA-256 digest of the DER encoding of the public key.
std::string ComputeKeyFingerprint(const evp_pkey_st& key);
Result<std::string> ComputeKeyFingerprint(const std::string& private_key);

// Returns a self-signed certificate that can sign server certificates, valid for 20 years. Its name
// constraints permit private addresses, private-use domains such as .local, and `extra_names`. Each
// of those is a domain with its subdomains, or an IP address with its /24 or /64 network.
Result<std::string> CreateAuthorityCertificate(const std::string& private_key,
                                               const std::string& name,
                                               const std::vector<std::string>& extra_names = {});

bool IsIssuedBy(const std::string& certificate, const std::string& authority_certificate);

// Returns the `extra_names` with which CreateAuthorityCertificate permits the same hosts. The list
// is empty for a certificate without name constraints.
std::vector<std::string> ListPermittedNames(const std::string& authority_certificate);

// False if the authority's name constraints exclude `host`.
bool IsHostPermitted(const std::string& authority_certificate, const std::string& host);

// Returns a TLS server certificate for those `hosts` that the authority permits. They are DNS names
// or IP addresses. It is valid for 397 days, which every browser accepts.
Result<std::string> IssueServerCertificate(const KeyedCertificate& authority,
                                           const std::string& public_key,
                                           const std::vector<std::string>& hosts);

// True if the certificate belongs to its key, names every host and is valid from now for `period`.
bool IsCertificateUsable(const KeyedCertificate& server, const std::vector<std::string>& hosts,
                         std::chrono::days period);

}  // namespace seqsplit
