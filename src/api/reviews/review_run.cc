#include "api/reviews/review_run.h"

#include <boost/asio/experimental/awaitable_operators.hpp>

#include "api/library/library_access.h"
#include "api/people/authentication.h"
#include "api/reviews/internal_client.h"
#include "base/bytes.h"
#include "base/crypto.h"
#include "base/request_memory.h"
#include "cluster/context_tags.h"
#include "library/blob_records.h"
#include "library/object_deletions.h"
#include "reviews/review_expiry.h"
#include "reviews/sections.h"

namespace seqsplit {
namespace {

using nlohmann::json;
using Clock = std::chrono::steady_clock;
using namespace boost::asio::experimental::awaitable_operators;

// Leaves the person a part of their 64 open flex requests.
constexpr size_t kMaxOpenStepCount = 56;
// A short queue keeps a document's cells together, so that its context is not evicted between them.
constexpr size_t kOpenStepCountPerNode = 14;
// Two documents are in prefill while the answers to the others are decoded.
constexpr size_t kOpenDocumentCountPerNode = 4;
// An open step has its row's text, its request as JSON and as bytes, and the parser's copy.
constexpr size_t kStepBytesPerTextByte = 4;
constexpr size_t kMaxOpenStepBytes = size_t{32} << 20;  // Of one run.
// A run holds its memory while its steps reserve their bodies and schemas, so it leaves them some.
constexpr int64_t kStepHeadroomBytes = int64_t{48} << 20;
constexpr int kMaxUnavailableRetryCount = 30;
constexpr int kMaxErasedStepRetryCount = 8;
constexpr int kMaxStepReplacementCount = 2;
constexpr std::chrono::seconds kCheckpointInterval(5);
// Both give a shorter interval than the idle timeout in review_cleanup.cc.
constexpr int kRenewalsPerRetentionPeriod = 16;
constexpr std::chrono::minutes kMaxRenewalInterval(15);
constexpr std::chrono::milliseconds kEventInterval(50);
constexpr std::chrono::milliseconds kDeletionCheckInterval(250);

// Computes one result from the answers that it requests. It must be deterministic.
using Step = std::function<Result<json>(const AnswerGenerator&)>;
using IndexedTask = std::function<Awaitable<void>(size_t index)>;

// Returns the size of the longest text that one step of `review` reads.
size_t CountMaxStepTextBytes(const Review& review) {
  size_t byte_count = 1;
  for (const DocumentSection& section : review.sections)
    byte_count = std::max(byte_count, section.end - section.begin);
  if (review.columns.empty()) return byte_count;
  for (const ReviewDocument& document : review.documents)
    byte_count = std::max(byte_count, document.text.size() + document.file_text_byte_count);
  return byte_count;
}

// True if no node can finish the step's record: it has a wrong token, is of another release's
// numerics, or was cancelled.
bool IsUnfinishable(const ApiResult<json>& reply) {
  if (reply) return reply->value("cancelled", false);
  return reply.error().code == "data_corrupt" || reply.error().code == "conflict";
}

// Used on the request's strand only.
class ReviewRun {
 public:
  ReviewRun(RequestContext& context, const ReviewStore& store, const Review& review,
            ReviewResults results, bool is_streamed)
      : context_(context),
        store_(store),
        review_(review),
        results_(std::move(results)),
        is_streamed_(is_streamed) {
    for (const auto& [id, result] : results_) AppendResultEvent(result);
  }

