#include "base/time_zone.h"

#include <cctz/time_zone.h>

#include <cstdlib>
#include <filesystem>

namespace seqsplit {

Result<std::chrono::seconds> GetUtcOffset(const std::string& time_zone, std::time_t unix_time_s) {
  // cctz also loads paths and "localtime", whose meaning differs between machines.
  const bool is_iana_name = std::isupper(static_cast<unsigned char>(time_zone[0])) != 0 &&
                            !time_zone.contains('.') && !time_zone.contains('\0');
  cctz::time_zone zone;
  if (!is_iana_name || !cctz::load_time_zone(time_zone, &zone)) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "time_zone must be a name in the tzdata package, such as Europe/Madrid");
  }
  return std::chrono::seconds(
      zone.lookup(std::chrono::sys_seconds(std::chrono::seconds(unix_time_s))).offset);
}

std::string ReadLocalTimeZone() {
  constexpr std::string_view kDatabaseDirectory = "zoneinfo/";
  const char* variable = std::getenv("TZ");
  std::error_code ignored;
  std::string name = variable != nullptr
                         ? variable
                         : std::filesystem::read_symlink("/etc/localtime", ignored).string();
  if (const size_t offset = name.find(kDatabaseDirectory); offset != std::string::npos) {
    name.erase(0, offset + kDatabaseDirectory.size());
  }
  return GetUtcOffset(name, 0) ? name : "UTC";
}

}  // namespace seqsplit
