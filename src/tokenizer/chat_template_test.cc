#include "tokenizer/chat_template.h"

#include <gmock/gmock.h>

#include <random>

namespace seqsplit {
namespace {

using ::testing::HasSubstr;

// tests/models/test_tokenizer.py compares the supported subset with Jinja itself.
Result<std::string> RenderTemplate(const std::string& source, const ChatOptions& options = {}) {
  SEQSPLIT_ASSIGN_OR_RETURN(const ChatTemplate chat_template,
                            ChatTemplate::Compile({.chat_template = source}));
  SEQSPLIT_ASSIGN_OR_RETURN(const PromptText prompt,
                            chat_template.Render({{{"user", "secret"}}}, options));
  return std::string(prompt.GetBytes());
}

TEST(ChatTemplateTest, PassesOptions) {
  const std::string source = "{{ strftime_now('%b %Y') }} {{ enable_thinking | default('-') }}";
  EXPECT_EQ(RenderTemplate(source, {.unix_time_s = 1721000000}).value(), "Jul 2024 False");
  EXPECT_EQ(RenderTemplate(source, {1721000000, true}).value(), "Jul 2024 True");
}

TEST(ChatTemplateTest, NamesUnsupportedFeatureOnlyIfEvaluated) {
  EXPECT_EQ(RenderTemplate("{% if tools %}{{ dict(**tools) | pprint }}{% endif %}ok").value(),
            "ok");
  for (const auto& [source, feature] : {std::pair{"{{ messages | groupby('role') }}", "groupby"},
                                        {"{% call f() %}{% endcall %}", "call"},
                                        {"{{ namespace() }}", "namespace"},
                                        {"{{ 2 ** 3 }}", "syntax"},

                                        {"{% if true %}", "unterminated"}}) {
    const Error error = RenderTemplate(source).error();
    EXPECT_EQ(error.code, ErrorCode::kUnsupported);
    EXPECT_THAT(error.message, HasSubstr(feature));
  }
}

TEST(ChatTemplateTest, RaisedExceptionNeverQuotesMessage) {
  const Error error = RenderTemplate("{{ raise_exception('Roles must alternate') }}").error();
  EXPECT_EQ(error.code, ErrorCode::kInvalidArgument);
  EXPECT_THAT(error.message, HasSubstr("Roles must alternate"));
  EXPECT_THAT(RenderTemplate("{{ raise_exception('x' + messages[0].content) }}").error().message,
              ::testing::Not(HasSubstr("secret")));
}

TEST(ChatTemplateTest, BoundsDepthAndWork) {
  std::string long_sum = "{{ 1";
  for (int index = 0; index < 100000; ++index) long_sum += "+1";
  for (const std::string& source : std::vector<std::string>{
           "{{ " + std::string(100000, '(') + " }}", long_sum + " }}", "{{ range(2000000000) }}",
           "{{ 'a' * 2000000000 }}", "{{ [1] | tojson(indent=2000000000) }}",
           "{% macro f() %}{{ f() }}{% endmacro %}{{ f() }}",
           ("{% set n = namespace(a=[]) %}{% for i in range(90) %}{% set n.a = [n.a, n.a] %}{% "
            "endfor %}{% for i in range(90) %}{% set n.a = [n.a] %}{% endfor %}{{ n.a == n.a }}"),
           ("{% set n = namespace(s='ab') %}{% for i in range(99) %}{% set n.s = n.s + n.s %}{% "
            "endfor %}")}) {
    EXPECT_EQ(RenderTemplate(source).error().code, ErrorCode::kUnsupported);
  }
}

TEST(ChatTemplateTest, MutatedTemplateRendersOrFailsCleanly) {
  const std::string original =
      "{# c -#}\n {%- set n = namespace(a=[1, {'b': \"\\u00e9\"}]) %}{% for m in messages[::-1] +%}"
      "{{- m.content.split('e')[-1] | trim ~ 7 % 2 if m.role is not none else n.a[0] }}{% endfor "
      "%}";
  ASSERT_EQ(RenderTemplate(original).value(), "t1");
  std::mt19937 generator(3);
  for (int trial = 0; trial < 20000; ++trial) {
    std::string source = original;
    source.replace(generator() % source.size(), generator() % 4,
                   original.substr(generator() % original.size(), generator() % 4));
    if (trial % 4 == 0) source.resize(generator() % source.size());
    if (const Result<std::string> text = RenderTemplate(source); !text) {
      ASSERT_EQ(text.error().code, ErrorCode::kUnsupported) << source;
    }
  }
}

}  // namespace
}  // namespace seqsplit
