#include "node/storage/span_store_threads.h"

#include <spdlog/spdlog.h>

#include <boost/asio/post.hpp>

#include "base/overloaded.h"

namespace seqsplit {

void SpanStoreThreads::SubmitCommand(SpanFileCommand command) {
  auto& threads = std::holds_alternative<ReadSpanFile>(command) ? readers_ : writer_;
  boost::asio::post(threads, [this, command = std::move(command)] { ExecuteCommand(command); });
}

void SpanStoreThreads::ExecuteCommand(const SpanFileCommand& command) const {
  const auto log_failure = [](const Status& status) {
    if (!status) spdlog::warn("{}", status.error().message);
  };
  std::visit(
      Overloaded{
          [&](const WriteSpanFile& write) {
            on_event_(SpanFileWritten{write.name, store_.WriteSpan(write)});
          },
          [&](const ReadSpanFile& read) {
            on_event_(
                SpanFileRead{read.name, store_.ReadSpan(read), read.first_layer, read.transfer_id});
          },
          [&](const RenewSpanFile& renewal) { log_failure(store_.RenewSpan(renewal)); },
          [&](const EraseSpanFile& erasure) { log_failure(store_.EraseSpan(erasure.name)); }},
      command);
}

}  // namespace seqsplit
