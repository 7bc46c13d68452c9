#pragma once

#include <nlohmann/json.hpp>
#include <string_view>

namespace seqsplit {

// Parses JSON text. An integer beyond 64 bits, which nlohmann::json::parse rounds to a double,
// becomes a string of its digits. The result is discarded if `text` is malformed.
inline nlohmann::json ParseJsonKeepingDigits(std::string_view text) {
  using nlohmann::json;
  struct Parser : nlohmann::detail::json_sax_dom_parser<json> {
    using json_sax_dom_parser::json_sax_dom_parser;
    bool number_float(double value, std::string token) {
      if (token.find_first_not_of("-0123456789") == std::string::npos) return string(token);
      return json_sax_dom_parser::number_float(value, token);
    }
  };
  json value;
  Parser parser(value, /*allow_exceptions_=*/false);
  return json::sax_parse(text, &parser) ? value : json(json::value_t::discarded);
}

}  // namespace seqsplit
