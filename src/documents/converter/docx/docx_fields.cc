#include "documents/converter/docx/docx_fields.h"

#include <algorithm>
#include <boost/algorithm/string.hpp>
#include <iomanip>
#include <sstream>

#include "documents/converter/docx/docx_package.h"
#include "documents/converter/formats.h"
#include "documents/converter/markup.h"
#include "documents/converter/symbol_fonts.h"

namespace seqsplit {
namespace {

constexpr int kMaxEquationDepth = 32;

// `switches` is in lower case, such as "\f" or "\s\up8".
std::string FormatEquationSwitch(const std::string& switches, std::vector<std::string> arguments) {
  for (std::string& argument : arguments) boost::trim(argument);
  const std::string& last = arguments.back();
  if (switches.starts_with("\\f") && arguments.size() == 2) {
    // RenderMarks separates a raised numerator from a preceding integer: "2 1/2".
    const bool is_numeric = boost::all(arguments[0] + last, boost::is_digit());
    return is_numeric ? MarkText(Mark::kSuperscript, arguments[0]) + "/" + last
                      : "(" + FormatOperand(arguments[0]) + "/" + FormatOperand(last) + ")";
  }
  if (switches.starts_with("\\r")) {
    const bool has_degree = arguments.size() > 1 && !arguments[0].empty();
    return fmt::format("{}^(1/{})", FormatOperand(last), has_degree ? arguments[0] : "2");
  }
  if (switches.starts_with("\\i") && arguments.size() == 3) {
    const char* symbol = switches.contains("\\su") ? "∑" : switches.contains("\\pr") ? "∏" : "∫";
    return fmt::format("{}_{}^{} {}", symbol, FormatOperand(arguments[0]),
                       FormatOperand(arguments[1]), last);
  }
  const std::string text = boost::join(arguments, switches.starts_with("\\o") ? " " : "; ");
  if (switches.starts_with("\\s") && switches.contains("\\up"))
    return MarkText(Mark::kSuperscript, text);
  if (switches.starts_with("\\s") && switches.contains("\\do"))
    return MarkText(Mark::kSubscript, text);
  return switches.starts_with("\\b") ? "(" + text + ")" : text;
}

// Consumes `input` up to the end of the argument at `depth`, or entirely if `depth` is 0. The list
// separator depends on the author's locale.
std::string ParseEquation(std::string_view& input, char separator, int depth) {
  std::string text;
  int open_parenthesis_count = 0;
  while (!input.empty()) {
    const char character = input[0];
    if (depth > 0 && open_parenthesis_count == 0 && (character == separator || character == ')'))
      break;
    const bool is_escape = character == '\\' && input.size() > 1;
    const size_t parenthesis_offset = is_escape ? input.find('(') : std::string_view::npos;
    if (is_escape && std::isalpha(static_cast<unsigned char>(input[1])) &&
        parenthesis_offset != std::string_view::npos && depth < kMaxEquationDepth) {
      size_t end = parenthesis_offset;
      // A bracket option, such as "\lc\(", escapes its parenthesis.
      while (input[end - 1] == '\\' && input.find('(', end + 1) != std::string_view::npos)
        end = input.find('(', end + 1);
      const std::string switches = boost::to_lower_copy(std::string(input.substr(0, end)));
      input.remove_prefix(end);
      std::vector<std::string> arguments;
      do {
        input.remove_prefix(1);
        arguments.push_back(ParseEquation(input, separator, depth + 1));
      } while (input.starts_with(separator));
      if (!input.empty()) input.remove_prefix(1);
      text += FormatEquationSwitch(switches, std::move(arguments));
      continue;
    }
    open_parenthesis_count += (character == '(') - (character == ')');
    text += input[is_escape];
    input.remove_prefix(1 + is_escape);
  }
  return text;
}

std::string FormatSymbolField(std::istringstream& words) {
  std::string code_text, font_name;
  words >> code_text;
  bool is_unicode = false;
  for (std::string word; words >> word;) {
    if (boost::iequals(word, "\\f")) words >> std::quoted(font_name);
    is_unicode |= boost::iequals(word, "\\u");
  }
  const char32_t code =
      std::strtoul(code_text.c_str(), nullptr, boost::istarts_with(code_text, "0x") ? 16 : 10);
  if (code < ' ') return ConvertToUtf8(std::u32string{kUnknownCharacter});
  if (is_unicode || code > 0xFF || IsSymbolFont(font_name)) return FormatSymbol(font_name, code);
  const auto decoded = DecodePlainText(std::string{static_cast<char>(code)}, "windows-1252");
  return decoded ? decoded->text : ConvertToUtf8(std::u32string{kUnknownCharacter});
}

}  // namespace

std::string GetFieldType(const std::string& instruction) {
  std::string type;
  std::istringstream(instruction) >> type;
  return boost::to_upper_copy(type.substr(0, type.find('\\')));
}

std::string FormatFormField(pugi::xml_node data) {
  if (const pugi::xml_node box = data.child("checkBox")) {
    return IsPropertyOn(box, box.child("checked") ? "checked" : "default") ? "☒" : "☐";
  }
  const pugi::xml_node list = data.child("ddList");
  unsigned index = GetChildValue(list, list.child("result") ? "result" : "default").as_uint();
  for (const pugi::xml_node entry : list.children("listEntry")) {
    if (index-- == 0) return entry.attribute("val").value();
  }
  return {};
}

std::string FormatDisplayField(const std::string& instruction) {
  const std::string type = GetFieldType(instruction);
  std::string arguments = RemoveMarks(boost::trim_copy(instruction).substr(type.size()));
  if (type == "EQ") {
    // General switches, such as "\* MERGEFORMAT", have one argument and no text.
    for (size_t begin = 0; (begin = arguments.find("\\* ", begin)) != std::string::npos;) {
      const size_t end = arguments.find_first_of("\\(", begin + 1);
      arguments.erase(begin, end == std::string::npos ? end : end - begin);
    }
    std::string_view input = arguments;
    return boost::trim_copy(ParseEquation(input, arguments.contains(';') ? ';' : ',', 0));
  }
  std::istringstream words(arguments);
  if (type == "SYMBOL") return FormatSymbolField(words);
  std::string target, label;
  if (type == "MACROBUTTON" || type == "GOTOBUTTON")
    std::getline(words >> target >> std::ws, label);
  return label;
}

std::string FormatSymbol(std::string_view font_name, char32_t code) {
  const bool is_unknown = code >> 8 == 0xF0 && !IsSymbolFont(font_name);
  return ConvertToUtf8(
      std::u32string{is_unknown ? kUnknownCharacter : MapSymbolCode(font_name, code)});
}

}  // namespace seqsplit
