#include "api/answers/answer_delivery.h"

#include <algorithm>
#include <deque>
#include <functional>

#include "api/audit/request_audit.h"
#include "api/library/library_access.h"
#include "api/people/authentication.h"
#include "api/requests/passages.h"
#include "cluster/context_tags.h"
#include "selection/selection_service.h"

namespace seqsplit {
namespace {

using Clock = PendingCall::Clock;

constexpr size_t kMaxBufferedBytes = 64 * 1024;
// The comment is repeated, because no other node may have been ready the first time.
constexpr std::chrono::seconds kDrainCommentInterval(2);
// Progress starts the stream, so it waits until the nodes have granted or refused the request.
constexpr std::chrono::milliseconds kProgressDelay(500);
// The scheduler learns with a delay that an earlier choice has released its memory.
constexpr std::chrono::milliseconds kChoiceRetryDelay(200);
constexpr int kMaxChoiceRetryCount = 15;

void DeleteUnstoredRecord(ClusterService& cluster, const wire::ResponseHeader& header) {
  if (!header.is_temporary()) return;
  cluster.StartCall(DeleteCall{header.response_id(), header.principal()},
                    [](const ClientEvent&) {});
}

Awaitable<void> SendPartUnlessRevoked(RevocationMonitor& monitor,
                                      const DeferredArrays::PartSender& send_part,
                                      std::string part) {
  const ApiStatus status = co_await monitor.CheckKey();
  if (!status) throw boost::system::system_error(boost::asio::error::connection_aborted);
  co_await send_part(std::move(part));
}

// No error can be reported inside a JSON value, so a revocation after the first part of `text`
// closes the connection.
Awaitable<void> SendUntilRevocation(const DeferredArrays& arrays, std::string text,
                                    RevocationMonitor& monitor,
                                    DeferredArrays::PartSender send_part) {
  bool is_first_part = true;
  const DeferredArrays::PartSender send_checked_part = [&](std::string part) {
    return std::exchange(is_first_part, false)
               ? send_part(std::move(part))
               : SendPartUnlessRevoked(monitor, send_part, std::move(part));
  };
  co_await arrays.SendText(std::move(text), send_checked_part);
}

// Makes the loss of a matter whose file is in the prompt of `header` end the request.
Awaitable<ApiStatus> OpenTaggedMatters(const RequestContext& context,
                                       const wire::ResponseHeader& header) {
  std::vector<std::string> matter_ids;
  for (const std::string& tag : header.context_tags()) {
    if (IsOwnerTag(tag) && IsMatterPrincipal(tag) && tag != context.principal.matter_id)
      matter_ids.push_back(tag);
  }
  if (matter_ids.empty()) co_return ApiStatus();
  co_return co_await RunOnLibrary(context, [&](Library& library) -> ApiStatus {
    for (const std::string& matter_id : matter_ids) {
      // A former member keeps their private conversation.
      const Status status = OpenMatter(context, library, matter_id, MatterRole::kRead);
      if (!status && status.error().code != ErrorCode::kNotFound)
        return std::unexpected(status.error());
    }
    return {};
  });
}

class Delivery {
 public:
  Delivery(boost::asio::any_io_executor strand, RequestContext& context, AnswerFormat& format,
           DeferredArrays& deferred_arrays, bool is_streamed)
      : strand_(std::move(strand)),
        context_(context),
        format_(format),
        deferred_arrays_(deferred_arrays),
        is_streamed_(is_streamed) {}
  Delivery(const Delivery&) = delete;
  Delivery& operator=(const Delivery&) = delete;

  ~Delivery() {
    // What was sent need not have arrived, so a record that a client can ask for again only
    // expires.
    if (!pending_call_ || !is_new_request_ || idempotent_header_ || (is_streamed_ && answer_))
      return;
    if (!answer_) DeleteUnreadRecord();
    pending_call_.reset();
    if (answer_) DeleteUnstoredRecord(context_.services.cluster, answer_->GetHeader());
  }

