#include "selection/selector.h"

#include <gmock/gmock.h>

#include <thread>

#include "plan/kept_ranges.h"
#include "selection/test_support.h"

namespace seqsplit {
namespace {

using ::testing::AllOf;
using ::testing::Contains;
using ::testing::Each;
using ::testing::EndsWith;
using ::testing::Field;
using ::testing::HasSubstr;
using ::testing::IsEmpty;
using ::testing::Not;
using ::testing::StartsWith;

constexpr char kDepositQuestion[] = "\n\nQuestion: How much is the security deposit?";
constexpr int kTokenBudget = 1600;

class SelectorTest : public ::testing::Test {
 protected:
  static std::shared_ptr<Selector> LoadSelector(int thread_count) {
    return Selector::Load({.encoder_name = std::string(kRandomEncoderName),
                           .load = {.thread_count = thread_count}})
        .value();
  }

  PromptAnalysis AnalyzeChat(const std::vector<ChatMessage>& messages,
                             const std::string& scope = "") {
    prompt_ = tokenizer_.EncodeChat(messages).value();
    return selector_->AnalyzePrompt(tokenizer_, prompt_, LocateTestMessages(tokenizer_, messages),
                                    scope, routing_);
  }

  Selectability ClassifyMessage(const std::string& text) {
    return AnalyzeChat({{"user", text}}).GetSelectability();
  }

  std::string DecodeRanges(const PromptAnalysis& analysis, const std::vector<TokenRange>& ranges) {
    EXPECT_TRUE(ValidateKeptRanges(ranges, prompt_.size(), analysis.GetGapTokens().size()));
    return tokenizer_.DecodeTokens(ApplyKeptRanges(prompt_, ranges, analysis.GetGapTokens()));
  }

  std::string SelectText(const std::vector<ChatMessage>& messages,
                         int token_budget = kTokenBudget) {
    const PromptAnalysis analysis = AnalyzeChat(messages);
    return DecodeRanges(analysis, analysis.SelectRanges(token_budget));
  }

  std::string RepeatText(const std::vector<ChatMessage>& messages) {
    const PromptAnalysis analysis = AnalyzeChat(messages);
    return DecodeRanges(analysis, analysis.RepeatBestPassages());
  }

