#include "documents/converter_tools.h"

#include <filesystem>

namespace seqsplit {

std::set<std::string> ListConverterTools() {
  std::set<std::string> names;
  std::error_code ignored_error;
  for (const auto& entry : std::filesystem::directory_iterator(kOcrDataDirectory, ignored_error)) {
    if (entry.path().extension() == ".traineddata") names.insert(entry.path().filename());
  }
  constexpr char kWriterLibrary[] = "libswlo.so";
  if (exists(std::filesystem::path(kOfficeProgramDirectory) / kWriterLibrary, ignored_error))
    names.insert(kWriterLibrary);
  return names;
}

}  // namespace seqsplit
