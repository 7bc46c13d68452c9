#include "net/certificate.h"

#include <openssl/err.h>
#include <openssl/pem.h>
#include <openssl/x509v3.h>

#include <algorithm>
#include <boost/asio/ip/address.hpp>
#include <boost/asio/ip/network_v4.hpp>
#include <boost/asio/ip/network_v6.hpp>
#include <cstring>
#include <memory>

#include "base/bytes.h"
#include "base/crypto.h"
#include "base/file.h"
#include "net/address.h"

namespace seqsplit {
namespace {

template <typename Object>
using Owned = std::unique_ptr<Object, void (*)(Object*)>;
using Extensions = std::vector<std::pair<int, std::string>>;

constexpr std::string_view kPrivateNameConstraints =
    "critical,permitted;DNS:localhost,permitted;DNS:local,permitted;DNS:internal,"
    "permitted;DNS:lan,permitted;DNS:home.arpa,permitted;IP:127.0.0.0/255.0.0.0,"
    "permitted;IP:10.0.0.0/255.0.0.0,permitted;IP:172.16.0.0/255.240.0.0,"
    "permitted;IP:192.168.0.0/255.255.0.0,permitted;IP:100.64.0.0/255.192.0.0,"
    "permitted;IP:169.254.0.0/255.255.0.0,permitted;IP:fc00::/fe00::,"
    "permitted;IP:::1/ffff:ffff:ffff:ffff:ffff:ffff:ffff:ffff";

template <typename Object, typename Reader>
Result<Owned<Object>> ParsePem(const std::string& text, Reader read, void (*release)(Object*),
                               std::string_view description) {
  const Owned<BIO> input(BIO_new_mem_buf(text.data(), text.size()), BIO_vfree);
  char no_passphrase[] = "";
  Owned<Object> object(read(input.get(), nullptr, nullptr, no_passphrase), release);
  if (!object) return MakeError(ErrorCode::kInvalidArgument, "expected {} in PEM", description);
  return object;
}

Result<Owned<EVP_PKEY>> ParsePrivateKey(const std::string& text) {
  return ParsePem(text, PEM_read_bio_PrivateKey, EVP_PKEY_free, "an unencrypted private key");
}

Result<Owned<X509>> ParseCertificate(const std::string& text) {
  return ParsePem(text, PEM_read_bio_X509, X509_free, "a certificate");
}

template <typename Writer>
std::string FormatPem(Writer write) {
  const Owned<BIO> output(BIO_new(BIO_s_mem()), BIO_vfree);
  write(output.get());
  char* text = nullptr;
  const size_t size = BIO_get_mem_data(output.get(), &text);
  return {text, size};
}

// Returns null if `certificate` is malformed or has no name constraints.
Owned<NAME_CONSTRAINTS> ParseNameConstraints(const std::string& certificate) {
  const auto parsed = ParseCertificate(certificate);
  void* extension =
      parsed ? X509_get_ext_d2i(parsed->get(), NID_name_constraints, nullptr, nullptr) : nullptr;
  return {static_cast<NAME_CONSTRAINTS*>(extension), NAME_CONSTRAINTS_free};
}

// Returns "IP:HOST" or "DNS:HOST", in the syntax of OpenSSL's extension values.
Result<std::string> FormatGeneralName(const std::string& host) {
  if (IsIpAddress(host)) return "IP:" + host;
  const bool is_name = !host.empty() && std::ranges::all_of(host, [](unsigned char character) {
    return std::isalnum(character) || std::string_view("-._").contains(character);
  });
  if (is_name) return "DNS:" + host;
  return MakeError(ErrorCode::kInvalidArgument, "\"{}\" is not a host name", host);
}

Result<std::string> FormatSubtree(const std::string& name) {
  if (!IsIpAddress(name)) return FormatGeneralName(name);
  namespace ip = boost::asio::ip;
  const ip::address address = ip::make_address(name);
  return address.is_v4() ? fmt::format("IP:{}/255.255.255.0",
                                       ip::network_v4(address.to_v4(), 24).network().to_string())
                         : fmt::format("IP:{}/ffff:ffff:ffff:ffff::",
                                       ip::network_v6(address.to_v6(), 64).network().to_string());
}

Status AddExtension(X509* certificate, X509V3_CTX* context, int id, const std::string& value) {
  const Owned<X509_EXTENSION> extension(X509V3_EXT_conf_nid(nullptr, context, id, value.c_str()),
                                        X509_EXTENSION_free);
  if (extension && X509_add_ext(certificate, extension.get(), -1) == 1) return {};
  return MakeError(ErrorCode::kInvalidArgument, "invalid certificate extension {}", value);
}

struct CertificateContents {
  std::string common_name;
  EVP_PKEY* public_key = nullptr;
  int backdated_day_count = 1;
  int valid_day_count = 0;
  Extensions extensions;
};

// Without `issuer`, the certificate is self-signed.
Result<std::string> SignCertificate(const CertificateContents& contents, X509* issuer,
                                    EVP_PKEY* issuer_key) {
  const Owned<X509> owned(X509_new(), X509_free);
  X509* certificate = owned.get();
  if (issuer == nullptr) issuer = certificate;
  uint64_t serial_number = 0;
  std::memcpy(&serial_number, GenerateRandomBytes(8).data(), sizeof(serial_number));
  X509_set_version(certificate, X509_VERSION_3);
  ASN1_INTEGER_set_uint64(X509_get_serialNumber(certificate), serial_number | 1);
  X509_time_adj_ex(X509_getm_notBefore(certificate), -contents.backdated_day_count, 0, nullptr);
  X509_time_adj_ex(X509_getm_notAfter(certificate), contents.valid_day_count - 1, 0, nullptr);
  X509_set_pubkey(certificate, contents.public_key);
  const std::string name = contents.common_name.substr(0, ub_common_name);
  X509_NAME_add_entry_by_NID(X509_get_subject_name(certificate), NID_commonName, MBSTRING_UTF8,
                             reinterpret_cast<const unsigned char*>(name.c_str()), -1, -1, 0);
  X509_set_issuer_name(certificate, X509_get_subject_name(issuer));

  X509V3_CTX context{};
  X509V3_set_ctx(&context, issuer, certificate, nullptr, nullptr, 0);
  Extensions extensions = contents.extensions;
  extensions.emplace_back(NID_subject_key_identifier, "hash");
  extensions.emplace_back(NID_authority_key_identifier, "keyid");
  for (const auto& [id, value] : extensions) {
    SEQSPLIT_RETURN_IF_ERROR(AddExtension(certificate, &context, id, value));
  }
  if (X509_sign(certificate, issuer_key, EVP_sha256()) == 0) {
    return MakeError(ErrorCode::kInvalidArgument, "the authority's key cannot sign with SHA-256");
  }
  return FormatPem([&](BIO* output) { PEM_write_bio_X509(output, certificate); });
}

}  // namespace

std::string GeneratePrivateKey() {
  const Owned<EVP_PKEY> key(EVP_PKEY_Q_keygen(nullptr, nullptr, "EC", "P-256"), EVP_PKEY_free);
  return FormatPem([&](BIO* output) {
    PEM_write_bio_PrivateKey(output, key.get(), nullptr, nullptr, 0, nullptr, nullptr);
  });
}

Result<std::string> LoadOrGeneratePrivateKey(const std::filesystem::path& path) {
  Result<std::string> stored = ReadFile(path);
  if (stored && !ParsePrivateKey(*stored)) {
    return MakeError(ErrorCode::kDataCorrupt, "{} is not a private key; delete it to get a new one",
                     path.string());
  }
  if (stored || stored.error().code != ErrorCode::kNotFound) return stored;
  std::string key = GeneratePrivateKey();
  SEQSPLIT_RETURN_IF_ERROR(WriteFileAtomically(path, key));
  return key;
}

Result<std::string> ExtractPublicKey(const std::string& private_key) {
  SEQSPLIT_ASSIGN_OR_RETURN(const auto key, ParsePrivateKey(private_key));
  return FormatPem([&](BIO* output) { PEM_write_bio_PUBKEY(output, key.get()); });
}

std::string ComputeKeyFingerprint(const evp_pkey_st& key) {
  std::string encoding(std::max(0, i2d_PUBKEY(&key, nullptr)), '\0');
  auto* output = reinterpret_cast<unsigned char*>(encoding.data());
  i2d_PUBKEY(&key, &output);
  return ComputeSha256(encoding);
}

Result<std::string> ComputeKeyFingerprint(const std::string& private_key) {
  SEQSPLIT_ASSIGN_OR_RETURN(const auto key, ParsePrivateKey(private_key));
  return ComputeKeyFingerprint(*key);
}

Result<std::string> CreateAuthorityCertificate(const std::string& private_key,
                                               const std::string& name,
                                               const std::vector<std::string>& extra_names) {
  SEQSPLIT_ASSIGN_OR_RETURN(const auto key, ParsePrivateKey(private_key));
  std::string constraints(kPrivateNameConstraints);
  for (const std::string& extra_name : extra_names) {
    SEQSPLIT_ASSIGN_OR_RETURN(const std::string subtree, FormatSubtree(extra_name));
    const std::string entry = ",permitted;" + subtree;
    if (!(constraints + ",").contains(entry + ",")) constraints += entry;
  }
  // Browsers keep this certificate, so it must stay valid after a clock that was ahead is
  // corrected.
  return SignCertificate({.common_name = name,
                          .public_key = key.get(),
                          .backdated_day_count = 20 * 365,
                          .valid_day_count = 20 * 365,
                          .extensions = {{NID_basic_constraints, "critical,CA:TRUE,pathlen:0"},
                                         {NID_key_usage, "critical,keyCertSign,cRLSign"},
                                         {NID_name_constraints, constraints}}},
                         nullptr, key.get());
}

bool IsIssuedBy(const std::string& certificate, const std::string& authority_certificate) {
  const auto subject = ParseCertificate(certificate);
  const auto issuer = ParseCertificate(authority_certificate);
  return subject && issuer && X509_check_issued(issuer->get(), subject->get()) == X509_V_OK;
}

std::vector<std::string> ListPermittedNames(const std::string& authority_certificate) {
  namespace ip = boost::asio::ip;
  const Owned<NAME_CONSTRAINTS> constraints = ParseNameConstraints(authority_certificate);
  std::vector<std::string> names;
  if (!constraints) return names;
  for (int index = 0; index < sk_GENERAL_SUBTREE_num(constraints->permittedSubtrees); ++index) {
    const GENERAL_NAME& base =
        *sk_GENERAL_SUBTREE_value(constraints->permittedSubtrees, index)->base;
    if (base.type != GEN_DNS && base.type != GEN_IPADD) continue;
    const unsigned char* bytes = ASN1_STRING_get0_data(base.d.ia5);
    const size_t size = ASN1_STRING_length(base.d.ia5);
    // An IP subtree is an address followed by its mask. Only /24 and /64 networks are listed names.
    const auto copy_address = [&](auto address_bytes) {
      std::copy_n(bytes, address_bytes.size(), address_bytes.begin());
      return address_bytes;
    };
    if (base.type == GEN_DNS) {
      names.emplace_back(bytes, bytes + size);
    } else if (size == 2 * sizeof(ip::address_v4::bytes_type) && bytes[6] != 0) {
      names.push_back(ip::address_v4(copy_address(ip::address_v4::bytes_type())).to_string());
    } else if (size == 2 * sizeof(ip::address_v6::bytes_type) && bytes[23] != 0 && bytes[24] == 0) {
      names.push_back(ip::address_v6(copy_address(ip::address_v6::bytes_type())).to_string());
    }
  }
  return names;
}

bool IsHostPermitted(const std::string& authority_certificate, const std::string& host) {
  const Owned<NAME_CONSTRAINTS> constraints = ParseNameConstraints(authority_certificate);
  if (!constraints) return true;
  const Owned<X509> probe(X509_new(), X509_free);
  const Result<std::string> name = FormatGeneralName(host);
  if (!name || !AddExtension(probe.get(), nullptr, NID_subject_alt_name, *name)) return false;
  X509_get_extension_flags(probe.get());  // Decodes the extension that the check reads.
  ERR_clear_error();                      // An unsigned certificate has no fingerprint.
  return NAME_CONSTRAINTS_check(probe.get(), constraints.get()) == X509_V_OK;
}

Result<std::string> IssueServerCertificate(const KeyedCertificate& authority,
                                           const std::string& public_key,
                                           const std::vector<std::string>& hosts) {
  SEQSPLIT_ASSIGN_OR_RETURN(const auto issuer, ParseCertificate(authority.certificate));
  SEQSPLIT_ASSIGN_OR_RETURN(const auto issuer_key, ParsePrivateKey(authority.private_key));
  SEQSPLIT_ASSIGN_OR_RETURN(
      const auto key, ParsePem(public_key, PEM_read_bio_PUBKEY, EVP_PKEY_free, "a public key"));
  std::string names;
  for (const std::string& host : hosts) {
    SEQSPLIT_ASSIGN_OR_RETURN(const std::string name, FormatGeneralName(host));
    // One name outside the constraints would invalidate the certificate for all of them.
    if (IsHostPermitted(authority.certificate, host)) names += (names.empty() ? "" : ",") + name;
  }
  return SignCertificate({.common_name = "seqsplit node",
                          .public_key = key.get(),
                          .valid_day_count = 397,
                          .extensions = {{NID_basic_constraints, "critical,CA:FALSE"},
                                         {NID_key_usage, "critical,digitalSignature"},
                                         {NID_ext_key_usage, "serverAuth"},
                                         {NID_subject_alt_name, names}}},
                         issuer.get(), issuer_key.get());
}

bool IsCertificateUsable(const KeyedCertificate& server, const std::vector<std::string>& hosts,
                         std::chrono::days period) {
  const auto certificate = ParseCertificate(server.certificate);
  const auto key = ParsePrivateKey(server.private_key);
  time_t end = std::chrono::system_clock::to_time_t(std::chrono::system_clock::now() + period);
  return certificate && key && X509_check_private_key(certificate->get(), key->get()) == 1 &&
         X509_cmp_time(X509_get0_notAfter(certificate->get()), &end) > 0 &&
         X509_cmp_current_time(X509_get0_notBefore(certificate->get())) < 0 &&
         std::ranges::all_of(
             hosts,
             [&](const std::string& host) {
               return (IsIpAddress(host)
                           ? X509_check_ip_asc(certificate->get(), host.c_str(), 0)
                           : X509_check_host(certificate->get(), host.c_str(), 0, 0, nullptr)) == 1;
             });
}

}  // namespace seqsplit
