#include "reviews/review_expiry.h"

#include "base/bytes.h"
#include "base/crypto.h"
#include "base/unix_time.h"
#include "reviews/review_store.h"

namespace seqsplit {
namespace {

constexpr std::string_view kTemporaryIdPrefix = "rev_temporary_";
constexpr size_t kRandomByteCount = 16;

bool IsOfTemporaryReview(const FileInfo& file) {
  return (file.purpose == kReviewPurpose || file.purpose == kReviewResultsPurpose) &&
         IsTemporaryReviewId(file.name);
}

}  // namespace

std::string GenerateTemporaryReviewId() {
  return std::string(kTemporaryIdPrefix) + EncodeHex(GenerateRandomBytes(kRandomByteCount));
}

bool IsTemporaryReviewId(std::string_view id) {
  return id.starts_with(kTemporaryIdPrefix) &&
         id.size() == kTemporaryIdPrefix.size() + 2 * kRandomByteCount;
}

std::map<std::string, int64_t> ListReviewExpiryTimes(const FileTable& table,
                                                     std::chrono::milliseconds retention_period) {
  std::map<std::string, int64_t> times;
  for (const auto& [file_id, file] : table.internal_files) {
    if (retention_period.count() == 0 || !IsOfTemporaryReview(*file)) continue;
    int64_t& unix_ms = times[file->name];
    unix_ms = std::max(unix_ms, file->created_unix_ms + retention_period.count());
  }
  return times;
}

Status DeleteExpiredReviews(Library& library, const std::string& person_id,
                            std::chrono::milliseconds retention_period,
                            const ExpiryCheck& is_idle) {
  SEQSPLIT_ASSIGN_OR_RETURN(const auto table, library.ListFiles(person_id));
  const std::map<std::string, int64_t> times = ListReviewExpiryTimes(*table, retention_period);
  for (const auto& [file_id, file] : table->internal_files) {
    const auto time = times.find(file->name);
    if (file->purpose != kReviewPurpose || time == times.end() || GetUnixTimeMs() < time->second ||
        !is_idle(time->first, time->second))
      continue;
    const ReviewStore store(library, {person_id, file->first_readable_rotation}, person_id);
    SEQSPLIT_RETURN_IF_ERROR(store.DeleteDefinition(kReviewPurpose, file->name));
  }
  return {};
}

}  // namespace seqsplit
