#include "cluster/serialized_tokens.h"

namespace seqsplit {

SerializedTokens::SerializedTokens(std::span<const wire::Token> tokens) {
  for (const wire::Token& token : tokens) AppendToken(token);
}

void SerializedTokens::AppendToken(const wire::Token& token) {
  token.AppendToString(&bytes_);
  offsets_.push_back(bytes_.size());
  is_finished_ = token.finish_reason() != wire::FINISH_REASON_NONE;
}

wire::Token SerializedTokens::operator[](int index) const {
  wire::Token token;
  token.ParseFromArray(&bytes_[offsets_[index]], static_cast<int>(CountBytes(index, index + 1)));
  return token;
}

std::vector<wire::Token> SerializedTokens::ParseTokens(int begin, int end) const {
  std::vector<wire::Token> tokens;
  tokens.reserve(end - begin);
  for (int index = begin; index < end; ++index) tokens.push_back((*this)[index]);
  return tokens;
}

void FreeTopLogprobs(wire::Token& token) {
  google::protobuf::RepeatedPtrField<wire::TokenLogprob>().Swap(token.mutable_top_logprobs());
}

}  // namespace seqsplit
