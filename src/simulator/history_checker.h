#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "simulator/simulated_cluster.h"

namespace seqsplit::simulator {

inline constexpr const char* kAdminKeyPrefix = "key/admin/";

// What clients, taken together, have asked of and seen of one response.
struct ResponseHistory {
  SharedHeader header;
  std::vector<wire::Token> reference_tokens;
  int delivered_count = 0;
  bool is_cancellation_requested = false;
  bool is_deletion_requested = false;
  std::optional<Duration> deletion_time;  // When a client was first told that it is deleted.
};

// One call, and what it has received.
struct CallHistory {
  int node = 0;
  ClientCall call;
  Duration start_time{0};
  std::string response_id;  // Empty for a GenerateCall until its StreamOpened.
  std::string principal;
  int delivered_count_at_start = 0;
  bool is_opened = false;
  int received_count = 0;
};

// Checks each client event against the promises, with the disks' true contents at that instant. A
// violation names its checker:
//   reference   tokens equal the reference run of the plan in their header
//   durability  a delivered token is on the disks of two machines
//   order       streams have no gap or duplicate, and no delivered token is retracted or lost
//   read        a read has every token that was delivered before it began
//   admission   no plan is below the accuracy floor, and every refusal is explicit
//   catch-up    no call that starts after a confirmed deletion or revocation contradicts it
//   idempotency an idempotency key opens one response, unless a client deletes that
//   agreement   the last admin key is never revoked
//   privacy     no call reads another principal's record
class HistoryChecker {
 public:
  HistoryChecker(Environment& environment, const SimulatedCluster& cluster)
      : environment_(environment), cluster_(cluster) {}

  CallHistory BeginCall(int node, ClientCall call);
  void CheckEvent(CallHistory& call, const ClientEvent& event);

  const std::map<std::string, ResponseHistory>& GetResponses() const { return responses_; }

 private:
  void CheckRead(CallHistory& call, const RecordRead& read);
  void CheckOpening(CallHistory& call, const SharedHeader& header);
  void CheckNewHeader(const wire::ResponseHeader& request, const wire::ResponseHeader& header);
  void CheckTokens(CallHistory& call, const std::vector<wire::Token>& tokens);
  void CheckDurability(const CallHistory& call, const ResponseHistory& response);
  void CheckEnd(const CallHistory& call, RecordState state);
  void CheckFailure(const CallHistory& call, const CallFailed& failure);
  void CheckCatchUp(const CallHistory& call, std::optional<Duration> confirmation_time,
                    const std::string& subject);
  void CheckRegistry(const CallHistory& call, const RegistryRead& read);
  void RecordConfirmation(std::optional<Duration>& time) const;
  void RecordChange(const CallHistory& call, const ChangeApplied& applied);

  Environment& environment_;
  const SimulatedCluster& cluster_;
  std::map<std::string, ResponseHistory> responses_;
  // By principal and key.
  std::map<std::pair<std::string, std::string>, std::string> response_ids_by_key_;
  std::map<std::string, std::optional<Duration>> revocation_times_;
  std::optional<Duration> first_admin_key_time_;
};

}  // namespace seqsplit::simulator
