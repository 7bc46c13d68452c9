#include "fuzz/fuzz_target.h"

#include <fmt/core.h>

#include <cstdlib>
#include <filesystem>
#include <fstream>

namespace seqsplit::fuzz {
namespace {

struct TemporaryDirectory {
  TemporaryDirectory() { CheckInvariant(mkdtemp(path.data()) != nullptr); }
  ~TemporaryDirectory() {
    std::error_code ignored;
    std::filesystem::remove_all(path, ignored);
  }

  std::string path = std::filesystem::temp_directory_path() / "seqsplit-fuzz-XXXXXX";
};

}  // namespace

std::vector<FuzzTarget> ListFuzzTargets() {
  std::vector<FuzzTarget> targets;
  for (const std::vector<FuzzTarget>& group :
       {ListModelTargets(), ListTokenizerTargets(), ListPlanTargets(), ListRequestTargets(),
        ListPeerTargets()}) {
    targets.insert(targets.end(), group.begin(), group.end());
  }
  return targets;
}

void CheckInvariant(bool condition, std::source_location location) {
  if (condition) return;
  fmt::print(stderr, "{}:{}: invariant violated\n", location.file_name(), location.line());
  std::abort();
}

std::string_view TakeField(std::string_view& input) {
  const std::string_view field = input.substr(0, input.find('\0'));
  input.remove_prefix(std::min(field.size() + 1, input.size()));
  return field;
}

int TakeByte(std::string_view& input) {
  if (input.empty()) return 0;
  const auto byte = static_cast<unsigned char>(input.front());
  input.remove_prefix(1);
  return byte;
}

std::string WriteInputFile(std::string_view name, std::string_view contents) {
  static const TemporaryDirectory kDirectory;
  std::string path = fmt::format("{}/{}", kDirectory.path, name);
  std::filesystem::remove(path);  // ext4 flushes a file that is truncated and rewritten.
  std::ofstream(path) << contents;
  return path;
}

}  // namespace seqsplit::fuzz
