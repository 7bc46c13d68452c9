#pragma once

#include <filesystem>
#include <functional>
#include <thread>

namespace seqsplit {

// Opens and loads the store in `data_directory` every 5 s until that succeeds, then closes it and
// calls `on_success` on the returned thread. An attempt continues an unfinished migration.
std::jthread StartStoreRetry(std::filesystem::path data_directory,
                             std::function<void()> on_success);

}  // namespace seqsplit
