#include "simulator/fake_span_store.h"

#include <algorithm>
#include <utility>

#include "base/overloaded.h"
#include "cluster/planner/node_capacity.h"
#include "cluster/spans/span_identity.h"
#include "simulator/fake_model.h"

namespace seqsplit::simulator {
namespace {

using namespace std::chrono_literals;

constexpr double kReadBytesPerSecond = 1.5e9;
constexpr double kWriteBytesPerSecond = 250e6;  // With the pauses between bursts.

// The fake model's blocks are smaller than those that `kept_byte_count` counts.
std::vector<SharedBytes> CutChunks(const WriteSpanFile& write) {
  const Plan plan = DecodePlan(write.metadata.plan());
  const auto [kind, range] = DecodeSpan(write.metadata.identity());
  std::vector<SharedBytes> chunks;
  for (int layer = 0; layer < std::ssize(write.chunks); ++layer) {
    int64_t byte_count = 0;
    for (const TokenRange block : SplitIntoBlocks(range))
      byte_count += ComputeBlockSize(plan, kind, block, layer);
    chunks.push_back(ShareBytes(write.chunks[layer].bytes->substr(0, byte_count)));
  }
  return chunks;
}

}  // namespace

SpanFilesFound FakeSpanStore::Attach(Process& process, EventHandler handler) {
  process_ = &process;
  handler_ = std::move(handler);
  write_end_time_ = read_end_time_ = {};
  return ListFiles();
}

SpanFilesFound FakeSpanStore::ListFiles() const {
  SpanFilesFound found;
  for (const auto& [name, file] : files_) found.files.push_back(file.metadata);
  return found;
}

void FakeSpanStore::DamageFiles(int percent) {
  for (auto& [name, file] : files_) {
    if (environment_.DrawPercent(percent)) file.chunks.clear();
  }
}

Duration FakeSpanStore::ComputeTransferTime(int64_t byte_count, double bytes_per_second) {
  return ConvertToDuration(static_cast<double>(byte_count) / bytes_per_second) +
         (is_slow_ ? environment_.DrawLatency(50ms, 900ms, RandomPurpose::kSpanFile, byte_count)
                   : Duration(200us));
}

void FakeSpanStore::Submit(SpanFileCommand command) {
  const auto* read = std::get_if<ReadSpanFile>(&command);
  int64_t byte_count = 0;
  if (const auto* write = std::get_if<WriteSpanFile>(&command))
    byte_count = write->metadata.byte_count();
  if (read != nullptr && files_.contains(read->name))
    byte_count = files_.at(read->name).metadata.byte_count();
  Duration& end_time = read != nullptr ? read_end_time_ : write_end_time_;
  end_time =
      std::max(end_time, environment_.GetTime()) +
      ComputeTransferTime(byte_count, read != nullptr ? kReadBytesPerSecond : kWriteBytesPerSecond);
  process_->Schedule(end_time - environment_.GetTime(),
                     [this, command = std::move(command)] { ExecuteCommand(command); });
}

void FakeSpanStore::ExecuteCommand(const SpanFileCommand& command) {
  std::visit(
      Overloaded{
          [&](const WriteSpanFile& write) {
            if (is_full_) {
              environment_.Count("span file: write failed");
              return handler_(SpanFileWritten{
                  write.name, MakeError(ErrorCode::kIoFailure, "injected full disk")});
            }
            if (!files_.emplace(write.name, File{write.metadata, CutChunks(write)}).second)
              environment_.ReportViolation("span file", "an existing file was written again");
            handler_(SpanFileWritten{write.name, {}});
          },
          [&](const ReadSpanFile& read) {
            const auto found = files_.find(read.name);
            if (found == files_.end() || found->second.chunks.empty()) {
              environment_.Count("span file: read failed");
              return handler_(SpanFileRead{read.name,
                                           MakeError(ErrorCode::kDataCorrupt, "injected damage"),
                                           read.first_layer, read.transfer_id});
            }
            environment_.Count(read.transfer_id == 0 ? "span file: read"
                                                     : "span file: read in part");
            const std::vector<SharedBytes>& chunks = found->second.chunks;
            const auto end = chunks.begin() + std::min<int64_t>(read.end_layer, std::ssize(chunks));
            handler_(SpanFileRead{read.name, std::vector(chunks.begin() + read.first_layer, end),
                                  read.first_layer, read.transfer_id});
          },
          [&](const RenewSpanFile& renewal) {
            if (files_.contains(renewal.name))
              *files_.at(renewal.name).metadata.mutable_last_use() = renewal.last_use;
          },
          [&](const EraseSpanFile& erasure) { files_.erase(erasure.name); }},
      command);
}

}  // namespace seqsplit::simulator