  RouteResult RunSteps() {
    SEQSPLIT_ASSIGN_OR_CO_RETURN(const StatusRead cluster, co_await context_.ReadStatus());
    const size_t node_count = std::max<size_t>(json::parse(cluster.json).at("nodes").size(), 1);
    SEQSPLIT_ASSIGN_OR_CO_RETURN(const RequestMemory::Reservation memory, ReserveStepMemory());
    const size_t step_count = std::min(kOpenStepCountPerNode * node_count, max_open_step_count_);
    open_document_count_ =
        std::clamp<size_t>(step_count / std::max<size_t>(review_.columns.size(), 1), 1,
                           kOpenDocumentCountPerNode * node_count);
    // A run without a stream also takes long, so its audit entry does not wait for the reply.
    if (context_.exchange.on_send_part) context_.exchange.on_send_part();
    context_.has_own_monitor = true;
    context_.access->MarkChangeAsStarted();
    co_await (MakeAndStoreResults() || SendEventsUntilEnd());
    // The client has seen these results, so they are stored even if it has left.
    co_await boost::asio::this_coro::reset_cancellation_state();
    co_await StoreResults();
    const json review = FormatReview(review_, results_);
    if (is_streamed_) {
      const json end_event = status_ ? json{{"type", "review.completed"}, {"review", review}}
                                     : json{{"error", FormatErrorJson(status_.error())}};
      events_ += FormatDataEvent(end_event) + (status_ ? "data: [DONE]\n\n" : "");
      co_await context_.exchange.SendEvents(std::move(events_));
    }
    if (!status_) co_return std::unexpected(status_.error());
    co_return BuildJsonResponse(review);
  }

 private:
  // Sets `max_open_step_count_` to as many steps as the free memory holds. Fails if that is none.
  Result<RequestMemory::Reservation> ReserveStepMemory() {
    const size_t step_bytes = kStepBytesPerTextByte * CountMaxStepTextBytes(review_);
    const size_t step_count =
        review_.documents.size() * review_.columns.size() + review_.sections.size();
    max_open_step_count_ = std::clamp<size_t>(std::min(kMaxOpenStepBytes / step_bytes, step_count),
                                              1, kMaxOpenStepCount);
    for (;; max_open_step_count_ /= 2) {
      auto memory = RequestMemory::GetProcessMemory().TryReserveBytes(
          static_cast<int64_t>(max_open_step_count_ * step_bytes), kStepHeadroomBytes);
      if (memory || max_open_step_count_ == 1) return memory;
    }
  }

  void RecordFailure(const ApiError& error) {
    if (status_) status_ = std::unexpected(error);
  }

  void AppendResultEvent(const json& result) {
    if (is_streamed_) events_ += FormatDataEvent({{"type", "review.result"}, {"result", result}});
  }

  void AddResult(const std::string& id, json result) {
    result["id"] = id;
    AppendResultEvent(result);
    results_[id] = unstored_results_[id] = std::move(result);
  }

  // Only this coroutine ends the run, so that no cancellation interrupts a write. It never throws,
  // because the operator || would then wait for the steps.
  Awaitable<void> SendEventsUntilEnd() try {
    RevocationMonitor monitor(context_.services.cluster, *context_.access);
    for (Clock::time_point keep_alive_time; status_ && !is_finished_;) {
      const ApiStatus key_status = co_await monitor.CheckKey();
      if (!key_status) {
        events_.clear();
        RecordFailure(key_status.error());
      } else if (context_.services.cluster.IsHandoverDue()) {
        RecordFailure({503, "unavailable", "This node is leaving. Run the review on another."});
      } else if (is_streamed_ && (!events_.empty() || Clock::now() >= keep_alive_time)) {
        keep_alive_time = Clock::now() + kKeepAliveInterval - kEventInterval;
        if (events_.empty()) events_ = kKeepAliveComment;
        co_await context_.exchange.SendEvents(std::exchange(events_, ""));
      }
      co_await WaitForDelay(kEventInterval);
    }
  } catch (const boost::system::system_error&) {
    RecordFailure({503, "unavailable", "The connection failed."});
  }

  // Ends only by its cancellation.
  Awaitable<void> MakeAndStoreResults() {
    const IndexedTask run_role = [this](size_t index) {
      return index == 0 ? MakeResults() : StoreResultsPeriodically();
    };
    co_await RunTasks(2, 2, run_role);
    is_finished_ = true;
    co_await WaitForDelay(Clock::duration::max());
  }

  Awaitable<void> MakeResults() {
    if (review_.columns.empty()) {
      co_await AnswerBySections();
    } else {
      const IndexedTask fill_row = std::bind_front(&ReviewRun::FillRow, this);
      co_await RunTasks(review_.documents.size(), open_document_count_, fill_row);
    }
    has_all_results_ = true;
  }

