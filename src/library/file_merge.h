#pragma once

// The rules of a merge that depend on the files which the running cluster has. All functions block.

#include "cluster/merge.pb.h"
#include "library/library.h"

namespace seqsplit {

// Removes the records of partial files that the cluster neither has nor has deleted, and returns
// their IDs.
Result<std::vector<std::string>> RemoveRecordsOfAbsentFiles(Library& library,
                                                            wire::MergeBatch& batch);

// Applies RemoveIdentitiesOfKeptFiles to the files that the cluster lists.
Result<bool> RemoveIdentitiesOfListedFiles(Library& library, wire::MergeBatch& batch);

// During a backup's hold, replaces the cluster's blobs as Library::ReplaceBlobs does, and removes
// their markers from `batch`.
Status DeferReplacements(Library& library, wire::MergeBatch& batch);

// An earlier cluster's erasure of a matter covers the parts of its blobs, but not the manifests
// that a later cluster has added. This deletes such blobs.
Status DeleteBlobsOfErasedMatters(Library& library, const wire::MergeBatch& batch);

// Stores substitutes for the batch's `lost_copy_keys`, and applies RemoveIncompleteMoves to the
// copies that the cluster neither has nor has deleted. Returns the warnings.
Result<std::vector<std::string>> MergeMoves(Library& library, wire::MergeBatch& batch);

// Returns the last versions that the batch's ambiguous markers would erase; see edit_markers.h.
// `erased_file_warnings` receives a warning for each other ordinary file that they erase.
Result<std::vector<FileInfo>> ListAmbiguouslyDeletedFiles(
    Library& library, const wire::MergeBatch& batch,
    std::vector<std::string>& erased_file_warnings);

}  // namespace seqsplit
