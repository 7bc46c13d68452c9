#include "cli/credential_file.h"

#include "base/file.h"

namespace seqsplit {

Result<std::string> ReadCredentialFile(const std::filesystem::path& path) {
  SEQSPLIT_ASSIGN_OR_RETURN(std::string text, ReadFile(path));
  if (text.starts_with("\xEF\xBB\xBF")) text.erase(0, 3);
  text.erase(text.find_last_not_of(" \t\r\n") + 1);
  text.erase(0, text.find_first_not_of(" \t\r\n"));
  return text;
}

Result<std::string> LoadOrGenerateCredential(const std::filesystem::path& path,
                                             std::string (*generate)()) {
  if (!std::filesystem::exists(path))
    SEQSPLIT_RETURN_IF_ERROR(WriteFileAtomically(path, generate() + "\n"));
  return ReadCredentialFile(path);
}

}  // namespace seqsplit
