#pragma once

#include <array>
#include <filesystem>

#include "base/error.h"

namespace seqsplit {

// What the converter's sandbox can read: libraries, character maps, OCR models, fonts and
// LibreOffice's configuration.
inline constexpr std::array kConverterReadablePaths{"/usr/lib",
                                                    "/usr/lib64",
                                                    "/usr/share",
                                                    "/usr/local/share/fonts",
                                                    "/etc/fonts",
                                                    "/var/cache/fontconfig",
                                                    "/etc/libreoffice",
                                                    "/var/lib/libreoffice",
                                                    "/var/spool/libreoffice"};

// Fails with kInvalidArgument if `data_directory` is under one of kConverterReadablePaths.
inline Status CheckConverterCannotRead(const std::filesystem::path& data_directory) {
  std::error_code ignored;
  const std::string resolved = std::filesystem::weakly_canonical(data_directory, ignored) / "";
  for (const char* path : kConverterReadablePaths) {
    if (!resolved.starts_with((std::filesystem::path(path) / "").string())) continue;
    return MakeError(ErrorCode::kInvalidArgument,
                     "the data directory {} is under {}, which the file converter can read; move "
                     "it, for example to /var/lib/seqsplit",
                     data_directory.string(), path);
  }
  return {};
}

}  // namespace seqsplit
