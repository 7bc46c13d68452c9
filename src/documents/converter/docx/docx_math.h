#pragma once

#include <functional>
#include <optional>
#include <pugixml.hpp>
#include <string>

namespace seqsplit {

// Returns an equation's structure (ECMA-376, Part 1, 22.1), such as a fraction, in linear notation,
// or nothing if `element` is not one. `extract_children` returns the text of an argument.
std::optional<std::string> FormatMathElement(
    pugi::xml_node element, const std::function<std::string(pugi::xml_node)>& extract_children);

}  // namespace seqsplit
