#include "cli/backup_files.h"

#include <ranges>

#include "tokenizer/vocabulary_id.h"

namespace seqsplit {
namespace {

using nlohmann::json;
using FileMap = std::map<std::string, std::string>;

constexpr char kCertificateName[] = "ca.crt";
constexpr char kKeyName[] = "ca.key";
constexpr char kReplacedName[] = "ca.replaced";  // One hash on each line.

Result<json> ParseListing(const Result<std::string>& body) {
  if (!body) return std::unexpected(body.error());
  json listing = json::parse(*body, nullptr, /*allow_exceptions=*/false);
  if (listing.contains("vocabulary_ids") && listing.contains("authority_files")) return listing;
  return MakeError(ErrorCode::kInvalidArgument, "the server's reply is not from seqsplit");
}

FileMap ReadArchivedAuthority(const std::filesystem::path& path,
                              const std::optional<std::string>& passphrase) {
  FileMap files;
  const Status status = VisitArchiveEntries(path, passphrase, [&](wire::ArchiveEntry& entry) {
    if (entry.has_authority_file())
      files[entry.authority_file().name()] = entry.authority_file().contents();
    return Status();
  });
  return status ? files : FileMap();
}

}  // namespace

Status BackupFileCollector::CollectFiles(wire::ArchivedCluster& cluster) {
  SEQSPLIT_ASSIGN_OR_RETURN(const json listing, ParseListing(client_.RequestFromCluster("/files")));
  cluster.set_model_name(listing.value("model", ""));
  cluster.set_weight_bit_count(listing.value("weight_bits", 0));
  const std::vector<std::string> urls = client_.GetUrls();
  SEQSPLIT_RETURN_IF_ERROR(CollectNodeFiles(urls.front(), listing));
  for (const std::string& url : std::span(urls).subspan(1)) {
    if (const Result<json> other_listing = ParseListing(client_.RequestFromNode(url, "/files")))
      SEQSPLIT_RETURN_IF_ERROR(CollectNodeFiles(url, *other_listing));
  }
  return {};
}

Status BackupFileCollector::CollectNodeFiles(const std::string& url, const json& listing) {
  file_system_ids_.merge(listing.value("file_system_ids", std::set<std::string>()));
  FileMap authority_files = listing["authority_files"];
  for (const auto line : std::views::split(authority_files[kReplacedName], '\n')) {
    if (!line.empty()) replaced_authority_hashes_.emplace(line.begin(), line.end());
  }
  authority_files.erase(kReplacedName);
  if (authority_files_.empty() || authority_files.contains(kKeyName))
    authority_files_ = std::move(authority_files);
  for (const std::string id : listing["vocabulary_ids"]) {
    if (is_vocabulary_written_[id]) continue;
    const std::string subpath = "/vocabularies/" + id;
    Result<std::string> file = client_.RequestFromNode(url, subpath);
    if (!file && file.error().code == ErrorCode::kUnavailable) {
      SEQSPLIT_ASSIGN_OR_RETURN(file, client_.RequestFromCluster(subpath));
    }
    if (!file || ComputeVocabularyId(*file) != id) continue;
    wire::ArchiveEntry entry;
    entry.mutable_vocabulary_file()->set_name(id + ".json");
    entry.mutable_vocabulary_file()->set_contents(*std::move(file));
    SEQSPLIT_RETURN_IF_ERROR(writer_.AppendEntry(entry));
    is_vocabulary_written_[id] = true;
  }
  return {};
}

Status BackupFileCollector::Finish(const std::filesystem::path& previous_path,
                                   const std::optional<std::string>& passphrase) {
  for (const auto& [id, is_written] : is_vocabulary_written_) {
    if (is_written) continue;
    fmt::print(stderr,
               "seqsplit: warning: vocabulary {} is damaged on every running node, so the records "
               "of its model cannot be shown as text\n",
               id);
  }
  if (!authority_files_.empty() && !authority_files_.contains(kKeyName)) {
    FileMap previous_files = ReadArchivedAuthority(previous_path, passphrase);
    if (previous_files.contains(kKeyName) &&
        previous_files[kCertificateName] == authority_files_[kCertificateName]) {
      authority_files_ = std::move(previous_files);
    } else {
      fmt::print(stderr,
                 "seqsplit: warning: no node that answered has ca.key. A cluster that is restored "
                 "from this archive alone gets a new CA, which browsers must install\n");
    }
  }
  // A node that was off can have missed a replacement, so the archive gets those of all nodes.
  for (const std::string& hash : replaced_authority_hashes_) {
    if (std::string& hashes = authority_files_[kReplacedName]; !hashes.contains(hash))
      hashes += hash + '\n';
  }
  for (const auto& [name, contents] : authority_files_) {
    wire::ArchiveEntry entry;
    entry.mutable_authority_file()->set_name(name);
    entry.mutable_authority_file()->set_contents(contents);
    SEQSPLIT_RETURN_IF_ERROR(writer_.AppendEntry(entry));
  }
  return {};
}

}  // namespace seqsplit
