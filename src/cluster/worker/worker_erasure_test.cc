#include <gtest/gtest.h>

#include "cluster/session_test_support.h"
#include "cluster/spans/document_keys.h"
#include "cluster/worker/worker.h"

namespace seqsplit {
namespace {

constexpr ContextSpan kSpan{ContextKind::kRows, {0, 1024}};

// Node n0 is the standby of requests of one group, none of which has a record.
class WorkerErasureTest : public SessionTest {
 protected:
  WorkerErasureTest() {
    context_.is_deleted = [this](const std::string&, const std::string& principal) {
      return principal == purged_principal_;
    };
  }

  // The prompts of two principals differ from `shared_token_count` on.
  wire::ResponseHeader MakeRequest(const std::string& principal, int shared_token_count = 0) const {
    wire::ResponseHeader header = MakeHeader(4096, 4096, principal);
    header.set_cache_scope("group/legal");
    if (shared_token_count > 0) header.set_prompt_tokens(shared_token_count, 0);
    return header;
  }

  // Copies kSpan of `alice_` for `header`, writes its usable part to a file, and ends the copy.
  void CopySpan(const wire::ResponseHeader& header) {
    const wire::SpanIdentity identity = IdentifyHeaderSpan(alice_, kSpan);
    wire::SessionMessage message;
    wire::StandbyUpdate& update = *message.mutable_standby_update();
    update.set_is_saved(true);
    update.set_response_id(header.response_id());
    update.set_principal(header.principal());
    update.set_document_key(ComputeDocumentKey(header));
    *update.mutable_plan() = header.plan();
    *update.add_spans() = identity;
    update.add_usable_ends(FindMatchingEnd(identity, BlockKeyChain(header).GetKeys()));
    worker_.HandleMessage("n1", message, nullptr);

    wire::SessionMessage chunk_message;
    wire::SpanChunk& chunk = *chunk_message.mutable_span_chunk();
    chunk.set_name(ComputeSpanName(identity));
    chunk.set_checksum(ComputeChecksum("rows"));
    *chunk.mutable_owner() = BuildSpanOrigin(alice_, "").BuildOwner();
    for (int layer = 0; layer < context_.GetModel().layer_count; ++layer) {
      chunk.set_layer(layer);
      worker_.HandleMessage("n1", chunk_message, ShareBytes("rows"));
    }
    AdvanceTime();
    for (const SpanFileCommand& command : std::exchange(core_.outbox.span_file_commands, {})) {
      if (const auto* write = std::get_if<WriteSpanFile>(&command))
        worker_.HandleSpanFileEvent(SpanFileWritten{write->name});
    }
    update.set_has_ended(true);
    worker_.HandleMessage("n1", message, nullptr);
    AdvanceTime();
  }

  void AdvanceTime() {
    core_.now += context_.timing.progress_interval;
    worker_.HandleTick();
  }

  void PurgePrincipal(const std::string& principal) {
    purged_principal_ = principal;
    worker_.ApplyErasures({});
  }

  void EraseContext(const wire::ResponseHeader& header) {
    worker_.ApplyErasures(std::vector{BuildContextErasure(header)});
  }

  bool IsCached() const { return worker_.GetCache().CountBytes() > 0; }
  bool HasFile() const { return worker_.GetFiles().CountBytes() > 0; }

  const wire::ResponseHeader alice_ = MakeRequest("alice");
  std::string purged_principal_ = "nobody";
  Worker worker_{context_};
};

TEST_F(WorkerErasureTest, PurgeErasesTheSpansAndFilesOfARequestWithoutARecord) {
  worker_.HandleSpanFileEvent(SpanFilesFound{});
  CopySpan(alice_);
  PurgePrincipal("bob");
  ASSERT_TRUE(IsCached() && HasFile());
  PurgePrincipal("alice");
  EXPECT_FALSE(IsCached() || HasFile());
  CopySpan(alice_);
  EXPECT_FALSE(IsCached() || HasFile());
}

TEST_F(WorkerErasureTest, KeepsASpanUntilEveryDocumentWithAllItsTokensIsErased) {
  const wire::ResponseHeader bob = MakeRequest("bob", 2048);
  CopySpan(alice_);
  CopySpan(bob);
  EraseContext(bob);
  EXPECT_TRUE(IsCached());
  EraseContext(MakeRequest("carol", 4000));  // Another question on Alice's document.
  EXPECT_FALSE(IsCached());
}

TEST_F(WorkerErasureTest, ErasesASpanThatWasFetchedForItsFirstBlocksWithItsOwner) {
  CopySpan(MakeRequest("bob", 128));
  ASSERT_TRUE(IsCached());
  PurgePrincipal("alice");
  EXPECT_FALSE(IsCached());
}

TEST_F(WorkerErasureTest, ErasesAtTheStartTheFilesThatAreOlderThanAStoredErasure) {
  core_.unix_ms = 2000;
  wire::SpanFileMetadata file;
  file.set_byte_count(1);
  file.mutable_last_use()->set_document_key(ComputeDocumentKey(alice_));
  file.mutable_last_use()->set_unix_ms(1000);
  worker_.HandleSpanFileEvent(SpanFilesFound{{file}});
  wire::ContextErasure erasure = BuildContextErasure(alice_);
  for (const int unix_ms : {999, 1001}) {
    ASSERT_TRUE(HasFile());
    erasure.set_unix_ms(unix_ms);
    worker_.EraseStaleFiles(std::vector{erasure});
  }
  EXPECT_FALSE(HasFile());
}

}  // namespace
}  // namespace seqsplit
