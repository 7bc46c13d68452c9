#include "net/certificate.h"

#include <gtest/gtest.h>

namespace seqsplit {
namespace {

using std::chrono::days;

Result<KeyedCertificate> IssueCertificate(const std::vector<std::string>& hosts) {
  KeyedCertificate authority{.private_key = GeneratePrivateKey()};
  authority.certificate = CreateAuthorityCertificate(authority.private_key, "test").value();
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

TEST(CertificateTest, RejectsAHostThatIsNoName) {
  for (const char* host : {"", "pc1,DNS:other", "*.office"}) {
    EXPECT_FALSE(IssueCertificate({host})) << host;
  }
}

}  // namespace
}  // namespace seqsplit
