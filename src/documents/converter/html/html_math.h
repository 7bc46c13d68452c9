#pragma once

#include <gumbo.h>

#include <string>
#include <vector>

namespace seqsplit {

// Returns the linear notation of the MathML `element`, whose child elements read `arguments`.
std::string FormatMathMlElement(const GumboNode& element, std::vector<std::string> arguments);

}  // namespace seqsplit
