// Follows the Rich Text Format Specification, version 1.9.1.

#include <fmt/core.h>

#include <algorithm>
#include <array>
#include <cctype>
#include <charconv>
#include <functional>
#include <map>
#include <set>
#include <span>
#include <utility>
#include <vector>

#include "documents/converter/ascii_text.h"
#include "documents/converter/docx/docx_fields.h"
#include "documents/converter/office/office_import.h"

namespace seqsplit {
namespace {

// A brace, a control word or symbol, or a run of text.
struct Token {
  std::string_view source;
  std::string_view word;  // Of a control word or symbol, without the backslash.
  int parameter = 1;
  size_t group_end = 0;  // Of an opening brace: the index of its closing brace.

  bool IsText() const {
    return word.empty()
               ? !source.starts_with('{') && !source.starts_with('}') &&
                     source.find_first_not_of("\r\n") != std::string_view::npos
               : word == "u" || (word.size() == 1 && std::string_view("'\\{}~_").contains(word));
  }
};

Token ReadToken(std::string_view input) {
  if (input[0] == '{' || input[0] == '}') return {input.substr(0, 1)};
  if (input[0] != '\\' || input.size() == 1)
    return {input.substr(0, input.find_first_of("\\{}", 1))};
  size_t end = 1;
  while (end < input.size() && std::isalpha(static_cast<unsigned char>(input[end]))) ++end;
  if (end == 1) return {input.substr(0, input[1] == '\'' ? 4 : 2), input.substr(1, 1)};
  Token token{.word = input.substr(1, end - 1)};
  end = std::from_chars(input.begin() + end, input.end(), token.parameter).ptr - input.begin();
  end += input.substr(end).starts_with(' ');
  if (token.word == "bin") end += std::max(token.parameter, 0);
  token.source = input.substr(0, end);
  return token;
}

// Returns no tokens if the outermost group is not closed.
std::vector<Token> ReadTokens(std::string_view input) {
  std::vector<Token> tokens;
  std::vector<size_t> open_indexes;
  while (!input.empty()) {
    const Token& token = tokens.emplace_back(ReadToken(input));
    input.remove_prefix(token.source.size());
    if (token.source == "{") open_indexes.push_back(tokens.size() - 1);
    if (token.source != "}" || open_indexes.empty()) continue;
    tokens[open_indexes.back()].group_end = tokens.size() - 1;
    open_indexes.pop_back();
    if (open_indexes.empty()) return tokens;
  }
  return {};
}

constexpr int kWhite = 0xFFFFFF, kAutomaticColor = -1;

// Returns the entries of the color table as 0xRRGGBB.
std::vector<int> ReadColorTable(std::span<const Token> tokens) {
  std::vector<int> colors;
  int color = kAutomaticColor;
  for (auto token = std::ranges::find(tokens, "colortbl", &Token::word);
       token != tokens.end() && token->source != "}"; ++token) {
    if (token->word == "red" || token->word == "green" || token->word == "blue") {
      const int shift = token->word == "red" ? 16 : token->word == "green" ? 8 : 0;
      color = std::max(color, 0) | (token->parameter & 0xFF) << shift;
    }
    for (auto count = std::ranges::count(token->source, ';'); count > 0; --count)
      colors.push_back(std::exchange(color, kAutomaticColor));
  }
  return colors;
}

// Returns the entry of `colors` that the parameter of `token` selects.
int GetColor(std::span<const int> colors, const Token& token) {
  return static_cast<size_t>(token.parameter) < colors.size() ? colors[token.parameter]
                                                              : kAutomaticColor;
}

// LibreOffice ignores the background "\cb", but keeps the shading "\chcbpat". A file with both
// can give them different colors. A background must not hide text: Word ignores it too, and macOS
// writes a transparent one as black or in the color of a text.
bool CanRewriteBackgrounds(std::span<const Token> tokens) {
  constexpr int kMinChannelDifference = 32;
  constexpr size_t kMaxTextColorCount = 256;
  const std::vector<int> colors = ReadColorTable(tokens);
  std::set<int> text_colors = {0}, background_colors;
  for (const Token& token : tokens) {
    const int color = GetColor(colors, token);
    if (token.word == "chcbpat") return false;
    if (color == kWhite || token.parameter == 0) continue;
    if (token.word == "cf") text_colors.insert(std::max(color, 0));
    if (token.word == "cb") background_colors.insert(std::max(color, 0));
  }
  const auto are_similar = [](int first, int second) {
    return std::ranges::all_of(std::array{0, 8, 16}, [&](int shift) {
      return std::abs((first >> shift & 0xFF) - (second >> shift & 0xFF)) < kMinChannelDifference;
    });
  };
  return text_colors.size() <= kMaxTextColorCount &&
         std::ranges::none_of(background_colors, [&](int background) {
           return std::ranges::any_of(text_colors, std::bind_front(are_similar, background));
         });
}

class RtfRewriter {
 public:
  explicit RtfRewriter(std::vector<Token> tokens)
      : tokens_(std::move(tokens)),
        colors_(ReadColorTable(tokens_)),
        rewrites_backgrounds_(CanRewriteBackgrounds(tokens_)),
        has_paragraph_labels_(std::ranges::count(tokens_, "pntext", &Token::word) > 0) {}

