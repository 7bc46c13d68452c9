#pragma once

#include <CLI/App.hpp>
#include <string>

#include "base/resource_limits.h"
#include "model/model.h"

namespace seqsplit {

// The options of every subcommand that loads a model.
struct ModelOptions {
  std::string name{kDefaultModelName};
  int thread_count = CountAvailableProcessors();
  int weight_bit_count = 8;

  // Adds --model, --threads and --weight-bits. This object must outlive the parsing.
  void AddOptions(CLI::App& parser) {
    parser
        .add_option("--model", name,
                    "Hugging Face name, model directory, GGUF file or random:SPECIFICATION")
        ->capture_default_str();
    parser.add_option("--threads", thread_count, "Compute threads")
        ->check(CLI::Range(1, 1024))
        ->capture_default_str();
    parser.add_option("--weight-bits", weight_bit_count, "Bits per weight of the linear layers")
        ->check(CLI::IsMember(kWeightBitCounts))
        ->capture_default_str();
  }

  LoadOptions GetLoadOptions() const {
    return {.weight_bit_count = weight_bit_count, .thread_count = thread_count};
  }
  Result<std::shared_ptr<const Model>> Load() const { return LoadModel(name, GetLoadOptions()); }
};

}  // namespace seqsplit
