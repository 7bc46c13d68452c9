#pragma once

// g++ 12 destroys an aggregate temporary twice if its full expression contains co_await. Code in
// this module therefore stores each aggregate in a variable before it passes it to a coroutine.

#include <utility>  // Boost 1.81's awaitable.hpp needs it and does not include it.
// Keep the order.
#include <boost/asio/awaitable.hpp>

#include "base/error.h"

namespace seqsplit {

template <typename Value>
using Awaitable = boost::asio::awaitable<Value>;

}  // namespace seqsplit

// NOLINTBEGIN(bugprone-macro-parentheses): `target` can be a declaration.
#define SEQSPLIT_ASSIGN_OR_CO_RETURN_USING(result, target, expression) \
  auto result = (expression);                                          \
  if (!result) co_return std::unexpected(std::move(result).error());   \
  target = *std::move(result)
// NOLINTEND(bugprone-macro-parentheses)

// SEQSPLIT_ASSIGN_OR_RETURN for coroutines.
#define SEQSPLIT_ASSIGN_OR_CO_RETURN(target, expression) \
  SEQSPLIT_ASSIGN_OR_CO_RETURN_USING(SEQSPLIT_CONCATENATE(result_, __LINE__), target, expression)
