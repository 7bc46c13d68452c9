#include "grammar/grammar_matcher.h"

#include <algorithm>
#include <boost/unordered/unordered_flat_map.hpp>
#include <utility>

#include "grammar/automaton_cache.h"
#include "grammar/bounded_parser.h"
#include "grammar/number_separator.h"
#include "tokenizer/utf8.h"

namespace seqsplit {
namespace {

using Position = BoundedParser::Position;

// After this many parser steps, a search sorts the remaining tokens and tests the best ones first.
constexpr int64_t kMaxUnsortedStepCount = 64 << 10;
// After this many, it tests further tokens only until one is allowed.
constexpr int64_t kMaxSearchStepCount = 2 << 20;

// Tests texts against the committed position, and parses each common prefix once.
class PrefixSearch {
 public:
  explicit PrefixSearch(BoundedParser& parser) : parser_(parser) {
    AddPosition(parser.GetCommittedPosition());
  }
  PrefixSearch(const PrefixSearch&) = delete;
  PrefixSearch& operator=(const PrefixSearch&) = delete;
  ~PrefixSearch() { parser_.DiscardPositions(); }

  int64_t GetStepCount() const { return step_count_; }

  // Takes no step. If false, IsAllowed is false too.
  bool CanStartWith(uint8_t byte) const { return next_bytes_[0][byte]; }

  bool IsAllowed(std::string_view bytes) {
    size_t index = 0;
    for (const uint8_t byte : bytes) {
      if (!next_bytes_[index][byte]) return false;
      const auto [entry, is_new] = next_indices_.try_emplace(index << 8 | byte, positions_.size());
      if (is_new) {
        AddPosition(parser_.ReadByte(positions_[index], byte));
        step_count_ += positions_.back().step_count - positions_[index].step_count;
      }
      index = entry->second;
      if (!positions_[index].IsAllowed()) return false;
    }
    return true;
  }

 private:
  void AddPosition(Position position) {
    next_bytes_.push_back(parser_.ListNextBytes(position));
    positions_.push_back(std::move(position));
  }

