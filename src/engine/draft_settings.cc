#include "engine/draft_settings.h"

#include "engine/draft_context.h"

namespace seqsplit {

bool CanDraftTokens(const Model& draft_model, const Model& main_model) {
  constexpr double kMinEqualTokenShare = 0.99;
  const int vocabulary_size = main_model.tokenizer.GetVocabularySize();
  int equal_count = 0;
  for (TokenId token = 0; token < vocabulary_size; ++token) {
    if (draft_model.tokenizer.GetTokenBytes(token) == main_model.tokenizer.GetTokenBytes(token))
      ++equal_count;
  }
  return equal_count >= kMinEqualTokenShare * vocabulary_size &&
         draft_model.config.shape.max_position_count >= DraftContext::kMaxPositionCount;
}

int64_t CountDraftSessionBytes(const Model& draft_model) {
  const ModelShape& shape = draft_model.config.shape;
  int64_t byte_count = int64_t{DraftContext::kMaxReadRowCount} * sizeof(float) *
                       (shape.hidden_size + GetKeptEmbeddingSize(shape) + shape.GetMaxQkvSize());
  // The saved rows of a TokenTree take up to one more block.
  constexpr int64_t kBlockCount = DraftContext::kMaxPositionCount / kBlockTokenCount + 1;
  for (int layer = 0; layer < shape.layer_count; ++layer) {
    byte_count += kBlockCount * shape.GetKvHeadCount(layer) *
                  static_cast<int64_t>(KvBlock::GetByteCount(shape.GetHeadSize(layer)));
  }
  // A session has up to two contexts, each of which ends in a partly used slab.
  return byte_count + 2 * static_cast<int64_t>(Slab::kByteCount);
}

}  // namespace seqsplit