  // A result that is sent and not yet stored here is durable in the records of its steps.
  Awaitable<void> StoreResultsPeriodically() {
    while (status_ && (!has_all_results_ || !unstored_results_.empty())) {
      const Clock::time_point checkpoint_time = Clock::now() + kCheckpointInterval;
      while (!has_all_results_ && Clock::now() < checkpoint_time) {
        co_await WaitForDelay(kEventInterval);
        co_await FailIfDeleted();
      }
      co_await StoreResults();
    }
  }

  // A step can take minutes, and only its result's write would notice the deletion.
  Awaitable<void> FailIfDeleted() {
    if (Clock::now() < deletion_check_time_) co_return;
    deletion_check_time_ = Clock::now() + kDeletionCheckInterval;
    const Status status = co_await RunOnLibrary(context_, [&](Library& library) -> Status {
      const std::string key_prefix =
          FormatObjectDeletionPrefix({.owner_id = context_.principal.GetRecordOwner(),
                                      .name = review_.id,
                                      .purpose = std::string(kReviewPurpose)});
      const Result<RegistryRead> deletions = library.GetClient().RunCall<RegistryRead>(
          ReadRegistryCall{.key_prefix = key_prefix, .requires_lease = false});
      if (!deletions || deletions->entries == earlier_deletions_) return {};
      // The entries can be those of an earlier review with this ID.
      SEQSPLIT_RETURN_IF_ERROR(store_.ReadDefinition(kReviewPurpose, review_.id));
      earlier_deletions_ = deletions->entries;
      return {};
    });
    if (!status && status.error().code == ErrorCode::kNotFound) RecordFailure(status.error());
  }

  // A temporary review expires without writes, and one step can outlast the retention period.
  bool IsRenewalDue() const {
    const Duration period = context_.services.cluster.GetSettings()->GetRetentionPeriod();
    return status_ && !has_all_results_ && period > Duration() && IsTemporaryReviewId(review_.id) &&
           Clock::now() - store_time_ >=
               std::min<Duration>(period / kRenewalsPerRetentionPeriod, kMaxRenewalInterval);
  }

  Awaitable<void> StoreResults() {
    if (unstored_results_.empty() && !IsRenewalDue()) co_return;
    store_time_ = Clock::now();
    const ReviewResults batch = unstored_results_;
    const Status status = co_await RunLibraryWrite(
        context_, [&](Library&) { return store_.AddResults(review_.id, batch); });
    for (const auto& [id, result] : batch) unstored_results_.erase(id);
    // A later renewal replaces one that has failed.
    if (!status && !batch.empty()) RecordFailure(status.error());
  }

  // Runs `task` for each index below `task_count`, in order, with up to `concurrency` at a time.
  Awaitable<void> RunTasks(size_t task_count, size_t concurrency, const IndexedTask& task) {
    size_t next_index = 0;
    co_await RunTaskLoops(std::min(task_count, concurrency), task_count, next_index, task);
  }

  Awaitable<void> RunTaskLoops(size_t loop_count, size_t task_count, size_t& next_index,
                               const IndexedTask& task) try {
    if (loop_count > 1) {
      co_await (RunTaskLoops(loop_count / 2, task_count, next_index, task) &&
                RunTaskLoops(loop_count - loop_count / 2, task_count, next_index, task));
    }
    while (status_ && next_index < task_count) co_await task(next_index++);
  } catch (const boost::system::system_error&) {
    RecordFailure({503, "unavailable", "The run was interrupted."});
  } catch (const std::exception&) {
    RecordFailure({500, "data_corrupt", "The stored review is malformed."});
  }

