#include "directory/account_status.h"

#include <strings.h>

#include <algorithm>
#include <cstdlib>
#include <ctime>
#include <regex>

namespace seqsplit {

std::optional<int64_t> ParseGeneralizedTime(const std::string& text) {
  static const std::regex kPattern(
      R"((\d{4})(\d\d)(\d\d)(\d\d)(\d\d)?(\d\d)?(?:[.,](\d{1,9})\d{0,99})?(?:Z|([+-])(\d\d)(\d\d)?))");
  std::smatch match;
  if (!std::regex_match(text, match, kPattern)) return std::nullopt;
  const auto get_number = [&](int index) { return std::stoi("0" + match.str(index)); };
  std::tm fields{.tm_sec = get_number(6),
                 .tm_min = get_number(5),
                 .tm_hour = get_number(4),
                 .tm_mday = get_number(3),
                 .tm_mon = get_number(2) - 1,
                 .tm_year = get_number(1) - 1900};
  // A fraction is of the last unit that is present.
  const int unit_s = match[6].matched ? 1 : match[5].matched ? 60 : 3600;
  const auto fraction_s = static_cast<int64_t>(unit_s * std::stod("0." + match.str(7)));
  const int offset_s = (match[8] == "-" ? -60 : 60) * (60 * get_number(9) + get_number(10));
  return timegm(&fields) + fraction_s - offset_s;
}

std::vector<std::string> ListStatusAttributes() {
  return {"userAccountControl", "accountExpires",       "shadowExpire",
          "pwdEndTime",         "pwdAccountLockedTime", "nsAccountLock"};
}

Result<AccountStatus> ReadAccountStatus(const LdapEntry& account, bool is_active_directory,
                                        int64_t unix_s) {
  constexpr int64_t kAccountDisableFlag = 2;
  constexpr int64_t kWindowsTicksPerSecond = 10'000'000;
  constexpr int64_t kWindowsEpochUnixS = -11'644'473'600;
  constexpr int64_t kSecondsPerDay = 86'400;
  const int64_t expiry_ticks = account.GetInteger("accountExpires").value_or(0);
  const int64_t expiry_day = account.GetInteger("shadowExpire").value_or(-1);
  const std::string& end_time = account.GetValue("pwdEndTime");
  const std::optional<int64_t> end_unix_s = ParseGeneralizedTime(end_time);
  AccountStatus status{.end_unix_s = end_unix_s};
  const auto add_end_date = [&](int64_t date_unix_s) {
    status.end_unix_s = std::min(status.end_unix_s.value_or(date_unix_s), date_unix_s);
  };
  if (expiry_ticks > 0) add_end_date(expiry_ticks / kWindowsTicksPerSecond + kWindowsEpochUnixS);
  if (expiry_day >= 0) add_end_date(std::min<int64_t>(expiry_day, INT32_MAX) * kSecondsPerDay);
  if (status.end_unix_s && *status.end_unix_s <= unix_s)
    status.validity = AccountValidity::kExpired;
  if ((account.GetInteger("userAccountControl").value_or(0) & kAccountDisableFlag) != 0 ||
      account.GetValue("pwdAccountLockedTime").starts_with("00000101") ||
      strcasecmp(account.GetValue("nsAccountLock").c_str(), "true") == 0)
    status.validity = AccountValidity::kDisabled;
  if (status.validity != AccountValidity::kValid) return status;
  if (!end_time.empty() && !end_unix_s) {
    return MakeError(ErrorCode::kUnavailable, "pwdEndTime of {:?} is not a GeneralizedTime.",
                     account.dn);
  }
  for (const char* attribute : {"userAccountControl", "accountExpires"}) {
    if (!is_active_directory || account.GetInteger(attribute)) continue;
    return MakeError(ErrorCode::kUnavailable, "The service account cannot read {} of {:?}.",
                     attribute, account.dn);
  }
  return status;
}

}  // namespace seqsplit
