#pragma once

// Release 0.3.0 erased the earlier version of an edited review, checklist or synced file with the
// marker of a deletion. Such a marker is ambiguous if the inputs of a restore or a merge can lack
// the later version. It then erases no object's last version, unless something else shows a
// deletion.

#include <span>

#include "library/library_reader.h"

namespace seqsplit {

// Returns the key of the marker of a blob.
std::string FormatBlobMarkerKey(const FileInfo& file);

// Returns the key of the marker of a review's steps, which the review's deletion writes.
std::string FormatStepMarkerKey(const FileInfo& file);

// Returns those of the internal `files` that no other one supersedes: the latest definition of each
// object, and all its results.
std::vector<const FileInfo*> SelectLastVersions(std::span<const FileInfo* const> files);

// Returns the path of a file that `seqsplit sync` has stored, and otherwise an empty string.
std::string GetSyncedPath(const FileInfo& file);

// Returns the synced ones of `files` whose owner has no later file of the same directory with the
// same path, or with the same bytes as after a move.
std::vector<const FileInfo*> SelectLastSyncedVersions(std::span<const FileInfo* const> files);

// Returns the warning for a last version that outlasts its marker, or an empty string for results.
std::string FormatKeptObjectWarning(const FileInfo& file);

// Up to release 0.3.1, the marker of a moved file looks like that of a deleted one; see
// moved_files.h. Returns the warning for a file that such a marker erases.
std::string FormatErasedFileWarning(const FileInfo& file);

}  // namespace seqsplit
