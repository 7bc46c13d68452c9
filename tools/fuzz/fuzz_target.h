#pragma once

#include <source_location>
#include <string>
#include <string_view>
#include <vector>

namespace seqsplit::fuzz {

struct FuzzTarget {
  std::string name;
  std::vector<std::string> seeds;  // `run_input` accepts each one.
  // Returns whether the parser accepted `input`. Aborts if an invariant does not hold.
  bool (*run_input)(std::string_view input) = nullptr;
};

std::vector<FuzzTarget> ListFuzzTargets();

// Each is defined in the file with its name.
std::vector<FuzzTarget> ListModelTargets();
std::vector<FuzzTarget> ListTokenizerTargets();
std::vector<FuzzTarget> ListPlanTargets();
std::vector<FuzzTarget> ListRequestTargets();
std::vector<FuzzTarget> ListPeerTargets();

// Aborts unless `condition` is true.
void CheckInvariant(bool condition,
                    std::source_location location = std::source_location::current());

// Removes the bytes up to the first NUL byte from `input`, and returns them.
std::string_view TakeField(std::string_view& input);

// Removes and returns the first byte of `input`. Returns 0 if it is empty.
int TakeByte(std::string_view& input);

// Writes a file in a temporary directory that is removed at exit, and returns the file's path.
std::string WriteInputFile(std::string_view name, std::string_view contents);

}  // namespace seqsplit::fuzz