  // A later choice competes with the earlier ones, so a busy refusal is repeated once they have
  // ended.
  void StartCall(ClientCall call, bool is_later_choice = false) {
    if (is_later_choice) retry_call_ = call;
    PrepareForCall(call);
    SendCall(std::move(call));
  }

  // Requires that SendAnswer has succeeded.
  const Answer& GetAnswer() const { return *answer_; }

  // Sends the events of the call if it is streamed. Calls `on_event` after each one that follows
  // the header.
  Awaitable<ApiStatus> SendAnswer(const std::function<void()>& on_event) try {
    // An earlier choice has started the stream.
    if (context_.exchange.GetSentStatus() != 0) comment_time_ = Clock::now() + kKeepAliveInterval;
    while (!IsFinished()) {
      const Clock::time_point wake_time =
          std::min({comment_time_, retry_time_, revocation_monitor_.GetNextCheckTime()});
      std::optional<ClientEvent> event = co_await pending_call_->WaitForEvent(wake_time);
      const ApiStatus status = co_await HandleEvent(std::move(event));
      if (!status) LogReadsUnlessRefused();
      if (!status && context_.exchange.GetSentStatus() != 0) {
        output_ += format_.FormatErrorEvent(status.error());
        co_await FlushOutput();
      }
      if (!status) co_return std::unexpected(status.error());
      if (answer_) on_event();
      AnnounceDrain();
      if (!output_.empty()) co_await FlushOutput();
    }
    co_return ApiStatus();
  } catch (const boost::system::system_error&) {
    LogReadsUnlessRefused();
    throw;
  }

 private:
  // A request that ends before its first token can leave a record with the text of its files.
  void LogReadsUnlessRefused() const {
    if (is_new_request_ && !is_refused_) LogPendingReads(context_);
  }

  void SendCall(ClientCall call) {
    pending_call_.emplace(strand_, context_.services.cluster, std::move(call),
                          /*retains_record=*/is_streamed_ || idempotent_header_);
  }

  void PrepareForCall(const ClientCall& call) {
    if (const auto* generate = std::get_if<GenerateCall>(&call)) {
      is_new_request_ = true;
      ends_when_opened_ = generate->is_background && !is_streamed_;
      if (!generate->header.idempotency_key().empty()) idempotent_header_ = generate->header;
      if (generate->reports_progress && MustReadWhole(*generate)) {
        unsent_read_reason_ =
            DecodeRecordMetadata(generate->header.api_metadata()).whole_reading_reason;
        std::ranges::replace_if(
            unsent_read_reason_, [](char byte) { return byte == '\n' || byte == '\r'; }, ' ');
      }
    }
    if (!is_streamed_) return;
    comment_time_ = context_.last_byte_time + context_.services.settings.limits.max_initial_silence;
  }

  // A choice is generated while earlier ones are sent, so its record exists before it is read.
  void DeleteUnreadRecord() {
    while (const std::optional<ClientEvent> event = pending_call_->PollEvent()) {
      if (const auto* opened = std::get_if<StreamOpened>(&*event))
        DeleteUnstoredRecord(context_.services.cluster, *opened->header);
    }
  }

  // False if the idempotency key has opened the response of another request.
  bool IsOwnResponse(const StreamOpened& opened) const {
    return !idempotent_header_ ||
           IsSameRequest(context_.request_identity, *idempotent_header_, *opened.header);
  }

  bool IsFinished() const {
    return answer_ && (ends_when_opened_ || answer_->GetState() != RecordState::kInProgress);
  }

