#pragma once

// Values as text. The characters of strings keep their origin. Both functions throw JinjaException.

#include "tokenizer/jinja_value.h"

namespace seqsplit {

// Python's str().
JinjaText ConvertJinjaToText(const JinjaValue& value, JinjaRuntime& runtime);

// The `tojson` filter of `transformers`, which is Python's json.dumps.
JinjaText ConvertJinjaToJson(const JinjaValue& value, const JinjaCall& call, JinjaRuntime& runtime);

}  // namespace seqsplit
