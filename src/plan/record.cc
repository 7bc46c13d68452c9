#include "plan/record.h"

#include "base/bytes.h"
#include "base/crypto.h"

namespace seqsplit {

wire::TokenRange EncodeRange(TokenRange range) {
  wire::TokenRange encoded;
  encoded.set_begin(range.begin);
  encoded.set_end(range.end);
  return encoded;
}

wire::Plan EncodePlan(const Plan& plan) {
  wire::Plan encoded;
  encoded.set_model_hash(plan.model_hash);
  encoded.set_numerics_version(plan.numerics_version);
  for (const TokenRange slice : plan.slices) *encoded.add_slices() = EncodeRange(slice);
  wire::CompressionSettings& compression = *encoded.mutable_compression();
  for (const HeadCompression& head : plan.compression.heads) {
    compression.add_row_bit_counts(head.row_bit_count);
    compression.add_segment_token_counts(head.segment_token_count);
  }
  compression.set_prefix_token_count(plan.compression.prefix_token_count);
  compression.set_halo_token_count(plan.compression.halo_token_count);
  compression.set_window_bit_count(plan.compression.window_bit_count);
  return encoded;
}

Plan DecodePlan(const wire::Plan& encoded) {
  const wire::CompressionSettings& compression = encoded.compression();
  Plan plan{.model_hash = encoded.model_hash(),
            .numerics_version = encoded.numerics_version(),
            .compression = {.prefix_token_count = compression.prefix_token_count(),
                            .halo_token_count = compression.halo_token_count(),
                            .window_bit_count = compression.window_bit_count()}};
  for (const wire::TokenRange& slice : encoded.slices()) plan.slices.push_back(DecodeRange(slice));
  for (int index = 0; index < compression.row_bit_counts_size(); ++index) {
    // A missing segment length decodes to 0, which ValidatePlan rejects.
    const bool has_segment = index < compression.segment_token_counts_size();
    plan.compression.heads.push_back(
        {.row_bit_count = compression.row_bit_counts(index),
         .segment_token_count = has_segment ? compression.segment_token_counts(index) : 0});
  }
  return plan;
}

std::string ComputeResponseId(const wire::ResponseHeader& header) {
  wire::ResponseHeader content = header;
  content.clear_response_id();
  return "resp_" + EncodeHex(ComputeSha256(content.SerializeAsString()).substr(0, 16));
}

}  // namespace seqsplit
