#pragma once

// A move is a copy and a deletion. Every store has the deletion's marker, but only some have the
// copy's records. So the marker names the copy. If a restore or a merge lacks that, it stores a
// substitute: the deleted file's bytes in the copy's matter. Without those bytes or such a matter,
// it keeps the file's last version where it was. See journal/moves-in-a-restore.md.

#include <functional>
#include <set>
#include <span>

#include "cluster/merge.pb.h"
#include "library/library_reader.h"

namespace seqsplit {

// For each SHA-256 of `files`, returns the newest file with it in `tables` that is none of `files`.
std::map<std::string, FileInfo> FindNewestCopies(
    std::span<const FileInfo> files, std::span<const std::shared_ptr<const FileTable>> tables);

// See AppendCopyKey.
inline std::string FormatCopyKey(const FileInfo& copy) {
  return FormatBlobTag({copy.owner_id, copy.blob_id});
}

// True if `entry` is the marker of a file that can have moved.
bool IsMoveMarker(const wire::CatalogEntry& entry);

// The result depends only on `copy`, so that a repeated merge adds no second substitute.
std::string DeriveSubstituteBlobId(const BlobTag& copy);

// Returns the manifest of a substitute, without parts. It is obsolete once `copy` is stored.
FileInfo BuildSubstitute(FileInfo source, const BlobTag& copy);

// In a batch with ambiguous markers, that of a move names a copy which the inputs lack. This
// removes those whose copy key `has_copy` does not accept, and returns their keys.
std::set<std::string> RemoveIncompleteMoves(const std::function<bool(const std::string&)>& has_copy,
                                            wire::MergeBatch& batch);

std::string FormatSubstituteWarning(const FileInfo& source, const BlobTag& copy);
// Returns the warning for a file that outlasts the marker of its move.
std::string FormatIncompleteMoveWarning(const FileInfo& file);

}  // namespace seqsplit
