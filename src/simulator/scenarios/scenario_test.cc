#include "simulator/scenarios/scenario.h"

#include <gmock/gmock.h>

#include <set>

#include "base/file.h"

namespace seqsplit::simulator {
namespace {

std::set<std::filesystem::path> ListScenarios() {
  std::set<std::filesystem::path> paths;
  for (const auto& entry : std::filesystem::directory_iterator(SCENARIO_DIRECTORY)) {
    if (entry.path().extension() == ".scenario") paths.insert(entry.path());
  }
  return paths;
}

using ScenarioTest = testing::TestWithParam<std::filesystem::path>;

TEST_P(ScenarioTest, ProducesTheExpectedTrace) {
  const std::string script = ReadFile(GetParam()).value();
  EXPECT_THAT(script, testing::Not(testing::ContainsRegex(" (FAILED|TIMEOUT)")));
  EXPECT_EQ(RunScenario(script, /*seed=*/0, /*is_verbose=*/false), script)
      << "Replay it with: build/bin/simulate --verbose --scenario " << GetParam();
}

INSTANTIATE_TEST_SUITE_P(Files, ScenarioTest, testing::ValuesIn(ListScenarios()),
                         [](const auto& info) { return info.param.stem().string(); });

}  // namespace
}  // namespace seqsplit::simulator
