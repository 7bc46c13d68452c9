#include "audit/audit_spool.h"

#include <fcntl.h>
#include <google/protobuf/io/zero_copy_stream_impl_lite.h>
#include <google/protobuf/util/delimited_message_util.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>
#include <unistd.h>

#include <sstream>

#include "base/bytes.h"
#include "base/crypto.h"
#include "base/file.h"

namespace seqsplit {
namespace {

namespace fs = std::filesystem;

constexpr const char* kSpoolDirectory = "/dev/shm";
constexpr size_t kIdByteCount = 8;

Result<std::string> LoadOrGenerateId(const fs::path& path) {
  std::string id = ReadFile(path).value_or("");
  if (id.size() == 2 * kIdByteCount && DecodeHex(id)) return id;
  id = EncodeHex(GenerateRandomBytes(kIdByteCount));
  SEQSPLIT_RETURN_IF_ERROR(WriteFileAtomically(path, id));
  return id;
}

// Every user can create files in kSpoolDirectory.
bool IsOwnFile(const fs::path& path) {
  struct stat status{};
  return lstat(path.c_str(), &status) == 0 && S_ISREG(status.st_mode) &&
         status.st_uid == geteuid() && status.st_nlink == 1;
}

// A crash can leave an incomplete last entry.
std::vector<AuditEntry> ParseEntries(const std::string& bytes) {
  google::protobuf::io::ArrayInputStream stream(bytes.data(), static_cast<int>(bytes.size()));
  std::vector<AuditEntry> entries;
  while (google::protobuf::util::ParseDelimitedFromZeroCopyStream(&entries.emplace_back(), &stream,
                                                                  /*clean_eof=*/nullptr)) {
  }
  entries.pop_back();
  return entries;
}

void LogFailure(const Error& error) {
  spdlog::warn("a crash can lose the audit entries of the last second's reads: {}", error.message);
}

}  // namespace

AuditSpool::AuditSpool(const fs::path& data_directory) {
  if (const Result<std::string> id = LoadOrGenerateId(data_directory / "audit-spool-id")) {
    name_prefix_ = fmt::format("seqsplit-audit-{}-", *id);
  } else {
    LogFailure(id.error());
  }
}

std::vector<AuditSpool::RecoveredFile> AuditSpool::RecoverFiles() const {
  std::vector<RecoveredFile> files;
  if (name_prefix_.empty()) return files;
  std::error_code error;
  for (fs::directory_iterator entry(kSpoolDirectory, error), end; entry != end;
       entry.increment(error)) {
    const fs::path& path = entry->path();
    if (!path.filename().string().starts_with(name_prefix_) || !IsOwnFile(path)) continue;
    const Result<std::string> bytes = ReadFile(path);
    if (!bytes) continue;
    if (std::vector<AuditEntry> entries = ParseEntries(*bytes); !entries.empty()) {
      files.push_back({path, std::move(entries)});
    } else {
      fs::remove(path, error);
    }
  }
  return files;
}

void AuditSpool::Append(const AuditEntry& entry) {
  if (name_prefix_.empty()) return;
  const Status status = WriteEntry(entry);
  if (!std::exchange(has_failed_, !status) && !status) LogFailure(status.error());
}

Status AuditSpool::WriteEntry(const AuditEntry& entry) {
  if (!file_) {
    const std::string name = name_prefix_ + EncodeHex(GenerateRandomBytes(kIdByteCount));
    SEQSPLIT_ASSIGN_OR_RETURN(PosixFile file, PosixFile::Open(fs::path(kSpoolDirectory) / name,
                                                              O_WRONLY | O_CREAT | O_EXCL, 0600));
    file_.emplace(std::move(file));
    byte_count_ = 0;
  }
  std::ostringstream stream;
  google::protobuf::util::SerializeDelimitedToOstream(entry, &stream);
  SEQSPLIT_RETURN_IF_ERROR(file_->WriteAt(byte_count_, stream.view()));
  byte_count_ += stream.view().size();
  return {};
}

fs::path AuditSpool::FinishFile() {
  fs::path path = file_ ? file_->GetPath() : fs::path();
  file_.reset();
  return path;
}

}  // namespace seqsplit
