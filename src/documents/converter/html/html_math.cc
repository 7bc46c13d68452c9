#include "documents/converter/html/html_math.h"

#include <fmt/format.h>

#include "documents/converter/html/html_element.h"
#include "documents/converter/markup.h"

namespace seqsplit {
namespace {

// Returns the name of the next sibling element of `element` in `direction`, or an empty string.
std::string GetSiblingName(const GumboNode& element, int direction) {
  const auto siblings = ListChildren(*element.parent);
  const std::string parent_name = GetElementName(*element.parent);
  if (parent_name != "math" && parent_name != "mrow" && parent_name != "mstyle") return {};
  for (size_t index = element.index_within_parent + direction; index < siblings.size();
       index += direction) {
    if (IsElement(siblings[index])) return GetElementName(*siblings[index]);
  }
  return {};
}

}  // namespace

std::string FormatMathMlElement(const GumboNode& element, std::vector<std::string> arguments) {
  const std::string name = GetElementName(element);
  const auto join_arguments = [&](std::string_view separator) {
    return fmt::format("{}", fmt::join(arguments, separator));
  };
  const auto get_operand = [&](size_t index) {
    return index < arguments.size() ? FormatOperand(arguments[index]) : "";
  };
  const auto is_factor = [](const std::string& sibling) {
    return !sibling.empty() && sibling != "mo";
  };
  const bool precedes_factor = is_factor(GetSiblingName(element, 1));
  const std::string separator = precedes_factor ? " " : "";
  if (name == "mfrac") {
    const std::string text = get_operand(0) + "/" + get_operand(1),
                      previous = GetSiblingName(element, -1);
    const bool is_numeric = text.find_first_not_of("0123456789/") == std::string::npos;
    if (!precedes_factor && previous == "mn" && is_numeric) return " " + text;
    return precedes_factor || is_factor(previous) ? "(" + text + ")" : text;
  }
  if (name == "msup" || name == "mover") return get_operand(0) + "^" + get_operand(1) + separator;
  if (name == "msub" || name == "munder") return get_operand(0) + "_" + get_operand(1) + separator;
  if (name == "msubsup" || name == "munderover")
    return get_operand(0) + "_" + get_operand(1) + "^" + get_operand(2) + separator;
  if (name == "msqrt") return "√(" + join_arguments("") + ")";
  if (name == "mroot") return get_operand(0) + "^(1/" + get_operand(1) + ")";
  if (name == "mfenced") {
    return (HasAttribute(element, "open") ? GetAttribute(element, "open") : "(") +
           join_arguments(", ") +
           (HasAttribute(element, "close") ? GetAttribute(element, "close") : ")");
  }
  if (name == "mtable") return "[" + join_arguments("; ") + "]";
  if (name == "mtr") return join_arguments(", ");
  if (name == "mphantom") return {};
  if (name == "mspace") return " ";
  return join_arguments(name == "mmultiscripts" ? " " : "");
}

}  // namespace seqsplit
