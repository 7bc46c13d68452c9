#include "node/host/power_supply.h"

#include <fstream>
#include <string>

namespace seqsplit {

bool IsOnBattery(const std::filesystem::path& directory) {
  bool is_discharging = false;
  std::error_code error;
  for (std::filesystem::directory_iterator supply(directory, error), end; supply != end;
       supply.increment(error)) {
    const auto read_attribute = [&](const char* name) {
      std::string value;
      std::ifstream(supply->path() / name) >> value;
      return value;
    };
    if (read_attribute("scope") == "Device") continue;
    if (read_attribute("type") == "Battery") {
      is_discharging |= read_attribute("status") == "Discharging";
    } else if (const std::string online = read_attribute("online");
               !online.empty() && online != "0") {
      return false;
    }
  }
  return is_discharging;
}

}  // namespace seqsplit
