#include "directory/account_status.h"

#include <gtest/gtest.h>

namespace seqsplit {
namespace {

TEST(AccountStatusTest, ParsesEveryFormOfGeneralizedTime) {
  constexpr int64_t kUnixS = 1'700'001'000;  // 2023-11-14T22:30:00Z
  for (const char* text :
       {"20231114223000Z", "202311142230Z", "2023111422.5Z", "20231114223000,25Z",
        "20231115073000+0900", "202311141730-05", "202311150400+0530"})
    EXPECT_EQ(ParseGeneralizedTime(text), kUnixS) << text;
  for (const char* text : {"", "20231114223000", "2023-11-14T22:30:00Z"})
    EXPECT_EQ(ParseGeneralizedTime(text), std::nullopt) << text;
}

TEST(AccountStatusTest, AnActiveDirectoryAccountNeedsItsStatusAttributes) {
  LdapEntry account;
  for (const std::string& attribute : ListStatusAttributes()) account.values[attribute] = {""};
  EXPECT_EQ(ReadAccountStatus(account, /*is_active_directory=*/false, 0).value().validity,
            AccountValidity::kValid);
  EXPECT_FALSE(ReadAccountStatus(account, /*is_active_directory=*/true, 0).has_value());
  account.values["userAccountControl"] = {"512"};
  account.values["accountExpires"] = {"0"};
  EXPECT_EQ(ReadAccountStatus(account, /*is_active_directory=*/true, 0).value().validity,
            AccountValidity::kValid);
}

}  // namespace
}  // namespace seqsplit
