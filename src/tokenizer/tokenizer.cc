#include "tokenizer/tokenizer.h"

#include <algorithm>
#include <boost/circular_buffer.hpp>
#include <boost/unordered/unordered_flat_map.hpp>
#include <map>
#include <ranges>

#include "base/large_input_lock.h"
#include "tokenizer/added_token_matcher.h"
#include "tokenizer/byte_alphabet.h"
#include "tokenizer/byte_pair_encoder.h"
#include "tokenizer/chat_template.h"
#include "tokenizer/sentence_piece.h"
#include "tokenizer/split_pattern.h"
#include "tokenizer/utf8.h"

namespace seqsplit {
namespace {

// Appended text can change the last word, a contraction or white space before it, and, through NFC,
// the letter before trailing combining marks.
constexpr size_t kUnstablePieceCount = 3;
constexpr size_t kMaxCachedPieceCount = 50'000;

struct Encoding {
  std::vector<TokenId> token_ids;
  // The index of the first token of each of the last pieces.
  boost::circular_buffer<size_t> piece_offsets{kUnstablePieceCount + 1};
};

// Rendering and encoding take 15 to 30 times the size of a text.
std::unique_lock<std::mutex> LockEncoder(size_t byte_count) {
  static std::mutex mutex;
  return LockForLargeInput(mutex, byte_count);
}

std::unique_lock<std::mutex> LockEncoder(std::span<const ChatMessage> messages) {
  size_t byte_count = 0;
  for (const ChatMessage& message : messages) {
    byte_count += message.content.size();
    for (const ToolCall& call : message.tool_calls) byte_count += call.arguments.size();
  }
  return LockEncoder(byte_count);
}

}  // namespace

struct Tokenizer::State {
  BytePairEncoder encoder;
  AddedTokenMatcher added_tokens;
  Result<ChatTemplate> chat_template;
  SamplingDefaults sampling_defaults;
  std::vector<TokenId> suppressed_tokens;
  bool normalizes_to_nfc = false;
  bool is_sentence_piece = false;
  std::vector<SplitPattern> split_patterns;
  std::vector<std::string> token_bytes;
  std::vector<bool> is_control_token;
  std::vector<TokenId> end_of_sequence_tokens;
  std::string start_token_text;
  std::vector<TokenId> raw_prompt_prefix;
  std::vector<TokenId> raw_prompt_suffix;

  Status BuildTokenTables(const TokenizerData& data);
  Result<PromptText> RenderChat(std::span<const ChatMessage> messages,
                                const ChatOptions& options) const;
  Result<Encoding> Encode(const PromptText& text) const;

