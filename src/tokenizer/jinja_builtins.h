#pragma once

// The filters, tests, methods and global functions of the Jinja subset. Each throws JinjaException
// if `call.name` is not implemented for these arguments.

#include "tokenizer/jinja_value.h"

namespace seqsplit {

JinjaValue ApplyJinjaFilter(const JinjaValue& subject, const JinjaCall& call,
                            JinjaRuntime& runtime);
JinjaValue CallJinjaMethod(const JinjaValue& subject, const JinjaCall& call, JinjaRuntime& runtime);
bool ApplyJinjaTest(const JinjaValue& subject, const JinjaCall& call, JinjaRuntime& runtime);
JinjaValue CallJinjaFunction(const JinjaCall& call, JinjaRuntime& runtime);

}  // namespace seqsplit
