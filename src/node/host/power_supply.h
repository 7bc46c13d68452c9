#pragma once

#include <filesystem>

namespace seqsplit {

// True if a battery of the machine is discharging and no external supply is online. The batteries
// of peripherals do not count. `directory` has the layout of Linux's sysfs-class-power.
bool IsOnBattery(const std::filesystem::path& directory = "/sys/class/power_supply");

}  // namespace seqsplit
