#pragma once

// The JSON form of a PageImage, in the converter's output and in the API.

#include <nlohmann/json.hpp>

#include "documents/page_image.h"

namespace seqsplit {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(PageWord, text, left, top, right, bottom)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(PageImage, page_count, jpeg_base64, words)

}  // namespace seqsplit
