#pragma once

// A sync source states that a person's directory has a file of a matter. `seqsplit sync` finds its
// files by their sources, which only that person can change. Each is an object of strings with
// "person_id", "id", "path" and the client's own fields. All sources of a file have one path.

#include "api/requests/request_fields.h"
#include "library/library_reader.h"

namespace seqsplit {

// Returns the parameter "sync_source" with `person_id`, or null. Only a removal lacks a path.
nlohmann::json ParseSyncSource(RequestFields& fields, const std::string& person_id);

// Returns an array.
nlohmann::json ListSyncSources(const FileInfo& file);

// True if `file` has a source with the person and ID of `source`, which can be null.
bool HasSyncSource(const FileInfo& file, const nlohmann::json& source);

// Replaces the attributes of `file`, and keeps its sources.
void SetAttributes(FileInfo& file, std::string attributes_json);

// Adds `source`, or replaces or removes the one with its person and ID. A new path also changes the
// file's name and its attribute "path". Fails with kConflict if another source has another path, if
// the sources get too large, or if none would be left.
Status SetSyncSource(FileInfo& file, const nlohmann::json& source);

// Fails with kConflict unless the only source of `file` is that person's with `source_id`.
Status CheckIsOnlySyncSource(const FileInfo& file, const std::string& person_id,
                             const std::string& source_id);

}  // namespace seqsplit
