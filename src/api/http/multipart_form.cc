#include "api/http/multipart_form.h"

#include <boost/algorithm/string/predicate.hpp>
#include <boost/algorithm/string/replace.hpp>
#include <cstring>

#include "http_client/http_client.h"
#include "selection/text_pattern.h"
#include "tokenizer/utf8.h"

namespace seqsplit {
namespace {

constexpr size_t kMaxFieldCount = 16;
constexpr size_t kMaxFieldHeaderBytes = 8192;

std::unexpected<ApiError> MakeFormError(std::string_view cause) {
  return MakeApiError(400, "invalid_form",
                      fmt::format("The body is not valid multipart/form-data: {}.", cause));
}

// Returns the value of the parameter `name` in the value of a header, or an empty string.
std::string FindParameter(std::string_view header, std::string_view name) {
  static const TextPattern kParameter(
      R"re(;\s*+([^\s=;]++)\s*+=\s*+(?|"((?:[^"\\]|\\.)*+)"|([^\s;]*+)))re");
  for (const TextPattern::Match& match : kParameter.FindAllMatches(header)) {
    if (!boost::iequals(match[1], name)) continue;
    std::string value;
    for (std::string_view rest = match[2]; !rest.empty(); rest.remove_prefix(1)) {
      if (rest.starts_with(R"(\\)") || rest.starts_with(R"(\")")) rest.remove_prefix(1);
      value += rest.front();
    }
    return value;
  }
  return "";
}

std::string FindFilename(std::string_view disposition) {
  // .NET sends a name outside ASCII only in this form (RFC 8187).
  const std::string encoded = FindParameter(disposition, "filename*");
  if (boost::istarts_with(encoded, "utf-8'"))
    return ReplaceInvalidUtf8(UnescapePathSegment(encoded.substr(encoded.rfind('\'') + 1)));
  // Browsers escape a quotation mark in this way, but no percent sign.
  return boost::replace_all_copy(FindParameter(disposition, "filename"), "%22", "\"");
}

// `part` starts with the line end of its boundary.
ApiStatus AddField(std::string_view part, FormFields& fields) {
  static const TextPattern kDisposition(R"((?i)\r\ncontent-disposition:([^\r\n]*+))");
  const size_t header_size = part.substr(0, kMaxFieldHeaderBytes).find("\r\n\r\n");
  if (header_size == std::string_view::npos) return MakeFormError("a field's header has no end");
  const std::string header = ReplaceInvalidUtf8(part.substr(0, header_size));
  const auto matches = kDisposition.FindAllMatches(header);
  const std::string name = matches.empty() ? "" : FindParameter(matches[0][1], "name");
  if (name.empty()) return MakeFormError("a field has no name");
  if (fields.contains(name)) return MakeFormError("two fields have the same name");
  if (fields.size() == kMaxFieldCount) return MakeFormError("it has too many fields");
  fields[name] = {FindFilename(matches[0][1]), part.substr(header_size + 4)};
  return {};
}

// Unlike std::string_view::find, memmem takes linear time.
size_t FindDelimiter(std::string_view text, std::string_view delimiter) {
  const void* match = memmem(text.data(), text.size(), delimiter.data(), delimiter.size());
  return match == nullptr ? std::string_view::npos : static_cast<const char*>(match) - text.data();
}

}  // namespace

bool IsMultipartForm(const std::string& content_type) {
  return boost::istarts_with(content_type, "multipart/form-data");
}

ApiResult<FormFields> ParseMultipartForm(const std::string& content_type, std::string_view body) {
  const std::string boundary = FindParameter(ReplaceInvalidUtf8(content_type), "boundary");
  if (!IsMultipartForm(content_type) || boundary.empty())
    return MakeFormError("Content-Type names another type, or no boundary");
  const std::string delimiter = "\r\n--" + boundary;
  if (body.starts_with(delimiter.substr(2))) {
    body.remove_prefix(delimiter.size() - 2);
  } else {
    const size_t preamble_size = FindDelimiter(body, delimiter);
    if (preamble_size == std::string_view::npos) return MakeFormError("it has no boundary");
    body.remove_prefix(preamble_size + delimiter.size());
  }
  FormFields fields;
  while (!body.starts_with("--")) {
    const size_t part_size = FindDelimiter(body, delimiter);
    if (part_size == std::string_view::npos) return MakeFormError("it lacks its last boundary");
    SEQSPLIT_RETURN_IF_ERROR(AddField(body.substr(0, part_size), fields));
    body.remove_prefix(part_size + delimiter.size());
  }
  return fields;
}

}  // namespace seqsplit
