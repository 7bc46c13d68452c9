#pragma once

#include <google/protobuf/message.h>

#include <random>

namespace seqsplit::fuzz {

// Changes one field of `message`, at any depth.
void MutateMessage(google::protobuf::Message& message, std::mt19937& random);

}  // namespace seqsplit::fuzz
