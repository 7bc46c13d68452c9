#include "backup/archive.h"
#include "base/file.h"
#include "base/posix_file.h"
#include "node/node_settings.h"
#include "restore/merge_source.h"

namespace seqsplit {
namespace {

namespace fs = std::filesystem;

Status ExtractFile(const wire::ArchivedFile& file, const fs::path& directory) {
  SEQSPLIT_RETURN_IF_ERROR(CreateDirectories(directory));
  return WriteFileAtomically(directory / file.name(), file.contents());
}

class ArchiveSource final : public MergeSource {
 public:
  ArchiveSource(fs::path path, std::optional<std::string> passphrase, fs::path temporary_directory)
      : path_(std::move(path)),
        passphrase_(std::move(passphrase)),
        temporary_directory_(std::move(temporary_directory)) {}

  Result<SourceDescription> ScanContents(const SummaryHandler& handle_summary) override {
    SourceDescription description{path_, temporary_directory_, /*is_archive=*/true};
    const auto visit = [&](wire::ArchiveEntry& entry) -> Status {
      if (entry.has_record()) {
        handle_summary(entry.record().metadata(), &entry.record(),
                       /*is_committed=*/true);
      } else if (entry.has_catalog_entry()) {
        description.entries.push_back(std::move(*entry.mutable_catalog_entry()));
      } else if (entry.has_cluster()) {
        const wire::ArchivedCluster& cluster = description.archived_cluster = entry.cluster();
        description.configuration = cluster.configuration();
        description.cluster_time_ms = cluster.cluster_time_ms();
        description.latest_unix_ms = cluster.latest_unix_ms();
        description.model_name = cluster.model_name();
        description.weight_bit_count = cluster.weight_bit_count();
      } else if (entry.has_vocabulary_file()) {
        return ExtractFile(entry.vocabulary_file(),
                           temporary_directory_ / kVocabularyDirectoryName);
      } else if (entry.has_authority_file()) {
        return ExtractFile(entry.authority_file(), temporary_directory_);
      }
      return {};
    };
    SEQSPLIT_RETURN_IF_ERROR(VisitArchiveEntries(path_, passphrase_, visit));
    return description;
  }

  Status VisitRecords(const RecordFilter& is_selected, const RecordHandler& visit) override {
    return VisitArchiveEntries(path_, passphrase_, [&](wire::ArchiveEntry& entry) -> Status {
      const wire::RecordCopy& record = entry.record();
      if (!entry.has_record() ||
          !is_selected(record.metadata().response_id(), record.tokens_size())) {
        return {};
      }
      return visit(std::move(*entry.mutable_record()));
    });
  }

 private:
  const fs::path path_;
  const std::optional<std::string> passphrase_;
  const fs::path temporary_directory_;
};

}  // namespace

std::unique_ptr<MergeSource> CreateArchiveSource(fs::path path,
                                                 std::optional<std::string> passphrase,
                                                 fs::path temporary_directory) {
  return std::make_unique<ArchiveSource>(std::move(path), std::move(passphrase),
                                         std::move(temporary_directory));
}

}  // namespace seqsplit
