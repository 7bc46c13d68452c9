#include "documents/document.h"

#include <fcntl.h>
#include <poll.h>
#include <spawn.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <csignal>
#include <cstdio>
#include <memory>
#include <nlohmann/json.hpp>
#include <system_error>

namespace seqsplit {
namespace {

using File = std::unique_ptr<FILE, int (*)(FILE*)>;

constexpr int kStopPollIntervalMs = 10;
// JSON escapes a byte with at most 6 bytes.
constexpr size_t kMaxOutputBytes = 8 * kMaxDocumentTextBytes;

File AdoptDescriptor(int descriptor, const char* mode) {
  return {fdopen(descriptor, mode), fclose};
}

std::unexpected<Error> MakeStartError(const std::filesystem::path& path, int error_number) {
  return MakeError(ErrorCode::kIoFailure, "Cannot start the document converter {}: {}.",
                   path.string(), std::generic_category().message(error_number));
}

// The child inherits neither the environment nor any other descriptor.
Result<pid_t> SpawnConverter(const std::filesystem::path& path, std::string text_encoding,
                             int input_descriptor, int output_descriptor) {
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_adddup2(&actions, input_descriptor, STDIN_FILENO);
  posix_spawn_file_actions_adddup2(&actions, output_descriptor, STDOUT_FILENO);
  // Parser diagnostics can quote the document, so they must not reach the log.
  posix_spawn_file_actions_addopen(&actions, STDERR_FILENO, "/dev/null", O_WRONLY, 0);
  posix_spawn_file_actions_addclosefrom_np(&actions, STDERR_FILENO + 1);
  std::string program = path;
  std::string progress_flag = "--progress";
  const std::array<char*, 4> arguments = {program.data(), text_encoding.data(),
                                          progress_flag.data(), nullptr};
  const std::array<char*, 1> environment = {nullptr};
  pid_t process_id = 0;
  const int error_number = posix_spawn(&process_id, program.c_str(), &actions, nullptr,
                                       arguments.data(), environment.data());
  posix_spawn_file_actions_destroy(&actions);
  if (error_number != 0) return MakeStartError(path, error_number);
  return process_id;
}

// Reports the lines of progress, and returns the output that follows them.
Result<std::string> ReadOutput(int descriptor, const ConversionOptions& options) {
  std::chrono::milliseconds timeout = options.timeout;
  auto timeout_time = std::chrono::steady_clock::now() + timeout;
  int report_count = 0;
  std::string output;
  std::array<char, 65536> buffer;
  while (std::chrono::steady_clock::now() < timeout_time && output.size() <= kMaxOutputBytes) {
    if (options.stop_token.stop_requested()) {
      return MakeError(ErrorCode::kCancelled, "The conversion was cancelled.");
    }
    pollfd readable{.fd = descriptor, .events = POLLIN};
    if (poll(&readable, 1, kStopPollIntervalMs) <= 0) continue;
    const ssize_t byte_count = read(descriptor, buffer.data(), buffer.size());
    if (byte_count <= 0) return output;
    output.append(buffer.data(), byte_count);
    OcrProgress progress;
    // A page causes at most two reports, which bounds the total time.
    while (report_count < 2 * kMaxOcrPageCount && output.contains('\n') &&
           sscanf(output.c_str(), R"({"completed_page_count":%9d,"page_count":%9d})",
                  &progress.completed_page_count, &progress.page_count) == 2) {
      output.erase(0, output.find('\n') + 1);
      ++report_count;
      timeout = options.ocr_page_timeout;
      timeout_time = std::chrono::steady_clock::now() + timeout;
      if (options.report_progress) options.report_progress(progress);
    }
  }
  return MakeError(ErrorCode::kLimitExceeded,
                   "The file could not be read within the limit of {} s.",
                   std::chrono::duration<double>(timeout).count());
}

// The output is {"text", "warnings"} or {"code", "message"}; see converter/main.cc. The converter
// prints an error even if its parser crashes, so the file is never the cause of any other output.
Result<Document> ParseOutput(std::string_view output, const std::filesystem::path& path,
                             int status) {
  try {
    const nlohmann::json result = nlohmann::json::parse(output);
    if (result.contains("code")) {
      return MakeError(result["code"], "{}", result.at("message").get<std::string>());
    }
    Document document;
    result.at("text").get_to(document.text);
    result.at("warnings").get_to(document.warnings);
    return document;
  } catch (const nlohmann::json::exception&) {
    return MakeError(ErrorCode::kIoFailure,
                     "The document converter {} ended with {} {} and no result. Run it in a "
                     "terminal to check its installation.",
                     path.string(), WIFEXITED(status) ? "exit status" : "signal",
                     WIFEXITED(status) ? WEXITSTATUS(status) : WTERMSIG(status));
  }
}

}  // namespace

Result<Document> ConvertDocument(std::string_view bytes, const ConversionOptions& options) {
  if (bytes.size() > kMaxDocumentBytes) {
    return MakeError(ErrorCode::kLimitExceeded, "The file has {} bytes; the limit is {} MiB.",
                     bytes.size(), kMaxDocumentBytes >> 20);
  }
  std::filesystem::path path = options.converter_path;
  if (path.empty()) {
    path = std::filesystem::read_symlink("/proc/self/exe").replace_filename("seqsplit-convert");
  }
  // The input is an anonymous file in memory, so the document never reaches a disk.
  const File input = AdoptDescriptor(memfd_create("document", MFD_CLOEXEC), "w");
  std::array<int, 2> pipe_ends{};
  if (!input || fwrite(bytes.data(), 1, bytes.size(), input.get()) != bytes.size() ||
      fflush(input.get()) != 0 || lseek(fileno(input.get()), 0, SEEK_SET) != 0 ||
      pipe2(pipe_ends.data(), O_CLOEXEC) != 0) {
    return MakeStartError(path, errno);
  }
  const File output = AdoptDescriptor(pipe_ends[0], "r");
  const Result<pid_t> process_id =
      SpawnConverter(path, options.text_encoding, fileno(input.get()), pipe_ends[1]);
  close(pipe_ends[1]);
  SEQSPLIT_RETURN_IF_ERROR(process_id);

  const Result<std::string> text = ReadOutput(pipe_ends[0], options);
  kill(*process_id, SIGTERM);  // The converter kills its parser and removes its scratch directory.
  int status = 0;
  TEMP_FAILURE_RETRY(waitpid(*process_id, &status, 0));
  if (!text) return std::unexpected(text.error());
  return ParseOutput(*text, path, status);
}

}  // namespace seqsplit