  BoundedParser& parser_;
  std::vector<Position> positions_;
  std::vector<std::bitset<256>> next_bytes_;                // By position index.
  boost::unordered_flat_map<size_t, size_t> next_indices_;  // By position index and byte.
  int64_t step_count_ = 0;
};

// Uses no Unicode table, whose version would decide tokens. The excluded lead bytes are those of
// signs, punctuation and emoji.
bool StartsWord(std::string_view bytes) {
  if (bytes.starts_with(' ')) bytes.remove_prefix(1);
  if (bytes.empty() || bytes.starts_with("\xE3\x80")) return false;
  const auto byte = static_cast<uint8_t>(bytes[0]);
  return (byte >= 'A' && byte <= 'Z') || (byte >= 'a' && byte <= 'z') ||
         (byte >= 0xC3 && byte <= 0xED && byte != 0xE2);
}

bool PassesFilter(std::string_view bytes, TokenFilter filter) {
  if (filter == TokenFilter::kWordStart) return StartsWord(bytes);
  return filter == TokenFilter::kAll || !StartsWithAsciiDigit(bytes);
}

std::string JoinTokenBytes(const Tokenizer& tokenizer, std::span<const TokenId> tokens) {
  std::string text;
  for (const TokenId token_id : tokens) text += tokenizer.GetTokenBytes(token_id);
  return text;
}

}  // namespace

std::string_view GetGrammarLibrary() { return "xgrammar " XGRAMMAR_VERSION; }

GrammarMatcher::GrammarMatcher(const wire::Grammar& grammar, Tokenizer tokenizer)
    : tokenizer_(std::move(tokenizer)),
      marker_tokens_(grammar.marker_tokens().begin(), grammar.marker_tokens().end()),
      ends_number_at_separator_(grammar.ends_number_at_separator()),
      number_rule_version_(grammar.number_rule_version()),
      forbidden_call_marker_(grammar.forbidden_call_marker()) {}

GrammarMatcher::GrammarMatcher(GrammarMatcher&&) noexcept = default;
GrammarMatcher& GrammarMatcher::operator=(GrammarMatcher&&) noexcept = default;
GrammarMatcher::~GrammarMatcher() = default;

Result<GrammarMatcher> GrammarMatcher::Compile(const wire::Grammar& grammar,
                                               const Tokenizer& tokenizer,
                                               const std::string& principal) {
  if (grammar.library() != GetGrammarLibrary()) {
    return MakeError(ErrorCode::kUnsupported,
                     "the response's grammar needs {}, but this release has {}", grammar.library(),
                     GetGrammarLibrary());
  }
  if (grammar.number_rule_version() > kNumberRuleVersion) {
    return MakeError(ErrorCode::kUnsupported,
                     "the response's grammar has number_rule_version {}, but this release has {}",
                     grammar.number_rule_version(), kNumberRuleVersion);
  }
  if (tokenizer.GetEndOfSequenceTokens().empty()) {
    return MakeError(ErrorCode::kUnsupported,
                     "a grammar needs an end-of-sequence token, but the model has none");
  }
  SEQSPLIT_ASSIGN_OR_RETURN(
      SharedAutomaton automaton,
      AutomatonCache::GetProcessCache().LoadAutomaton(grammar.structural_tag(), principal));
  GrammarMatcher result(grammar, tokenizer);
  result.parser_ = std::make_unique<BoundedParser>(std::move(automaton));
  return result;
}

bool GrammarMatcher::TryAppendToken(TokenId token_id) {
  if (tokenizer_.IsEndOfSequence(token_id)) return parser_->GetCommittedPosition().can_end;
  const std::string_view bytes = GetMatchedBytes(token_id);
  std::optional<std::string> partial_character = FindPartialCharacter(bytes);
  if (bytes.empty() || !partial_character) return false;
  Position position = parser_->GetCommittedPosition();
  for (const uint8_t byte : bytes) {
    position = parser_->ReadByte(position, byte);
    if (position.IsAllowed()) continue;
    parser_->DiscardPositions();
    return false;
  }
  parser_->CommitPosition(std::move(position));
  partial_character_ = *std::move(partial_character);
  trailing_number_ += bytes;
  trailing_number_.erase(0, trailing_number_.find_last_not_of("0123456789.e") + 1);
  return true;
}

bool GrammarMatcher::EndsNumber(TokenId rejected_token,
                                std::span<const TokenId> prompt_tokens) const {
  const std::string digits =
      trailing_number_.substr(trailing_number_.find_last_not_of("0123456789") + 1);
  if (!ends_number_at_separator_ || digits.empty()) return false;
  const PrefixSearch search(*parser_);
  const bool can_end_value = parser_->GetCommittedPosition().can_end || search.CanStartWith(',') ||
                             search.CanStartWith('}') || search.CanStartWith(']');
  return IsNumberTerminator(digits, tokenizer_.GetTokenBytes(rejected_token),
                            JoinTokenBytes(tokenizer_, prompt_tokens),
                            /*is_in_string=*/!can_end_value, number_rule_version_);
}

std::optional<TokenId> GrammarMatcher::FindNumberCompletion(
    std::span<const float> logits, TokenId sampled_token,
    std::span<const TokenId> prompt_tokens) const {
  if (!ends_number_at_separator_ || number_rule_version_ > 0 || !trailing_number_.contains('.'))
    return std::nullopt;
  PrefixSearch search(*parser_);
  const bool is_in_text = search.CanStartWith('x');
  if (is_in_text) return std::nullopt;
  std::optional<TokenId> best_token;
  for (const std::string& completion :
       ListNumberCompletions(trailing_number_, tokenizer_.GetTokenBytes(sampled_token),
                             JoinTokenBytes(tokenizer_, prompt_tokens))) {
    if (!search.IsAllowed(completion)) continue;
    for (TokenId token_id = 0; token_id < std::ssize(logits); ++token_id) {
      const std::string_view bytes = GetMatchedBytes(token_id);
      if (!bytes.empty() && completion.starts_with(bytes) &&
          (!best_token || logits[token_id] > logits[*best_token]))
        best_token = token_id;
    }
  }
  return best_token;
}

std::vector<TokenId> GrammarMatcher::FindBestTokens(std::span<const float> logits, size_t count,
                                                    TokenFilter filter) {
  PrefixSearch search(*parser_);
  std::vector<TokenId> best_tokens;
  const auto is_allowed = [&](TokenId token_id) {
    const std::string_view bytes = GetMatchedBytes(token_id);
    if (!PassesFilter(bytes, filter)) return false;
    if (tokenizer_.IsEndOfSequence(token_id)) return parser_->GetCommittedPosition().can_end;
    if (search.GetStepCount() > kMaxSearchStepCount && (!best_tokens.empty() || bytes.size() > 1))
      return false;
    return !bytes.empty() && search.IsAllowed(bytes) && FindPartialCharacter(bytes);
  };
  const auto test_token = [&](TokenId token_id) {
    const auto is_worse = [&](TokenId other) { return logits[other] < logits[token_id]; };
    const bool is_full = best_tokens.size() == count;
    if ((is_full && !is_worse(best_tokens.back())) || !is_allowed(token_id)) return;
    if (is_full) best_tokens.pop_back();
    best_tokens.insert(std::ranges::find_if(best_tokens, is_worse), token_id);
  };
  std::vector<TokenId> remaining_tokens;
  for (TokenId token_id = 0; token_id < std::ssize(logits); ++token_id) {
    if (search.GetStepCount() <= kMaxUnsortedStepCount) {
      test_token(token_id);
    } else if (const std::string_view bytes = GetMatchedBytes(token_id);
               tokenizer_.IsEndOfSequence(token_id) ||
               (!bytes.empty() && search.CanStartWith(bytes[0]))) {
      remaining_tokens.push_back(token_id);
    }
  }
  std::ranges::stable_sort(remaining_tokens, std::greater(),
                           [&](TokenId token_id) { return logits[token_id]; });
  std::ranges::for_each(remaining_tokens, test_token);
  return best_tokens;
}

bool GrammarMatcher::HasDroppedAlternatives() const {
  return parser_->GetCommittedPosition().has_dropped_alternatives;
}

std::string_view GrammarMatcher::GetMatchedBytes(TokenId token_id) const {
  const bool is_hidden =
      tokenizer_.IsControlToken(token_id) && std::ranges::count(marker_tokens_, token_id) == 0;
  return is_hidden ? "" : tokenizer_.GetTokenBytes(token_id);
}

std::optional<std::string> GrammarMatcher::FindPartialCharacter(std::string_view bytes) const {
  const std::string text = partial_character_ + std::string(bytes);
  const size_t complete_size = text.size() - MeasurePartialCharacter(text);
  if (!IsValidUtf8(std::string_view(text).substr(0, complete_size))) return std::nullopt;
  return text.substr(complete_size);
}

}  // namespace seqsplit