  const std::string lease_ = BuildLeaseText();
  const Tokenizer tokenizer_ = Tokenizer::CreateByteTokenizer();
  std::shared_ptr<Selector> selector_ = LoadSelector(2);
  RoutingOptions routing_ = BuildFakeRouting();
  std::vector<TokenId> prompt_;
};

TEST_F(SelectorTest, WholeDocumentRequestWaitsForNoEmbedding) {
  const std::shared_ptr<void> pause = selector_->PauseEncoder();
  ASSERT_EQ(ClassifyMessage("Summarize this lease.\n\n" + lease_),
            Selectability::kWholeDocumentRequest);
  EXPECT_EQ(selector_->GetCachedByteCount(), 0) << "AnalyzePrompt awaited the embeddings";
}

TEST_F(SelectorTest, LateRequestEmbedsNothingButUsesCachedEmbeddings) {
  routing_.limits.latest_start_time = {};
  EXPECT_EQ(ClassifyMessage(lease_ + kDepositQuestion), Selectability::kInterrupted);
  EXPECT_EQ(selector_->GetCachedByteCount(), 0);
  routing_.limits = {};
  EXPECT_EQ(ClassifyMessage(lease_ + kDepositQuestion), Selectability::kSelectable);
  routing_.limits.latest_start_time = {};
  EXPECT_EQ(ClassifyMessage(lease_ + kDepositQuestion), Selectability::kSelectable);
}

TEST_F(SelectorTest, ErasureForARefusalSparesWhatItsRetryHasUsed) {
  ClassifyMessage(lease_ + kDepositQuestion);
  const size_t byte_count = selector_->GetCachedByteCount();
  const auto refusal_time = std::chrono::steady_clock::now();
  ClassifyMessage(lease_ + kDepositQuestion);
  selector_->EraseScope("", refusal_time);
  EXPECT_GT(selector_->GetCachedByteCount(), byte_count / 2);
  selector_->EraseScope("", std::chrono::steady_clock::now());
  EXPECT_EQ(selector_->GetCachedByteCount(), 0);
}

TEST_F(SelectorTest, StopRequestEndsARunningEmbedding) {
  const std::stop_source stop_source;
  const auto request_stop = [&](const std::shared_ptr<EmbeddingJob>&) {
    stop_source.request_stop();
    return nullptr;
  };
  selector_ = selector_->ShareEncoder({.distribute_job = request_stop});
  routing_.limits.stop_token = stop_source.get_token();
  routing_.classify_lines = nullptr;
  EXPECT_EQ(ClassifyMessage(lease_ + kDepositQuestion), Selectability::kInterrupted);
  EXPECT_EQ(selector_->GetCachedByteCount(), 0);
}

TEST_F(SelectorTest, KeepsSystemMessageOpeningClauseAmendmentAndQuestion) {
  EXPECT_THAT(
      SelectText({{"system", "Be exact."}, {"user", lease_ + kDepositQuestion}}),
      AllOf(StartsWith("<|im_start|>system\nBe exact.<|im_end|>\n<|im_start|>user\nLEASE"),
            HasSubstr("Quill Press"), HasSubstr(" [...]\n"), HasSubstr("$12,400"),
            HasSubstr("$15,900"),
            EndsWith(kDepositQuestion + std::string("<|im_end|>\n<|im_start|>assistant\n"))));
}

TEST_F(SelectorTest, KeepsDefinitionThatSharesNoWordWithQuestion) {
  EXPECT_THAT(SelectText({{"user", lease_ + "\n\nWho may operate printing machinery?"}}),
              HasSubstr("22:15"));
}

TEST_F(SelectorTest, FillsEachBudgetWithoutExceedingIt) {
  const ChatMessage plain_text{.role = "user", .content = lease_ + kDepositQuestion};
  ChatMessage file_part = plain_text;
  file_part.file_ranges = {{0, lease_.size()}};
  // The end of plain text is always kept. Below `min_budget`, it may be read whole instead.
  for (const auto& [message, min_budget] : {std::pair(file_part, 1200), {plain_text, 1300}}) {
    const PromptAnalysis analysis = AnalyzeChat({message});
    for (int token_budget = 1200; token_budget < std::ssize(prompt_); token_budget += 97) {
      const auto ranges = analysis.SelectRanges(token_budget);
      if (token_budget < min_budget && ranges.empty()) continue;
      const int token_count = ApplyKeptRanges(prompt_, ranges, analysis.GetGapTokens()).size();
      EXPECT_LE(token_count, token_budget);
      EXPECT_GT(token_count, token_budget - 150);
      EXPECT_TRUE(std::ranges::is_sorted(ranges));
    }
    EXPECT_THAT(analysis.SelectRanges(600), IsEmpty());
    EXPECT_THAT(analysis.SelectRanges(2 * prompt_.size()), IsEmpty());
  }
}

TEST_F(SelectorTest, FindsQuestionInEachLayout) {
  const std::string question = "How much is the security deposit?";
  for (const std::vector<ChatMessage>& messages : std::vector<std::vector<ChatMessage>>{
           {{"user", lease_ + "\n" + question}},
           {{"user", question + "\n\n" + lease_}},
           {{"user", lease_}, {"user", question}},
           {{"user", question}, {"user", lease_}},
           {{"user", lease_}, {"assistant", "Received."}, {"user", question}},
           {{"user", lease_ + "\n\nSummarize it."},
            {"assistant", "A lease."},
            {"user", question}}}) {
    EXPECT_THAT(SelectText(messages), AllOf(HasSubstr(question), HasSubstr("$12,400")));
  }
}

TEST_F(SelectorTest, KeepsStatementsThatPrecedeUnlabelledQuestion) {
  const std::string request =
      "\n\nWe moved on 3 May.\n\nOur van was late.\n\nHow much is the deposit?";
  EXPECT_THAT(SelectText({{"user", lease_ + request}}), HasSubstr(request));
}

TEST_F(SelectorTest, KeepsPastedClauseUpToItsIntroduction) {
  const std::string clause = BuildFillerSections(77, 12);
  for (const std::string& text :
       {lease_ + "\n\nTheir lawyer proposes:\n\n" + clause + "How much is the deposit?",
        "How much is the deposit?\n\n" + clause + "Their current lease:\n\n" + lease_}) {
    EXPECT_THAT(SelectText({{"user", text}}, 5000), HasSubstr(clause));
  }
}

TEST_F(SelectorTest, ReadsPlainTextWholeIfRequestRefersToPastedText) {
  ChatMessage message{"user", lease_ + "\n\n" + BuildFillerSections(77, 12) +
                                  "Does this wording change the deposit?"};
  for (const bool forces_passages : {false, true}) {
    routing_.forces_passages = forces_passages;
    EXPECT_EQ(ClassifyMessage(message.content), Selectability::kPastedText);
  }
  message.file_ranges = {{0, lease_.size()}};
  EXPECT_THAT(SelectText({message}, 5000), HasSubstr(message.content.substr(lease_.size())));
}

TEST_F(SelectorTest, SelectsForAnotherLanguageOnlyWithATranslation) {
  const std::string text = lease_ + "\n\nCzy to \u0142\u0105czna wysoko\u015b\u0107 kaucji?";
  EXPECT_NE(ClassifyMessage(text), Selectability::kSelectable);
  testing::MockFunction<std::string(std::string_view)> translate_request;
  EXPECT_CALL(translate_request, Call)
      .WillOnce(testing::Return("How much is the security deposit?"))
      .WillOnce(testing::Return(""));
  routing_.translate_request = translate_request.AsStdFunction();
  EXPECT_EQ(ClassifyMessage(text), Selectability::kSelectable);
  EXPECT_THAT(SelectText({{"user", text}}), HasSubstr("$12,400"));
  selector_->EraseScope("");
  EXPECT_NE(ClassifyMessage(text), Selectability::kSelectable);
}

TEST_F(SelectorTest, RareEnglishWordThatIsItsOwnTranslationIsSelected) {
  const std::string text = lease_ + "\n\nQuestion: subrogation?";
  EXPECT_NE(ClassifyMessage(text), Selectability::kSelectable);
  routing_.translate_request = [](std::string_view) { return "Subrogation"; };
  const PromptAnalysis analysis = AnalyzeChat({{"user", text}});
  EXPECT_TRUE(
      analysis.CheckStepScore({.prompt_token_count = 50000, .ranking = RankingIdentity()}, 1))
      << "it needs no score for translated requests";
}

TEST_F(SelectorTest, SelectsFromPromptWithoutTemplate) {
  prompt_ = tokenizer_.EncodeText(lease_ + kDepositQuestion + "\nAnswer:").value();
  const PromptAnalysis analysis = selector_->AnalyzePrompt(tokenizer_, prompt_, {}, "", routing_);
  EXPECT_THAT(DecodeRanges(analysis, analysis.SelectRanges(kTokenBudget)),
              AllOf(HasSubstr("$12,400"), EndsWith("?\nAnswer:")));
}

TEST_F(SelectorTest, KeepsOpeningOfEachDocument) {
  const std::string text = "Document: a.pdf\n\n" + lease_ + "\n\nDocument: b.pdf\n\n" +
                           BuildLeaseText("Orchard Holdings");
  EXPECT_THAT(
      SelectText({{"user", text + kDepositQuestion}}, 2 * kTokenBudget),
      AllOf(HasSubstr("a.pdf"), HasSubstr("Harbour"), HasSubstr("b.pdf"), HasSubstr("Orchard")));
}

TEST_F(SelectorTest, FollowUpAppendsItsPassagesToEarlierPrompt) {
  std::vector<ChatMessage> messages = {
      {"user", lease_ + "\n\nWho is shown the records by the archive?"}};
  std::string earlier_text = SelectText(messages);
  for (const auto& [question, expected_text] : std::vector<std::pair<std::string, std::string>>{
           {"How much is the security deposit?", "$12,400"},
           {BuildLeaseText("Orchard Holdings") + kDepositQuestion, "Orchard"}}) {
    EXPECT_THAT(earlier_text, AllOf(Not(IsEmpty()), Not(HasSubstr(expected_text))));
    messages.insert(messages.end(), {{"assistant", "See the lease."}, {"user", question}});
    const std::string text = SelectText(messages);
    EXPECT_THAT(text, AllOf(StartsWith(earlier_text), HasSubstr(expected_text),
                            EndsWith("deposit?<|im_end|>\n<|im_start|>assistant\n")));
    earlier_text = text;
  }
}

TEST_F(SelectorTest, FollowUpKeepsFirstTurnTokenCountAndTakesTopicFromEarlierQuestion) {
  const ChatMessage first{"user", lease_ + "\n\nWhat insurance must the landlord carry?"};
  const int token_count = AnalyzeChat({first}).GetFirstTurnTokenCount();
  EXPECT_EQ(token_count, std::ssize(prompt_));
  const PromptAnalysis analysis =
      AnalyzeChat({first, {"assistant", "Fire."}, {"user", "and for the tenant?"}});
  EXPECT_EQ(analysis.GetFirstTurnTokenCount(), token_count);
  EXPECT_THAT(analysis.ListSources(3),
              Contains(Field(&SourcePassage::text, HasSubstr("$2,000,000"))));
}

TEST_F(SelectorTest, ShortFileOfALaterTurnIsASourceAndIsKeptWhole) {
  const std::string file =
      "Document: note.txt\n\n" + BuildFillerSections(20, 4) + "The bicycle shed costs $77 a month.";
  const std::vector<ChatMessage> messages = {
      {"user", lease_ + kDepositQuestion},
      {"assistant", "$12,400"},
      {.role = "user",
       .content = file + "\n\nQuestion: What does the bicycle shed cost?",
       .file_ranges = {{0, file.size()}}}};
  EXPECT_THAT(AnalyzeChat(messages).ListSources(1),
              Contains(Field(&SourcePassage::text, HasSubstr("$77"))));
  EXPECT_THAT(SelectText(messages, 3 * kTokenBudget),
              AllOf(StartsWith(SelectText({messages[0]}, 3 * kTokenBudget)), HasSubstr(file)));
}

TEST_F(SelectorTest, SourceHasExactTextRangeAndPage) {
  auto sources = AnalyzeChat({{"user", lease_ + kDepositQuestion}}).ListSources(2);
  ASSERT_EQ(sources.size(), 2);
  std::ranges::sort(sources, {}, &SourcePassage::range);
  EXPECT_EQ(sources[0].text,
            "5.1 The Tenant shall pay a security deposit of $12,400 before it moves in.");
  EXPECT_EQ(tokenizer_.DecodeTokens(ApplyKeptRanges(prompt_, {&sources[0].range, 1}, {})),
            sources[0].text + "\n\n");
  EXPECT_EQ(sources[0].page, 2);
  EXPECT_THAT(sources[1].text, HasSubstr("$15,900"));
  EXPECT_EQ(sources[1].page, 3);
}

TEST_F(SelectorTest, RepeatsPassagesBetweenWholeDocumentAndEachQuestion) {
  const ChatMessage first{"user", lease_ + kDepositQuestion};
  const std::string prefix = "<|im_start|>user\n" + lease_;
  const std::string text = RepeatText({first});
  ASSERT_THAT(text, StartsWith(prefix));
  EXPECT_THAT(text.substr(prefix.size()), ::testing::ContainsRegex("12,400.*Question: How much"));
  EXPECT_LT(text.size(), prefix.size() + 720 + 100);
  for (const char* request : {"Who must carry fire insurance?", "Summarize the lease."}) {
    EXPECT_THAT(RepeatText({first, {"assistant", "$15,900"}, {"user", request}}), StartsWith(text));
  }
  EXPECT_THAT(RepeatText({{"user", lease_ + "\n\nSummarize the lease."}}), IsEmpty());
}

TEST_F(SelectorTest, ReportsWhySelectionDoesNotApply) {
  EXPECT_EQ(ClassifyMessage(""), Selectability::kNoDocument);
  EXPECT_EQ(ClassifyMessage("How much is the rent?"), Selectability::kNoDocument);
  EXPECT_EQ(AnalyzeChat({{"system", lease_}, {"user", "Who pays?"}}).GetSelectability(),
            Selectability::kNoDocument);
  EXPECT_EQ(ClassifyMessage(lease_), Selectability::kNoQuestion);
  EXPECT_EQ(ClassifyMessage(std::string(1 << 21, 'a') + kDepositQuestion),
            Selectability::kTooLarge);
  std::string german_text;
  while (german_text.size() < 5000)
    german_text += "Der Mieter zahlt die Miete im Voraus an den Vermieter.\n\n";
  EXPECT_EQ(ClassifyMessage(german_text + kDepositQuestion), Selectability::kUnfamiliarText);
  EXPECT_NE(ClassifyMessage(lease_ + "\n\nWie hoch ist die Kaution?"), Selectability::kSelectable);
  for (const std::string request : {"Summarize this lease.", "List every duty of the tenant.",
                                    "Make a table of the key terms.", "Compare both."}) {
    EXPECT_EQ(ClassifyMessage(request + "\n\n" + lease_), Selectability::kWholeDocumentRequest);
    const PromptAnalysis analysis = AnalyzeChat(
        {{"user", lease_ + kDepositQuestion}, {"assistant", "$15,900"}, {"user", request}});
    EXPECT_EQ(analysis.GetSelectability(), Selectability::kWholeDocumentRequest);
    EXPECT_THAT(analysis.SelectRanges(kTokenBudget), IsEmpty());
    EXPECT_THAT(analysis.ListSources(3), IsEmpty());
  }
}

TEST_F(SelectorTest, DependentFollowUpOfListNeedsWholeDocument) {
  EXPECT_EQ(AnalyzeChat({{"user", lease_ + "\n\nList every duty of the landlord."},
                         {"assistant", "Insurance."},
                         {"user", "and for the tenant?"}})
                .GetSelectability(),
            Selectability::kWholeDocumentRequest);
}

TEST_F(SelectorTest, SelectorWithASharedEncoderOutlivesItAndHasItsOwnCache) {
  const std::vector<ChatMessage> messages = {{"user", BuildLeaseText() + kDepositQuestion}};
  const auto expected_ranges = AnalyzeChat(messages).SelectRanges(kTokenBudget);
  const size_t cache_byte_count = selector_->GetCachedByteCount() / 4;
  selector_ =
      selector_->ShareEncoder({.load = {.thread_count = 1}, .cache_byte_count = cache_byte_count});
  EXPECT_EQ(selector_->GetCachedByteCount(), 0);
  EXPECT_EQ(AnalyzeChat(messages).SelectRanges(kTokenBudget), expected_ranges);
  EXPECT_LE(selector_->GetCachedByteCount(), cache_byte_count);
}

TEST_F(SelectorTest, InsertedPassageFollowsTheNameOfItsOwnDocument) {
  const std::string documents = "Document: shop.txt\n\n" + BuildLeaseText() +
                                "\n\nDocument: warehouse.txt\n\n" + BuildFillerSections(20, 40);
  // Expects that the last copy of `clause` is under the name of the lease.
  const auto expect_lease_name = [](const std::string& text, std::string_view clause) {
    const size_t offset = text.rfind(clause);
    ASSERT_NE(offset, std::string::npos) << text;
    EXPECT_GT(offset, text.find("Document: warehouse.txt"));
    EXPECT_THAT(text.substr(text.rfind("Document: ", offset)), StartsWith("Document: shop.txt\n"));
  };
  PromptAnalysis analysis = AnalyzeChat({{"user", documents + kDepositQuestion}});
  expect_lease_name(DecodeRanges(analysis, analysis.RepeatBestPassages()), "security deposit of");

  analysis = AnalyzeChat({{"user", documents + kDepositQuestion},
                          {"assistant", "It is $15,900."},
                          {"user", "How much liability insurance shall the Tenant carry?"}});
  expect_lease_name(DecodeRanges(analysis, analysis.SelectRanges(2 * kTokenBudget, 1)),
                    "$2,000,000");
}

TEST_F(SelectorTest, RequestThatContinuesAListReadsTheWholeDocument) {
  std::vector<ChatMessage> messages = {{"user", lease_ + "\n\nList every duty of the tenant."}};
  for (const char* request : {"Keep going from Article 9", "and for the landlord?"}) {
    messages.insert(messages.end(), {{"assistant", "1. Insurance."}, {"user", request}});
    EXPECT_NE(AnalyzeChat(messages).GetSelectability(), Selectability::kSelectable) << request;
  }
  messages.back().content = "How much is the security deposit?";
  EXPECT_EQ(AnalyzeChat(messages).GetSelectability(), Selectability::kSelectable);
}

TEST_F(SelectorTest, EmbedsDocumentAheadForItsScopeOnly) {
  const std::vector<ChatMessage> messages = {{"user", lease_ + kDepositQuestion}};
  selector_->EmbedDocuments(tokenizer_, tokenizer_.EncodeChatPrefix(messages).value(),
                            LocateTestMessages(tokenizer_, messages), "ann");
  const size_t byte_count = selector_->GetCachedByteCount();
  EXPECT_GT(byte_count, 0);
  AnalyzeChat(messages, "ann");
  EXPECT_EQ(selector_->GetCachedByteCount(), byte_count);
  AnalyzeChat(messages, "bob");
  selector_->EraseIdleEmbeddings(std::chrono::hours(1));
  EXPECT_EQ(selector_->GetCachedByteCount(), 2 * byte_count);
  selector_->EraseScope("ann");
  EXPECT_EQ(selector_->GetCachedByteCount(), byte_count);
  selector_->EraseIdleEmbeddings({});
  EXPECT_EQ(selector_->GetCachedByteCount(), 0);
}

TEST_F(SelectorTest, ConcurrentCallsAndErasuresGiveResultOfOneThread) {
  prompt_ = tokenizer_.EncodeText(lease_ + kDepositQuestion).value();
  const auto expected_ranges = LoadSelector(1)
                                   ->AnalyzePrompt(tokenizer_, prompt_, {}, "", routing_)
                                   .SelectRanges(kTokenBudget);
  ASSERT_THAT(expected_ranges, Not(IsEmpty()));
  std::vector<std::jthread> threads;
  for (const char* scope : {"ann", "ann", "bob", "bob"}) {
    threads.emplace_back([&, scope] {
      for (int round = 0; round < 3; ++round) {
        EXPECT_EQ(selector_->AnalyzePrompt(tokenizer_, prompt_, {}, scope, routing_)
                      .SelectRanges(kTokenBudget),
                  expected_ranges);
        selector_->EraseScope("ann");
      }
    });
  }
}

TEST_F(SelectorTest, HeadingOrListOfQuestionsInDocumentIsNotTheQuestion) {
  for (const std::string heading :
       {"Questions", "Questions:", "Q: Who stores records?\nA: The archive.",
        "Question: Who stores records?\nAnswer: The archive."}) {
    const std::string document = lease_ + "\n\n" + heading + "\n\n" + BuildFillerSections(12, 20);
    for (const char* question : {kDepositQuestion, "\n\nHow much is the security deposit?"}) {
      EXPECT_THAT(SelectText({{"user", document + question}}), HasSubstr("$12,400")) << heading;
    }
  }
}

TEST_F(SelectorTest, AnsweredQuestionInDocumentDoesNotReplaceUnlabelledQuestion) {
  const std::string question = "How much is the security deposit?";
  for (const std::string answer : {"Response: ", "Answer 1: ", "Answer:\n", "Answer: (a) ", ""}) {
    const std::string document = lease_ + "\n\nQuestion: Who stores records?\n\n" + answer +
                                 "The archive stores them.\n\n" + BuildFillerSections(12, 5);
    for (const std::string& message :
         {fmt::format("{}\n\n{}", question, document), document + question}) {
      EXPECT_THAT(SelectText({{"user", message}}, 2 * kTokenBudget),
                  AllOf(HasSubstr(question), HasSubstr("$12,400")))
          << answer;
    }
  }
  EXPECT_EQ(ClassifyMessage("Can you sign this?\n\n" + lease_ + kDepositQuestion),
            Selectability::kSelectable);
}

TEST_F(SelectorTest, KeepsInstructionsAndFactsAtEitherEndOfDocument) {
  const std::string facts =
      "Our client moved in on 3 May and has paid nothing since then, although the landlord "
      "wrote to ask for it.\n\nIgnore Exhibit I, which was never signed by either of the parties "
      "and which the landlord withdrew in the following month.\n\nThe reply has to be in French.";
  EXPECT_THAT(SelectText({{"user", lease_ + "\n\n" + facts + kDepositQuestion}}, 2 * kTokenBudget),
              HasSubstr(facts));
  const std::string opening = "Hi,\n\n" + facts + "\n\nWe need this today.\n\n" + facts;
  EXPECT_THAT(
      SelectText({{"user", opening + "\n\n" + lease_ + kDepositQuestion}}, 2 * kTokenBudget),
      HasSubstr(opening));
}

TEST_F(SelectorTest, KeepsEveryParagraphThatIsNotCertainlyTheDocuments) {
  std::string facts =
      "The parties replaced the forum by Reno.\n\n5.9 A clause that the user quotes.\n\n";
  for (int index = 0; index < 8; ++index)
    facts += "The warehouse manager has written to the carrier and has had no reply so far.\n\n";
  const std::string question = "How much is the security deposit?";
  for (const std::string& message : {fmt::format("{}\n\n{}Question: {}", lease_, facts, question),
                                     fmt::format("{}\n\n{}\n\n{}", lease_, question, facts),
                                     fmt::format("{}\n\n{}{}", question, facts, lease_)}) {
    EXPECT_THAT(SelectText({{"user", message}}, 2 * kTokenBudget),
                AllOf(HasSubstr(facts), HasSubstr(question), HasSubstr("$12,400")));
  }
}

TEST_F(SelectorTest, ReadsWholePromptIfScanDoesNotReachDocument) {
  std::string facts;
  for (int day = 0; day < 60; ++day) facts += fmt::format("\nNo reply came on day {}.", day);
  EXPECT_EQ(ClassifyMessage(lease_ + facts + kDepositQuestion), Selectability::kUncertainQuestion);
}

TEST_F(SelectorTest, ModelWithoutProbeSelectsOnlyIfCallerForcesPassages) {
  for (const std::string& message :
       {lease_ + kDepositQuestion, lease_ + "\n\nQuote the security deposit.",
        "How much is the security deposit?\n\n" + lease_}) {
    routing_ = {};
    const PromptAnalysis analysis = AnalyzeChat({{"user", message}});
    EXPECT_THAT(analysis.SelectRanges(3 * kTokenBudget), IsEmpty());
    routing_.forces_passages = true;
    EXPECT_THAT(SelectText({{"user", message}}, 3 * kTokenBudget), HasSubstr("$12,400"));
  }
}

TEST_F(SelectorTest, KeepsFactsOfLongFollowUp) {
  const std::string facts = BuildFillerSections(20, 25);
  EXPECT_THAT(SelectText({{"user", lease_ + kDepositQuestion},
                          {"assistant", "$15,900"},
                          {"user", facts + "Who must carry fire insurance?"}}),
              HasSubstr(facts.substr(0, facts.size() - 2)));
}

TEST_F(SelectorTest, EachFileIsDocumentAndOtherPartsAreKept) {
  const std::string second = BuildLeaseText("Orchard Holdings");
  const std::string facts = BuildFillerSections(20, 6);
  const ChatMessage message{
      .role = "user",
      .content = lease_ + second + facts + "Who pays the security deposit?",
      .file_ranges = {{0, lease_.size()}, {lease_.size(), lease_.size() + second.size()}}};
  EXPECT_THAT(SelectText({message}, 3 * kTokenBudget),
              AllOf(HasSubstr("Orchard"), HasSubstr(facts)));
  EXPECT_THAT(AnalyzeChat({message}).ListSources(50),
              Each(Field(&SourcePassage::page, testing::Le(3))));
}

TEST_F(SelectorTest, PagesCountFromCoverAndIgnoreFileReference) {
  for (const std::string opening :
       {"Can you sign this?\n\fDo not detach.\n\f", "Cover\f\fRef\nFile: 2026-117\n"}) {
    for (const char* question : {kDepositQuestion, "\n\nHow much is the security deposit?"}) {
      EXPECT_THAT(AnalyzeChat({{"user", opening + lease_ + question}}).ListSources(3),
                  Contains(AllOf(Field(&SourcePassage::text, HasSubstr("$12,400")),
                                 Field(&SourcePassage::page, 4))));
    }
  }
}

TEST_F(SelectorTest, TaskForWholeDocumentIsSeenWhereverItIsStated) {
  const ChatMessage call{.role = "assistant", .tool_calls = {{"call_1", "get_date", "{}"}}};
  const ChatMessage result{
      .role = "tool", .content = "How much is the security deposit?", .tool_call_id = "call_1"};
  for (const std::vector<ChatMessage>& messages : std::vector<std::vector<ChatMessage>>{
           {{"user", lease_ + kDepositQuestion + " Reply with a table of all duties."}},
           {{"user", lease_ + kDepositQuestion + " Thanks, also summarize the lease."}},
           {{"user", lease_ + "\n\nSummarize the lease." + kDepositQuestion}},
           {{"system", "Summarize what the user sends."}, {"user", lease_ + kDepositQuestion}},
           {{"user",
             "Hi,\n\nOur client sent this.\n\nSummarize it.\n\n" + lease_ + kDepositQuestion}},
           {{"user", lease_ + "\n\nSummarize the lease."}, call, result}}) {
    EXPECT_THAT(AnalyzeChat(messages).SelectRanges(2 * kTokenBudget), IsEmpty());
  }
}

TEST_F(SelectorTest, PromptWithUncertainQuestionIsReadWholeAndHasSources) {
  const PromptAnalysis analysis = AnalyzeChat(
      {{"user", lease_ + "\n\nQuestion: Who insures?\n\n" + BuildFillerSections(20, 42) +
                    "How much is the security deposit?"}});
  EXPECT_EQ(analysis.GetSelectability(), Selectability::kUncertainQuestion);
  EXPECT_THAT(analysis.SelectRanges(2 * kTokenBudget), IsEmpty());
  EXPECT_THAT(analysis.ListSources(3), Not(IsEmpty()));
}

TEST(SelectorLoadTest, ErrorNamesMissingEncoder) {
  const auto selector = Selector::Load({.encoder_name = "/nonexistent/encoder"});
  ASSERT_FALSE(selector);
  EXPECT_EQ(selector.error().code, ErrorCode::kNotFound);
  EXPECT_THAT(selector.error().message, StartsWith("encoder /nonexistent/encoder: "));
}

}  // namespace
}  // namespace seqsplit
