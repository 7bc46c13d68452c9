#pragma once

#include <cstdint>
#include <initializer_list>
#include <nlohmann/json.hpp>
#include <optional>
#include <set>
#include <string>
#include <string_view>

#include "api/http/api_error.h"

namespace seqsplit {

// Applies the limits of ParseJsonBody to one or more JSON texts, and allocates nothing.
ApiStatus CheckStructureLimits(std::string_view text, int max_depth);

// Parses a request body, which must be a JSON object in UTF-8 that nests at most `max_depth`
// levels and has at most 32,768 values. Fails with status 400; the message never quotes the body.
ApiResult<nlohmann::json> ParseJsonBody(std::string_view body, int max_depth);

// Returns a top-level parameter of a valid body, with the keys of its objects in their given order.
nlohmann::ordered_json ParseParameterInOrder(std::string_view body, const std::string& name);

// Reads the parameters in one JSON object. A null value counts as absent. A getter that finds an
// invalid value returns nothing and keeps the error for Finish. Not thread-safe.
class RequestFields {
 public:
  // `object` must outlive this. `path`, such as "messages[2]", is the prefix of names in errors.
  explicit RequestFields(const nlohmann::json& object, std::string path = "");

  // Returns null if `name` is absent.
  const nlohmann::json* GetJson(std::string_view name);
  std::optional<bool> GetBool(std::string_view name);
  std::optional<std::string> GetString(std::string_view name);
  // Returns a name for the prompt: one line of at most 1,024 bytes. It is empty if `name` is
  // absent.
  std::string GetLabel(std::string_view name);
  std::optional<int> GetInteger(std::string_view name, int minimum, int maximum);
  std::optional<double> GetNumber(std::string_view name, double minimum, double maximum);

  // Accepts parameters that do not change the answer.
  void IgnoreFields(std::initializer_list<std::string_view> names);

  // Accepts an unsupported parameter only if its value is in the array `neutral_values`.
  void RequireNeutralValue(std::string_view name, const nlohmann::json& neutral_values);

  // Keeps the error "Parameter `name` must be `requirement`".
  void RejectValue(std::string_view name, std::string_view requirement);

  // Returns the first error, or an error that names a parameter which nothing has read.
  ApiStatus Finish();

  std::string GetFieldPath(std::string_view name) const;

 private:
  void KeepError(const char* code, std::string_view name, std::string_view predicate);

  const nlohmann::json& object_;
  std::string path_;
  std::set<std::string, std::less<>> read_names_;
  ApiStatus status_;
};

// Parses the decimal value of a query parameter or header. Fails with status 400.
ApiResult<int> ParseInteger(std::string_view name, std::string_view text, int minimum, int maximum);

}  // namespace seqsplit
