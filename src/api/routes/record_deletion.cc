#include "api/routes/record_deletion.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <deque>
#include <set>

#include "api/answers/turn_links.h"

namespace seqsplit {
namespace {

using nlohmann::json;
using Clock = PendingCall::Clock;

// A deletion needs fewer machines than the search for its later turns, so it does not wait longer.
constexpr std::chrono::seconds kSearchTimeout(2);
// Each list takes a round trip to every storage node, and the core polls all that are open.
constexpr size_t kMaxConcurrentListCount = 6;
// No index finds a summarized follow-up, or an edited one of release 0.3.0. These bound the search.
constexpr std::array kRecentPageSizes = {20, 480};
constexpr int kMaxLegacyReadCount = 100;
constexpr int64_t kClockToleranceMs = 60'000;

bool HasCommonKey(const std::vector<std::string>& left, const std::vector<std::string>& right) {
  return std::ranges::find_first_of(left, right) != left.end();
}

// Finds the records whose prompts contain the record with the ID in the path.
class LaterTurnSearch {
 public:
  LaterTurnSearch(const RequestContext& context, Clock::time_point deadline)
      : context_(context), deadline_(deadline) {}

  // After a failure, GetIds can lack records.
  Awaitable<ApiStatus> FindTurns() {
    SEQSPLIT_ASSIGN_OR_CO_RETURN(const Answer answer, co_await ReadAnswer(context_.id));
    keys_ = ComputeTurnKeys(answer);
    min_unix_ms_ = answer.GetHeader().created_unix_ms() - kClockToleranceMs;
    own_turns_ = answer.GetMetadata().earlier_turns.value_or(EarlierTurns());
    std::vector<std::string> keys = ListTruncatedFirstMessageKeys(answer);
    if (!answer.GetMetadata().rotation_count)
      keys.insert(keys.begin(), ComputeLegacyFirstMessageKey(answer));
    keys.insert(keys.begin(), keys_.first_message_key);
    const ApiStatus status = co_await CheckCandidates(keys);
    co_return status ? CheckIsComplete() : status;
  }

  // Adds the turns that have got their record since FindTurns succeeded.
  Awaitable<ApiStatus> FindNewTurns() {
    deadline_ = Clock::now() + kSearchTimeout;
    std::vector<std::string> earlier_ids = std::exchange(ids_, {});
    const ApiStatus status = co_await CheckCandidates({&keys_.first_message_key, 1});
    std::erase_if(ids_,
                  [&](const std::string& id) { return std::ranges::count(earlier_ids, id) > 0; });
    ids_.insert(ids_.end(), earlier_ids.begin(), earlier_ids.end());
    co_return status ? CheckIsComplete() : status;
  }

  // Adds the uncertain turns whose first message is none of the conversation's, such as a summary.
  // Any record can be one, so it needs both the question and the answer.
  Awaitable<ApiStatus> FindSummarizedTurns() {
    if (keys_.message_keys.size() < 2) co_return ApiStatus();
    deadline_ = Clock::now() + kSearchTimeout;
    ListRecordsCall call = BuildListCall(/*first_message_key=*/"");
    for (const int page_size : kRecentPageSizes) {
      call.limit = page_size;
      SEQSPLIT_ASSIGN_OR_CO_RETURN(const RecordsListed page, co_await RunCall<RecordsListed>(call));
      for (const RecordListEntry& entry : page.records) {
        if (entry.created_unix_ms < min_unix_ms_) co_return ApiStatus();
        const EarlierTurns turns = ParseListedTurns(json::parse(entry.listed_metadata));
        const auto has_key = [&](const std::string& key) {
          return std::ranges::count(turns.message_keys, key) > 0;
        };
        if (IsCandidate(entry) && !IsContinuation(turns) && IsLater(turns) &&
            std::ranges::all_of(keys_.message_keys, has_key))
          uncertain_ids_.insert(entry.response_id);
      }
      if (!page.is_truncated) break;
      call.cursor_response_id = page.records.back().response_id;
      call.cursor_created_unix_ms = page.records.back().created_unix_ms;
    }
    co_return ApiStatus();
  }

  bool HasUnreadCandidates() const { return has_unread_candidates_; }

  // Newest first.
  const std::vector<std::string>& GetIds() const { return ids_; }
  // Those with the turn's question or answer among other messages. They can be its edited
  // follow-ups, or belong to other conversations.
  const std::set<std::string>& GetUncertainIds() const { return uncertain_ids_; }

 private:
  ApiStatus CheckIsComplete() const {
    if (missing_nodes_.empty()) return {};
    return MakeError(ErrorCode::kUnavailable, "These absent nodes can store later turns: {}.",
                     fmt::join(missing_nodes_, ", "));
  }

