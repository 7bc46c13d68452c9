#include "node/storage/state_file.h"

#include <fnmatch.h>
#include <google/protobuf/util/message_differencer.h>
#include <spdlog/spdlog.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include "base/converter_paths.h"
#include "base/crypto.h"
#include "base/file.h"
#include "base/posix_file.h"

namespace seqsplit {
namespace {

using google::protobuf::util::MessageDifferencer;

constexpr uint32_t kFormatVersion = 2;
constexpr size_t kChecksumByteCount = 32;
constexpr std::chrono::seconds kWriteRetryInterval(5);
constexpr const char* kFileName = "state";

// Deletes what WriteFileAtomically leaves behind when its process is killed.
void DeleteTemporaryFiles(const std::filesystem::path& data_directory) {
  std::error_code ignored;
  for (const auto& entry : std::filesystem::directory_iterator(data_directory, ignored)) {
    const std::string name = entry.path().filename();
    if (fnmatch("*.tmp-??????", name.c_str(), 0) == 0) {
      std::filesystem::remove(entry.path(), ignored);
    }
  }
}

Status WriteState(const std::filesystem::path& path, const wire::NodeState& state) {
  const std::string bytes = state.SerializeAsString();
  SEQSPLIT_RETURN_IF_ERROR(WriteFileAtomically(path, bytes + ComputeSha256(bytes)));
  // `init` and `join` run as root, and can fail before they transfer the files to the node's user.
  if (struct stat directory{}; geteuid() == 0 && stat(path.parent_path().c_str(), &directory) == 0)
    std::ignore = lchown(path.c_str(), directory.st_uid, directory.st_gid);
  return {};
}

// Returns false if `bytes` is corrupt. Version 1 has no checksum.
bool ParseState(const std::string& bytes, wire::NodeState& state) {
  if (bytes.size() > kChecksumByteCount) {
    const std::string message = bytes.substr(0, bytes.size() - kChecksumByteCount);
    if (bytes.ends_with(ComputeSha256(message))) return state.ParseFromString(message);
  }
  return state.ParseFromString(bytes) && state.format_version() == 1;
}

}  // namespace

Status CreatePrivateDirectory(const std::filesystem::path& directory) {
  SEQSPLIT_RETURN_IF_ERROR(CreateDirectories(directory));
  std::error_code error;
  std::filesystem::permissions(directory, std::filesystem::perms::owner_all, error);
  if (!error) return {};
  return MakeError(ErrorCode::kIoFailure, "cannot create the directory {}: {}", directory.string(),
                   error.message());
}

Result<DirectoryLock> DirectoryLock::Acquire(const std::filesystem::path& directory) {
  SEQSPLIT_RETURN_IF_ERROR(CreatePrivateDirectory(directory));
  DirectoryLock lock;
  if (std::FILE* file = std::fopen(directory.c_str(), "re")) lock.directory_ = {file, std::fclose};
  if (lock.directory_ && flock(fileno(lock.directory_.get()), LOCK_EX | LOCK_NB) == 0) return lock;
  return MakeError(ErrorCode::kConflict, "another process uses the data directory {}",
                   directory.string());
}

Result<wire::NodeState> ReadNodeState(const std::filesystem::path& data_directory) {
  const std::filesystem::path path = data_directory / kFileName;
  const Result<std::string> bytes = ReadFile(path);
  if (!bytes && bytes.error().code != ErrorCode::kNotFound) return std::unexpected(bytes.error());
  wire::NodeState state;
  if (bytes && !ParseState(*bytes, state)) {
    spdlog::error("{} is corrupt; its contents are learned again from the peers", path.string());
    state.Clear();
  }
  if (state.format_version() > kFormatVersion) {
    return MakeError(ErrorCode::kUnsupported, "{} has format version {}, from a later release",
                     path.string(), state.format_version());
  }
  return state;
}

Result<std::unique_ptr<StateFile>> StateFile::Open(const std::filesystem::path& data_directory,
                                                   const std::string& node_id) {
  SEQSPLIT_RETURN_IF_ERROR(CheckConverterCannotRead(data_directory));
  auto file = std::make_unique<StateFile>();
  file->path_ = data_directory / kFileName;
  SEQSPLIT_ASSIGN_OR_RETURN(file->lock_, DirectoryLock::Acquire(data_directory));
  DeleteTemporaryFiles(data_directory);
  SEQSPLIT_ASSIGN_OR_RETURN(file->state_, ReadNodeState(data_directory));
  if (!file->state_.node_id().empty() && file->state_.node_id() != node_id) {
    return MakeError(ErrorCode::kConflict, "the data directory {} belongs to node {}, not to {}",
                     data_directory.string(), file->state_.node_id(), node_id);
  }
  file->is_unsaved_ = file->state_.format_version() == 1;
  file->state_.set_format_version(kFormatVersion);
  file->state_.set_node_id(node_id);
  file->writer_ = std::jthread(std::bind_front(&StateFile::RunWriter, file.get()));
  return file;
}

StateFile::~StateFile() {
  writer_ = {};
  FlushState();
}

wire::NodeState StateFile::GetState() const {
  const std::lock_guard lock(mutex_);
  return state_;
}

Status StateFile::CommitState(const std::function<void(wire::NodeState&)>& change) {
  const std::lock_guard write_lock(write_mutex_);
  std::unique_lock lock(mutex_);
  wire::NodeState changed = state_;
  change(changed);
  if (!is_unsaved_ && MessageDifferencer::Equals(changed, state_)) return {};
  lock.unlock();
  SEQSPLIT_RETURN_IF_ERROR(WriteState(path_, changed));
  lock.lock();
  change(state_);  // UpdateState can have run meanwhile.
  is_unsaved_ = !MessageDifferencer::Equals(changed, state_);
  state_changed_.notify_one();
  return {};
}

void StateFile::UpdateState(const std::function<void(wire::NodeState&)>& change) {
  const std::lock_guard lock(mutex_);
  const wire::NodeState previous = state_;
  change(state_);
  if (MessageDifferencer::Equals(previous, state_)) return;
  is_unsaved_ = true;
  state_changed_.notify_one();
}

bool StateFile::FlushState() {
  const std::lock_guard write_lock(write_mutex_);
  std::unique_lock lock(mutex_);
  if (!std::exchange(is_unsaved_, false)) return true;
  const wire::NodeState state = state_;
  lock.unlock();
  const Status status = WriteState(path_, state);
  const bool had_write_failed = std::exchange(has_write_failed_, !status);
  if (status) return true;
  if (!had_write_failed) spdlog::error("{}; the write is retried", status.error().message);
  lock.lock();
  is_unsaved_ = true;
  state_changed_.notify_one();
  return false;
}

void StateFile::RunWriter(const std::stop_token& stop) {
  std::unique_lock lock(mutex_);
  while (state_changed_.wait(lock, stop, [this] { return is_unsaved_; }) &&
         !stop.stop_requested()) {
    lock.unlock();
    const bool is_saved = FlushState();
    lock.lock();
    if (!is_saved) state_changed_.wait_for(lock, stop, kWriteRetryInterval, [] { return false; });
  }
}

}  // namespace seqsplit
