#pragma once

// The fixture that the tests of this directory share: the components of node n0 in an office.

#include <gtest/gtest.h>

#include <utility>
#include <vector>

#include "cluster/planner/planner_test_support.h"
#include "cluster/session_context.h"
#include "cluster/spans/span_identity.h"

namespace seqsplit {

class SessionTest : public testing::Test {
 protected:
  SessionTest() {
    view_.self = "n0";
    view_.scheduler = "n0";
  }

  // Returns a header with the prompt 0, 1, 2, ... in slices of `slice_length` tokens.
  wire::ResponseHeader MakeHeader(int token_count, int slice_length,
                                  const std::string& principal = "alice") const {
    wire::ResponseHeader header;
    header.set_response_id("resp_" + principal);
    header.set_principal(principal);
    header.mutable_sampling()->set_max_tokens(256);
    for (int token = 0; token < token_count; ++token) header.add_prompt_tokens(token);
    Plan plan{.model_hash = context_.GetModel().model_hash};
    for (int begin = 0; begin < token_count; begin += slice_length) {
      plan.slices.push_back({begin, std::min(begin + slice_length, token_count)});
    }
    *header.mutable_plan() = EncodePlan(plan);
    return header;
  }

  static wire::SpanIdentity IdentifyHeaderSpan(const wire::ResponseHeader& header,
                                               const ContextSpan& span) {
    return IdentifySpan(DecodePlan(header.plan()), BlockKeyChain(header).GetKeys(), span);
  }

  // Removes and returns the queued messages of one kind.
  std::vector<OutgoingMessage> TakeMessages(wire::SessionMessage::BodyCase kind) {
    std::vector<OutgoingMessage> taken;
    std::erase_if(core_.outbox.messages, [&](const OutgoingMessage& message) {
      if (message.envelope.session().body_case() != kind) return false;
      taken.push_back(message);
      return true;
    });
    return taken;
  }

  // Removes and returns the latest message of one kind. Throws if there is none.
  wire::SessionMessage TakeMessage(wire::SessionMessage::BodyCase kind) {
    const std::vector<OutgoingMessage> taken = TakeMessages(kind);
    return taken.at(taken.size() - 1).envelope.session();
  }

  CoreContext core_;
  ClusterView view_ = planner_test::MakeOffice();
  Planner planner_{planner_test::MakeSettings(planner_test::MakeSmallShape())};
  SessionContext context_{core_, view_, planner_, std::chrono::seconds(4), 0};
};

}  // namespace seqsplit
