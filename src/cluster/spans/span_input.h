#pragma once

#include <utility>
#include <vector>

#include "cluster/spans/span_exchange.h"
#include "cluster/spans/span_identity.h"

namespace seqsplit {

// A span that an executor task imports.
struct SpanInput {
  SpanExchange::FetchHandle fetch;
  int usable_end = 0;
  int imported_layer_count = 0;
};

// Passes the chunks that have arrived since the last call to the task.
inline void ImportArrivedChunks(SessionContext& context, TaskId task_id,
                                std::vector<SpanInput>& inputs) {
  // Each pass imports one layer of each input, so that the first layer can start early.
  for (bool has_imported = true; std::exchange(has_imported, false);) {
    for (SpanInput& input : inputs) {
      const CachedSpan& span = *input.fetch->span;
      if (input.imported_layer_count == std::ssize(span.chunks)) continue;
      const int layer = input.imported_layer_count++;
      context.core.outbox.executor_commands.emplace_back(ImportChunk{
          task_id, DecodeSpan(span.identity), layer, span.chunks[layer], input.usable_end});
      has_imported = true;
    }
  }
}

}  // namespace seqsplit
