#pragma once

// Stores reviews and checklists as application files of the library. A file's name is the ID of its
// review or checklist. Files are immutable, so a change writes a new one and deletes those that it
// replaces. Every function blocks, as Library's do.

#include "library/library.h"
#include "reviews/review.h"

namespace seqsplit {

inline constexpr char kReviewPurpose[] = "seqsplit.review";
inline constexpr char kReviewResultsPurpose[] = "seqsplit.review_results";
inline constexpr char kChecklistPurpose[] = "seqsplit.checklist";

class ReviewStore {
 public:
  // `owner_id` is the ID of `user`, or of a matter that `user` may read.
  ReviewStore(Library& library, LibraryUser user, std::string owner_id)
      : library_(library), user_(std::move(user)), owner_id_(std::move(owner_id)) {}

  struct Listing {
    std::map<std::string, FileInfo> files;  // The current definition of each ID.
    bool is_complete = true;
  };
  Result<Listing> ListDefinitions(std::string_view purpose) const;

  // Returns the current definition of `id`. Fails with kNotFound.
  Result<nlohmann::json> ReadDefinition(std::string_view purpose, const std::string& id) const;

  // Creates or replaces the definition with the "id" of `definition`. Its "name" becomes an
  // attribute of the file.
  Status WriteDefinition(std::string_view purpose, const nlohmann::json& definition) const;

  Result<ReviewResults> ReadResults(const std::string& review_id) const;

  // Adds `results`, also while another node adds others. Of two with one ID, the higher "revision"
  // remains. Fails with kNotFound, and leaves nothing, if the review has been deleted.
  Status AddResults(const std::string& review_id, ReviewResults results) const;

  Status DeleteFiles(std::string_view purpose, const std::string& id) const;

  // Returns a file that a review of this owner may read. For a matter, it is one of that matter's,
  // because all members see the results.
  Result<FileInfo> FindDocumentFile(const std::string& file_id) const;

 private:
  Result<std::shared_ptr<const FileTable>> ReadFileTable() const;
  Result<std::vector<FileInfo>> ListFiles(std::string_view purpose, const std::string& id) const;
  Status DeleteListedFiles(const std::vector<FileInfo>& files) const;
  Status MergeResultFiles(const std::vector<FileInfo>& files, ReviewResults& results) const;

  Library& library_;
  LibraryUser user_;
  std::string owner_id_;
};

}  // namespace seqsplit
