#include "api/people/directory_people.h"

#include <gtest/gtest.h>

#include <map>

namespace seqsplit {
namespace {

constexpr int64_t kDayMs = 86'400'000;

class DirectoryPeopleTest : public testing::Test {
 protected:
  void SignIn(int64_t unix_ms) {
    const DirectoryAccount account{.id = "0123", .username = "ada", .access = AccountAccess::kUser};
    const Credential session{.secret_hash = HashApiKey(GenerateApiKey()),
                             .created_unix_ms = unix_ms,
                             .expiry_unix_ms = unix_ms + kDayMs / 2};
    const RegistryChange change = BuildSignIn(read_registry_, {}, account, session).value();
    for (const auto& [key, value] : change.writes) registry_[key] = value.value();
  }

  std::map<std::string, std::string> registry_;
  RegistryReader read_registry_ = [this](const std::string& key_prefix) {
    return MakeRegistryReader(RegistryEntries(registry_.begin(), registry_.end()))(key_prefix);
  };
};

TEST_F(DirectoryPeopleTest, DailySignInsKeepTwoRegistryEntries) {
  for (int day = 0; day < 1000; ++day) SignIn(day * kDayMs);
  EXPECT_EQ(registry_.size(), 2);
}

TEST_F(DirectoryPeopleTest, ASessionPastTheLimitReplacesTheOldest) {
  for (int unix_ms = 0; unix_ms < kCredentialSlotCount + 5; ++unix_ms) SignIn(unix_ms);
  EXPECT_EQ(registry_.size(), 1 + kCredentialSlotCount);
  const Principal person = ListAccountKeys(read_registry_).at(0);
  const std::vector<Credential> sessions = ListCredentials(
      read_registry_(GetCredentialPrefix(person.id)), person, CredentialKind::kSession, 100);
  EXPECT_EQ(sessions.at(0).created_unix_ms, 5);
}

TEST_F(DirectoryPeopleTest, AProgramKeyPastTheLimitIsRefused) {
  SignIn(0);
  const Principal person = ListAccountKeys(read_registry_).at(0);
  const Credential key{.kind = CredentialKind::kProgramKey};
  for (int index = 0; index < kCredentialSlotCount; ++index) {
    const WriteRegistryCall write = BuildCredentialCreation(read_registry_, person, key).value();
    registry_[write.key] = write.value.value();
  }
  const auto refused = BuildCredentialCreation(read_registry_, person, key);
  ASSERT_FALSE(refused);
  EXPECT_EQ(refused.error().code, ErrorCode::kConflict);
}

}  // namespace
}  // namespace seqsplit