  Awaitable<ApiResult<json>> RequestCompletion(ModelRequest request, ReviewStep source,
                                               const std::string& step_tag) {
    request["metadata"] = {{"conversation", review_.id}, {"review", review_.id}};
    if (!step_tag.empty()) {
      request["metadata"]["step_tag"] = step_tag;
      source.blob_tags.push_back(FormatBlobTag({context_.principal.GetRecordOwner(), step_tag}));
    }
    if (source.file)
      source.blob_tags.push_back(FormatBlobTag({source.file->owner_id, source.file->blob_id}));
    const std::string body = request.dump();
    request = nullptr;
    std::string key = EncodeHex(
        Sha256().Update(context_.services.settings.model_shape.model_hash).Update(body).Finish());
    const auto check_tag = [&](Library& library) {
      return IsBlobDeleted(library.GetClient(), context_.principal.GetRecordOwner(), step_tag);
    };
    for (int unavailable_count = 0, replacement_count = 0;;) {
      if (!step_tag.empty()) {
        const Result<bool> is_deleted = co_await RunOnLibrary(context_, check_tag);
        if (is_deleted.value_or(false))
          co_return MakeError(ErrorCode::kNotFound, "The step's document has been removed.");
      }
      ApiResult<json> reply =
          co_await client_.RequestJson("POST", "/v1/chat/completions", body, key, source);
      if (IsUnfinishable(reply)) {
        if (++replacement_count > kMaxStepReplacementCount)
          co_return reply ? MakeApiError(409, "cancelled", "A step of the review was cancelled.")
                          : std::unexpected(reply.error());
        // The key keeps its record. A derived one could have such a record from an earlier run.
        key = EncodeHex(GenerateRandomBytes(16));
        continue;
      }
      if (reply || (reply.error().status != 429 && reply.error().status != 503)) co_return reply;
      if (reply.error().code == "unavailable" && ++unavailable_count > kMaxUnavailableRetryCount)
        co_return reply;
      co_await WaitForDelay(kRetryAfter);
    }
  }

  // `step` cannot wait, so it is replayed with one more answer each time, until it requests none.
  // Returns its result with "response_ids" and "is_truncated". A failure that is neither the step's
  // own nor the deletion of its file also ends the run. Fails with kCancelled if an edit has
  // removed the document with `document_tag`.
  Awaitable<Result<json>> RunStep(const Step& step, ReviewStep source,
                                  std::string document_tag = "") {
    std::string step_tag = document_tag;
    std::vector<Result<ModelAnswer>> answers;
    json details = {{"response_ids", json::array()}};
    int erasure_count = 0;
    while (true) {
      ModelRequest pending_request;
      size_t answer_index = 0;
      const AnswerGenerator replay_answer =
          [&](const ModelRequest& request) -> Result<ModelAnswer> {
        if (answer_index < answers.size()) return answers[answer_index++];
        pending_request = request;
        return MakeError(ErrorCode::kCancelled, "the answer is pending");
      };
      Result<json> result = co_await context_.RunOnWorker([&] { return step(replay_answer); });
      if (pending_request.is_null()) {
        if (result) result->update(details);
        co_return result;
      }
      const ApiResult<json> reply =
          co_await RequestCompletion(std::move(pending_request), source, step_tag);
      if (reply) {
        const json& choice = reply->at("choices").at(0);
        answers.emplace_back()->AppendChoice(choice);
        details["response_ids"].push_back(reply->at("id"));
        details["is_truncated"] = choice.at("finish_reason") != "stop";
      } else if (reply.error().status == 413 || reply.error().code == "context_length_exceeded") {
        answers.emplace_back(MakeError(ErrorCode::kLimitExceeded, "{}", reply.error().message));
      } else {
        if (reply.error().status == 404 && !step_tag.empty()) {
          const bool is_removed = co_await RunOnLibrary(
              context_, [&](Library&) { return IsDocumentRemoved(document_tag); });
          if (is_removed) co_return MakeError(ErrorCode::kCancelled, "the document is removed");
          // A merge can add the marker of another cluster's removal.
          const Result<int64_t> restore_version =
              co_await RunOnLibrary(context_, std::mem_fn(&Library::ReadRestoreVersion));
          if (step_tag == document_tag && restore_version.value_or(0) > 0) {
            step_tag = FormatRestoredStepTag(document_tag, restore_version.value());
            continue;
          }
        }
        if (reply.error().status == 404 && source.file) {
          const Result<FileInfo> file = co_await RunOnLibrary(
              context_, [&](Library&) { return store_.FindDocumentFile(source.file->id); });
          if (!file && file.error().code == ErrorCode::kNotFound)
            co_return std::unexpected(file.error());
          // The deletion of one copy has erased the step's record. A repeat opens another copy.
          if (file && status_ && ++erasure_count <= kMaxErasedStepRetryCount) {
            source.file = *file;
            co_await WaitForDelay(kEventInterval);
            continue;
          }
        }
        RecordFailure(reply.error());
        co_return result;
      }
    }
  }

