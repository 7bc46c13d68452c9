#include "plan/compression_json.h"

#include <span>
#include <vector>

namespace seqsplit {
namespace {

using Json = nlohmann::ordered_json;

constexpr const char* kCoarseHeadsKey = "coarse_heads";
constexpr const char* kSevenBitDocumentsKey = "seven_bit_documents";

Json FormatHeads(std::span<const HeadCompression> heads) {
  const auto list_values = [&](int HeadCompression::* field) {
    Json values = Json::array();
    for (const HeadCompression& head : heads) values.push_back(head.*field);
    return values;
  };
  Json json = {{"row_bit_counts", list_values(&HeadCompression::row_bit_count)},
               {"segment_token_counts", list_values(&HeadCompression::segment_token_count)}};
  if (HasClusters(heads)) {
    json["cluster_bit_counts"] = list_values(&HeadCompression::cluster_bit_count);
  }
  return json;
}

std::vector<HeadCompression> ParseHeads(const JsonFields& fields) {
  const auto row_bit_counts = fields.Get<std::vector<int>>("row_bit_counts");
  const size_t head_count = row_bit_counts.size();
  const auto segment_token_counts = fields.Get<std::vector<int>>("segment_token_counts");
  const auto cluster_bit_counts = fields.Get("cluster_bit_counts", std::vector<int>(head_count));
  std::vector<HeadCompression> heads;
  if (segment_token_counts.size() != head_count) {
    fields.Reject("segment_token_counts", "must be as long as row_bit_counts");
  } else if (cluster_bit_counts.size() != head_count) {
    fields.Reject("cluster_bit_counts", "must be as long as row_bit_counts");
  } else {
    for (size_t head = 0; head < head_count; ++head) {
      heads.push_back({row_bit_counts[head], segment_token_counts[head], cluster_bit_counts[head]});
    }
  }
  return heads;
}

}  // namespace

Json FormatCompression(const CompressionSettings& compression) {
  Json json = {{"prefix_token_count", compression.prefix_token_count},
               {"halo_token_count", compression.halo_token_count},
               {"window_bit_count", compression.window_bit_count}};
  json.update(FormatHeads(compression.heads));
  if (compression.HasCoarseSummary()) json[kCoarseHeadsKey] = FormatHeads(compression.coarse_heads);
  if (compression.has_seven_bit_documents) json[kSevenBitDocumentsKey] = true;
  return json;
}

CompressionSettings ParseCompression(const JsonFields& fields) {
  CompressionSettings compression{.heads = ParseHeads(fields),
                                  .prefix_token_count = fields.Get<int>("prefix_token_count"),
                                  .halo_token_count = fields.Get<int>("halo_token_count"),
                                  .window_bit_count = fields.Get<int>("window_bit_count")};
  if (fields.Contains(kCoarseHeadsKey)) {
    compression.coarse_heads = ParseHeads(fields.GetObject(kCoarseHeadsKey));
  }
  compression.has_seven_bit_documents = fields.Get(kSevenBitDocumentsKey, false);
  return compression;
}

}  // namespace seqsplit
