// Fuzzes NodeCore with peer messages. A random message rarely names a live job, span or record, so
// the target runs a simulated cluster and changes fields of the messages that its nodes exchange.
// The nodes trust each other: a changed message may cost an answer, but must not end a process.

#include "fuzz/fuzz_target.h"
#include "fuzz/message_mutation.h"
#include "simulator/simulated_cluster.h"

namespace seqsplit::fuzz {
namespace {

using namespace std::chrono_literals;
using simulator::Environment;
using simulator::SimulatedCluster;

constexpr int kMessageTypeCount = 64;

// Returns a number below kMessageTypeCount for the case of the envelope's body.
int GetMessageType(const wire::Envelope& envelope) {
  if (envelope.has_session()) return envelope.session().body_case();
  return envelope.has_replication() ? kMessageTypeCount - 1 - envelope.replication().body_case()
                                    : 0;
}

// Byte i of the input is 0, or selects how often and how messages of type i change. The bytes after
// kMessageTypeCount select other changes.
class MessageMutator {
 public:
  explicit MessageMutator(std::string_view input) : input_(input) {
    input_.resize(std::max<size_t>(input_.size(), kMessageTypeCount));
    std::seed_seq seed(input_.begin(), input_.end());
    random_.seed(seed);
  }

  void operator()(MessageReceived& message) {
    const int selector = static_cast<uint8_t>(input_[GetMessageType(message.envelope)]);
    if (selector == 0 || random_() % (1 + selector % 4) != 0) return;
    for (int count = 1 + selector / 128; count > 0; --count) {
      MutateMessage(message.envelope, random_);
    }
    if (random_() % 16 == 0) message.attachment = nullptr;
  }

 private:
  std::string input_;
  std::mt19937 random_;
};

GenerateCall BuildCall(int prompt_token_count) {
  GenerateCall call;
  call.header.set_principal("user");
  call.header.set_idempotency_key(std::to_string(prompt_token_count));
  call.header.mutable_prompt_tokens()->Resize(prompt_token_count, 1);
  call.header.mutable_sampling()->set_top_p(1);
  call.header.mutable_sampling()->set_max_tokens(80);
  return call;
}

// Runs a prefill, a decode, the loss of a node, a resume, a cache hit and a deletion. Returns
// whether a stream opened.
bool RunScenario(Environment& environment, SimulatedCluster& cluster) {
  std::string response_id;
  const auto handle_event = [&](const std::optional<ClientEvent>& event) {
    const auto* opened = event ? std::get_if<StreamOpened>(&*event) : nullptr;
    if (opened != nullptr) response_id = opened->header->response_id();
  };
  environment.RunFor(600ms);
  cluster.StartCall(0, BuildCall(700), handle_event);
  environment.RunFor(700ms);
  cluster.Crash(0, false);
  cluster.Start(cluster.CountNodes() - 1);
  environment.RunFor(100ms);
  cluster.StartCall(1, ResumeCall{response_id, "user"}, handle_event);
  environment.RunFor(700ms);
  cluster.StartCall(2, BuildCall(720), handle_event);
  cluster.StartCall(2, ListRecordsCall{"user"}, handle_event);
  environment.RunFor(300ms);
  cluster.StartCall(1, DeleteCall{response_id, "user"}, handle_event);
  cluster.StartCall(2, ReadStatusCall{true}, handle_event);
  environment.RunFor(200ms);
  return !response_id.empty();
}

bool RunPeerMessages(std::string_view input) {
  // Seeds of clusters with three nodes and a spare. The second one moves KV heads.
  constexpr std::array kSimulationSeeds = {1, 47};
  Environment environment(kSimulationSeeds[TakeByte(input) % kSimulationSeeds.size()], false);
  SimulatedCluster cluster(environment);
  cluster.SetMessageFilter(MessageMutator(input));
  return RunScenario(environment, cluster) && !environment.GetViolation();
}

}  // namespace

std::vector<FuzzTarget> ListPeerTargets() {
  const std::string selectors(kMessageTypeCount + 4, '\0');
  return {{"peer_messages", {"0" + selectors, "1" + selectors}, RunPeerMessages}};
}

}  // namespace seqsplit::fuzz
