#include "api/requests/schema_trial.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <nlohmann/json.hpp>

namespace seqsplit {
namespace {

using testing::HasSubstr;

ApiStatus CheckBody(SchemaTrials& trials, std::string_view body = R"({"tools": []})") {
  return trials.CheckRequest(nlohmann::json::parse(body), body, {});
}

// Runs a shell script in place of the trial.
ApiStatus CheckWithScript(const char* script) {
  SchemaTrials trials({"/bin/sh", "-c", script});
  return CheckBody(trials);
}

TEST(SchemaTrialsTest, RefusesASchemaThatCrashesTheChildOrExceedsItsCpuTime) {
  EXPECT_TRUE(CheckWithScript("echo"));
  const ApiError error = CheckWithScript("ulimit -c 0; kill -SEGV $$").error();
  EXPECT_EQ(error.status, 400);
  EXPECT_EQ(error.parameter, "tools");
  EXPECT_THAT(CheckWithScript("ulimit -c 0; kill -XCPU $$").error().message, HasSubstr("CPU time"));
}

TEST(SchemaTrialsTest, DoesNotBlameTheSchemaForAChildThatCannotRun) {
  EXPECT_EQ(CheckWithScript("exit 127").error().status, 503);
  EXPECT_EQ(CheckWithScript("kill -KILL $$").error().status, 503);
}

TEST(SchemaTrialsTest, RunsOneTrialForEqualSchemasAndNoneWithoutASchema) {
  SchemaTrials trials({"/bin/sh", "-c", "echo process $$"});
  const std::string message = CheckBody(trials, R"({"text": [1], "input": "a"})").error().message;
  EXPECT_EQ(CheckBody(trials, R"({"text": [1], "input": "b"})").error().message, message);
  EXPECT_NE(CheckBody(trials, R"({"text": [2], "input": "a"})").error().message, message);
  EXPECT_TRUE(CheckBody(trials, R"({"text": "a"})"));
}

}  // namespace
}  // namespace seqsplit