  template <typename Reply>
  Awaitable<ApiResult<Reply>> RunCall(ClientCall call) const {
    return CallCluster<Reply>(context_.services.cluster, std::move(call), deadline_);
  }

  Awaitable<ApiResult<Answer>> ReadAnswer(std::string response_id) const {
    const ClientCall call =
        ReadRecordCall{std::move(response_id), context_.principal.GetRecordOwner()};
    SEQSPLIT_ASSIGN_OR_CO_RETURN(const RecordRead record, co_await RunCall<RecordRead>(call));
    co_return Answer::Create(context_.services.vocabularies, record);
  }

  static EarlierTurns ParseListedTurns(const json& metadata) {
    const auto get_keys = [&](const char* pointer) {
      return metadata.value(json::json_pointer(pointer), std::vector<std::string>());
    };
    return {"", get_keys("/earlier_turns/turn_keys"), get_keys("/earlier_turns/message_keys")};
  }

  Awaitable<ApiResult<EarlierTurns>> ReadEarlierTurns(const RecordListEntry& entry) {
    const json metadata = json::parse(entry.listed_metadata);
    const bool has_turn_keys = metadata.contains("earlier_turns");
    EarlierTurns listed = ParseListedTurns(metadata);
    if (has_turn_keys) {
      // Release 0.3.0 stored no message keys.
      if (metadata["earlier_turns"].contains("message_keys") || IsContinuation(listed) ||
          !IsLater(listed) || entry.created_unix_ms < min_unix_ms_ ||
          legacy_read_ids_.contains(entry.response_id))
        co_return listed;
      has_unread_candidates_ |= legacy_read_ids_.size() == kMaxLegacyReadCount;
      if (has_unread_candidates_) co_return listed;
      legacy_read_ids_.insert(entry.response_id);
    }
    SEQSPLIT_ASSIGN_OR_CO_RETURN(const Answer answer, co_await ReadAnswer(entry.response_id));
    EarlierTurns turns = LinkEarlierTurns(answer.RestorePromptMessages(), /*previous=*/nullptr)
                             .value_or(EarlierTurns());
    if (!has_turn_keys) co_return turns;
    // IDs distinguish conversations that have the same text.
    if (!answer.GetMetadata().previous_response_id)
      listed.message_keys = std::move(turns.message_keys);
    co_return listed;
  }

  bool IsCandidate(const RecordListEntry& entry) const {
    return entry.response_id != context_.id &&
           context_.principal.CanReadRecord(entry.listed_metadata);
  }

  bool IsContinuation(const EarlierTurns& turns) const {
    return HasCommonKey(turns.turn_keys, keys_.turn_keys);
  }

  // An earlier turn, or another version of this one, can have an equal question before it.
  bool IsLater(const EarlierTurns& turns) const {
    return std::ranges::mismatch(turns.turn_keys, own_turns_.turn_keys).in1 !=
           turns.turn_keys.end();
  }

  void ClassifyCandidate(const std::string& response_id, const EarlierTurns& turns) {
    if (IsContinuation(turns)) {
      ids_.push_back(response_id);
    } else if (IsLater(turns) && HasCommonKey(turns.message_keys, keys_.message_keys)) {
      uncertain_ids_.insert(response_id);
    }
  }

  ListRecordsCall BuildListCall(const std::string& first_message_key) const {
    return {.principal = context_.principal.GetRecordOwner(),
            .first_message_key = first_message_key};
  }

  Awaitable<ApiStatus> CheckCandidates(std::span<const std::string> first_message_keys) {
    const auto strand = co_await boost::asio::this_coro::executor;
    std::deque<PendingCall> first_pages;
    auto next_key = first_message_keys.begin();
    for (const std::string& key : first_message_keys) {
      while (next_key != first_message_keys.end() && first_pages.size() < kMaxConcurrentListCount)
        first_pages.emplace_back(strand, context_.services.cluster, BuildListCall(*next_key++));
      SEQSPLIT_ASSIGN_OR_CO_RETURN(
          RecordsListed page, co_await WaitForReply<RecordsListed>(first_pages.front(), deadline_));
      first_pages.pop_front();
      const ApiStatus status = co_await CheckPages(BuildListCall(key), std::move(page));
      if (!status) co_return status;
    }
    co_return ApiStatus();
  }

