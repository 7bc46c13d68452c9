#pragma once

#include <string>
#include <string_view>

#include "base/bytes.h"
#include "base/crypto.h"

namespace seqsplit {

// Returns the ID of a vocabulary archive's file, which records store. The file's name is ID.json.
inline std::string ComputeVocabularyId(std::string_view file) {
  constexpr size_t kIdBytes = 16;
  return EncodeHex(ComputeSha256(file).substr(0, kIdBytes));
}

}  // namespace seqsplit
