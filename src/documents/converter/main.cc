// Usage: seqsplit-convert [TEXT_ENCODING [--progress]] < FILE
//        seqsplit-convert --page NUMBER text|ocr < FILE
//
// Prints {"text", "warnings"} or {"code", "message"} on one line. With --progress, lines of
// {"completed_page_count", "page_count"} precede it during OCR. A sandboxed child process reads the
// file. This process reports a crash of the child, and removes its scratch directory.
// With --page, the result is a PageImage, whose words come from the PDF's text or from OCR.

#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <iostream>
#include <nlohmann/json.hpp>

#include "documents/converter/formats.h"
#include "documents/converter/image/ocr.h"
#include "documents/converter/pdf/pdf_page_image.h"
#include "documents/converter/sandbox.h"
#include "documents/page_image_json.h"

namespace seqsplit {
namespace {

// The child adds this to its exit status, to distinguish a result from a library's call of exit().
constexpr int kResultStatusOffset = 100;

using Conversion = std::function<Result<nlohmann::json>(std::string_view bytes)>;

void PrintJson(const nlohmann::json& value) {
  std::cout << value.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace) << '\n'
            << std::flush;
}

// Returns the exit status.
int PrintResult(const Result<nlohmann::json>& result) {
  if (result) {
    PrintJson(*result);
  } else {
    PrintJson({{"code", result.error().code}, {"message", result.error().message}});
  }
  return result ? 0 : 1;
}

void PrintProgress(const OcrProgress& progress) {
  PrintJson({{"completed_page_count", progress.completed_page_count},
             {"page_count", progress.page_count}});
}

int PrintStartError(std::string_view operation) {
  return PrintResult(MakeError(ErrorCode::kIoFailure, "The document converter cannot {}: {}.",
                               operation, std::generic_category().message(errno)));
}

Result<nlohmann::json> ConvertStandardInput(const Conversion& convert) try {
  const auto bytes = std::make_unique_for_overwrite<char[]>(kMaxDocumentBytes + 1);
  const size_t byte_count = fread(bytes.get(), 1, kMaxDocumentBytes + 1, stdin);
  if (byte_count > kMaxDocumentBytes) {
    return MakeError(ErrorCode::kLimitExceeded, "The file has more than {} MiB.",
                     kMaxDocumentBytes >> 20);
  }
  return convert({bytes.get(), byte_count});
} catch (const std::bad_alloc&) {
  return MakeError(ErrorCode::kLimitExceeded, "Reading the file needs more than {} MiB of memory.",
                   kMaxConverterMemoryBytes >> 20);
}

int SuperviseConversion(const Conversion& convert) {
  sigset_t signals;
  sigemptyset(&signals);
  for (const int number : {SIGCHLD, SIGHUP, SIGINT, SIGTERM}) sigaddset(&signals, number);
  signal(SIGCHLD, SIG_DFL);
  sigprocmask(SIG_BLOCK, &signals, nullptr);
  prctl(PR_SET_PDEATHSIG, SIGTERM);
  // /dev/shm is in memory, so LibreOffice's copies of the document are not written to a disk.
  std::string scratch_directory = "/dev/shm/seqsplit-convert-XXXXXX";
  if (!mkdtemp(scratch_directory.data())) return PrintStartError("create a directory in /dev/shm");
  const pid_t child_id = fork();
  if (child_id < 0) {
    rmdir(scratch_directory.c_str());
    return PrintStartError("start a process");
  }
  if (child_id == 0) {
    prctl(PR_SET_PDEATHSIG, SIGKILL);
    if (const Status status = EnterSandbox(scratch_directory); !status)
      _exit(kResultStatusOffset + PrintResult(std::unexpected(status.error())));
    _exit(kResultStatusOffset + PrintResult(ConvertStandardInput(convert)));
  }
  siginfo_t received{};
  while (sigwaitinfo(&signals, &received) < 0 ||
         (received.si_signo == SIGCHLD &&
          (received.si_code == CLD_STOPPED || received.si_code == CLD_CONTINUED))) {
  }
  kill(child_id, SIGKILL);
  int status = 0;
  waitpid(child_id, &status, 0);
  std::error_code ignored;
  std::filesystem::remove_all(scratch_directory, ignored);
  const int result_status = WIFEXITED(status) ? WEXITSTATUS(status) - kResultStatusOffset : -1;
  if (result_status == 0 || result_status == 1) return result_status;
  if (received.si_signo != SIGCHLD) return 1;
  // A parser's own faults raise other signals, such as SIGSEGV and SIGABRT.
  if (WIFSIGNALED(status) && WTERMSIG(status) == SIGKILL) {
    return PrintResult(MakeError(ErrorCode::kIoFailure,
                                 "The document converter was killed by SIGKILL, as when the "
                                 "machine is out of memory. Send the file again."));
  }
  return PrintResult(
      MakeError(ErrorCode::kDataCorrupt,
                "The file is damaged, or reading it needs more than {} MiB of memory.",
                kMaxConverterMemoryBytes >> 20));
}

Result<nlohmann::json> ConvertToText(const std::string& text_encoding, std::string_view bytes) {
  SEQSPLIT_ASSIGN_OR_RETURN(const Document document, ExtractText(bytes, text_encoding));
  return nlohmann::json{{"text", document.text}, {"warnings", document.warnings}};
}

Result<nlohmann::json> ConvertToPageImage(const PageRequest& request, std::string_view bytes) {
  SEQSPLIT_ASSIGN_OR_RETURN(const PageImage page, RenderPdfPageImage(bytes, request));
  return nlohmann::json(page);
}

}  // namespace
}  // namespace seqsplit

int main(int argument_count, char** arguments) {
  if (argument_count == 4 && std::string_view(arguments[1]) == "--page") {
    const seqsplit::PageRequest request{std::atoi(arguments[2]),
                                        std::string_view(arguments[3]) == "ocr"};
    return seqsplit::SuperviseConversion(std::bind_front(seqsplit::ConvertToPageImage, request));
  }
  if (argument_count > 2 && std::string_view(arguments[2]) == "--progress") {
    seqsplit::SetOcrProgressCallback(seqsplit::PrintProgress);
  }
  return seqsplit::SuperviseConversion(
      std::bind_front(seqsplit::ConvertToText, argument_count > 1 ? arguments[1] : "UTF-8"));
}