  bool IsDocumentRemoved(const std::string& step_tag) const {
    const Result<StoredDefinition> current = store_.ReadDefinition(kReviewPurpose, review_.id);
    return current && std::ranges::count(current->content.get<Review>().documents, step_tag,
                                         &ReviewDocument::step_tag) == 0;
  }

  Awaitable<Result<ReviewDocumentText>> ReadDocumentText(const ReviewDocument& document) {
    co_return co_await RunOnLibrary(
        context_, [&](Library&) { return ReadReviewDocument(context_, store_, document); });
  }

  // The cells of a row start together, so that one prefill serves them all.
  Awaitable<void> FillRow(size_t row_index) {
    const ReviewDocument& document = review_.documents[row_index];
    std::vector<const ReviewColumn*> columns;
    for (const ReviewColumn& column : review_.columns) {
      if (!results_.contains(FormatCellId(document, column))) columns.push_back(&column);
    }
    if (columns.empty()) co_return;
    const Result<ReviewDocumentText> text = co_await ReadDocumentText(document);
    if (!text && text.error().code != ErrorCode::kNotFound &&
        text.error().code != ErrorCode::kUnsupported)
      RecordFailure(text.error());
    const IndexedTask fill_cell = [&](size_t index) {
      return FillCell(document, text, *columns[index]);
    };
    co_await RunTasks(columns.size(), max_open_step_count_, fill_cell);
  }

  Awaitable<void> FillCell(const ReviewDocument& document, const Result<ReviewDocumentText>& text,
                           const ReviewColumn& column) {
    const Step read_cell = [&](const AnswerGenerator& generate_answer) -> Result<json> {
      if (!text) return std::unexpected(text.error());
      return ReadCell(column, {document.name, text->text, document.file_id}, generate_answer);
    };
    const ReviewStep source{text ? text->file : std::nullopt};
    const Result<json> result = co_await RunStep(read_cell, source, document.step_tag);
    if (!status_ || (!result && result.error().code == ErrorCode::kCancelled)) co_return;
    json cell = result ? *result : json{{"status", "failed"}, {"error", result.error().message}};
    cell.erase("is_truncated");  // ReadCell rejects an incomplete value itself.
    cell.update({{"type", "cell"}, {"document_id", document.id}, {"column_id", column.id}});
    const std::string id = FormatCellId(document, column);
    AddResult(id, std::move(cell));
    if (!document.step_tag.empty())
      unstored_results_[id][kRowRevisionField] = document.row_revision;
  }

  // Adds the result `id`, which is `fields` with the answer to `request` as its "text".
  Awaitable<void> GenerateText(std::string id, json fields, ModelRequest request,
                               ReviewStep source) {
    if (results_.contains(id)) co_return;
    const Step generate_text = [&](const AnswerGenerator& generate_answer) -> Result<json> {
      SEQSPLIT_ASSIGN_OR_RETURN(const ModelAnswer answer, generate_answer(request));
      fields["text"] = answer.text;
      return fields;
    };
    Result<json> result = co_await RunStep(generate_text, source);
    if (result && id == kAnswerResultId) co_await CheckQuotations(*result);
    if (!result) RecordFailure(result.error());
    if (result && (status_ || id != kAnswerResultId)) AddResult(id, *std::move(result));
  }

  // Adds "unconfirmed_quotations" to `answer`, and extends its "method". A deleted file confirms
  // nothing.
  Awaitable<void> CheckQuotations(json& answer) {
    const std::string answer_text = answer.at("text");
    std::vector<std::string_view> quotations =
        co_await context_.RunOnWorker([&] { return ListQuotations(answer_text); });
    const size_t quotation_count = quotations.size();
    for (const ReviewDocument& document : review_.documents) {
      if (quotations.empty()) break;
      const Result<ReviewDocumentText> text = co_await ReadDocumentText(document);
      if (!text && text.error().code == ErrorCode::kNotFound) continue;
      if (!text) co_return RecordFailure(text.error());
      co_await context_.RunOnWorker(
          [&] { RemoveConfirmedQuotations(answer_text, text->text, quotations); },
          text->text.size());
    }
    answer["unconfirmed_quotations"] = quotations;
    answer["method"] = answer.at("method").get<std::string>() + " " +
                       DescribeQuotationCheck(quotation_count, quotations);
  }

