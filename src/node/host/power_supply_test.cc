#include "node/host/power_supply.h"

#include <gtest/gtest.h>
#include <unistd.h>

#include <fstream>

namespace seqsplit {
namespace {

namespace fs = std::filesystem;

TEST(PowerSupplyTest, OnlyADischargingSystemBatteryWithoutAnExternalSupplyCounts) {
  const fs::path directory = testing::TempDir() + "power_supply_" + std::to_string(getpid());
  const auto write_attribute = [&](const char* supply, const char* name, const char* value) {
    fs::create_directories(directory / supply);
    std::ofstream(directory / supply / name) << value << '\n';
  };
  EXPECT_FALSE(IsOnBattery(directory));
  for (const char* supply : {"mouse", "BAT0"}) write_attribute(supply, "type", "Battery");
  write_attribute("mouse", "scope", "Device");
  write_attribute("mouse", "status", "Discharging");
  write_attribute("BAT0", "status", "Not charging");
  EXPECT_FALSE(IsOnBattery(directory));
  write_attribute("BAT0", "status", "Discharging");
  write_attribute("AC", "type", "Mains");
  write_attribute("AC", "online", "0");
  EXPECT_TRUE(IsOnBattery(directory));
  write_attribute("AC", "online", "1");
  EXPECT_FALSE(IsOnBattery(directory));
  fs::remove_all(directory);
}

}  // namespace
}  // namespace seqsplit
