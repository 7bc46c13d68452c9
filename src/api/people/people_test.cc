#include "api/people/people.h"

#include <gtest/gtest.h>

#include <map>

namespace seqsplit {
namespace {

TEST(PeopleTest, RotationOfARevokedKeyRequiresTheExpectedCount) {
  std::map<std::string, std::string> registry;
  const RegistryReader read_registry = [&](const std::string& key_prefix) {
    RegistryEntries entries;
    for (const auto& entry : registry) {
      if (entry.first.starts_with(key_prefix)) entries.emplace_back(entry);
    }
    return entries;
  };
  const auto apply_change = [&](const Result<RegistryChange>& change) {
    for (const auto& [key, value] : change.value().writes) {
      registry.erase(key);
      if (value) registry[key] = *value;
    }
  };
  const std::string key_id = GetApiKeyId(HashApiKey("first"));
  apply_change(BuildKeyCreation(read_registry, {.name = "Ana"}, HashApiKey("first")));
  KeyRotation rotation{.key_id = key_id, .api_key_hash = HashApiKey("second")};
  apply_change(BuildKeyRevocation(read_registry, key_id));
  const Result<RegistryChange> late_change = BuildKeyRotation(read_registry, rotation);
  ASSERT_FALSE(late_change);
  EXPECT_EQ(late_change.error().code, ErrorCode::kConflict);

  rotation.expected_rotation_count = ListPeople(read_registry).at(0).keys.back().rotation_count;
  apply_change(BuildKeyRotation(read_registry, rotation));
  EXPECT_TRUE(ListPeople(read_registry).at(0).HasValidKey());
}

}  // namespace
}  // namespace seqsplit