  // Sections start in order, so only the text of the current document is kept.
  Awaitable<void> ReadSection(size_t index) {
    if (results_.contains(FormatNoteId(0, index))) co_return;
    const ReviewDocument& document = review_.documents.at(review_.sections[index].document_index);
    if (current_document_ != &document) {
      Result<ReviewDocumentText> text = co_await ReadDocumentText(document);
      if (!text) co_return RecordFailure(text.error());
      current_document_ = &document;
      current_text_ = *std::move(text);
    }
    json fields = {{"type", "section"}, {"label", FormatSectionLabel(review_, index)}};
    ModelRequest request = BuildSectionRequest(review_, index, current_text_.text);
    ReviewStep source{current_text_.file};
    co_await GenerateText(FormatNoteId(0, index), std::move(fields), std::move(request),
                          std::move(source));
  }

  Awaitable<void> AnswerBySections() {
    size_t note_count = review_.sections.size();
    const IndexedTask read_section = std::bind_front(&ReviewRun::ReadSection, this);
    co_await RunTasks(note_count, open_document_count_, read_section);
    for (int level = 0; status_ && note_count > 0 && !results_.contains(kAnswerResultId); ++level) {
      std::vector<json> notes(note_count);
      for (size_t index = 0; index < note_count; ++index)
        notes[index] = results_.at(FormatNoteId(level, index));
      const std::vector<std::span<const json>> groups = GroupNotes(review_, notes);
      const IndexedTask merge_group = [&](size_t index) {
        const bool is_final = groups.size() == 1;
        const json fields =
            is_final ? json{{"type", "answer"}, {"method", DescribeMethod(review_, results_)}}
                     : json{{"type", "merge"}};
        return GenerateText(is_final ? kAnswerResultId : FormatNoteId(level + 1, index), fields,
                            BuildMergeRequest(review_, groups[index], is_final), {});
      };
      note_count = groups.size();
      co_await RunTasks(note_count, open_document_count_, merge_group);
    }
  }

  RequestContext& context_;
  const ReviewStore& store_;
  const Review& review_;
  ReviewResults results_;
  const bool is_streamed_;
  InternalClient client_{context_};
  size_t max_open_step_count_ = 1;
  size_t open_document_count_ = 1;
  ReviewResults unstored_results_;
  Clock::time_point store_time_ = Clock::now();
  Clock::time_point deletion_check_time_;
  RegistryEntries earlier_deletions_;  // Of this ID, before the review's creation.
  std::string events_;                 // Not sent yet.
  const ReviewDocument* current_document_ = nullptr;
  ReviewDocumentText current_text_;
  ApiStatus status_;
  bool has_all_results_ = false;
  bool is_finished_ = false;  // The results are stored too.
};

}  // namespace

Result<ReviewDocumentText> ReadReviewDocument(const RequestContext& context,
                                              const ReviewStore& store,
                                              const ReviewDocument& document) {
  if (document.file_id.empty()) return ReviewDocumentText{document.text};
  SEQSPLIT_ASSIGN_OR_RETURN(FileInfo file, store.FindDocumentFile(document.file_id));
  if (file.text_byte_count == 0) {
    return MakeError(ErrorCode::kUnsupported, "The file '{}' has no text. {}", file.id,
                     file.error_message);
  }
  SEQSPLIT_ASSIGN_OR_RETURN(FileText text,
                            ReadFileText(context, *context.services.settings.library, file));
  return ReviewDocumentText{std::move(text.text), std::move(file)};
}

RouteResult RunReview(RequestContext& context, const ReviewStore& store, const Review& review,
                      ReviewResults results, bool is_streamed) {
  ReviewRun run(context, store, review, std::move(results), is_streamed);
  co_return co_await run.RunSteps();
}

}  // namespace seqsplit