  std::string RewriteDocument() {
    for (size_t index = 0; index + 1 < tokens_.size(); ++index) {
      if (const auto skipped = skipped_ranges_.find(index); skipped != skipped_ranges_.end()) {
        index = skipped->second - 1;
      } else if (tokens_[index].group_end) {
        index = OpenGroup(index);
      } else {
        WriteToken(index);
      }
    }
    // LibreOffice resets the list level of the last paragraph.
    return output_ + (is_paragraph_open_ ? "\\par" : "") + "\\pard\\plain\\par}";
  }

 private:
  // Returns the first control word of the group at `index`.
  std::string_view GetDestination(size_t index) const {
    for (++index; index < tokens_.size() && !tokens_[index].IsText(); ++index) {
      const Token& token = tokens_[index];
      if (token.source == "{" || token.source == "}") break;
      if (!token.word.empty() && token.word != "*") return token.word;
    }
    return {};
  }

  // Returns the index of the child group `destination` of the group at `index`, or 0.
  size_t FindChildGroup(size_t index, std::string_view destination) const {
    for (size_t child = index + 1; child < tokens_[index].group_end; ++child) {
      if (!tokens_[child].group_end) continue;
      if (GetDestination(child) == destination) return child;
      child = tokens_[child].group_end;
    }
    return 0;
  }

  std::span<const Token> GetGroup(size_t index) const {
    return std::span(tokens_).subspan(index, tokens_[index].group_end - index);
  }

  // Returns the index of the last token that it consumed.
  size_t OpenGroup(size_t index) {
    static const std::set<std::string_view> kInlineObjects = {"field", "footnote", "object", "pict",
                                                              "shp"};
    const std::string_view destination = GetDestination(index);
    const size_t end = tokens_[index].group_end;
    if (destination == "listtext" || destination == "pntext") {
      pending_label_ = FormatStoredLabel(index);
      label_has_list_ = false;
      return end;
    }
    // LibreOffice counts all lists of Word 95 and WordPad as one.
    if (destination == "pn" && has_paragraph_labels_) return end;
    if (index >= ignorable_end_ && kInlineObjects.contains(destination)) FlushLabel();
    if (index >= ignorable_end_ && tokens_[index + 1].word == "*") ignorable_end_ = end;
    if (destination == "shpinst") ignorable_end_ = index;  // It can contain paragraphs.
    output_ += '{';
    deletion_states_.push_back(deletion_states_.back());
    if (destination == "fldinst") {
      const std::string type = ReadFieldType(index);
      if (type == "EQ" || type.starts_with("AUTONUM")) pending_prefix_ = kOpaqueFieldPrefix;
    }
    if (destination != "field") return index;
    const size_t result_index = FindStoredResult(index);
    if (!result_index) return index;
    skipped_ranges_[tokens_[result_index].group_end] = end;
    while (tokens_[index].word != "fldrslt" || index < result_index) ++index;
    return index;
  }

  // Returns the index of the result group of the field at `index`, or 0 if the field must remain.
  size_t FindStoredResult(size_t index) const {
    // The DOCX reader interprets these.
    static const std::set<std::string> kKeptTypes = {"FORMCHECKBOX", "FORMDROPDOWN", "HYPERLINK",
                                                     "NUMPAGES",     "PAGE",         "SECTIONPAGES",
                                                     "SHAPE",        "SYMBOL"};
    const size_t instruction_index = FindChildGroup(index, "fldinst");
    const size_t result_index = FindChildGroup(index, "fldrslt");
    if (!instruction_index || !result_index ||
        std::ranges::none_of(GetGroup(result_index), &Token::IsText)) {
      return 0;
    }
    return kKeptTypes.contains(ReadFieldType(instruction_index)) ? 0 : result_index;
  }

