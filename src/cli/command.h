#pragma once

#include <CLI/App.hpp>
#include <CLI/Config.hpp>
#include <CLI/Formatter.hpp>
#include <functional>
#include <string>
#include <vector>

#include "base/error.h"

namespace seqsplit {

// Runs a subcommand after its options are parsed. An error is printed and gives exit status 1.
using CommandAction = std::function<Status()>;

struct Command {
  std::string name;
  std::string description;
  // Adds the subcommand's options to the parser and returns the action that uses them.
  CommandAction (*define)(CLI::App& parser);
};

// Returns every subcommand that a CommandRegistration has added.
inline std::vector<Command>& GetCommands() {
  static std::vector<Command> commands;
  return commands;
}

// Each *_command.cc file defines one constant of this type for each of its subcommands.
struct CommandRegistration {
  explicit CommandRegistration(Command command) { GetCommands().push_back(std::move(command)); }
};

}  // namespace seqsplit
