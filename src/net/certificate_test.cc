#include "net/certificate.h"

#include <gtest/gtest.h>

namespace seqsplit {
namespace {

using std::chrono::days;

Result<KeyedCertificate> IssueCertificate(const std::vector<std::string>& hosts) {
  KeyedCertificate authority{.private_key = GeneratePrivateKey()};
  authority.certificate =
      CreateAuthorityCertificate(authority.private_key, "test", {"pc1"}).value();
  KeyedCertificate server{.private_key = GeneratePrivateKey()};
  SEQSPLIT_ASSIGN_OR_RETURN(
      server.certificate,
      IssueServerCertificate(authority, ExtractPublicKey(server.private_key).value(), hosts));
  return server;
}

TEST(CertificateTest, IsUsableOnlyForItsHostsKeyAndPeriod) {
  const KeyedCertificate server = IssueCertificate({"pc1", "10.0.0.1", "fd00::1"}).value();
  EXPECT_TRUE(IsCertificateUsable(server, {"pc1", "10.0.0.1", "fd00::1"}, days(390)));
  EXPECT_FALSE(IsCertificateUsable(server, {"pc1"}, days(397)));
  EXPECT_FALSE(IsCertificateUsable(server, {"pc1", "10.0.0.2"}, days(0)));
  EXPECT_FALSE(IsCertificateUsable({server.certificate, GeneratePrivateKey()}, {"pc1"}, days(0)));
  EXPECT_FALSE(IsCertificateUsable({"", ""}, {"pc1"}, days(0)));
}

TEST(CertificateTest, TheAuthorityPermitsOnlyPrivateAndListedNames) {
  const std::string authority =
      CreateAuthorityCertificate(GeneratePrivateKey(), "test",
                                 {"office.example", "192.0.2.7", "2001:db8::7"})
          .value();
  for (const char* host : {"pc1.local", "localhost", "pc2.office.example", "192.168.1.10",
                           "172.31.0.1", "192.0.2.200", "fd00::1", "::1", "2001:db8::8"}) {
    EXPECT_TRUE(IsHostPermitted(authority, host)) << host;
  }
  for (const char* host : {"bank.example", "backoffice.example", "local.example", "172.32.0.1",
                           "198.51.100.1", "2001:db8:1::1"}) {
    EXPECT_FALSE(IsHostPermitted(authority, host)) << host;
  }
  const KeyedCertificate server = IssueCertificate({"10.0.0.1", "bank.example"}).value();
  EXPECT_FALSE(IsCertificateUsable(server, {"bank.example"}, days(0)));
}

TEST(CertificateTest, RejectsAHostThatIsNoName) {
  for (const char* host : {"", "pc1,DNS:other", "*.office"}) {
    EXPECT_FALSE(IssueCertificate({host})) << host;
  }
}

}  // namespace
}  // namespace seqsplit
