#include <spdlog/sinks/stdout_color_sinks.h>
#include <spdlog/spdlog.h>
#include <sys/prctl.h>

#include <algorithm>
#include <cstdio>
#include <map>
#include <system_error>

#include "cli/command.h"
#include "cli/output_filter.h"

namespace {

// Also fails if a part of the action's standard output was not written.
seqsplit::Status RunAction(const seqsplit::CommandAction& action) {
  seqsplit::Status status;
  try {
    status = action();
  } catch (const std::system_error&) {  // fmt::print throws this for a failed write.
    if (std::ferror(stdout) == 0) throw;
  }
  if (!status || (std::fflush(stdout) == 0 && std::ferror(stdout) == 0)) return status;
  return seqsplit::MakeError(seqsplit::ErrorCode::kIoFailure,
                             "cannot write to standard output, so the result is incomplete");
}

// Releases up to 0.2.4 had the subcommands `restore` and `recover`.
constexpr const char* kRestoreProcedures =
    "Nothing was changed. Keep every data directory and backup.\n"
    "- If a majority of the storage nodes still runs, start this node. It gets its records from "
    "them, and `seqsplit merge PATH...` adds what only a backup has.\n"
    "- Otherwise stop all nodes, and create a new cluster with `seqsplit init --restore PATH...`. "
    "Name every backup and every surviving data directory. Then join the other machines to it.";

}  // namespace

int main(int argument_count, char** arguments) {
  // A core dump would put documents on the disk, and RLIMIT_CORE does not stop a piped one.
  prctl(PR_SET_DUMPABLE, 0);
  // Standard output carries only the results of a subcommand.
  spdlog::set_default_logger(std::make_shared<spdlog::logger>(
      "", std::make_shared<spdlog::sinks::stderr_color_sink_mt>()));
  // The log keeps the unfiltered stream, for its colors.
  seqsplit::InstallOutputFilters();

  CLI::App parser("One private language model, run across an office's own CPU machines",
                  "seqsplit");
  parser.set_version_flag("--version", SEQSPLIT_VERSION);
  parser.require_subcommand(1);

  std::ranges::sort(seqsplit::GetCommands(), {}, &seqsplit::Command::name);
  std::map<const CLI::App*, seqsplit::CommandAction> actions;
  for (const seqsplit::Command& command : seqsplit::GetCommands()) {
    CLI::App* command_parser = parser.add_subcommand(command.name, command.description);
    actions[command_parser] = command.define(*command_parser);
  }
  if (argument_count == 1) {
    fmt::print(stderr, "{}", parser.help());
    return 1;
  }
  if (const std::string_view name = arguments[1]; name == "restore" || name == "recover") {
    fmt::print(stderr, "seqsplit: the subcommand \"{}\" no longer exists. {}\n", name,
               kRestoreProcedures);
    return 1;
  }
  if (arguments[1][0] != '-' &&
      std::ranges::count(seqsplit::GetCommands(), std::string_view(arguments[1]),
                         &seqsplit::Command::name) == 0) {
    fmt::print(stderr, "seqsplit: unknown subcommand \"{}\"; `seqsplit --help` lists them\n",
               arguments[1]);
    return 1;
  }
  CLI11_PARSE(parser, argument_count, arguments);

  const seqsplit::Status status = RunAction(actions.at(parser.get_subcommands().front()));
  if (!status) fmt::print(stderr, "seqsplit: {}\n", status.error().message);
  return status ? 0 : 1;
}
