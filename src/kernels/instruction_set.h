#pragma once

#include <expected>
#include <string>
#include <string_view>
#include <vector>

namespace seqsplit {

// Every instruction set gives the same bits from every kernel.
enum class InstructionSet { kAvx512Vnni, kAvxVnni, kAvx2, kArmDot, kScalar };

// Returns "avx512-vnni", "avx-vnni", "avx2", "arm-dot" or "scalar".
std::string_view GetInstructionSetName(InstructionSet instruction_set);

// Returns the instruction sets that this processor runs, fastest first. Never empty.
std::vector<InstructionSet> GetSupportedInstructionSets();

// Returns the supported instruction set of that name, or a message that lists the supported names.
std::expected<InstructionSet, std::string> ParseInstructionSet(std::string_view name);

// Returns the instruction set in use: the one forced, else the one that the environment variable
// SEQSPLIT_KERNELS names, else the fastest. If that variable does not parse, the first call prints
// the cause and exits the process.
InstructionSet GetInstructionSet();

// Selects a supported instruction set for the whole process. No kernel may be running. Packed
// weights and KV blocks stay valid; QuantizedActivations and AttentionState contents do not.
void ForceInstructionSet(InstructionSet instruction_set);

}  // namespace seqsplit
