#pragma once

// How routes reach the Library, and how a generation request uses a matter and its files.

#include "api/routes/route.h"
#include "library/library.h"

namespace seqsplit {

inline LibraryUser GetLibraryUser(const RequestContext& context) {
  const Principal& principal = context.principal;
  return {principal.id, principal.first_readable_rotation, principal.registry_key};
}

// Returns `function(library)`, which runs on a thread that may block.
template <typename Function, typename Value = std::invoke_result_t<Function, Library&>>
Awaitable<Value> RunOnLibrary(const RequestContext& context, Function function) {
  std::packaged_task<Value()> task([&] { return function(*context.services.settings.library); });
  co_await context.services.library_workers.RunJob(context.principal.id, context.last_byte_time,
                                                   std::ref(task));
  co_return task.get_future().get();
}

using LibraryHandler = ApiResult<HttpResponse> (*)(RequestContext&, Library&);

// Returns a route whose whole handler runs in RunOnLibrary.
Route BuildLibraryRoute(std::string method, std::string path_pattern, LibraryHandler handler,
                        Access access = Access::kUser);

// Sets the principal's matter from the header Seqsplit-Matter, if there is one. A GET request needs
// the role kRead in it, and any other kEdit.
Awaitable<ApiStatus> ApplyMatterHeader(RequestContext& context);

struct StoredDocument {
  FileInfo file;
  FileText text;
};

// Fails with the error of the file's conversion if it has no text.
ApiStatus CheckHasText(const FileInfo& file);

// Reserves the memory of a reply with `byte_count` bytes of `file`, and lets the person's removal
// from its matter end that reply.
Awaitable<ApiStatus> PrepareFileReply(RequestContext& context, const FileInfo& file,
                                      size_t byte_count);

// Reads a file for the request's prompt, and adds its context tags.
Awaitable<ApiResult<StoredDocument>> ReadStoredDocument(RequestContext& context,
                                                        const std::string& file_id);

// For a request that continues `previous`: adopts its context tags, and its matter's context scope
// if the person is still a member.
Awaitable<ApiStatus> InheritStoredFiles(RequestContext& context,
                                        const wire::ResponseHeader& previous);

}  // namespace seqsplit