  Awaitable<ApiStatus> HandleEvent(std::optional<ClientEvent> event) {
    const ApiStatus key_status = co_await revocation_monitor_.CheckKey();
    if (!key_status) co_return key_status;
    if (!event) {
      if (Clock::now() >= comment_time_) output_ += kKeepAliveComment;
      if (Clock::now() >= retry_time_) {
        retry_time_ = Clock::time_point::max();
        SendCall(*retry_call_);
      }
    } else if (const auto* failure = std::get_if<CallFailed>(&*event)) {
      if (retry_call_ && failure->error.code == ErrorCode::kBusy &&
          ++retry_count_ <= kMaxChoiceRetryCount) {
        retry_time_ = Clock::now() + kChoiceRetryDelay;
        co_return ApiStatus();
      }
      is_refused_ = !answer_ && failure->error.code != ErrorCode::kUnavailable;
      const auto mismatch = answer_ ? DescribeReleaseMismatch(answer_->GetHeader()) : std::nullopt;
      if (mismatch) co_return MakeApiError(409, "conflict", *mismatch);
      co_return std::unexpected(ConvertCallFailure(*failure));
    } else if (const auto* advanced = std::get_if<PrefillAdvanced>(&*event)) {
      AppendProgress(*advanced);
    } else if (const auto* opened = std::get_if<StreamOpened>(&*event)) {
      retry_call_.reset();
      if (!is_new_request_ && !opened->has_ended) {
        const ApiStatus status = co_await OpenTaggedMatters(context_, *opened->header);
        if (!status) co_return status;
      }
      if (!is_new_request_ || idempotent_header_) {
        if (!opened->has_ended) live_token_index_ = opened->stored_token_count;
        SEQSPLIT_ASSIGN_OR_CO_RETURN(
            read_permit_,
            co_await context_.ReserveLogprobRead(*opened->header, opened->stored_token_count));
      }
      co_return OpenAnswer(*opened);
    } else if (auto* committed = std::get_if<TokensCommitted>(&*event)) {
      for (wire::Token& token : committed->tokens) {
        AppendToken(std::move(token));
        if (output_.size() < kMaxBufferedBytes) continue;
        co_await FlushOutput();
        const ApiStatus status = co_await revocation_monitor_.CheckKey();
        if (!status) co_return status;
      }
      // An unfinished response whose stored tokens are sent is a live stream again.
      if (live_token_index_ && answer_->GetTokenCount() >= *live_token_index_) read_permit_.reset();
    } else {
      answer_->SetState(std::get<StreamEnded>(*event).state);
      if (is_streamed_) output_ += format_.FormatEndEvents(*answer_);
    }
    co_return ApiStatus();
  }

  void AppendProgress(const PrefillAdvanced& advanced) {
    if (Clock::now() < context_.last_byte_time + kProgressDelay) return;
    if (!unsent_read_reason_.empty())
      output_ += fmt::format(": read-reason {}\n", std::exchange(unsent_read_reason_, {}));
    output_ += fmt::format(": progress {:.3f} {}\n", advanced.completed_share,
                           advanced.predicted_time / std::chrono::milliseconds(1));
  }

  ApiStatus OpenAnswer(const StreamOpened& opened) {
    const bool is_readable = context_.principal.CanReadRecord(opened.header->api_metadata());
    if (!is_readable && !idempotent_header_)
      return std::unexpected(MakeNotFoundError(opened.header->response_id()));
    if (!is_readable || !IsOwnResponse(opened)) {
      is_refused_ = true;
      return MakeApiError(422, "idempotency_key_reused",
                          "The Idempotency-Key belongs to a request with other parameters.");
    }
    SEQSPLIT_ASSIGN_OR_RETURN(answer_, Answer::Create(context_.services.vocabularies, opened));
    answer_->DeferLongArrays(deferred_arrays_);
    // A repeated background request whose response has ended gets its tokens and its final state.
    if (opened.has_ended && idempotent_header_ &&
        opened.header->nonce() != idempotent_header_->nonce())
      ends_when_opened_ = false;
    // A retry can open a response with an earlier time than the one that it selected.
    if (const auto& time = answer_->GetMetadata().prompt_time) {
      context_.services.conversation_times.StoreTime(time->prompt_key, time->local_time_s);
    }
    if (is_streamed_) {
      output_ += format_.FormatStartEvents(*answer_);
      comment_time_ = Clock::now() + kKeepAliveInterval;
    }
    return {};
  }

