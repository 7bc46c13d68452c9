#include "net/transport.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <boost/asio/io_context.hpp>
#include <list>
#include <thread>

#include "base/worker_id.h"
#include "net/certificate.h"

namespace seqsplit {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

struct TestNode {
  bool IsConnected() const { return !transport->ListConnectedPeers().empty(); }
  bool IsRejected() const { return !transport->GetLastRejection().empty(); }

  std::vector<std::string> ListHeaders() const {
    std::vector<std::string> headers;
    headers.reserve(frames.size());
    for (const Frame& frame : frames) headers.push_back(frame.header);
    return headers;
  }

  std::string private_key = GeneratePrivateKey();
  std::unique_ptr<Transport> transport;
  std::vector<Frame> frames;
  std::vector<PeerEvent> events;
};

// All nodes run on one event loop and listen on loopback.
class TransportTest : public testing::Test {
 protected:
  TestNode& StartNode(std::string node_id, PeerTrust trust = {{"first secret"}},
                      const std::string& enrolment_id = "") {
    TestNode& node = nodes_.emplace_back();
    if (!enrolment_id.empty())
      node_id = BuildWorkerId(node_id, ComputeKeyFingerprint(node.private_key).value());
    node.transport =
        Transport::Listen(
            event_loop_,
            {node_id,
             {"127.0.0.1", 0},
             {"127.0.0.1", 0},
             node.private_key,
             std::move(trust),
             /*is_address_detected=*/false,
             enrolment_id},
            {[&node](const std::string&, Frame frame) { node.frames.push_back(std::move(frame)); },
             [&node](const std::string&, PeerEvent event) { node.events.push_back(event); }})
            .value();
    return node;
  }

  [[nodiscard]] bool RunUntil(const std::function<bool()>& condition) {
    const auto deadline = std::chrono::steady_clock::now() + std::chrono::seconds(20);
    while (!condition() && event_loop_.run_one_until(deadline) > 0 &&
           std::chrono::steady_clock::now() < deadline) {
    }
    return condition();
  }

  // Returns whether `client` and `server` accept each other.
  bool Connect(TestNode& client, TestNode& server) {
    client.transport->AddSeed(server.transport->GetAdvertisedAddress());
    EXPECT_TRUE(RunUntil(
        [&] { return client.IsRejected() || (client.IsConnected() && server.IsConnected()); }));
    return client.IsConnected();
  }

