#include "grammar/grammar_automaton.h"

#include <cpp/grammar_functor.h>
#include <cpp/grammar_impl.h>
#include <xgrammar/xgrammar.h>

#include <boost/unordered/unordered_flat_map.hpp>
#include <boost/unordered/unordered_flat_set.hpp>
#include <limits>
#include <stdexcept>

#include "grammar/escaped_pattern.h"
#include "grammar/library_call.h"
#include "grammar/number_range.h"

namespace seqsplit {
namespace {

using Edge = GrammarAutomaton::Edge;
using EdgeKind = GrammarAutomaton::EdgeKind;

// Replaces the placeholders of bounded numbers and of escaped characters with shared rules.
class PlaceholderExpander : public xgrammar::GrammarMutator {
 private:
  int32_t VisitByteString(const GrammarExpr& expression) override {
    const std::string text(expression.begin(), expression.end());
    if (!text.contains(kNumberRangePrefix)) return VisitElement(expression);
    return AddPatternReference(BuildNumberPattern(ParseNumberRange(text)));
  }

  int32_t VisitCharacterClass(const GrammarExpr& expression) override {
    const auto pattern = ExpandPlaceholderClass({expression.begin(), expression.end()});
    return pattern ? AddPatternReference(*pattern) : VisitElement(expression);
  }

  int32_t AddPatternReference(const std::string& pattern) {
    const auto [entry, is_new] = rule_ids_.try_emplace(pattern);
    if (is_new) {
      entry->second =
          xgrammar::SubGrammarAdder::Apply(builder_, xgrammar::Grammar::FromRegex(pattern));
    }
    return builder_->AddRuleRef(entry->second);
  }

  boost::unordered_flat_map<std::string, int32_t> rule_ids_;
};

xgrammar::Grammar CompileStructuralTag(const std::string& structural_tag) {
  auto parsed = xgrammar::Grammar::FromStructuralTag(structural_tag);
  if (const auto* error = std::get_if<xgrammar::StructuralTagError>(&parsed)) {
    std::visit([](const auto& cause) { throw std::runtime_error(cause.what()); }, *error);
  }
  const xgrammar::Grammar grammar =
      PlaceholderExpander().Apply(std::get<xgrammar::Grammar>(parsed));
  // With an empty vocabulary, the library precomputes no token masks.
  const xgrammar::TokenizerInfo vocabulary{std::vector<std::string>()};
  xgrammar::GrammarCompiler compiler(vocabulary, /*max_threads=*/1, /*cache_enabled=*/false);
  return compiler.CompileGrammar(grammar).GetGrammar();
}

// Numbers the library's states in the order in which they are reached from the root rule.
class StateConverter {
 public:
  explicit StateConverter(xgrammar::Grammar grammar)
      : grammar_(std::move(grammar)),
        nullable_rules_(grammar_->allow_empty_rule_ids.begin(),
                        grammar_->allow_empty_rule_ids.end()) {
    RegisterRule(grammar_->GetRootRuleId());
  }

  // Grows with each call of AppendEdges that reaches a new state.
  size_t CountStates() const { return states_.size(); }

  bool IsEndState(size_t index) const {
    return GetRuleFsm(states_[index].first).IsEndState(states_[index].second);
  }

  void AppendEdges(size_t index, std::vector<Edge>& edges) {
    const auto [rule_id, state] = states_[index];
    for (const xgrammar::FSMEdge& edge : GetRuleFsm(rule_id).GetFsm().GetEdges(state)) {
      edges.push_back(ConvertEdge(edge));
      edges.back().target_state = RegisterState(rule_id, edge.target);
    }
  }

 private:
  using RuleState = std::pair<int32_t, int32_t>;

  const xgrammar::CompactFSMWithStartEnd& GetRuleFsm(int32_t rule_id) const {
    return grammar_->per_rule_fsms.at(rule_id).value().GetFsm();
  }

  int32_t RegisterState(int32_t rule_id, int32_t state) {
    const auto [entry, is_new] =
        indices_.try_emplace({rule_id, state}, static_cast<int32_t>(states_.size()));
    if (is_new) states_.emplace_back(rule_id, state);
    return entry->second;
  }

  int32_t RegisterRule(int32_t rule_id) {
    return RegisterState(rule_id, GetRuleFsm(rule_id).GetStart());
  }

  Edge BuildRuleEdge(EdgeKind kind, int32_t rule_id, int32_t minimum, int32_t maximum) {
    return {.kind = kind,
            .rule_start_state = RegisterRule(rule_id),
            .minimum = nullable_rules_.contains(rule_id) ? 0 : minimum,
            .maximum = maximum < 0 ? std::numeric_limits<int32_t>::max() : maximum};
  }

  Edge ConvertEdge(const xgrammar::FSMEdge& edge) {
    if (edge.IsEpsilon()) return {.kind = EdgeKind::kEpsilon};
    if (edge.IsCharRange())
      return {.kind = EdgeKind::kByte, .minimum = edge.min, .maximum = edge.max};
    if (edge.IsRuleRef()) return BuildRuleEdge(EdgeKind::kRule, edge.GetRefRuleId(), 1, 1);
    if (!edge.IsRepeatRef()) throw std::runtime_error("the grammar matches token IDs");
    const xgrammar::RepeatEdgeRef repetition =
        grammar_->complete_fsm.GetRepeatEdgeInfo(edge.GetAuxIndex());
    return BuildRuleEdge(EdgeKind::kRepetition, repetition.RuleId(), repetition.Lower(),
                         repetition.Upper());
  }

  const xgrammar::Grammar grammar_;
  const boost::unordered_flat_set<int32_t> nullable_rules_;
  std::vector<RuleState> states_;
  boost::unordered_flat_map<RuleState, int32_t> indices_;
};

}  // namespace

Result<GrammarAutomaton> GrammarAutomaton::Compile(const std::string& structural_tag) {
  GrammarAutomaton automaton;
  SEQSPLIT_RETURN_IF_ERROR(CallGrammarLibrary([&] {
    StateConverter converter(CompileStructuralTag(structural_tag));
    for (size_t index = 0; index < converter.CountStates(); ++index) {
      converter.AppendEdges(index, automaton.edges_);
      automaton.edge_offsets_.push_back(static_cast<int32_t>(automaton.edges_.size()));
      automaton.is_end_state_.push_back(converter.IsEndState(index));
    }
    automaton.edges_.shrink_to_fit();
    automaton.edge_offsets_.shrink_to_fit();
  }));
  return automaton;
}

}  // namespace seqsplit
