// The subcommands that repair the store of a stopped node: restore and recover. They need access to
// its files and no API key, because a node without a majority cannot know whether a key is revoked.

#include <fmt/format.h>

#include "cli/command.h"
#include "cli/node_options.h"
#include "node/storage/store_setup.h"

namespace seqsplit {
namespace {

namespace fs = std::filesystem;

// Adds the options that name the node, and returns a function that finds its data directory.
auto AddNodeSelection(CLI::App& parser) {
  auto* config_file = parser.add_option("--config", "The TOML file of this machine's node");
  const auto* directory =
      parser.add_option("--data-dir", "The node's data directory")->excludes(config_file);
  return [=]() -> Result<fs::path> {
    if (directory->count() > 0) return directory->as<std::string>();
    SEQSPLIT_ASSIGN_OR_RETURN(const NodeOptions options,
                              ReadNodeOptions(config_file->as<std::string>()));
    return options.settings.data_directory;
  };
}

CommandAction DefineRestore(CLI::App& parser) {
  const auto find_directory = AddNodeSelection(parser);
  const auto* accepts_loss =
      parser.add_flag("--accept-loss")->description("Erase this node's copies of damaged records");
  return [=]() -> Status {
    SEQSPLIT_ASSIGN_OR_RETURN(const fs::path directory, find_directory());
    SEQSPLIT_ASSIGN_OR_RETURN(const std::vector<std::string> erased_ids,
                              MarkStoreAsBackup(directory, accepts_loss->count() > 0));
    for (const std::string& id : erased_ids)
      fmt::print("Erased the damaged copy of {}. It returns only if another node has one.\n", id);
    fmt::print("{} is marked as a backup. Start the node; it catches up before it votes.\n",
               directory.string());
    return {};
  };
}

CommandAction DefineRecover(CLI::App& parser) {
  const auto find_directory = AddNodeSelection(parser);
  const auto lost_nodes = std::make_shared<std::set<NodeId>>();
  parser.add_option("lost-nodes", *lost_nodes, "The IDs of all storage nodes that will not return")
      ->required();
  const auto* confirmation =
      parser.add_flag("--yes")->description("Accept the losses that this command lists");
  return [=]() -> Status {
    SEQSPLIT_ASSIGN_OR_RETURN(const fs::path directory, find_directory());
    const bool is_dry_run = confirmation->count() == 0;
    SEQSPLIT_ASSIGN_OR_RETURN(const std::set<NodeId> surviving_nodes,
                              RecoverCluster(directory, *lost_nodes, is_dry_run));
    fmt::print(
        "Surviving storage nodes: {}\nLost storage nodes: {}\n"
        "A node that joined while this one was off is not listed, and survives too.\n\n"
        "Whatever only the lost nodes stored is lost:\n"
        "- Keys that were revoked while the survivors were away work again, and new keys do not.\n"
        "- Records that were deleted in that time can return, and settings revert.\n"
        "- Records without a copy on a survivor are gone.\n\n",
        fmt::join(surviving_nodes, ", "), fmt::join(*lost_nodes, ", "));
    if (is_dry_run) {
      return MakeError(ErrorCode::kCancelled,
                       "nothing was changed; add --yes to start a new epoch");
    }
    fmt::print(
        "A new epoch has begun. Start every surviving node and check `seqsplit keys list`. A lost "
        "node that returns stops when it reaches one of them.\n");
    return {};
  };
}

const CommandRegistration kRestoreCommand(
    {"restore", "Announce that this node's data was put back from a backup", DefineRestore});
const CommandRegistration kRecoverCommand({"recover",
                                           "Continue without a majority that is lost for good",
                                           DefineRecover});

}  // namespace
}  // namespace seqsplit