 private:
  boost::asio::io_context event_loop_;
  std::list<TestNode> nodes_;
};

TEST_F(TransportTest, DeliversFramesInOrderWithTheirAttachments) {
  TestNode& first = StartNode("first");
  TestNode& second = StartNode("second");
  ASSERT_TRUE(Connect(first, second));
  std::string large(3'000'001, '\0');
  std::ranges::generate(large, [value = 0]() mutable { return ++value % 251; });
  first.transport->Send("second", Channel::kBulk, {"large", ShareBytes(large)});
  first.transport->Send("second", Channel::kBulk, {"none"});
  first.transport->Send("second", Channel::kBulk, {"", ShareBytes("")});
  ASSERT_TRUE(RunUntil([&] { return second.frames.size() == 3; }));
  EXPECT_THAT(second.ListHeaders(), ElementsAre("large", "none", ""));
  EXPECT_TRUE(*second.frames[0].attachment == large);
  EXPECT_EQ(second.frames[1].attachment, nullptr);
  EXPECT_THAT(second.frames[2].attachment, testing::Pointee(IsEmpty()));
  // kActive depends on how long the large frame takes.
  std::erase(second.events, PeerEvent::kActive);
  EXPECT_THAT(second.events, ElementsAre(PeerEvent::kAuthenticated, PeerEvent::kConnected));
}

TEST_F(TransportTest, EnrolmentKeysAuthenticateOnlyTheirOwnRole) {
  const auto get_rejection = [&](const EnrolmentKeys& worker_keys,
                                 const EnrolmentKeys& server_keys) {
    const TestNode& worker = StartNode("laptop", {.enrolment_keys = {{"id", worker_keys}}}, "id");
    const TestNode& server =
        StartNode("server", {.secrets = {"secret"}, .enrolment_keys = {{"id", server_keys}}});
    worker.transport->AddPeer("server", server.transport->GetAdvertisedAddress());
    EXPECT_TRUE(RunUntil([&] { return worker.IsRejected() || worker.IsConnected(); }));
    return worker.transport->GetLastRejection();
  };
  const auto [worker_keys, storage_keys] = GenerateEnrolmentKeys();
  EXPECT_EQ(get_rejection(worker_keys, storage_keys), "");
  EXPECT_THAT(get_rejection(worker_keys, {worker_keys.private_key, storage_keys.peer_public_key}),
              HasSubstr("not a storage node"));
  EXPECT_THAT(get_rejection({storage_keys.private_key, worker_keys.peer_public_key}, storage_keys),
              HasSubstr("token is wrong"));
  EXPECT_THAT(get_rejection({}, {}), HasSubstr("token is wrong"));
}

TEST_F(TransportTest, ReportsASuccessorOnlyIfItProvesAToken) {
  const auto list_events = [&](const std::string& secret, uint64_t cluster_id,
                               const std::string& token) {
    TestNode& client = StartNode("old", {.secrets = {"replaced secret", "newest secret"},
                                         .cluster_id = 1,
                                         .successor_tokens = {"replaced token", "newest token"}});
    const TestNode& server = StartNode(
        "new",
        {.secrets = {secret}, .cluster_id = 2, .predecessor_tokens = {{cluster_id, {token}}}});
    client.transport->AddPeer("member", server.transport->GetAdvertisedAddress());
    EXPECT_TRUE(RunUntil([&] { return client.IsRejected(); }));
    EXPECT_THAT(server.events, IsEmpty());
    return client.events;
  };
  EXPECT_THAT(list_events("new", 1, "newest token"), ElementsAre(PeerEvent::kSuccessorProved));
  EXPECT_THAT(list_events("new", 0, "newest token"), ElementsAre(PeerEvent::kSuccessorProved));
  EXPECT_THAT(list_events("newest secret", 1, "newest token"),
              ElementsAre(PeerEvent::kSuccessorProved));
  EXPECT_THAT(list_events("new", 1, "replaced token"), ElementsAre(PeerEvent::kSuccessorClaimed));
  EXPECT_THAT(list_events("new", 1, "wrong token"), IsEmpty());
  EXPECT_THAT(list_events("new", 3, "newest token"), IsEmpty());
}

TEST_F(TransportTest, ReportsActivityWhileALargeFrameArrives) {
  TestNode& first = StartNode("first");
  TestNode& second = StartNode("second");
  ASSERT_TRUE(Connect(first, second));
  first.transport->Send("second", Channel::kBulk,
                        {"large", ShareBytes(std::string(32 << 20, 'x'))});
  ASSERT_TRUE(RunUntil([&] { return second.transport->CountReceivedBytes() > (1 << 20); }));
  second.events.clear();
  // Stalls the transfer for longer than the interval between two reports.
  std::this_thread::sleep_for(std::chrono::milliseconds(300));
  ASSERT_TRUE(RunUntil([&] { return !second.events.empty(); }));
  EXPECT_THAT(second.events, Contains(PeerEvent::kActive));
  EXPECT_THAT(second.frames, IsEmpty());
}

TEST_F(TransportTest, ControlOvertakesBulkAndBulkOvertakesBackground) {
  TestNode& first = StartNode("first");
  TestNode& second = StartNode("second");
  ASSERT_TRUE(Connect(first, second));
  first.transport->Send("second", Channel::kBackground,
                        {"background", ShareBytes(std::string(16 << 20, 'x'))});
  first.transport->Send("second", Channel::kBulk, {"bulk", ShareBytes(std::string(32 << 20, 'x'))});
  first.transport->Send("second", Channel::kControl, {"control"});
  ASSERT_TRUE(RunUntil([&] { return second.frames.size() == 3; }));
  EXPECT_THAT(second.ListHeaders(), ElementsAre("control", "bulk", "background"));
}

TEST_F(TransportTest, RepairOvertakesBulkAndBackground) {
  TestNode& first = StartNode("first");
  TestNode& second = StartNode("second");
  ASSERT_TRUE(Connect(first, second));
  for (const Channel channel : {Channel::kBackground, Channel::kBulk}) {
    first.transport->Send("second", channel, {"context", ShareBytes(std::string(32 << 20, 'x'))});
  }
  first.transport->Send("second", Channel::kRepair, {"repair"});
  ASSERT_TRUE(RunUntil([&] { return second.frames.size() == 3; }));
  EXPECT_THAT(second.ListHeaders(), ElementsAre("repair", "context", "context"));
}

TEST_F(TransportTest, SendsBulkFramesInSendOrder) {
  TestNode& first = StartNode("first");
  TestNode& second = StartNode("second");
  ASSERT_TRUE(Connect(first, second));
  const auto send = [&](const std::string& header, SendOrder order) {
    first.transport->Send("second", Channel::kBulk,
                          {.header = header, .attachment = ShareBytes(header), .order = order});
  };
  send("later request", {.priority = 2});
  send("later layer", {.priority = 1, .layer = 1});
  send("summary", {.priority = 1});
  send("halo", {.priority = 1});
  ASSERT_TRUE(RunUntil([&] { return second.frames.size() == 4; }));
  EXPECT_THAT(second.ListHeaders(), ElementsAre("summary", "halo", "later layer", "later request"));
}

TEST_F(TransportTest, CancellationDropsOnlyThatTransfer) {
  TestNode& first = StartNode("first");
  TestNode& second = StartNode("second");
  ASSERT_TRUE(Connect(first, second));
  first.transport->Send("second", Channel::kBulk, {"cancelled", nullptr, 7});
  first.transport->Send("second", Channel::kBulk, {"kept", nullptr, 8});
  first.transport->CancelTransfer(7);
  ASSERT_TRUE(RunUntil([&] { return !second.frames.empty(); }));
  EXPECT_THAT(second.ListHeaders(), ElementsAre("kept"));
}

TEST_F(TransportTest, QueueOverflowResetsBothEndsAndTheChannelRecovers) {
  TestNode& first = StartNode("first");
  TestNode& second = StartNode("second");
  ASSERT_TRUE(Connect(first, second));
  const SharedBytes attachment = ShareBytes(std::string(40 << 20, 'x'));
  first.transport->Send("second", Channel::kControl, {"lost", attachment});
  first.transport->Send("second", Channel::kControl, {"lost", attachment});
  ASSERT_TRUE(
      RunUntil([&] { return std::ranges::count(first.events, PeerEvent::kConnected) == 2; }));
  first.transport->Send("second", Channel::kControl, {"later"});
  ASSERT_TRUE(RunUntil([&] { return !second.frames.empty(); }));
  EXPECT_THAT(second.ListHeaders(), ElementsAre("later"));
  EXPECT_THAT(first.events, Contains(PeerEvent::kReset));
  EXPECT_THAT(second.events, Contains(PeerEvent::kReset));
}

TEST_F(TransportTest, RejectsAnotherSecret) {
  TestNode& member = StartNode("member");
  TestNode& non_member = StartNode("non_member", {{"another secret"}});
  EXPECT_FALSE(Connect(non_member, member));
  EXPECT_THAT(non_member.transport->GetLastRejection(), HasSubstr("secret is wrong"));
  EXPECT_THAT(member.events, IsEmpty());
}

TEST_F(TransportTest, ConnectionClearsAnEarlierRejection) {
  TestNode& node = StartNode("node");
  ASSERT_FALSE(Connect(node, StartNode("non_member", {{"another secret"}})));
  node.transport->AddSeed(StartNode("member").transport->GetAdvertisedAddress());
  ASSERT_TRUE(RunUntil([&] { return node.IsConnected(); }));
  EXPECT_FALSE(node.IsRejected());
}

TEST_F(TransportTest, RejectsADuplicateOfItsOwnNodeId) {
  TestNode& member = StartNode("member");
  TestNode& duplicate = StartNode("member");
  EXPECT_FALSE(Connect(duplicate, member));
  EXPECT_THAT(duplicate.transport->GetLastRejection(), HasSubstr("in use"));
}

TEST_F(TransportTest, AfterRotationTheOldSecretWorksOnlyWithATrustedKey) {
  TestNode& stale = StartNode("stale");
  TestNode& member = StartNode("member", {{"first secret", "second secret"},
                                          {{"stale", *ComputeKeyFingerprint(stale.private_key)}},
                                          {"removed"}});
  EXPECT_FALSE(Connect(StartNode("renamed"), member));
  EXPECT_FALSE(Connect(StartNode("stale"), member));
  EXPECT_FALSE(Connect(StartNode("removed", {{"second secret"}}), member));
  EXPECT_TRUE(Connect(stale, member));
  EXPECT_TRUE(Connect(StartNode("joiner", {{"second secret"}}), member));
}

TEST_F(TransportTest, AMemberKeyIsAcceptedButProvesNoSecret) {
  TestNode& stale = StartNode("stale");
  const std::string key_fingerprint = *ComputeKeyFingerprint(stale.private_key);
  TestNode& member = StartNode("member", {.secrets = {"first secret", "second secret"},
                                          .member_keys = {{"stale", key_fingerprint}}});
  EXPECT_FALSE(Connect(StartNode("stale"), member));
  ASSERT_TRUE(Connect(stale, member));
  EXPECT_EQ(member.events.front(), PeerEvent::kAuthenticated);
  EXPECT_EQ(member.transport->ListPeerProofs().at("stale").key_fingerprint, key_fingerprint);
  EXPECT_FALSE(member.transport->ListPeerProofs().at("stale").knows_secret);
  EXPECT_TRUE(stale.transport->ListPeerProofs().at("member").knows_secret);
}

TEST_F(TransportTest, OnlyAMemberKeyReportsARemoval) {
  TestNode& member = StartNode("member", {.secrets = {"first secret"},
                                          .removed_nodes = {"informed", "uninformed"},
                                          .reported_removals = {"informed", "uninformed"}});
  TestNode& uninformed = StartNode("uninformed");
  TestNode& informed = StartNode(
      "informed", {.secrets = {"first secret"},
                   .member_keys = {{"member", *ComputeKeyFingerprint(member.private_key)}}});
  for (TestNode* node : {&uninformed, &informed})
    node->transport->AddPeer("member", member.transport->GetAdvertisedAddress());
  ASSERT_TRUE(RunUntil([&] { return informed.IsRejected() && uninformed.IsRejected(); }));
  EXPECT_THAT(informed.events, Contains(PeerEvent::kRemovalReported));
  EXPECT_THAT(uninformed.events, IsEmpty());
}

TEST_F(TransportTest, RemovalClosesOpenConnections) {
  TestNode& member = StartNode("member");
  TestNode& removed = StartNode("removed");
  ASSERT_TRUE(Connect(removed, member));
  member.transport->Send("removed", Channel::kControl, {"queued before"});
  member.transport->SetTrust({{"first secret", "second secret"}, {}, {"removed"}});
  member.transport->Send("removed", Channel::kControl, {"second secret"});
  removed.transport->Send("member", Channel::kControl, {"ignored"});
  ASSERT_TRUE(RunUntil([&] { return removed.IsRejected(); }));
  EXPECT_THAT(removed.transport->GetLastRejection(), HasSubstr("was removed"));
  EXPECT_THAT(removed.frames, IsEmpty());
  EXPECT_THAT(member.frames, IsEmpty());
}

}  // namespace
}  // namespace seqsplit
