#include "selection/term_definitions.h"

#include "selection/text_pattern.h"

namespace seqsplit {
namespace {

// Groups 1 and 3 are a term, with and without quotation marks. Groups 2 and 4 are the verb or colon
// that makes the following text its definition.
constexpr char kDefinitionPattern[] =
    R"re("\s*([A-Z][^"]{1,50}?)[,.]?\s*"(\s*(?:,[^,]{0,60},\s*|or\s+"[^"]+"\s*|as used [^"]{0,50}?)?)re"
    R"re((?:shall |will )?(?:mean|ha(?:s|ve) the mean|refers? to|consist|include|is\b|:))?)re"
    R"re(|(?:^|(?<=\. ))(?:\(\w+\) |[\d.]+ )?([A-Z][\w-]*(?: (?:of|in|and|[A-Z\d][\w-]*)){0,4}))re"
    R"re((:| means\b| shall mean\b))re";

}  // namespace

std::vector<TermDefinition> ListTermDefinitions(std::string_view sentence) {
  static const TextPattern kDefinition(kDefinitionPattern);
  std::vector<TermDefinition> definitions;
  for (const TextPattern::Match& match : kDefinition.FindAllMatches(sentence))
    definitions.push_back({match[match[1].empty() ? 3 : 1], match[2].empty() && match[4].empty()});
  return definitions;
}

}  // namespace seqsplit
