#include "selection/request_expander.h"

#include <algorithm>
#include <boost/algorithm/string/trim.hpp>
#include <ranges>

#include "engine/sampling.h"
#include "model/draft_model.h"
#include "tokenizer/utf8.h"

namespace seqsplit {
namespace {

constexpr size_t kMaxHeadingCount = 3;
// These bound the time of one call.
constexpr size_t kMaxAnswerTokenCount = 16;
constexpr size_t kMaxRequestByteCount = 1000;

constexpr char kInstruction[] =
    "A user attached a contract and typed a request. Reply only with the headings, in English, of "
    "the one to three contract clauses that are needed, most important first.";
constexpr std::pair<const char*, const char*> kExamples[] = {
    {"they hired one of our engineers. is that a breach", "non-solicitation of employees"},
    {"Our client is being acquired next quarter. Does it need Halvorsen's consent?",
     "assignment; change of control"},
    {"write a breach notice for the missed deliveries",
     "termination for breach; delivery; notices"},
    {"Wie lange ist die Kündigungsfrist?", "termination notice period"},
    {"We found a defect 14 months after delivery. any recourse?",
     "warranty period; remedies; limitation of liability"},
    {"ROFR?", "right of first refusal"},
    {"Explain section 11.3.", "section 11.3"},
    {"Draft an amendment extending the term by two years.", "term and renewal; amendments"},
    {"A flood closed the plant and nothing has shipped for months. What are our options?",
     "force majeure; termination; failure to supply"},
    {"Email them about the two overdue invoices.", "payment terms; late payment interest; notices"},
    {"A patient was hurt by the product and is suing us. Who pays?",
     "indemnification; insurance; limitation of liability"},
    {"Quel tribunal est compétent ?", "jurisdiction; governing law; arbitration"},
    {"They just filed for Chapter 11. Can we get out, and what happens to the stock?",
     "termination for bankruptcy or insolvency; effect of termination"},
    {"How many days do we have to send back bad goods?", "inspection and rejection"},
    {"can we show this to our investors", "confidentiality; publicity"},
    {"Make the indemnity mutual.", "indemnification"},
    {"Write a letter saying that we won't continue after this year.", "term and renewal; notices"},
    {"They want to charge 8% more from January. Can they?", "price adjustments; prices"},
    {"who keeps the designs if we part ways",
     "ownership of intellectual property; effect of termination"},
    {"合同可以分包吗？", "subcontracting"},
    {"Schreib eine Mahnung wegen der offenen Lizenzgebühren.", "royalties; payment terms; notices"},
    {"Reformule la clause de confidentialité.", "confidentiality"},
    {"Traduce al español la cláusula de garantía.", "warranty"},
    {"¿Quién paga el transporte?", "shipping costs"}};

// Without the question, the model obeys some requests, or answers in their language.
std::string FormatRequest(std::string_view request) {
  return fmt::format("Request:\n{}\n\nEnglish headings?",
                     boost::algorithm::trim_copy(ReplaceInvalidUtf8(request)));
}

// A long request states facts first and its question last, so its end is kept.
Result<std::vector<TokenId>> EncodeExpansionPrompt(const Tokenizer& tokenizer,
                                                   std::string_view request) {
  std::vector<ChatMessage> messages = {{"system", kInstruction}};
  for (const auto& [example, headings] : kExamples) {
    messages.insert(messages.end(), {{"user", FormatRequest(example)}, {"assistant", headings}});
  }
  request.remove_prefix(request.size() - std::min(request.size(), kMaxRequestByteCount));
  messages.push_back({"user", FormatRequest(request)});
  return tokenizer.EncodeChat(messages, {.unix_time_s = 0, .enable_thinking = false});
}

}  // namespace

Result<std::shared_ptr<RequestExpander>> RequestExpander::Load(const std::string& name_or_path,
                                                               LoadOptions options) {
  options.weight_bit_count = kDraftWeightBitCount;
  SEQSPLIT_ASSIGN_OR_RETURN(auto model, LoadModel(name_or_path, options));
  SEQSPLIT_ASSIGN_OR_RETURN(auto prefix, EncodeExpansionPrompt(model->tokenizer, "a"));
  SEQSPLIT_ASSIGN_OR_RETURN(const auto other_prompt, EncodeExpansionPrompt(model->tokenizer, "1"));
  prefix.erase(std::ranges::mismatch(prefix, other_prompt).in1, prefix.end());
  if (!prefix.empty()) prefix.pop_back();  // It can merge with the start of a request.
  const int token_count = std::ssize(prefix);
  const Plan plan{.model_hash = model->config.shape.model_hash, .slices = {{0, token_count}}};
  std::shared_ptr<RequestExpander> expander(
      new RequestExpander(std::move(model), options.thread_count));
  SEQSPLIT_RETURN_IF_ERROR(expander->prefix_runner_.RunTokens(plan, prefix, token_count - 1, {}));
  expander->prefix_ = std::move(prefix);
  return expander;
}

Result<TokenId> RequestExpander::PredictNextToken(KvCache& cache, std::span<const TokenId> tokens,
                                                  int cached_token_count) {
  SEQSPLIT_RETURN_IF_ERROR(ValidateSequence(runtime_.shape, cache.GetPlan(), tokens));
  const PassSequence sequence{.cache = &cache,
                              .first_position = cached_token_count,
                              .tokens = tokens.subspan(cached_token_count),
                              .first_logit_position = static_cast<int>(tokens.size()) - 1};
  TokenId next_token = 0;
  const auto store_top_token = [&](int, int, std::span<const float> logits) {
    next_token = FindTopTokens(logits, 1).front();
  };
  ForwardPass pass(runtime_, {&sequence, 1}, {.on_logits = store_top_token});
  for (Progress progress = Progress::kRunnable; progress != Progress::kDone;) {
    SEQSPLIT_ASSIGN_OR_RETURN(progress, pass.Resume());
  }
  return next_token;
}

Result<ClauseHeadings> RequestExpander::ExpandRequest(std::string_view request) {
  const Tokenizer& tokenizer = model_->tokenizer;
  SEQSPLIT_ASSIGN_OR_RETURN(auto tokens, EncodeExpansionPrompt(tokenizer, request));
  if (std::ranges::mismatch(prefix_, tokens).in1 != prefix_.end()) {
    return MakeError(ErrorCode::kUnsupported,
                     "the request changes the tokens of the cached prefix");
  }
  const size_t prompt_token_count = tokens.size();
  const std::scoped_lock lock(mutex_);
  const std::unique_ptr<KvCache> cache = prefix_runner_.ForkCache();
  std::string answer;
  for (int cached_token_count = std::ssize(prefix_);
       tokens.size() < prompt_token_count + kMaxAnswerTokenCount && !answer.contains('\n') &&
       std::cmp_less(std::ranges::count(answer, ';'), kMaxHeadingCount);) {
    SEQSPLIT_ASSIGN_OR_RETURN(const TokenId token,
                              PredictNextToken(*cache, tokens, cached_token_count));
    if (tokenizer.IsEndOfSequence(token)) break;
    cached_token_count = std::ssize(tokens);
    tokens.push_back(token);
    answer += tokenizer.GetTokenBytes(token);
  }
  return ParseClauseHeadings(ReplaceInvalidUtf8(answer));
}

ClauseHeadings ParseClauseHeadings(std::string_view answer) {
  ClauseHeadings headings;
  for (const auto part : std::views::split(answer.substr(0, answer.find('\n')), ';')) {
    std::string heading = boost::algorithm::trim_copy(std::string(part.begin(), part.end()));
    if (!heading.empty() && headings.size() < kMaxHeadingCount &&
        std::ranges::count(headings, heading) == 0) {
      headings.push_back(std::move(heading));
    }
  }
  return headings;
}

}  // namespace seqsplit