  // Encodes text that lies between added tokens.
  Status EncodeSegment(std::string_view segment, Encoding& encoding) const;
};

Status Tokenizer::State::BuildTokenTables(const TokenizerData& data) {
  for (const std::string& text : data.vocabulary) {
    token_bytes.push_back(is_sentence_piece ? DecodeSentencePiece(text)
                                            : DecodeByteAlphabet(text).value_or(text));
  }
  end_of_sequence_tokens = data.end_of_sequence_tokens;
  std::ranges::copy(data.gguf_end_tokens, std::back_inserter(end_of_sequence_tokens));
  for (const AddedToken& token : data.added_tokens) {
    if (token.token_id < 0 || token.token_id >= kMaxVocabularySize || !IsValidUtf8(token.text)) {
      return MakeError(ErrorCode::kDataCorrupt, "added token {} has an invalid ID or invalid UTF-8",
                       token.token_id);
    }
    if (token.token_id >= std::ssize(token_bytes)) token_bytes.resize(token.token_id + 1);
    token_bytes[token.token_id] = is_sentence_piece ? ReplaceSpaceMarkers(token.text) : token.text;
    if (token.text == data.eos_token) end_of_sequence_tokens.push_back(token.token_id);
  }
  is_control_token.resize(token_bytes.size());
  for (const AddedToken& token : data.added_tokens) {
    is_control_token[token.token_id] = token.is_control;
  }
  std::erase_if(end_of_sequence_tokens, [&](TokenId token_id) {
    return token_id < 0 || token_id >= std::ssize(token_bytes);
  });
  std::ranges::sort(end_of_sequence_tokens);
  end_of_sequence_tokens.erase(std::ranges::unique(end_of_sequence_tokens).begin(),
                               end_of_sequence_tokens.end());
  return {};
}

Result<PromptText> Tokenizer::State::RenderChat(std::span<const ChatMessage> messages,
                                                const ChatOptions& options) const {
  if (!chat_template) return std::unexpected(chat_template.error());
  return chat_template->Render(messages, options);
}

Result<Encoding> Tokenizer::State::Encode(const PromptText& text) const {
  const std::string_view bytes = text.GetBytes();
  if (!IsValidUtf8(bytes)) {
    return MakeError(ErrorCode::kInvalidArgument, "the text is not valid UTF-8");
  }
  Encoding encoding;
  size_t offset = 0;
  while (const auto match = added_tokens.FindNext(text, offset)) {
    SEQSPLIT_RETURN_IF_ERROR(EncodeSegment(bytes.substr(offset, match->begin - offset), encoding));
    encoding.piece_offsets.push_back(encoding.token_ids.size());
    encoding.token_ids.push_back(match->token_id);
    offset = match->end;
  }
  SEQSPLIT_RETURN_IF_ERROR(EncodeSegment(bytes.substr(offset), encoding));
  return encoding;
}

Status Tokenizer::State::EncodeSegment(std::string_view segment, Encoding& encoding) const {
  if (segment.empty()) return {};
  std::string normalized;
  if (is_sentence_piece || normalizes_to_nfc) {
    normalized = is_sentence_piece ? ReplaceSpaceMarkers(segment) : NormalizeToNfc(segment);
    segment = normalized;
  }
  // Most pieces of a document repeat, so each maps to the token range of its first occurrence.
  boost::unordered_flat_map<std::string_view, std::pair<size_t, size_t>> token_ranges;
  std::vector<TokenId>& token_ids = encoding.token_ids;
  PieceConsumer consume_pieces = [&](std::span<const std::string_view> pieces) -> Status {
    if (token_ranges.size() > kMaxCachedPieceCount) token_ranges.clear();
    for (const std::string_view piece : pieces) {
      encoding.piece_offsets.push_back(token_ids.size());
      const auto [entry, is_new] = token_ranges.try_emplace(piece);
      auto& [begin, end] = entry->second;
      if (is_new) {
        begin = token_ids.size();
        encoder.EncodePiece(piece, token_ids);
        end = token_ids.size();
      } else {
        for (size_t index = begin; index < end; ++index) token_ids.push_back(token_ids[index]);
      }
    }
    return {};
  };
  for (const SplitPattern& pattern : std::views::reverse(split_patterns)) {
    consume_pieces = [&pattern, consume_parts = std::move(consume_pieces)](
                         std::span<const std::string_view> pieces) {
      return pattern.Split(pieces, consume_parts);
    };
  }
  return is_sentence_piece ? encoder.SplitBetweenMerges(segment, consume_pieces)
                           : consume_pieces({&segment, 1});
}

Result<Tokenizer> Tokenizer::Create(const TokenizerData& data) {
  SEQSPLIT_ASSIGN_OR_RETURN(BytePairEncoder encoder, BytePairEncoder::Create(data));
  State state{.encoder = std::move(encoder),
              .added_tokens = AddedTokenMatcher(data.added_tokens),
              .chat_template = ChatTemplate::Compile(data),
              .sampling_defaults = data.sampling_defaults,
              .suppressed_tokens = data.suppressed_tokens,
              .normalizes_to_nfc = data.pre_tokenizer.normalizes_to_nfc,
              .is_sentence_piece = data.vocabulary_format == VocabularyFormat::kSentencePiece};
  for (const std::string& source : std::span(data.pre_tokenizer.split_patterns)
                                       .subspan(data.pre_tokenizer.skipped_pattern_count)) {
    SEQSPLIT_ASSIGN_OR_RETURN(SplitPattern pattern, SplitPattern::Compile(source));
    state.split_patterns.push_back(std::move(pattern));
  }
  SEQSPLIT_RETURN_IF_ERROR(state.BuildTokenTables(data));
  if (data.adds_bos_token) state.start_token_text = data.bos_token;
  state.raw_prompt_prefix = data.raw_prompt_prefix;
  state.raw_prompt_suffix = data.raw_prompt_suffix;
  return Tokenizer(std::make_shared<const State>(std::move(state)));
}

Tokenizer Tokenizer::CreateByteTokenizer() { return Create(BuildByteTokenizerData()).value(); }

Result<std::vector<TokenId>> Tokenizer::EncodeText(std::string_view text) const {
  const auto lock = LockEncoder(text.size());
  SEQSPLIT_ASSIGN_OR_RETURN(Encoding encoding, state_->Encode(PromptText::FromUser(text)));
  return std::move(encoding.token_ids);
}

Result<std::vector<TokenId>> Tokenizer::EncodeRawPrompt(std::string_view text) const {
  const auto lock = LockEncoder(text.size());
  PromptText prompt = PromptText::FromTemplate(state_->start_token_text);
  prompt.Append(PromptText::FromUser(text));
  SEQSPLIT_ASSIGN_OR_RETURN(const Encoding encoding, state_->Encode(prompt));
  std::vector<TokenId> token_ids = state_->raw_prompt_prefix;
  std::ranges::copy(encoding.token_ids, std::back_inserter(token_ids));
  std::ranges::copy(state_->raw_prompt_suffix, std::back_inserter(token_ids));
  return token_ids;
}

Result<std::vector<TokenId>> Tokenizer::EncodeChat(std::span<const ChatMessage> messages,
                                                   const ChatOptions& options) const {
  const auto lock = LockEncoder(messages);
  SEQSPLIT_ASSIGN_OR_RETURN(const PromptText prompt, state_->RenderChat(messages, options));
  SEQSPLIT_ASSIGN_OR_RETURN(Encoding encoding, state_->Encode(prompt));
  return std::move(encoding.token_ids);
}

Result<ChatPrompt> Tokenizer::BuildChatPrompt(std::span<const ChatMessage> messages,
                                              const ChatOptions& options) const {
  const auto lock = LockEncoder(messages);
  SEQSPLIT_ASSIGN_OR_RETURN(const PromptText text, state_->RenderChat(messages, options));
  SEQSPLIT_ASSIGN_OR_RETURN(Encoding encoding, state_->Encode(text));
  ChatPrompt prompt{std::move(encoding.token_ids), text.FindMessageRanges(messages.size()),
                    state_->chat_template->GetThinkingMarkers(text.GetBytes(), options)};
  if (DecodeTokens(prompt.token_ids) == text.GetBytes()) return prompt;

  // Normalization, or a byte that the vocabulary lacks, has moved the offsets.
  std::map<size_t, size_t> decoded_offsets;
  for (const auto [begin, end] : prompt.message_ranges)
    decoded_offsets.insert({{begin, 0}, {end, 0}});
  size_t previous_offset = 0;
  size_t decoded_size = 0;
  for (auto& [offset, decoded_offset] : decoded_offsets) {
    SEQSPLIT_ASSIGN_OR_RETURN(const Encoding part, state_->Encode(text.GetSubstring(
                                                       previous_offset, offset - previous_offset)));
    decoded_size += DecodeTokens(part.token_ids).size();
    decoded_offset = decoded_size;
    previous_offset = offset;
  }
  for (ByteRange& range : prompt.message_ranges) {
    range = {decoded_offsets[range.begin], decoded_offsets[range.end]};
  }
  return prompt;
}

bool Tokenizer::HasThinkingSwitch(std::span<const ChatMessage> messages,
                                  ChatOptions options) const {
  const auto lock = LockEncoder(messages);
  const Result<PromptText> first = state_->RenderChat(messages, options);
  options.enable_thinking = !options.enable_thinking;
  const Result<PromptText> second = state_->RenderChat(messages, options);
  return first && second && first->GetBytes() != second->GetBytes();
}

bool Tokenizer::IsUsedByChatTemplate(std::string_view name) const {
  return state_->chat_template && state_->chat_template->UsesName(name);
}

ToolCallSyntax Tokenizer::GetToolCallSyntax() const {
  return state_->chat_template ? state_->chat_template->GetToolCallSyntax()
                               : GetDefaultToolCallSyntax();
}

std::span<const TokenId> Tokenizer::GetSuppressedTokens() const {
  return state_->suppressed_tokens;
}

const SamplingDefaults& Tokenizer::GetSamplingDefaults() const { return state_->sampling_defaults; }

Result<std::vector<TokenId>> Tokenizer::EncodeChatPrefix(std::span<const ChatMessage> messages,
                                                         const ChatOptions& options) const {
  const auto lock = LockEncoder(messages);
  SEQSPLIT_ASSIGN_OR_RETURN(const PromptText prompt, state_->RenderChat(messages, options));
  std::vector<ChatMessage> extended_messages(messages.begin(), messages.end());
  extended_messages.back().content += '\x01';
  SEQSPLIT_ASSIGN_OR_RETURN(const PromptText extended_prompt,
                            state_->RenderChat(extended_messages, options));
  const std::string_view bytes = prompt.GetBytes();
  size_t size = std::ranges::mismatch(bytes, extended_prompt.GetBytes()).in1 - bytes.begin();

  // Appended text can complete an added token. The cut must not fall inside an existing one either.
  size -= std::min(size, state_->added_tokens.GetMaxTokenSize());
  for (auto match = state_->added_tokens.FindNext(prompt, 0); match && match->begin < size;
       match = state_->added_tokens.FindNext(prompt, match->end)) {
    if (match->end > size) size = match->begin;
  }
  size -= MeasurePartialCharacter(bytes.substr(0, size));

  SEQSPLIT_ASSIGN_OR_RETURN(Encoding encoding, state_->Encode(prompt.GetSubstring(0, size)));
  const size_t piece_count = encoding.piece_offsets.size();
  encoding.token_ids.resize(piece_count > kUnstablePieceCount
                                ? encoding.piece_offsets[piece_count - kUnstablePieceCount]
                                : 0);
  return std::move(encoding.token_ids);
}

std::string_view Tokenizer::GetTokenBytes(TokenId token_id) const {
  if (token_id < 0 || token_id >= GetVocabularySize()) return {};
  return state_->token_bytes[token_id];
}

std::string Tokenizer::DecodeTokens(std::span<const TokenId> token_ids) const {
  std::string bytes;
  for (const TokenId token_id : token_ids) bytes += GetTokenBytes(token_id);
  return ReplaceInvalidUtf8(bytes);
}

bool Tokenizer::IsControlToken(TokenId token_id) const {
  return token_id >= 0 && token_id < GetVocabularySize() && state_->is_control_token[token_id];
}

bool Tokenizer::IsEndOfSequence(TokenId token_id) const {
  return std::ranges::binary_search(state_->end_of_sequence_tokens, token_id);
}

std::span<const TokenId> Tokenizer::GetEndOfSequenceTokens() const {
  return state_->end_of_sequence_tokens;
}

int Tokenizer::GetVocabularySize() const { return static_cast<int>(state_->token_bytes.size()); }

}  // namespace seqsplit
