#include "cluster/spans/span_files.h"

#include <algorithm>
#include <cstdlib>
#include <utility>

#include "cluster/cluster_settings.h"
#include "cluster/spans/span_identity.h"
#include "plan/chunk_layout.h"

namespace seqsplit {
namespace {

// The node's own sessions fit in its memory budget, and it is the standby of about as many.
constexpr int kDiskLimitPerMemoryBudget = 2;
// Spare copies leave the rest of the limit to the first copies that a crash makes necessary.
constexpr double kMaxDiskShareWithSpares = 0.9;
constexpr int kRenewalCountPerLifetime = 4;

wire::SpanFileUse GetIndexedUse(const wire::SpanFileMetadata& metadata) {
  wire::SpanFileUse use = metadata.last_use();
  use.clear_unix_ms();
  return use;
}

}  // namespace

SpanFiles::Handle SpanFiles::KeepSpan(const wire::SpanIdentity& identity, int usable_end,
                                      const SpanOrigin& origin) {
  Handle handle = std::make_shared<const Request>(
      Request{origin, CutSpan(identity, usable_end), ComputeSpanName(identity)});
  handles_.emplace(ComputeSpanName(handle->identity), handle);
  return handle;
}

bool SpanFiles::HasRoomForSpares(int64_t added_bytes) const {
  const int64_t limit_bytes = kDiskLimitPerMemoryBudget * context_.GetSelf().memory_budget_bytes;
  return static_cast<double>(kept_byte_count_ + added_bytes) <=
         kMaxDiskShareWithSpares * static_cast<double>(limit_bytes);
}

SpanFiles::Handle SpanFiles::FindHandle(const std::string& name) const {
  for (auto [entry, end] = handles_.equal_range(name); entry != end; ++entry) {
    if (Handle handle = entry->second.lock()) return handle;
  }
  return nullptr;
}

const wire::SpanFileMetadata* SpanFiles::FindFile(const std::string& name) const {
  const auto found = files_.find(name);
  return found == files_.end() || name == unsynced_name_ ? nullptr : &found->second.metadata;
}

std::vector<wire::SpanIdentity> SpanFiles::OfferUsableSpans(const std::string& response_id,
                                                            const Plan& plan,
                                                            const std::string& block_keys) {
  std::vector<wire::SpanIdentity> identities;
  for (auto& [name, file] : files_) {
    const wire::SpanIdentity& identity = file.metadata.identity();
    if (name != unsynced_name_ &&
        (!file.is_erased || file.metadata.last_use().response_id() == response_id) &&
        FindUsableEnd(identity, plan, block_keys) > identity.range().begin()) {
      identities.push_back(identity);
      file.last_use_time = context_.GetTime();
    }
  }
  return identities;
}

void SpanFiles::EraseUses(const std::function<bool(const wire::SpanFileUse&)>& is_erased) {
  for (const std::string& name : use_index_.FindNames(is_erased)) {
    if (is_erased(files_.at(name).metadata.last_use())) MarkAsErased(name);
  }
}

void SpanFiles::MarkAsErased(const std::string& name) {
  files_.at(name).is_erased = true;
  cache_.UnlistFile(name);
  if (!FindHandle(name)) EraseFile(name);
}

void SpanFiles::ReplaceUse(const std::string& name, wire::SpanFileUse use) {
  File& file = files_.at(name);
  file.renewal_time = context_.GetTime();
  GetByteCounter(file) -= file.metadata.byte_count();
  use_index_.RemoveName(GetIndexedUse(file.metadata), name);
  *file.metadata.mutable_last_use() = use;
  GetByteCounter(file) += file.metadata.byte_count();
  use_index_.AddName(GetIndexedUse(file.metadata), name);
  context_.core.outbox.span_file_commands.emplace_back(RenewSpanFile{name, std::move(use)});
}

void SpanFiles::EraseCorruptFiles(const std::string& first_block_key) {
  for (auto next = files_.begin(); next != files_.end();) {
    const auto& [name, file] = *next++;
    if (file.metadata.first_block_key() == first_block_key) EraseFile(name);
  }
}

void SpanFiles::AddFile(const std::string& name, const File& file) {
  const auto [entry, is_new] = files_.try_emplace(name, file);
  if (!is_new) return;
  GetByteCounter(entry->second) += entry->second.metadata.byte_count();
  use_index_.AddName(GetIndexedUse(entry->second.metadata), name);
}

void SpanFiles::EraseFile(const std::string& name) {
  // `name` can be the entry's own key.
  const auto entry = files_.extract(name);
  if (!entry) return;
  GetByteCounter(entry.mapped()) -= entry.mapped().metadata.byte_count();
  use_index_.RemoveName(GetIndexedUse(entry.mapped().metadata), entry.key());
  cache_.UnlistFile(entry.key());
  context_.core.outbox.span_file_commands.emplace_back(EraseSpanFile{entry.key()});
}

// These files are listed to the scheduler only once a live response keeps them or their stored
// context is selected, so no new request finds a document whose deletion this node has yet to
// learn.
void SpanFiles::HandleFoundFiles(const SpanFilesFound& found) {
  has_disk_ = true;
  for (const wire::SpanFileMetadata& metadata : found.files) {
    const std::chrono::milliseconds age(
        std::abs(context_.core.unix_ms - metadata.last_use().unix_ms()));
    const Instant time = context_.GetTime() - age;
    AddFile(ComputeSpanName(metadata.identity()), {metadata, time, time});
  }
  RenewOrExpireFiles();
}

void SpanFiles::HandleWriteResult(const SpanFileWritten& written) {
  unsynced_name_.reset();
  write_source_.reset();
  if (!written.status) {
    if (written.status.error().code == ErrorCode::kDataCorrupt && files_.contains(written.name))
      cache_.EraseCorruptSpans(files_.at(written.name).metadata.first_block_key());
    EraseFile(written.name);
    unwritten_contexts_.clear();
    const size_t file_count = files_.size();
    EvictFiles(byte_count_ / 4 * 3);
    if (files_.size() == file_count) {
      context_.AddLogEntry(LogEntry::Level::kWarning, "spans are not saved to disk: {}",
                           written.status.error().message);
      next_write_time_ = context_.GetTime() + context_.timing.outage_timeout;
    }
  }
  StartNextWrite();
}

void SpanFiles::HandleTick() {
  if (context_.GetTime() < next_review_time_) return;
  next_review_time_ = context_.GetTime() + context_.timing.progress_interval;
  ReviewUnwrittenContexts();
  std::erase_if(handles_, [](const auto& entry) { return entry.second.expired(); });
  RenewOrExpireFiles();
  StartNextWrite();
}

wire::SpanFileUse SpanFiles::BuildUse(const SpanOrigin& origin) const {
  wire::SpanFileUse use;
  use.set_response_id(origin.response_id);
  use.set_principal(origin.principal);
  use.set_document_key(origin.document_key);
  use.mutable_prefix_keys()->Assign(origin.prefix_keys.begin(), origin.prefix_keys.end());
  use.set_unix_ms(context_.core.unix_ms);
  return use;
}

void SpanFiles::RenewOrExpireFiles() {
  const Instant now = context_.GetTime();
  const Duration lifetime = ComputeCacheLifetime(context_.retention_period);
  kept_byte_count_ = 0;
  for (auto next = files_.begin(); next != files_.end();) {
    auto& [name, file] = *next++;
    if (file.IsInStoredContext() && !file.is_erased) continue;
    const Handle handle = FindHandle(name);
    if (!handle) {
      if (file.is_erased || now - file.last_use_time > lifetime) EraseFile(name);
      continue;
    }
    if (context_.HasDeletedBlob(handle->origin.prefix_keys)) MarkAsErased(name);
    file.last_use_time = now;
    kept_byte_count_ += file.metadata.byte_count();
    if (!file.is_erased && name != unsynced_name_) cache_.ListFile(name, file.metadata);
    if (handle->origin.response_id == file.metadata.last_use().response_id() &&
        now - file.renewal_time < lifetime / kRenewalCountPerLifetime) {
      continue;
    }
    ReplaceUse(name, BuildUse(handle->origin));
  }
}

bool SpanFiles::EvictFiles(int64_t limit_bytes) {
  if (byte_count_ <= limit_bytes) return true;
  std::set<std::pair<Instant, std::string>> unused_files;
  for (const auto& [name, file] : files_) {
    if (!file.IsInStoredContext() && !FindHandle(name))
      unused_files.emplace(file.last_use_time, name);
  }
  for (const auto& [time, name] : unused_files) {
    EraseFile(name);
    if (byte_count_ <= limit_bytes) return true;
  }
  return false;
}

// The smallest span goes first, so the new blocks of saved sessions wait for one file at most.
void SpanFiles::StartNextWrite() {
  const Instant now = context_.GetTime();
  if (!has_disk_ || unsynced_name_ || now < next_write_time_) return;
  SpanPin span;
  Handle request;
  for (const auto& [name, handle] : handles_) {
    if (handle.expired() || files_.contains(name)) continue;
    const SpanPin candidate = cache_.FindSpan(handle.lock()->source_name);
    if (candidate && cache_.IsComplete(*candidate) && !candidate->may_be_corrupt &&
        (!span || candidate->complete_byte_count < span->complete_byte_count)) {
      span = candidate;
      request = handle.lock();
    }
  }
  const int64_t limit_bytes = kDiskLimitPerMemoryBudget * context_.GetSelf().memory_budget_bytes;
  // The shell keeps stored contexts within a limit of their own.
  const ContextReferences references =
      span ? ListUnwrittenContexts(ComputeSpanName(request->identity)) : ContextReferences();
  is_at_limit_ = span && references.empty() && !EvictFiles(limit_bytes - span->complete_byte_count);
  if (!span || is_at_limit_) return;

  WriteSpanFile write = BuildWrite(*request, *span);
  if (!references.empty()) {
    wire::SpanFileUse& use = *write.metadata.mutable_last_use();
    use = BuildUse(unwritten_contexts_.at(references.front().key()).front()->origin);
    use.mutable_stored_contexts()->Add(references.begin(), references.end());
  }
  AddFile(write.name, {write.metadata, now, now,
                       span->is_erased || context_.HasDeletedBlob(request->origin.prefix_keys)});
  written_byte_count_ += write.metadata.byte_count();
  unsynced_name_ = write.name;
  write_source_ = std::move(span);
  context_.core.outbox.span_file_commands.emplace_back(std::move(write));
}

WriteSpanFile SpanFiles::BuildWrite(const Request& request, const CachedSpan& source) const {
  WriteSpanFile write{.name = ComputeSpanName(request.identity)};
  wire::SpanFileMetadata& metadata = write.metadata;
  *metadata.mutable_identity() = request.identity;
  *metadata.mutable_plan() = request.origin.plan;
  metadata.set_first_block_key(source.origin.first_block_key);
  *metadata.mutable_last_use() = BuildUse(request.origin);
  const Plan plan = DecodePlan(request.origin.plan);
  const SequenceLayout layout(context_.GetModel(), plan.compression);
  for (int layer = 0; layer < std::ssize(source.chunks); ++layer) {
    const int64_t byte_count =
        ComputeChunkSize(layout, DecodeSpan(request.identity), layer).GetTotalBytes();
    write.chunks.push_back({source.chunks[layer], source.checksums[layer], byte_count});
    metadata.set_byte_count(metadata.byte_count() + byte_count);
  }
  return write;
}

}  // namespace seqsplit
