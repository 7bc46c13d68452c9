#pragma once

#include <memory>
#include <optional>
#include <span>
#include <string_view>
#include <vector>

#include "base/error.h"
#include "plan/record.pb.h"
#include "tokenizer/tokenizer.h"

namespace seqsplit {

class BoundedParser;

// Returns the value of wire::Grammar::library that this build runs.
std::string_view GetGrammarLibrary();

enum class TokenFilter : uint8_t { kAll, kNoLeadingDigit, kWordStart };

// The state of a grammar after a response's tokens so far. It tests single tokens, so no work
// depends on the size of the vocabulary until one is rejected. Not thread-safe.
class GrammarMatcher {
 public:
  // Fails as AutomatonCache::LoadAutomaton does for `principal`, or with kUnsupported if `grammar`
  // is for another library.
  static Result<GrammarMatcher> Compile(const wire::Grammar& grammar, const Tokenizer& tokenizer,
                                        const std::string& principal = {});

  GrammarMatcher(GrammarMatcher&&) noexcept;
  GrammarMatcher& operator=(GrammarMatcher&&) noexcept;
  ~GrammarMatcher();

  // Returns false, and changes nothing, if the grammar does not allow the token.
  bool TryAppendToken(TokenId token_id);

  // Returns at most `count` allowed tokens, by descending logit and then by ID. If a grammar is so
  // ambiguous that the search reaches its limit, it omits the worse ones first.
  std::vector<TokenId> FindBestTokens(std::span<const float> logits, size_t count,
                                      TokenFilter filter = TokenFilter::kAll);

  bool ForbidsCalls() const { return !forbidden_call_marker_.empty(); }
  bool StartsForbiddenCall(TokenId token_id) const {
    return ForbidsCalls() && tokenizer_.GetTokenBytes(token_id) == forbidden_call_marker_;
  }

  // Returns whether no digit may replace `rejected_token`; see IsNumberTerminator.
  bool EndsNumber(TokenId rejected_token, std::span<const TokenId> prompt_tokens) const;

  // Returns the best token that continues a number with the value that it has in the prompt, if
  // `sampled_token` could give it another; see ListNumberCompletions. Only for number rule
  // version 0.
  std::optional<TokenId> FindNumberCompletion(std::span<const float> logits, TokenId sampled_token,
                                              std::span<const TokenId> prompt_tokens) const;

  // Returns whether the parser has reached a limit on its work. It then allows only a part of the
  // grammar's texts.
  bool HasDroppedAlternatives() const;

 private:
  GrammarMatcher(const wire::Grammar& grammar, Tokenizer tokenizer);

  // Returns the bytes that the grammar reads. They are empty if it never allows the token.
  std::string_view GetMatchedBytes(TokenId token_id) const;

  // Returns the incomplete character that remains after `bytes`, or nothing if they make the text
  // invalid UTF-8. The library accepts surrogates and overlong forms.
  std::optional<std::string> FindPartialCharacter(std::string_view bytes) const;

  Tokenizer tokenizer_;
  std::vector<TokenId> marker_tokens_;
  bool ends_number_at_separator_;
  int number_rule_version_;
  std::string forbidden_call_marker_;
  std::string partial_character_;
  std::string trailing_number_;  // The digits, "." and "e" that end the appended tokens' text.
  std::unique_ptr<BoundedParser> parser_;
};

}  // namespace seqsplit
