#include "library/file_log.h"

#include <span>
#include <sstream>

#include "library/cluster_client.h"

namespace seqsplit {
namespace {

std::string FormatFileLog(std::span<const FileLogLine> lines) {
  std::string value;
  for (const FileLogLine& line : lines) {
    value += fmt::format("{} {} {} {} {:d}\n", line.change_id, line.owner_id, line.file_id,
                         line.blob_id, line.is_deletion);
  }
  return value;
}

}  // namespace

void AppendListTime(int64_t unix_ms, FileLogLine& line) {
  line.change_id += fmt::format("@{}", unix_ms);
}

std::optional<int64_t> ParseListTime(const FileLogLine& line) {
  const size_t offset = line.change_id.find('@');
  if (offset == std::string::npos) return std::nullopt;
  return std::stoll(line.change_id.substr(offset + 1));
}

std::vector<FileLogLine> ParseFileLog(const std::string& value) {
  std::vector<FileLogLine> lines;
  std::istringstream stream(value);
  FileLogLine line;
  while (stream >> line.change_id >> line.owner_id >> line.file_id >> line.blob_id >>
         line.is_deletion)
    lines.push_back(line);
  return lines;
}

WriteRegistryCall BuildLogAppend(const RegistryReader& read_registry, const std::string& key,
                                 const std::vector<FileLogLine>& lines, size_t max_line_count) {
  std::vector<FileLogLine> log = ParseFileLog(ReadExactValue(read_registry, key));
  log.insert(log.end(), lines.begin(), lines.end());
  return {key, FormatFileLog(std::span(log).last(std::min(log.size(), max_line_count)))};
}

WriteRegistryCall BuildLogRemoval(const RegistryReader& read_registry, const std::string& key,
                                  const std::string& change_id) {
  std::vector<FileLogLine> log = ParseFileLog(ReadExactValue(read_registry, key));
  std::erase_if(log, [&](const FileLogLine& line) { return line.change_id == change_id; });
  return {key, FormatFileLog(log)};
}

}  // namespace seqsplit
