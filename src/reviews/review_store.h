#pragma once

// Stores reviews and checklists as internal files of the library. A file's name is the ID of its
// review or checklist. Files are immutable, so a change writes a new one, which names those that it
// replaces. Every function blocks, as Library's do, and fails with kUnavailable unless the owner's
// list of files is complete.

#include <optional>
#include <set>

#include "base/request_memory.h"
#include "library/library.h"
#include "reviews/review.h"

namespace seqsplit {

struct StoredDefinition {
  nlohmann::json content;  // Has an "id" and a "name".
  int64_t revision = 0;
  RequestMemory::Reservation memory;  // For the content, and the copies that a request makes.
};

// Returns whether `result` is a cell that failed because FindDocumentFile found no file.
bool IsMissingFileCell(const nlohmann::json& result);

// Returns whether `cell` was made before `document` was removed and added again.
bool IsCellOfEarlierRow(const nlohmann::json& cell, const ReviewDocument& document);

// Returns the tag that a restored cluster uses once a merge has added the marker of `step_tag`.
std::string FormatRestoredStepTag(const std::string& step_tag, int64_t restore_version);

class ReviewStore {
 public:
  // `owner_id` is the ID of `user`, or of a matter that `user` may read.
  ReviewStore(Library& library, LibraryUser user, std::string owner_id)
      : library_(library), user_(std::move(user)), owner_id_(std::move(owner_id)) {}

  // Returns the file of the current definition of each ID.
  Result<std::map<std::string, FileInfo>> ListDefinitions(std::string_view purpose) const;

  // Returns the current definition of `id`. Fails with kNotFound, or with kBusy without memory.
  Result<StoredDefinition> ReadDefinition(std::string_view purpose, const std::string& id) const;

  // Returns the next definition from the current one, which is null if there is none.
  using DefinitionBuilder = std::function<Result<nlohmann::json>(const StoredDefinition*)>;

  // Creates or replaces the definition of `id`, while no other change of it runs. Fails with
  // kConflict if the current one differs from the result and from any `expected_revision`.
  Result<StoredDefinition> WriteDefinition(std::string_view purpose, const std::string& id,
                                           std::optional<int64_t> expected_revision,
                                           const DefinitionBuilder& build_definition) const;

  // Deletes a review with its results, or a checklist. A repeat succeeds. Fails with kNotFound if
  // the owner has never had `id`.
  Status DeleteDefinition(std::string_view purpose, const std::string& id) const;

  // Erases the records of the steps with these values of ReviewDocument::step_tag, also later ones.
  Status DeleteSteps(const std::vector<std::string>& step_tags) const;

  // Omits the results of removed rows and columns.
  Result<ReviewResults> ReadResults(const Review& review) const;

  // Returns a set that has the ID of each document with a stored cell, also of a removed one.
  Result<std::set<std::string>> ListDocumentsWithCells(const std::string& review_id) const;

  // Reserves the memory for ReadResults and a reply with its result. Fails with kBusy.
  Result<RequestMemory::Reservation> ReserveResultMemory(const Review& review) const;

  // Adds `results`, also while another node adds others. Of two with one ID, that of the later
  // cluster remains, and then the one with the higher "revision", and then the one that has read
  // its file or has the higher kRowRevisionField. Fails with kNotFound if the review has been
  // deleted.
  Status AddResults(const std::string& review_id, ReviewResults results) const;

  // Adds `result` with a "revision" that exceeds all earlier ones of its "id", and returns it.
  // `check_current` gets the latest of those, if there is one, and its error prevents the write.
  Result<nlohmann::json> AddRevisedResult(
      const std::string& review_id, nlohmann::json result,
      const std::function<Status(const nlohmann::json&)>& check_current) const;

  // Returns how many cells of `previous` have a verdict and are not in `next`.
  Result<int64_t> CountRemovedVerdicts(const Review& previous, const Review& next) const;

  // Runs `edit`, which calls CountRemovedVerdicts and then writes the definition.
  Status RunCellRemoval(const std::string& review_id, const std::function<Status()>& edit) const;

  // Call it after a verdict of `cell_id`, a cell of `review`, is stored. If it succeeds, each
  // RunCellRemoval that removes the cell counts that verdict. Fails with kUnavailable if the cell
  // has been removed.
  Status ConfirmVerdict(const Review& review, const std::string& cell_id) const;

  // Returns a file that a review of this owner may read. For a matter, it is one of that matter's,
  // because all members see the results.
  Result<FileInfo> FindDocumentFile(const std::string& file_id) const;

 private:
  Result<std::shared_ptr<const FileTable>> ReadFileTable() const;
  // Returns the latest definition first.
  Result<std::vector<FileInfo>> ListFiles(std::string_view purpose, const std::string& id) const;
  using ResultFilter = std::function<bool(const std::string& id)>;  // Null selects all.
  Status MergeResultFile(const FileInfo& file, const ResultFilter& is_needed,
                         ReviewResults& results) const;
  Result<ReviewResults> ReadSelectedResults(const std::string& review_id,
                                            const ResultFilter& is_needed) const;

  Library& library_;
  LibraryUser user_;
  std::string owner_id_;
};

}  // namespace seqsplit