  void AppendToken(wire::Token token) {
    ApiMetrics& metrics = context_.services.metrics;
    if (is_new_request_ && answer_->GetTokenCount() == 0) {
      const std::chrono::duration<double> elapsed = Clock::now() - context_.last_byte_time;
      metrics.first_token_seconds.Observe(elapsed.count());
      LogPendingReads(context_);
    }
    metrics.delivered_tokens.Increment();
    answer_->AppendToken(std::move(token));
    if (is_streamed_) output_ += format_.FormatTokenEvent(*answer_);
  }

  // A client learns the response's ID from the first token.
  void AnnounceDrain() {
    if (!is_streamed_ || Clock::now() < drain_comment_time_ || !answer_ || IsFinished() ||
        answer_->GetTokenCount() == 0 || !context_.services.cluster.IsHandoverDue()) {
      return;
    }
    drain_comment_time_ = Clock::now() + kDrainCommentInterval;
    output_ += kDrainComment;
  }

  Awaitable<void> FlushOutput() {
    comment_time_ = Clock::now() + kKeepAliveInterval;
    return SendUntilRevocation(deferred_arrays_, std::exchange(output_, {}), revocation_monitor_,
                               std::bind_front(&HttpExchange::SendEvents, &context_.exchange));
  }

  const boost::asio::any_io_executor strand_;
  RequestContext& context_;
  AnswerFormat& format_;
  DeferredArrays& deferred_arrays_;
  const bool is_streamed_;
  bool is_new_request_ = false;
  std::string unsent_read_reason_;  // It precedes the first progress comment.
  bool is_refused_ = false;         // The call has certainly stored no record.
  bool ends_when_opened_ = false;
  Clock::time_point drain_comment_time_;
  std::optional<wire::ResponseHeader> idempotent_header_;
  RevocationMonitor revocation_monitor_{
      context_.services.cluster, *context_.access,
      context_.review_step ? context_.review_step->blob_tags : std::vector<std::string>()};
  Clock::time_point comment_time_ = Clock::time_point::max();
  std::optional<PendingCall> pending_call_;
  std::optional<ClientCall> retry_call_;
  int retry_count_ = 0;
  Clock::time_point retry_time_ = Clock::time_point::max();
  std::optional<int> live_token_index_;
  SharedQuota::Permit read_permit_;
  std::optional<Answer> answer_;
  std::string output_;
};

}  // namespace

RouteResult DeliverAnswers(RequestContext& context, std::vector<ClientCall> calls,
                           AnswerFormat& format, bool is_streamed) {
  const auto strand = co_await boost::asio::this_coro::executor;
  context.has_own_monitor = true;
  DeferredArrays deferred_arrays;
  std::deque<Delivery> deliveries;
  const auto start_calls = [&](size_t call_count) {
    for (size_t index = deliveries.size(); index < call_count; ++index) {
      deliveries.emplace_back(strand, context, format, deferred_arrays, is_streamed)
          .StartCall(std::move(calls[index]), /*is_later_choice=*/index > 0);
    }
  };
  const std::function<void()> start_remaining_calls = [&] { start_calls(calls.size()); };
  start_calls(1);
  for (size_t index = 0; index < calls.size(); ++index) {
    if (index > 0) format.StartNextChoice(deliveries[index - 1].GetAnswer());
    const ApiStatus status = co_await deliveries[index].SendAnswer(start_remaining_calls);
    if (!status) co_return std::unexpected(status.error());
  }
  if (!is_streamed) {
    HttpResponse response = BuildJsonResponse(format.FormatBody(deliveries.back().GetAnswer()));
    if (deferred_arrays.IsEmpty()) co_return response;
    const DeferredArrays::PartSender send_part =
        std::bind_front(&HttpExchange::SendJsonPart, &context.exchange);
    RevocationMonitor monitor(context.services.cluster, *context.access);
    co_await SendUntilRevocation(deferred_arrays, std::move(response.body), monitor, send_part);
  }
  // A resume after the last event has sent nothing yet.
  if (context.exchange.GetSentStatus() == 0) co_await context.exchange.SendEvents("");
  co_return HttpResponse();
}

}  // namespace seqsplit
