#include "grammar/automaton_cache.h"

#include <gtest/gtest.h>

#include <future>

namespace seqsplit {
namespace {

std::string BuildLiteralTag(char character, size_t size) {
  return fmt::format(
      R"({{"type": "structural_tag", "format": {{"type": "const_string", "value": "{}"}}}})",
      std::string(size, character));
}

TEST(AutomatonCacheTest, ConcurrentSessionsOfOnePersonShareAnAutomaton) {
  AutomatonCache cache({});
  const auto load_automaton = [&] {
    return cache.LoadAutomaton(BuildLiteralTag('a', 999), "ana").value();
  };
  std::vector<std::future<SharedAutomaton>> loads(16);
  for (auto& load : loads) load = std::async(std::launch::async, load_automaton);
  const SharedAutomaton expected = load_automaton();
  for (auto& load : loads) EXPECT_EQ(load.get(), expected);
}

TEST(AutomatonCacheTest, LimitsTheLargeAutomataInUse) {
  const size_t byte_count = GrammarAutomaton::Compile(BuildLiteralTag('a', 999))->CountBytes();
  AutomatonCache cache({.max_small_automaton_bytes = byte_count - 1,
                        .max_total_bytes = 2 * byte_count,
                        .max_principal_bytes = byte_count});
  SharedAutomaton first = cache.LoadAutomaton(BuildLiteralTag('a', 999), "ana").value();
  EXPECT_EQ(cache.LoadAutomaton(BuildLiteralTag('b', 999), "ana").error().code, ErrorCode::kBusy);
  const SharedAutomaton second = cache.LoadAutomaton(BuildLiteralTag('b', 999), "bob").value();
  EXPECT_FALSE(cache.LoadAutomaton(BuildLiteralTag('c', 999), "eve"));
  EXPECT_TRUE(cache.LoadAutomaton(BuildLiteralTag('c', 9), "ana"));
  first.reset();
  EXPECT_TRUE(cache.LoadAutomaton(BuildLiteralTag('c', 999), "eve"));
}

}  // namespace
}  // namespace seqsplit
