#include "documents/converter/docx/docx_math.h"

#include "documents/converter/docx/docx_package.h"
#include "documents/converter/markup.h"

namespace seqsplit {
namespace {

bool IsInteger(std::string_view text) {
  return !text.empty() && text.find_first_not_of("0123456789") == std::string_view::npos;
}

std::string FormatFraction(pugi::xml_node fraction, const std::string& numerator,
                           const std::string& denominator) {
  std::string text = FormatOperand(numerator) + "/" + FormatOperand(denominator);
  const auto is_factor = [](pugi::xml_node sibling, bool is_before) {
    const std::string_view run_text = sibling.child("t").text().get();
    if (run_text.empty()) return sibling.child("e") || sibling.child("num");
    return std::isalnum(static_cast<unsigned char>(is_before ? run_text.back() : run_text[0])) != 0;
  };
  if (is_factor(fraction.next_sibling(), false)) return "(" + text + ")";
  // The integer part of a mixed number can precede the equation.
  const pugi::xml_node previous = fraction.previous_sibling()
                                      ? fraction.previous_sibling()
                                      : fraction.parent().previous_sibling();
  if (!is_factor(previous, true)) return text;
  return IsInteger(numerator) && IsInteger(denominator) ? " " + text : "(" + text + ")";
}

}  // namespace

std::optional<std::string> FormatMathElement(
    pugi::xml_node element, const std::function<std::string(pugi::xml_node)>& extract_children) {
  const std::string name = element.name();
  const auto get_argument = [&](const char* child) {
    return extract_children(element.child(child));
  };
  const auto get_property = [&](const char* property, const char* default_value) -> std::string {
    return GetChildValue(element.child((name + "Pr").c_str()), property).as_string(default_value);
  };
  const auto format_script = [&](const char* prefix, const char* child) {
    const std::string script = get_argument(child);
    return script.empty() ? "" : prefix + FormatOperand(script);
  };
  const auto format_scripts = [&] { return format_script("_", "sub") + format_script("^", "sup"); };
  const auto join_arguments = [&](pugi::xml_node parent, const std::string& separator) {
    std::string text;
    for (const pugi::xml_node argument : parent.children("e")) {
      text += extract_children(argument) + (argument.next_sibling("e") ? separator : "");
    }
    return text;
  };
  if (name == "f" && element.child("num")) {
    if (get_property("type", "bar") == "noBar")
      return get_argument("num") + "; " + get_argument("den");
    return FormatFraction(element, get_argument("num"), get_argument("den"));
  }
  if (name == "m") {
    std::string rows;
    for (const pugi::xml_node row : element.children("mr")) {
      rows += (rows.empty() ? "" : "; ") + join_arguments(row, ", ");
    }
    return "[" + rows + "]";
  }
  if (!element.child("e")) return std::nullopt;
  if (name == "sSup" || name == "sSub" || name == "sSubSup") {
    const unsigned char next_character = *element.next_sibling().child("t").text().get();
    return FormatOperand(get_argument("e")) + format_scripts() +
           (std::isalnum(next_character) ? " " : "");
  }
  if (const pugi::xml_node phantom = element.child("phantPr");
      phantom.child("show") && !IsPropertyOn(phantom, "show"))
    return "";
  if (name == "sPre") return format_scripts() + " " + get_argument("e");
  if (name == "d") {
    return get_property("begChr", "(") + join_arguments(element, get_property("sepChr", "|")) +
           get_property("endChr", ")");
  }
  if (name == "rad") {
    const std::string degree = get_argument("deg"), radicand = get_argument("e");
    return degree.empty() ? "√(" + radicand + ")"
                          : FormatOperand(radicand) + "^(1/" + FormatOperand(degree) + ")";
  }
  if (name == "nary")
    return get_property("chr", "∫") + format_scripts() + " (" + get_argument("e") + ")";
  if (name == "func") return get_argument("fName") + " " + FormatOperand(get_argument("e"));
  if (name == "limLow") return get_argument("e") + format_script("_", "lim");
  if (name == "limUpp") return get_argument("e") + format_script("^", "lim");
  if (name == "acc") return get_argument("e") + get_property("chr", "\u0302");
  if (name == "bar") return FormatOperand(get_argument("e")) + "\u0305";
  if (name == "eqArr") return join_arguments(element, "; ");
  return std::nullopt;
}

}  // namespace seqsplit