  std::string ReadFieldType(size_t instruction_index) const {
    constexpr size_t kMaxTokenCount = 500;
    const std::span<const Token> tokens = GetGroup(instruction_index);
    std::string instruction;
    for (const Token& token : tokens.first(std::min(tokens.size(), kMaxTokenCount))) {
      if (token.IsText()) instruction += token.source;
    }
    std::erase_if(instruction, [](char code) { return code == '\r' || code == '\n'; });
    return GetFieldType(instruction);
  }

  std::string FormatStoredLabel(size_t index) const {
    std::string label;
    for (const Token& token : GetGroup(index)) {
      if (token.word == "deleted" && token.parameter != 0) {
        label.clear();
        break;
      }
      if (token.IsText() || token.word == "f" || token.word == "uc" || token.word == "v")
        label += FormatToken(token);
    }
    return fmt::format(R"({{\plain\uc0\u-560 }}{{\plain {}}}{{\plain\uc0\u-559 }})", label);
  }

  // A control word gets a delimiter, because the token after it can change.
  static std::string FormatToken(const Token& token) {
    const bool needs_delimiter = !token.word.empty() && token.word != "bin" &&
                                 std::isalpha(static_cast<unsigned char>(token.word[0])) &&
                                 !token.source.ends_with(' ');
    return std::string(token.source) + (needs_delimiter ? " " : "");
  }

  // The label precedes the paragraph's properties in the file, and must follow them as text.
  void FlushLabel() { output_ += std::exchange(pending_label_, {}); }

  // Returns whether a control word ends the move at `index` before its group does.
  bool HasMoveReset(size_t index) const {
    for (; index < tokens_.size() && tokens_[index].source != "}"; ++index) {
      const Token& token = tokens_[index];
      if (token.word == "plain" || (token.word == "mvf" && token.parameter == 0)) return true;
      if (token.group_end) index = token.group_end;
    }
    return false;
  }

  // LibreOffice ignores the source of a tracked move, and keeps only the last of a run's revisions.
  // It ends a deletion only with its group. Returns whether the token at `index` is replaced or
  // dropped.
  bool RewriteRevision(size_t index) {
    const Token& token = tokens_[index];
    if (token.source == "}" && deletion_states_.size() > 1) deletion_states_.pop_back();
    if (token.word == "plain") deletion_states_.back() = false;
    if (token.word == "deleted") deletion_states_.back() = token.parameter != 0;
    if (token.word == "mvf" && token.parameter != 0 && !deletion_states_.back() &&
        !HasMoveReset(index)) {
      output_ += "\\deleted ";
      deletion_states_.back() = true;
      return true;
    }
    return token.word == "revised" && deletion_states_.back();
  }

  void WriteToken(size_t index) {
    static const std::set<std::string_view> kParagraphEnds = {"\n",  "\r",  "cell", "nestcell",
                                                              "par", "row", "sect"};
    static const std::set<std::string_view> kEncodingWords = {"levelfollow", "leveljc", "leveljcn"};
    const Token& token = tokens_[index];
    if (kEncodingWords.contains(token.word) || RewriteRevision(index)) return;
    // LibreOffice writes the label and list of a footnote's paragraph before the paragraph that
    // refers to the footnote, whose \pard then resets them.
    label_has_list_ |= token.word == "ls";
    if (token.word == "pard" && label_has_list_) pending_label_.clear();
    if (index >= ignorable_end_ && (token.IsText() || kParagraphEnds.contains(token.word))) {
      FlushLabel();
      is_paragraph_open_ = token.IsText();
    }
    if (token.IsText()) output_ += std::exchange(pending_prefix_, {});
    output_ += FormatToken(token);
    // A white shading would hide white text in a dark cell, which Word displays.
    if (token.word == "cb" && rewrites_backgrounds_) {
      output_ +=
          fmt::format("\\chcbpat{} ", GetColor(colors_, token) == kWhite ? 0 : token.parameter);
    }
    if (token.word == "levellegal" && token.parameter != 0)
      output_ += fmt::format("\\leveljc{} ", kLegalLevelAlignment);
    if (token.word == "levelnorestart" && token.parameter != 0)
      output_ += fmt::format("\\levelfollow{} ", kContinuousLevelSuffix);
  }

