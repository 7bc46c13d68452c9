#include "node/backup_access.h"

#include <gtest/gtest.h>

namespace seqsplit {
namespace {

TEST(BackupAccessTest, AdmitsOnlyThisMachineMembersAndConfiguredHosts) {
  wire::NodeState state;
  state.add_members()->set_peer_address("203.0.113.1:7401");
  state.add_members()->set_peer_address("[2001:db8:0::1]:7401");
  const std::vector<std::string> configured_hosts = {"203.0.113.7"};
  for (const char* address : {"127.0.0.1", "::1", "::ffff:127.0.0.1", "203.0.113.1",
                              "::ffff:203.0.113.1", "2001:db8::1", "203.0.113.7"})
    EXPECT_TRUE(IsBackupClient(address, state, configured_hosts)) << address;
  for (const char* address : {"203.0.113.10", "::ffff:203.0.113.2", "2001:db8::2", "0.0.0.0", ""})
    EXPECT_FALSE(IsBackupClient(address, state, configured_hosts)) << address;
}

}  // namespace
}  // namespace seqsplit
