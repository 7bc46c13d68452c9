#include "cluster/response_author.h"

#include <gtest/gtest.h>

namespace seqsplit {
namespace {

RegistryReader MakeSlotReader(const std::string& value) {
  return [value](const std::string& key) { return RegistryEntries{{key, value}}; };
}

TEST(ResponseAuthorTest, InactiveCredentialIsRevokedButNotErased) {
  const ResponseAuthor author{.person_id = "ann", .credential_key = "slot", .secret_hash = "ab12"};
  const RegistryReader read_inactive_slot = MakeSlotReader(R"({"secret_hash":"AB12"})");
  EXPECT_TRUE(IsAuthorRevoked(read_inactive_slot, author, /*unix_ms=*/0));
  EXPECT_FALSE(IsCredentialErased(read_inactive_slot, author, /*unix_ms=*/0));
  EXPECT_FALSE(
      IsCredentialErased(MakeSlotReader(R"({"secret_hash":"ab12"})"), author, /*unix_ms=*/0));
  EXPECT_TRUE(
      IsCredentialErased(MakeSlotReader(R"({"secret_hash":"cd34"})"), author, /*unix_ms=*/0));
  EXPECT_TRUE(IsCredentialErased(MakeSlotReader(""), author, /*unix_ms=*/0));
  EXPECT_FALSE(IsCredentialErased(MakeSlotReader(""), {.person_id = "ann"}, /*unix_ms=*/0));
}

TEST(ResponseAuthorTest, CredentialIsErasedWithTheKeyOfItsAccount) {
  const ResponseAuthor author{.person_id = "ann", .credential_key = "slot", .secret_hash = "ab12"};
  const RegistryReader read_slot = MakeSlotReader(R"({"secret_hash":"ab12","account_key":"key"})");
  EXPECT_FALSE(IsCredentialErased(read_slot, author, /*unix_ms=*/0));
  EXPECT_TRUE(IsCredentialErased(
      [&](const std::string& key) { return key == "key" ? RegistryEntries() : read_slot(key); },
      author, /*unix_ms=*/0));
}

TEST(ResponseAuthorTest, ExpiredSessionIsRevokedButNotErased) {
  const ResponseAuthor author{.credential_key = "slot", .secret_hash = "ab12", .expiry_unix_ms = 5};
  EXPECT_TRUE(IsCredentialErased(MakeSlotReader(""), author, /*unix_ms=*/4));
  EXPECT_FALSE(IsCredentialErased(MakeSlotReader(""), author, /*unix_ms=*/5));
  EXPECT_TRUE(IsAuthorRevoked(MakeSlotReader(""), author, /*unix_ms=*/5));
}

}  // namespace
}  // namespace seqsplit
