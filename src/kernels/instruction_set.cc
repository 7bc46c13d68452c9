#include "kernels/instruction_set.h"

#if defined(__x86_64__)
#include <cpuid.h>
#elif defined(__aarch64__)
#include <sys/auxv.h>
#endif

#include <algorithm>
#include <atomic>
#include <cstdio>
#include <cstdlib>

#include "kernels/kernel_table.h"

namespace seqsplit {
namespace {

struct Target {
  InstructionSet instruction_set;
  const KernelTable* kernels;
};

std::vector<Target> DetectTargets() {
  std::vector<Target> targets;
#if defined(__x86_64__)
  __builtin_cpu_init();
  if (__builtin_cpu_supports("avx2") && __builtin_cpu_supports("fma")) {
    if (__builtin_cpu_supports("avx512vnni") && __builtin_cpu_supports("avx512bw") &&
        __builtin_cpu_supports("avx512dq") && __builtin_cpu_supports("avx512vl")) {
      targets.push_back({InstructionSet::kAvx512Vnni, &kAvx512VnniKernels});
    }
    if (unsigned max_subleaf = 0, eax = 0, ebx = 0, ecx = 0, edx = 0;
        __get_cpuid_count(7, 0, &max_subleaf, &ebx, &ecx, &edx) != 0 && max_subleaf >= 1 &&
        __get_cpuid_count(7, 1, &eax, &ebx, &ecx, &edx) != 0 && (eax & bit_AVXVNNI) != 0) {
      targets.push_back({InstructionSet::kAvxVnni, &kAvxVnniKernels});
    }
    targets.push_back({InstructionSet::kAvx2, &kAvx2Kernels});
  }
#elif defined(__aarch64__)
  if ((getauxval(AT_HWCAP) & HWCAP_ASIMDDP) != 0) {
    targets.push_back({InstructionSet::kArmDot, &kArmDotKernels});
  }
#endif
  targets.push_back({InstructionSet::kScalar, &kScalarKernels});
  return targets;
}

const std::vector<Target>& GetTargets() {
  static const std::vector<Target> targets = DetectTargets();
  return targets;
}

const Target* FindTarget(InstructionSet instruction_set) {
  return &*std::ranges::find(GetTargets(), instruction_set, &Target::instruction_set);
}

const Target* ChooseInitialTarget() {
  const char* name = std::getenv("SEQSPLIT_KERNELS");
  if (name == nullptr || *name == '\0') return GetTargets().data();
  const auto instruction_set = ParseInstructionSet(name);
  if (!instruction_set) {
    std::fprintf(stderr, "SEQSPLIT_KERNELS: %s\n", instruction_set.error().c_str());
    std::_Exit(EXIT_FAILURE);
  }
  return FindTarget(*instruction_set);
}

std::atomic<const Target*>& GetCurrentTarget() {
  static std::atomic<const Target*> target = ChooseInitialTarget();
  return target;
}

}  // namespace

std::string_view GetInstructionSetName(InstructionSet instruction_set) {
  constexpr std::string_view kNames[] = {"avx512-vnni", "avx-vnni", "avx2", "arm-dot", "scalar"};
  return kNames[static_cast<int>(instruction_set)];
}

std::vector<InstructionSet> GetSupportedInstructionSets() {
  std::vector<InstructionSet> instruction_sets;
  for (const Target& target : GetTargets()) instruction_sets.push_back(target.instruction_set);
  return instruction_sets;
}

std::expected<InstructionSet, std::string> ParseInstructionSet(std::string_view name) {
  std::string message = "'" + std::string(name) + "' is not one of this processor's kernel paths:";
  for (const InstructionSet instruction_set : GetSupportedInstructionSets()) {
    if (GetInstructionSetName(instruction_set) == name) return instruction_set;
    message.append(" ").append(GetInstructionSetName(instruction_set));
  }
  return std::unexpected(message);
}

InstructionSet GetInstructionSet() { return GetCurrentTarget().load()->instruction_set; }

void ForceInstructionSet(InstructionSet instruction_set) {
  GetCurrentTarget() = FindTarget(instruction_set);
}

const KernelTable& GetKernelTable() { return *GetCurrentTarget().load()->kernels; }

}  // namespace seqsplit
