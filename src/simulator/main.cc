#include <unistd.h>

#include <CLI/CLI.hpp>
#include <csignal>

#include "base/file.h"
#include "simulator/scenarios/scenario.h"
#include "simulator/simulation.h"

namespace {

// Formats into a stack buffer and calls write, so it takes no lock and allocates nothing.
void ReportCrash(int signal_number) {
  std::array<char, 80> text{};
  const size_t size = fmt::format_to_n(text.data(), text.size(), "seed {}: signal {}\n",
                                       seqsplit::simulator::GetCurrentSeed(), signal_number)
                          .size;
  _exit(write(STDOUT_FILENO, text.data(), size) < 0 ? 3 : 2);
}

}  // namespace

int main(int argument_count, char** arguments) {
  seqsplit::simulator::SimulationOptions options;
  CLI::App parser("Runs the cluster core under simulated faults and checks its promises.");
  parser.add_option("--seed", options.first_seed, "The first seed");
  parser.add_option("--count", options.seed_count, "The number of seeds")
      ->check(CLI::PositiveNumber);
  parser.add_option("--threads", options.thread_count, "The number of seeds that run at once")
      ->check(CLI::PositiveNumber);
  parser.add_option("--fault", options.fault_name,
                    "Inject only the faults with this in their name");
  parser.add_flag("--verbose", options.is_verbose, "Print faults, calls, messages and logs");
  parser.add_flag("--fail-fast", options.stops_at_first_violation, "Stop at the first violation");
  std::string scenario_path;
  parser
      .add_option("--scenario", scenario_path,
                  "Run this script, and print it with its actual trace")
      ->check(CLI::ExistingFile);
  CLI11_PARSE(parser, argument_count, arguments);

  if (!scenario_path.empty()) {
    const std::string script = seqsplit::ReadFile(scenario_path).value();
    const std::string result =
        seqsplit::simulator::RunScenario(script, options.first_seed, options.is_verbose);
    fmt::print("{}", result);
    return result == script ? 0 : 1;
  }

  for (const int signal_number : {SIGSEGV, SIGABRT, SIGFPE}) {
    std::signal(signal_number, ReportCrash);  // NOLINT(bugprone-signal-handler)
  }
  const seqsplit::simulator::SimulationResults results = RunSimulations(options);
  for (const auto& [name, count] : results.counters) fmt::print("{:>10} {}\n", count, name);
  for (const auto& [seed, violation] : results.violations) {
    fmt::print("seed {}: {}\n", seed, violation);
  }
  fmt::print("{} seeds failed\n", results.violations.size());
  return results.violations.empty() ? 0 : 1;
}
