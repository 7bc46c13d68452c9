#pragma once

#include <atomic>
#include <map>
#include <mutex>
#include <thread>

#include "library/library_reader.h"

namespace seqsplit {

// A LibraryReader in memory, without access rules. A file's ID is its name.
class TestLibrary final : public LibraryReader {
 public:
  void AddFile(const std::string& matter_id, const std::string& name, const std::string& text) {
    ChangeTable(matter_id, [&](FileTable& table) {
      texts_[name] = text;
      table.files[name] = std::make_shared<const FileInfo>(FileInfo{
          .id = name, .owner_id = matter_id, .name = name, .text_byte_count = text.size()});
    });
  }

  void DeleteFile(const std::string& matter_id, const std::string& name) {
    ChangeTable(matter_id, [&](FileTable& table) { table.files.erase(name); });
  }

  // The file's table still lists it.
  void EraseText(const std::string& name) {
    const std::scoped_lock lock(mutex_);
    texts_.erase(name);
  }

  void SetReadable(bool is_readable) { is_readable_ = is_readable; }

  // `listener` precedes each ReadText of the calling thread, and so none of the index's.
  void SetReadListener(std::function<void(const FileInfo&)> listener) {
    read_listener_ = std::move(listener);
    listener_thread_id_ = std::this_thread::get_id();
  }

  Result<std::vector<Matter>> ListAllMatters() override {
    const std::scoped_lock lock(mutex_);
    std::vector<Matter> matters;
    matters.reserve(tables_.size());
    for (const auto& [id, table] : tables_) matters.push_back({.id = id});
    return matters;
  }

  Result<std::shared_ptr<const FileTable>> ListFiles(const std::string& owner_id) override {
    const std::scoped_lock lock(mutex_);
    return tables_.at(owner_id);
  }

  Result<ReachableFiles> ListReachableFiles(const std::string& owner_id) override {
    return ReachableFiles{ListFiles(owner_id).value()};
  }

  Result<FileText> ReadText(const FileInfo& file) override {
    if (!is_readable_) return MakeError(ErrorCode::kUnavailable, "no replica is reachable");
    if (std::this_thread::get_id() == listener_thread_id_) read_listener_(file);
    const std::scoped_lock lock(mutex_);
    if (!texts_.contains(file.id)) return MakeError(ErrorCode::kNotFound, "the file is erased");
    return FileText{texts_.at(file.id)};
  }

  std::shared_ptr<void> WatchChanges(std::function<void()> listener) override {
    listener_ = std::move(listener);
    return {nullptr, [this](void*) { listener_ = nullptr; }};
  }

  Result<Matter> CheckAccess(const LibraryUser&, const std::string&, MatterRole) override {
    return {};
  }
  Result<std::vector<Matter>> ListMatters(const LibraryUser&) override { return {}; }
  Result<FileInfo> FindFile(const LibraryUser&, const std::string&) override { return {}; }
  Result<std::string> ReadBytes(const FileInfo&) override { return {}; }

 private:
  void ChangeTable(const std::string& matter_id, const std::function<void(FileTable&)>& change) {
    {
      const std::scoped_lock lock(mutex_);
      std::shared_ptr<const FileTable>& shared_table = tables_[matter_id];
      FileTable table = shared_table ? *shared_table : FileTable();
      change(table);
      shared_table = std::make_shared<const FileTable>(std::move(table));
    }
    if (listener_) listener_();
  }

  std::mutex mutex_;
  std::map<std::string, std::shared_ptr<const FileTable>> tables_;
  std::map<std::string, std::string> texts_;
  std::atomic<bool> is_readable_ = true;
  std::function<void()> listener_;
  std::function<void(const FileInfo&)> read_listener_;
  std::atomic<std::thread::id> listener_thread_id_;
};

}  // namespace seqsplit
