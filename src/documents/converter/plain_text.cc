#include <iconv.h>

#include <algorithm>
#include <cstdint>

#include "documents/converter/formats.h"

namespace seqsplit {

Result<Document> DecodePlainText(std::string_view bytes, std::string encoding) {
  constexpr std::string_view kUtf8Mark = "\xEF\xBB\xBF";
  constexpr size_t kMaxUtf8BytesPerByte = 4;
  if (bytes.starts_with("\xFF\xFE") || bytes.starts_with("\xFE\xFF")) encoding = "UTF-16";
  if (bytes.starts_with(kUtf8Mark)) {
    encoding = "UTF-8";
    bytes.remove_prefix(kUtf8Mark.size());
  }
  iconv_t converter = iconv_open("UTF-8", encoding.c_str());
  if (reinterpret_cast<intptr_t>(converter) == -1) {
    return MakeError(ErrorCode::kInvalidArgument, "The text encoding '{}' is unknown.", encoding);
  }
  std::string text(bytes.size() * kMaxUtf8BytesPerByte, '\0');
  char* input = const_cast<char*>(bytes.data());
  char* output = text.data();
  size_t remaining_input_size = bytes.size();
  size_t remaining_output_size = text.size();
  iconv(converter, &input, &remaining_input_size, &output, &remaining_output_size);
  iconv_close(converter);
  text.resize(output - text.data());

  if (text.contains('\0') || (remaining_input_size > 0 && bytes.contains('\0'))) {
    return MakeError(
        ErrorCode::kUnsupported,
        "The file is neither a known document format nor text in {}: it contains zero bytes.",
        encoding);
  }
  if (remaining_input_size > 0) {
    return MakeError(
        ErrorCode::kInvalidArgument,
        "Line {} of the text file is not valid {}. Save the file as UTF-8, or name its "
        "encoding: \"ANSI\" is windows-1252 in Western Europe and the Americas.",
        std::ranges::count(text, '\n') + 1, encoding);
  }
  return Document{.text = std::move(text)};
}

}  // namespace seqsplit