  const std::vector<Token> tokens_;
  const std::vector<int> colors_;
  const bool rewrites_backgrounds_;
  const bool has_paragraph_labels_;
  std::string output_;
  std::string pending_label_;
  std::string_view pending_prefix_;          // Precedes the next text.
  std::map<size_t, size_t> skipped_ranges_;  // The end index by the begin index.
  size_t ignorable_end_ = 0;                 // The end index of the current "\*" group.
  bool label_has_list_ = false;              // "\ls" has followed `pending_label_`.
  bool is_paragraph_open_ = false;
  std::vector<bool> deletion_states_ = {false};  // Whether each open group's text is deleted.
};

// Returns the value of the shape property whose name is `tokens[0]`: {\sn NAME}{\sv VALUE}.
std::string_view GetShapePropertyValue(std::span<const Token> tokens) {
  constexpr size_t kMaxTokenCount = 8;
  tokens = tokens.first(std::min(tokens.size(), kMaxTokenCount)).subspan(1);
  const auto value = std::ranges::find_if(tokens, &Token::IsText);
  return value == tokens.end() ? "" : TrimWhiteSpace(value->source);
}

// Returns where a fill of a row, a table style, a shape or the page, or a pattern, can make text
// visible. LibreOffice keeps only the plain shading of characters, paragraphs and cells. A white
// fill matters only over such a shading in the color of a text.
LostBackground FindLostBackground(std::span<const Token> tokens) {
  static const std::set<std::string_view> kColorWords = {
      "cb",      "cfpat",   "chcfpat",     "clcbpatraw", "clcfpat",
      "trcbpat", "trcfpat", "tscellcbpat", "tscellcfpat"};
  static const std::set<std::string_view> kPatternWords = {
      "chshdng", "clshdng", "clshdngraw", "dpfillpat", "shading", "trshdng", "tscellpct"};
  const std::vector<int> colors = ReadColorTable(tokens);
  const bool rewrites_backgrounds = CanRewriteBackgrounds(tokens);
  std::set<int> text_colors, shading_colors;
  bool has_white_fill = false;
  LostBackground result = LostBackground::kNone;
  for (size_t index = 0; index < tokens.size(); ++index) {
    const Token& token = tokens[index];
    const int color = GetColor(colors, token);
    if (token.word == "cb" && color != kWhite && rewrites_backgrounds) continue;
    if (token.word == "cf") text_colors.insert(color);
    if (token.word == "cbpat" || token.word == "chcbpat" || token.word == "clcbpat")
      shading_colors.insert(color);
    const bool is_fill = kColorWords.contains(token.word) && token.parameter != 0;
    if ((is_fill && color != kWhite) ||
        (kPatternWords.contains(token.word) && token.parameter != 0) ||
        (token.source == "fillColor" &&
         GetShapePropertyValue(tokens.subspan(index)) != std::to_string(kWhite)) ||
        (token.source == "fillType" && GetShapePropertyValue(tokens.subspan(index)) != "0") ||
        token.source == "fillBlip") {
      // The control words of cells, rows and table styles have these prefixes.
      if (!token.word.starts_with("cl") && !token.word.starts_with("tr") &&
          !token.word.starts_with("ts"))
        return LostBackground::kAnywhere;
      result = LostBackground::kInTables;
    }
    has_white_fill |= is_fill || token.source == "fillColor";
  }
  const bool can_show_text =
      has_white_fill && std::ranges::any_of(text_colors, [&](int color) {
        return color != kWhite && color != kAutomaticColor && shading_colors.contains(color);
      });
  return can_show_text ? LostBackground::kAnywhere : result;
}

}  // namespace

std::optional<PreparedImport> PrepareRtfImport(std::string_view bytes) {
  std::vector<Token> tokens = ReadTokens(bytes);
  if (tokens.empty()) return std::nullopt;
  const LostBackground lost_background = FindLostBackground(tokens);
  return PreparedImport{RtfRewriter(std::move(tokens)).RewriteDocument(), lost_background};
}

}  // namespace seqsplit
