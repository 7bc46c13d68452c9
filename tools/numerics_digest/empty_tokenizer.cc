// A Model holds a Tokenizer, which the forward pass never calls. The cross-compiled program links
// this definition instead of the tokenizer module, whose libraries are not installed for Arm.

#include "tokenizer/tokenizer.h"

namespace seqsplit {

Tokenizer Tokenizer::CreateByteTokenizer() { return Tokenizer(nullptr); }

}  // namespace seqsplit
