#include "node/state_file.h"

#include <fnmatch.h>
#include <google/protobuf/util/message_differencer.h>
#include <spdlog/spdlog.h>
#include <sys/file.h>

#include "base/file.h"
#include "base/posix_file.h"

namespace seqsplit {
namespace {

using google::protobuf::util::MessageDifferencer;

constexpr uint32_t kFormatVersion = 1;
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
  if (bytes && (!state.ParseFromString(*bytes) || state.format_version() == 0)) {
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
  auto file = std::make_unique<StateFile>();
  file->path_ = data_directory / kFileName;
  SEQSPLIT_ASSIGN_OR_RETURN(file->lock_, DirectoryLock::Acquire(data_directory));
  DeleteTemporaryFiles(data_directory);
  SEQSPLIT_ASSIGN_OR_RETURN(file->state_, ReadNodeState(data_directory));
  if (!file->state_.node_id().empty() && file->state_.node_id() != node_id) {
    return MakeError(ErrorCode::kConflict, "the data directory {} belongs to node {}, not to {}",
                     data_directory.string(), file->state_.node_id(), node_id);
  }
  file->state_.set_format_version(kFormatVersion);
  file->state_.set_node_id(node_id);
  return file;
}

wire::NodeState StateFile::GetState() const {
  const std::lock_guard lock(mutex_);
  return state_;
}

Status StateFile::CommitState(const std::function<void(wire::NodeState&)>& change) {
  const std::lock_guard lock(mutex_);
  wire::NodeState changed = state_;
  change(changed);
  if (!is_unsaved_ && MessageDifferencer::Equals(changed, state_)) return {};
  SEQSPLIT_RETURN_IF_ERROR(WriteFileAtomically(path_, changed.SerializeAsString()));
  state_ = std::move(changed);
  is_unsaved_ = false;
  return {};
}

void StateFile::UpdateState(const std::function<void(wire::NodeState&)>& change) {
  const std::lock_guard lock(mutex_);
  const wire::NodeState previous = state_;
  change(state_);
  if (MessageDifferencer::Equals(previous, state_)) return;
  const Status status = WriteFileAtomically(path_, state_.SerializeAsString());
  is_unsaved_ = !status;
  if (!status) spdlog::error("{}; the write is retried", status.error().message);
}

void StateFile::RetryFailedWrite() {
  const std::lock_guard lock(mutex_);
  if (is_unsaved_) is_unsaved_ = !WriteFileAtomically(path_, state_.SerializeAsString());
}

}  // namespace seqsplit
