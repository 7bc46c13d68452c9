#pragma once

// How routes reach the Library, and how a generation request uses a matter and its files.

#include "api/routes/route.h"
#include "library/library.h"

namespace seqsplit {

inline LibraryUser GetLibraryUser(const RequestContext& context) {
  const Principal& principal = context.principal;
  return {principal.id, principal.first_readable_rotation,
          context.access ? context.access->BuildChangeCheck() : nullptr, principal.matter_id};
}

template <typename Function, typename Value = std::invoke_result_t<Function, Library&>>
Awaitable<Value> RunOnLibraryPool(WorkerPool& pool, const RequestContext& context,
                                  Function function) {
  std::packaged_task<Value()> task([&] { return function(*context.services.settings.library); });
  co_await pool.RunJob(context.principal.id, context.last_byte_time, std::ref(task));
  co_return task.get_future().get();
}

// Returns `function(library)`, which runs on a thread that may block.
template <typename Function>
auto RunOnLibrary(const RequestContext& context, Function function) {
  return RunOnLibraryPool(context.services.library_workers, context, std::move(function));
}

// The same for a function that stores records. It can wait for a low disk or a slow link, so it
// must not hold a thread that a question or a deletion needs.
template <typename Function>
auto RunLibraryWrite(const RequestContext& context, Function function) {
  return RunOnLibraryPool(context.services.library_write_workers, context, std::move(function));
}

// The same for a deletion that takes a lock. It waits for a running edit or a crashed node, so it
// must not hold a thread that a question needs either.
template <typename Function>
auto RunLibraryDeletion(const RequestContext& context, Function function) {
  return RunOnLibraryPool(context.services.library_deletion_workers, context, std::move(function));
}

using LibraryHandler = ApiResult<HttpResponse> (*)(RequestContext&, Library&);

// These return a route whose whole handler runs in RunLibraryWrite, RunLibraryDeletion or
// RunOnLibrary.
Route BuildLibraryWriteRoute(std::string method, std::string path_pattern, LibraryHandler handler);
Route BuildLibraryDeletionRoute(std::string path_pattern, LibraryHandler handler);
Route BuildLibraryRoute(std::string method, std::string path_pattern, LibraryHandler handler,
                        Access access = Access::kUser);

// Opens the matter of the header Seqsplit-Matter, in which a GET request needs the role kRead and
// any other kEdit. Also opens the matter in the path, and the file of a review's step.
Awaitable<ApiStatus> OpenNamedMatters(RequestContext& context);

// Checks the person's `role` in the matter, and makes its loss end the request. Blocks.
Status OpenMatter(const RequestContext& context, Library& library, const std::string& matter_id,
                  MatterRole role);

// These two are the only readers of a stored document. They open its matter, and add the file to
// `context.access`. Unless the method is GET, they restart the retention periods. They block.
Result<FileText> ReadFileText(const RequestContext& context, Library& library,
                              const FileInfo& file);
Result<std::string> ReadFileBytes(const RequestContext& context, Library& library,
                                  const FileInfo& file);

// Fails with the error of the file's conversion if it has no text.
ApiStatus CheckHasText(const FileInfo& file);

// Both run their Library call on a thread that may block. The first also applies CheckHasText.
Awaitable<ApiResult<FileInfo>> FindDocument(const RequestContext& context,
                                            const std::string& file_id);
Awaitable<ApiResult<FileText>> ReadDocument(const RequestContext& context, const FileInfo& file);

// Notes that the prompt has a file of `owner_id`, which is empty for an attachment. Without the
// header Seqsplit-Matter, a request has a matter's scope only if that is the owner of all its
// files.
void AddPromptOwner(RequestContext& context, const std::string& owner_id);

// Returns whether a file in the context tags of `header`, or its matter, has been deleted. Blocks.
Result<bool> IsTaggedFileDeleted(Library& library, const wire::ResponseHeader& header);

// Fails with status 404 if `header` is that of a review's step, and its file has been deleted.
// Stores erase such a record soon, or RunStepCleanup does if release 0.3.0 wrote it.
Awaitable<ApiStatus> CheckStepFileExists(const RequestContext& context,
                                         const wire::ResponseHeader& header);

// For a request that continues `previous`: adopts its context tags, and its matter's context scope
// if the person is still a member. Restarts the retention periods of their matters.
Awaitable<ApiStatus> InheritStoredFiles(RequestContext& context,
                                        const wire::ResponseHeader& previous);

}  // namespace seqsplit
