#pragma once

#include <string>

namespace seqsplit {

// Returns an ID that all processes of this host share.
std::string ReadMachineId();

}  // namespace seqsplit
