// libFuzzer's entry points; see scripts/fuzz. `fuzz` lists the targets. `fuzz --target=NAME
// PATH...` takes libFuzzer's arguments, and first writes the target's seeds to each PATH that is a
// directory.

#include <fmt/core.h>

#include <cstdint>
#include <cstdlib>
#include <filesystem>
#include <fstream>
#include <span>

#include "fuzz/fuzz_target.h"

namespace {
seqsplit::fuzz::FuzzTarget selected_target;
}

extern "C" int LLVMFuzzerInitialize(const int* argument_count, char*** argument_values) {
  const std::span arguments(*argument_values + 1, *argument_count - 1);
  for (seqsplit::fuzz::FuzzTarget& target : seqsplit::fuzz::ListFuzzTargets()) {
    if (arguments.empty()) {
      fmt::print("{}\n", target.name);
    } else if (arguments[0] == "--target=" + target.name) {
      selected_target = std::move(target);
    }
  }
  if (selected_target.run_input == nullptr) {
    if (!arguments.empty()) fmt::print(stderr, "{} is not --target=NAME\n", arguments[0]);
    std::exit(arguments.empty() ? 0 : 2);
  }
  for (const std::filesystem::path path : arguments) {
    if (!std::filesystem::is_directory(path)) continue;
    for (size_t index = 0; index < selected_target.seeds.size(); ++index) {
      std::ofstream(path / fmt::format("seed-{}", index)) << selected_target.seeds[index];
    }
  }
  return 0;
}

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  selected_target.run_input({reinterpret_cast<const char*>(data), size});
  return 0;
}
