#pragma once

// A model whose rows are 64-bit hashes, one for each block and layer. A block's state after a layer
// is the hash of its state before it and of the sum of the rows that it attends to. So a missing,
// repeated, misplaced or foreign row changes every later token.

#include <cstdint>
#include <span>
#include <string_view>
#include <vector>

#include "cluster/planner.h"
#include "plan/record.h"

namespace seqsplit::simulator {

inline constexpr std::string_view kSmallModelHash = "fa4e";
// The shape of Granite 3.3 8B, for its times and sizes.
inline constexpr std::string_view kLargeModelHash = "fa4e8b";
// The same with the compression that its calibration table permits, at every prompt length.
inline constexpr std::string_view kCompressedLargeModelHash = "fa4e8bc0";
// The two shapes with only a step that has clusters and a coarse summary.
inline constexpr std::string_view kCoarseSmallModelHash = "fa4ec1";
inline constexpr std::string_view kCoarseLargeModelHash = "fa4e8bc1";
inline constexpr std::string_view kFakeSelectionStep = "passages";

// Returns the shape and a calibration table with steps above and below the accuracy floor.
const PlannerSettings& GetFakeModel(std::string_view model_hash);

// Returns how many bytes of a real chunk each byte of the model's chunks represents.
int GetChunkScale(std::string_view model_hash);

// Returns the state before the first layer of a whole or partial block of `sequence`.
uint64_t EmbedBlock(const Plan& plan, std::span<const TokenId> sequence, TokenRange block);

// Returns the state after a layer. `context_sum` is the sum of the earlier blocks' visible rows.
uint64_t ApplyLayer(uint64_t state, uint64_t context_sum);

// Returns the number of bytes of one block in a chunk. It is 0, or at least 8.
int64_t ComputeBlockSize(const Plan& plan, ContextKind kind, TokenRange block, int layer);

// Returns the row that later blocks see of a block with `state` before `layer`; 0 if it has no
// bytes.
uint64_t EncodeRow(const Plan& plan, ContextKind kind, TokenRange block, int layer, uint64_t state);

wire::Token SampleToken(const wire::ResponseHeader& header, int index, uint64_t final_state);

// Generates a response from its header alone. It states the attention rule itself, and shares no
// mask code with the system under test.
std::vector<wire::Token> GenerateReference(const wire::ResponseHeader& header);

}  // namespace seqsplit::simulator
