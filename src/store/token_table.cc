#include "store/token_table.h"

#include <algorithm>

namespace seqsplit {

Result<TokenTable::Tokens> TokenTable::Read(const wire::RecordSummary& summary,
                                            const RecordKey& key, int begin, int end) {
  Tokens tokens;
  if (begin >= end) return tokens;
  const int row_size = std::max(1, summary.row_token_count());
  const int first_row = begin / row_size;
  SEQSPLIT_RETURN_IF_ERROR(rows_.VisitRange(summary.metadata().response_id(), first_row,
                                            (end - 1) / row_size + 1,
                                            [&](std::string_view ciphertext) -> Status {
                                              const std::string value = key.Decrypt(ciphertext);
                                              if (summary.row_token_count() == 0)
                                                return ParseRowValue(value, *tokens.Add());
                                              wire::TokenBlock block;
                                              SEQSPLIT_RETURN_IF_ERROR(ParseRowValue(value, block));
                                              for (wire::Token& token : *block.mutable_tokens())
                                                tokens.Add(std::move(token));
                                              return {};
                                            }));
  const int end_offset = end - first_row * row_size;
  if (tokens.size() < end_offset) {
    return MakeError(ErrorCode::kDataCorrupt, "the store is corrupt: {} has fewer than {} tokens",
                     summary.metadata().response_id(), end);
  }
  tokens.DeleteSubrange(end_offset, tokens.size() - end_offset);
  tokens.DeleteSubrange(0, begin % row_size);
  return tokens;
}

Result<std::string> TokenTable::ReadSerialized(const wire::RecordSummary& summary,
                                               const RecordKey& key) {
  const int row_size = summary.row_token_count();
  if (row_size == 0) {
    wire::TokenBlock block;
    SEQSPLIT_ASSIGN_OR_RETURN(*block.mutable_tokens(),
                              Read(summary, key, 0, summary.token_count()));
    return block.SerializeAsString();
  }
  // The concatenation of serialized messages has all their repeated fields.
  std::string bytes;
  const auto append_row = [&](std::string_view ciphertext) {
    bytes += key.Decrypt(ciphertext);
    return Status();
  };
  const int row_count = (summary.token_count() + row_size - 1) / row_size;
  SEQSPLIT_RETURN_IF_ERROR(
      rows_.VisitRange(summary.metadata().response_id(), 0, row_count, append_row));
  return bytes;
}

Status TokenTable::Append(const wire::RecordSummary& summary, const RecordKey& key,
                          const Tokens& tokens, int first_offset) {
  if (first_offset >= tokens.size()) return {};
  const int row_size = std::max(1, summary.row_token_count());
  int row = summary.token_count() / row_size;
  wire::TokenBlock block;
  SEQSPLIT_ASSIGN_OR_RETURN(*block.mutable_tokens(),
                            Read(summary, key, row * row_size, summary.token_count()));
  for (int offset = first_offset; offset < tokens.size(); ++offset) {
    *block.add_tokens() = tokens[offset];
    if (block.tokens_size() < row_size && offset + 1 < tokens.size()) continue;
    SEQSPLIT_RETURN_IF_ERROR(PutRow(summary.metadata().response_id(), key, row++,
                                    summary.row_token_count() == 0
                                        ? tokens[offset].SerializeAsString()
                                        : block.SerializeAsString()));
    block.Clear();
  }
  return {};
}

}  // namespace seqsplit
