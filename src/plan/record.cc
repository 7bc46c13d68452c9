#include "plan/record.h"

#include "base/bytes.h"
#include "base/crypto.h"
#include "plan/kept_ranges.h"

namespace seqsplit {
namespace {

using google::protobuf::FieldDescriptor;

Status CheckNoUnknownFields(const google::protobuf::Message& message) {
  const auto& reflection = *message.GetReflection();
  if (const auto& unknown_fields = reflection.GetUnknownFields(message); !unknown_fields.empty()) {
    return MakeError(ErrorCode::kUnsupported,
                     "the response needs a later release: its {} has the unknown field {}",
                     message.GetDescriptor()->name(), unknown_fields.field(0).number());
  }
  std::vector<const FieldDescriptor*> fields;
  reflection.ListFields(message, &fields);
  for (const FieldDescriptor* field : fields) {
    if (field->cpp_type() != FieldDescriptor::CPPTYPE_MESSAGE) continue;
    if (!field->is_repeated()) {
      SEQSPLIT_RETURN_IF_ERROR(CheckNoUnknownFields(reflection.GetMessage(message, field)));
      continue;
    }
    for (int index = 0; index < reflection.FieldSize(message, field); ++index) {
      SEQSPLIT_RETURN_IF_ERROR(
          CheckNoUnknownFields(reflection.GetRepeatedMessage(message, field, index)));
    }
  }
  return {};
}

void SetExcerptNote(const TokenInsertion& note, wire::Plan& plan) {
  plan.set_excerpt_note_position(note.position);
  plan.mutable_excerpt_note_tokens()->Assign(note.tokens.begin(), note.tokens.end());
}

}  // namespace

wire::TokenRange EncodeRange(TokenRange range) {
  wire::TokenRange encoded;
  encoded.set_begin(range.begin);
  encoded.set_end(range.end);
  return encoded;
}

WireRanges EncodeRanges(std::span<const TokenRange> ranges) {
  WireRanges encoded;
  for (const TokenRange range : ranges) *encoded.Add() = EncodeRange(range);
  return encoded;
}

std::vector<TokenRange> DecodeRanges(const WireRanges& encoded) {
  std::vector<TokenRange> ranges;
  for (const wire::TokenRange& range : encoded) ranges.push_back(DecodeRange(range));
  return ranges;
}

wire::Plan EncodePlan(const Plan& plan) {
  wire::Plan encoded;
  encoded.set_model_hash(plan.model_hash);
  encoded.set_numerics_version(plan.numerics_version);
  *encoded.mutable_slices() = EncodeRanges(plan.slices);
  wire::CompressionSettings& compression = *encoded.mutable_compression();
  const bool has_clusters = HasClusters(plan.compression.heads);
  for (const HeadCompression& head : plan.compression.heads) {
    compression.add_row_bit_counts(head.row_bit_count);
    compression.add_segment_token_counts(head.segment_token_count);
    if (has_clusters) compression.add_cluster_bit_counts(head.cluster_bit_count);
  }
  for (const HeadCompression& head : plan.compression.coarse_heads) {
    compression.add_coarse_segment_token_counts(head.segment_token_count);
    compression.add_coarse_cluster_bit_counts(head.cluster_bit_count);
  }
  compression.set_prefix_token_count(plan.compression.prefix_token_count);
  compression.set_halo_token_count(plan.compression.halo_token_count);
  compression.set_window_bit_count(plan.compression.window_bit_count);
  compression.set_has_seven_bit_documents(plan.compression.has_seven_bit_documents);
  *encoded.mutable_seven_bit_ranges() = EncodeRanges(plan.seven_bit_ranges);
  *encoded.mutable_kept_ranges() = EncodeRanges(plan.kept_ranges);
  encoded.mutable_gap_tokens()->Assign(plan.gap_tokens.begin(), plan.gap_tokens.end());
  SetExcerptNote(plan.excerpt_note, encoded);
  return encoded;
}

Plan DecodePlan(const wire::Plan& encoded) {
  const wire::CompressionSettings& compression = encoded.compression();
  Plan plan{.model_hash = encoded.model_hash(),
            .numerics_version = encoded.numerics_version(),
            .slices = DecodeRanges(encoded.slices()),
            .compression = {.prefix_token_count = compression.prefix_token_count(),
                            .halo_token_count = compression.halo_token_count(),
                            .window_bit_count = compression.window_bit_count(),
                            .has_seven_bit_documents = compression.has_seven_bit_documents()},
            .kept_ranges = DecodeRanges(encoded.kept_ranges()),
            .seven_bit_ranges = DecodeRanges(encoded.seven_bit_ranges())};
  // A missing segment length decodes to 0, which ValidatePlan rejects.
  const auto get_or_zero = [](const auto& values, int index) {
    return index < values.size() ? values[index] : 0;
  };
  for (int index = 0; index < compression.row_bit_counts_size(); ++index) {
    plan.compression.heads.push_back({compression.row_bit_counts(index),
                                      get_or_zero(compression.segment_token_counts(), index),
                                      get_or_zero(compression.cluster_bit_counts(), index)});
  }
  for (int index = 0; index < compression.coarse_cluster_bit_counts_size(); ++index) {
    plan.compression.coarse_heads.push_back(
        {0, get_or_zero(compression.coarse_segment_token_counts(), index),
         compression.coarse_cluster_bit_counts(index)});
  }
  plan.gap_tokens.assign(encoded.gap_tokens().begin(), encoded.gap_tokens().end());
  plan.excerpt_note = {
      encoded.excerpt_note_position(),
      {encoded.excerpt_note_tokens().begin(), encoded.excerpt_note_tokens().end()}};
  return plan;
}

Status CheckKnownFields(const wire::ResponseHeader& header) {
  SEQSPLIT_RETURN_IF_ERROR(CheckNoUnknownFields(header.plan()));
  return CheckNoUnknownFields(header.sampling());
}

std::span<const TokenId> GetWholePromptTokens(const wire::ResponseHeader& header) {
  const auto& tokens =
      header.whole_prompt_tokens().empty() ? header.prompt_tokens() : header.whole_prompt_tokens();
  return {tokens.data(), static_cast<size_t>(tokens.size())};
}

void SetKeptRanges(wire::ResponseHeader& header, std::span<const TokenRange> ranges,
                   std::span<const TokenId> gap_tokens, const TokenInsertion& note) {
  if (!header.whole_prompt_tokens().empty()) {
    header.mutable_prompt_tokens()->Swap(header.mutable_whole_prompt_tokens());
    header.clear_whole_prompt_tokens();
    header.mutable_plan()->clear_kept_ranges();
    header.mutable_plan()->clear_gap_tokens();
    SetExcerptNote({}, *header.mutable_plan());
  }
  if (ranges.empty()) return;
  const std::vector<TokenId> tokens =
      ApplyKeptRanges(GetWholePromptTokens(header), ranges, gap_tokens, note);
  header.mutable_prompt_tokens()->Swap(header.mutable_whole_prompt_tokens());
  header.mutable_prompt_tokens()->Assign(tokens.begin(), tokens.end());
  wire::Plan& plan = *header.mutable_plan();
  *plan.mutable_kept_ranges() = EncodeRanges(ranges);
  plan.mutable_gap_tokens()->Assign(gap_tokens.begin(), gap_tokens.end());
  SetExcerptNote(note, plan);
}

double ComputeReadShare(const wire::ResponseHeader& header) {
  if (header.whole_prompt_tokens().empty()) return 1;
  return static_cast<double>(CountCoveredTokens(DecodePlan(header.plan()).kept_ranges)) /
         header.whole_prompt_tokens_size();
}

std::string ComputeResponseId(const wire::ResponseHeader& header) {
  wire::ResponseHeader content = header;
  content.clear_response_id();
  return "resp_" + EncodeHex(ComputeSha256(content.SerializeAsString()).substr(0, 16));
}

}  // namespace seqsplit