  // `listed` is the first page of `call`.
  Awaitable<ApiStatus> CheckPages(ListRecordsCall call, RecordsListed listed) {
    while (true) {
      if (!listed.missing_nodes.empty()) missing_nodes_ = listed.missing_nodes;
      for (const RecordListEntry& entry : listed.records) {
        if (!IsCandidate(entry)) continue;
        const ApiResult<EarlierTurns> turns = co_await ReadEarlierTurns(entry);
        if (!turns && turns.error().status != 404) co_return std::unexpected(turns.error());
        if (turns) ClassifyCandidate(entry.response_id, *turns);
      }
      if (!listed.is_truncated) co_return ApiStatus();
      call.cursor_response_id = listed.records.back().response_id;
      call.cursor_created_unix_ms = listed.records.back().created_unix_ms;
      SEQSPLIT_ASSIGN_OR_CO_RETURN(listed, co_await RunCall<RecordsListed>(call));
    }
  }

  const RequestContext& context_;
  Clock::time_point deadline_;
  EarlierTurns keys_;
  EarlierTurns own_turns_;  // Those that the deleted record itself contains.
  std::vector<std::string> ids_;
  std::set<std::string> uncertain_ids_;
  std::vector<NodeId> missing_nodes_;
  int64_t min_unix_ms_ = 0;  // Of a later turn.
  std::set<std::string> legacy_read_ids_;
  bool has_unread_candidates_ = false;
};

Awaitable<ApiResult<ChangeApplied>> DeleteById(const RequestContext& context,
                                               const std::string& response_id) {
  return CallCluster<ChangeApplied>(context.services.cluster,
                                    DeleteCall{.response_id = response_id,
                                               .principal = context.principal.GetRecordOwner(),
                                               .check_access = context.access->BuildChangeCheck()});
}

Awaitable<ApiStatus> DeleteTurns(const RequestContext& context,
                                 std::span<const std::string> response_ids) {
  for (const std::string& response_id : response_ids) {
    const ApiResult<ChangeApplied> change = co_await DeleteById(context, response_id);
    if (!change && change.error().status != 404) co_return std::unexpected(change.error());
  }
  co_return ApiStatus();
}

}  // namespace

RouteResult DeleteRecord(const char* object_type, RequestContext& context) {
  const std::string mode = context.GetRequest().GetQueryValue("later_turns");
  const bool deletes_later_turns = mode == "delete";
  if (!deletes_later_turns && !mode.empty() && mode != "keep") {
    co_return MakeApiError(400, "invalid_value", "Parameter 'later_turns' must be keep or delete.",
                           "later_turns");
  }
  const ApiStatus access_status = co_await context.CheckRecordAccess();
  if (!access_status) co_return std::unexpected(access_status.error());
  LaterTurnSearch search(
      context, deletes_later_turns ? Clock::time_point::max() : Clock::now() + kSearchTimeout);
  ApiStatus search_status = co_await search.FindTurns();
  if (deletes_later_turns) {
    // A 404 is left to the record's own deletion, which confirms it with a majority.
    if (!search_status && search_status.error().status != 404) {
      search_status.error().message += " Nothing was deleted.";
      co_return std::unexpected(search_status.error());
    }
    // The record itself is the last, so that a repeat after a failure finds the remaining ones.
    const ApiStatus status = co_await DeleteTurns(context, search.GetIds());
    if (!status) co_return std::unexpected(status.error());
  }
  SEQSPLIT_ASSIGN_OR_CO_RETURN(const ChangeApplied change,
                               co_await DeleteById(context, context.id));
  // From now on, no request that continues a deleted turn gets a record.
  const size_t known_count = search.GetIds().size();
  if (search_status) search_status = co_await search.FindNewTurns();
  if (deletes_later_turns) {
    const auto new_ids = std::span(search.GetIds()).first(search.GetIds().size() - known_count);
    const ApiStatus status = co_await DeleteTurns(context, new_ids);
    if (!status) search_status = status;
  }
  if (search_status) search_status = co_await search.FindSummarizedTurns();
  if (!deletes_later_turns && !search.GetIds().empty())
    context.AddWarning("The records in 'later_turns.ids' still contain this record's text.");
  json later_turns = {{"ids", search.GetIds()},
                      {"deleted", deletes_later_turns},
                      {"is_complete", search_status && search.GetUncertainIds().empty() &&
                                          !search.HasUnreadCandidates()}};
  if (!search.GetUncertainIds().empty()) {
    later_turns["uncertain_ids"] = search.GetUncertainIds();
    context.AddWarning(
        "The records in 'later_turns.uncertain_ids' contain this record's question or answer, and "
        "were not deleted.");
  }
  co_return BuildChangeResponse(change, {{"id", context.id},
                                         {"object", object_type},
                                         {"deleted", true},
                                         {"later_turns", later_turns}});
}

}  // namespace seqsplit
