#pragma once

#include <vector>

#include "cluster/replication.pb.h"
#include "store/key_file.h"
#include "store/row_table.h"

namespace seqsplit {

// The value of RecordSummary::row_token_count for a new copy.
inline constexpr int kRowTokenCount = 32;

// The tokens of all records. A row holds a block of consecutive tokens, or a single token if schema
// 1 created the copy. Each `summary` describes the rows that are stored before the call, and
// each `key` is that of its record.
class TokenTable {
 public:
  using Tokens = google::protobuf::RepeatedPtrField<wire::Token>;

  explicit TokenTable(Database& database) : rows_(database, "record_tokens") {}

  Status Create() { return rows_.Create(); }
  Status Erase(std::string_view response_id) { return rows_.Erase(response_id); }

  // Returns the tokens [begin, end), which must be stored.
  Result<Tokens> Read(const wire::RecordSummary& summary, const RecordKey& key, int begin, int end);

  // Returns all tokens as one serialized TokenBlock.
  Result<std::string> ReadSerialized(const wire::RecordSummary& summary, const RecordKey& key);

  // Appends tokens[first_offset], and those after it, to the stored ones.
  Status Append(const wire::RecordSummary& summary, const RecordKey& key, const Tokens& tokens,
                int first_offset);

  Status PutRow(std::string_view response_id, const RecordKey& key, int64_t row,
                std::string value) {
    return rows_.Put(response_id, row, key.Encrypt(std::move(value)));
  }

 private:
  RowTable rows_;
};

}  // namespace seqsplit
