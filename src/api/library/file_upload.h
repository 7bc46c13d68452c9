#pragma once

// The two ways in which a file gets to an owner: an upload, and a copy of a stored file.

#include "api/library/creation_key.h"
#include "api/library/library_access.h"

namespace seqsplit {

extern const size_t kMaxUploadBodyBytes;

// Converts and stores the file of the request's multipart body. One that cannot be converted is
// stored with its error and without text.
Awaitable<ApiResult<FileInfo>> StoreUpload(RequestContext& context, std::string owner_id);

// Returns the parameter "attributes" as JSON text.
std::optional<std::string> ParseAttributes(RequestFields& fields);

struct FileAttachment {
  std::string file_id;
  std::optional<std::string> attributes_json;  // Without them, a stored copy keeps its own.
};

// Reads the parameters "file_id", "attributes" and "chunking_strategy".
FileAttachment ParseAttachment(RequestFields& fields);
// Reads the parameters "file_ids", "files", "attributes" and "chunking_strategy".
ApiResult<std::vector<FileAttachment>> ParseAttachments(RequestFields& fields);

// Returns the stored files with the attributes of `attachments`, or an empty string. Fails if the
// caller lacks one.
ApiResult<std::vector<FileInfo>> FindAttachedFiles(const RequestContext& context, Library& library,
                                                   const std::vector<FileAttachment>& attachments);

// Copies `files` into a matter under their IDs, one after another, and returns the copies.
Awaitable<ApiResult<std::vector<FileInfo>>> CopyFiles(RequestContext& context,
                                                      std::vector<FileInfo> files,
                                                      std::string matter_id, std::string batch_id,
                                                      CreationKey key);

}  // namespace seqsplit
