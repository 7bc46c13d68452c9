#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <string>
#include <vector>

namespace seqsplit {

// The values are sent to peers.
enum class ModelTaskKind : uint8_t { kRequestProbe = 0, kLineProbe = 1, kExpansion = 2 };

// A short run of a language model, with the same result on each machine that has its `model_id`.
struct ModelTask {
  ModelTaskKind kind = ModelTaskKind::kRequestProbe;
  std::string model_id;
  std::vector<std::string> texts;
};

// A probe's logits for each text, or the headings of an expansion's only text. Empty on failure.
using ModelTaskResult = std::optional<std::vector<std::string>>;

// Blocks, and returns another machine's result or that of `run_locally`.
using ModelTaskDispatcher = std::function<ModelTaskResult(
    const ModelTask& task, const std::function<ModelTaskResult()>& run_locally)>;

inline ModelTaskResult RunTaskLocally(const ModelTask& /*task*/,
                                      const std::function<ModelTaskResult()>& run_locally) {
  return run_locally();
}

}  // namespace seqsplit
