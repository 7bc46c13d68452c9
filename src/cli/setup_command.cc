// The subcommands that set a machine up: init, join, join-command and create-ca.

#include <fcntl.h>
#include <fmt/format.h>
#include <pwd.h>
#include <sys/fsuid.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <iostream>
#include <nlohmann/json.hpp>
#include <thread>

#include "api/people/api_key.h"
#include "api/people/initial_key_marker.h"
#include "base/bytes.h"
#include "base/crypto.h"
#include "base/file.h"
#include "base/posix_file.h"
#include "cli/cluster_restore.h"
#include "cli/command.h"
#include "cli/credential_file.h"
#include "cli/model_dialog.h"
#include "cli/node_options.h"
#include "cli/toml_options.h"
#include "cluster/cluster_settings.h"
#include "cluster/selection_floor.h"
#include "net/certificate.h"
#include "net/secret_check.h"
#include "node/administration.h"
#include "node/bootstrap.h"
#include "node/https_certificate.h"
#include "node/models/model_check.h"
#include "node/storage/store_setup.h"
#include "plan/weight_agreement.h"

namespace seqsplit {
namespace {

namespace fs = std::filesystem;

constexpr const char* kServiceUser = "seqsplit";
// The node repeats a failed write of its state file after 5 s.
constexpr std::chrono::seconds kStateWriteTimeout(6);
constexpr std::chrono::milliseconds kStatePollInterval(100);
// The unit's ProtectHome, ProtectSystem and PrivateTmp make these read-only or replace them.
constexpr std::array kUnwritableDirectories = {
    "/home/", "/root/", "/run/user/", "/usr/", "/boot/", "/efi/", "/etc/", "/tmp/", "/var/tmp/"};

void SetOptionUnlessGiven(CLI::App& parser, const char* name, const std::string& value) {
  CLI::Option* option = parser.get_option(name);
  if (option->count() == 0) option->add_result(value)->run_callback();
}

void SetMachineDefaults(CLI::App& parser, NodeOptions& options) {
  // The suffix keeps machines that were installed from one image apart.
  const std::string stored_id =
      ReadNodeState(options.settings.data_directory).value_or(wire::NodeState()).node_id();
  SetOptionUnlessGiven(parser, "--node-id",
                       !stored_id.empty()
                           ? stored_id
                           : GetHostName().substr(0, 58) + "-" + EncodeHex(GenerateRandomBytes(2)));
  SetOptionUnlessGiven(parser, "--data-dir", options.settings.data_directory);
  SetOptionUnlessGiven(parser, "--cache-dir", options.settings.data_directory / "cache");
  SetOptionUnlessGiven(parser, "--http-listen", FormatHostPort({"0.0.0.0", kDefaultHttpPort}));
}

// The file holds no credential.
Status WriteConfigFile(const CLI::App& parser, const fs::path& path) {
  std::error_code ignored;
  SEQSPLIT_RETURN_IF_ERROR(CreateDirectories(fs::absolute(path).parent_path()));
  SEQSPLIT_RETURN_IF_ERROR(WriteFileAtomically(path, FormatTomlFile(parser)));
  fs::permissions(path, fs::perms::group_read | fs::perms::others_read, fs::perm_options::add,
                  ignored);
  return {};
}

// Returns the packaged service's user if `options` are that service's, and else null.
const passwd* FindServiceUser(const NodeOptions& options) {
  return geteuid() == 0 && options.config_file == GetDefaultConfigFile() ? getpwnam(kServiceUser)
                                                                         : nullptr;
}

// Returns `path` or the first of its entries that `user` cannot read, or else an empty path.
fs::path FindUnreadablePath(const fs::path& path, const passwd& user) {
  std::error_code ignored;
  std::vector<fs::path> paths{fs::absolute(path)};
  paths.insert(paths.end(), fs::directory_iterator(paths.front(), ignored), {});
  setfsgid(user.pw_gid);
  setfsuid(user.pw_uid);
  std::erase_if(paths, [&](const fs::path& entry) {
    return faccessat(AT_FDCWD, entry.c_str(), R_OK, AT_EACCESS) == 0;
  });
  setfsuid(geteuid());
  setfsgid(getegid());
  return paths.empty() ? fs::path() : paths.front();
}

// This command runs as root, so it can read files that the service cannot.
Status CheckServiceAccess(const NodeOptions& options) {
  const passwd* user = FindServiceUser(options);
  if (user == nullptr) return {};
  for (const fs::path& path : {options.settings.data_directory, options.settings.cache_directory}) {
    const auto* parent = std::ranges::find_if(kUnwritableDirectories, [&](const char* directory) {
      return (fs::weakly_canonical(fs::absolute(path)) / "").string().starts_with(directory);
    });
    if (parent == kUnwritableDirectories.end()) continue;
    return MakeError(ErrorCode::kPermissionDenied,
                     "the service cannot use {}, because its unit protects {}; choose a directory "
                     "under /var/lib, /srv or /mnt",
                     path.string(), *parent);
  }
  for (const fs::path& path : {fs::path(options.settings.model), fs::path(options.settings.encoder),
                               fs::path(options.settings.draft_model), options.certificate_file,
                               options.private_key_file}) {
    if (!fs::exists(path)) continue;
    const std::string absolute_path = fs::canonical(path);
    if (absolute_path.starts_with((options.settings.data_directory / "").string())) continue;
    // The unit has private temporary directories.
    const bool is_temporary =
        absolute_path.starts_with("/tmp/") || absolute_path.starts_with("/var/tmp/");
    const fs::path unreadable_path = is_temporary ? path : FindUnreadablePath(path, *user);
    if (unreadable_path.empty()) continue;
    return MakeError(
        ErrorCode::kPermissionDenied,
        "the service, which runs as the user {}, cannot read {}; move it to a directory "
        "such as /opt, and let that user read it",
        kServiceUser, unreadable_path.string());
  }
  return {};
}

Status TransferDirectory(const fs::path& directory, const passwd& user) {
  std::vector<fs::path> paths{fs::canonical(directory)};
  paths.insert(paths.end(), fs::recursive_directory_iterator(directory), {});
  for (const fs::path& path : paths) {
    if (lchown(path.c_str(), user.pw_uid, user.pw_gid) != 0) {
      return MakeError(ErrorCode::kIoFailure, "cannot give {} to the user {}", path.string(),
                       kServiceUser);
    }
  }
  return {};
}

// Links are not resolved, because the service can create them in its data directory.
bool IsCacheInDataDirectory(const NodeSettings& settings) {
  const auto normalize = [](const fs::path& path) {
    return (fs::absolute(path) / "").lexically_normal().string();
  };
  return normalize(settings.cache_directory).starts_with(normalize(settings.data_directory));
}

// Runs before the first download, and refuses other users' files, whose owner FinishSetup would
// change.
Status PrepareCacheDirectory(const NodeOptions& options) {
  const passwd* user = FindServiceUser(options);
  if (user == nullptr || IsCacheInDataDirectory(options.settings)) return {};
  const fs::path& directory = options.settings.cache_directory;
  SEQSPLIT_RETURN_IF_ERROR(CreateDirectories(directory));
  if (fs::is_empty(directory)) SEQSPLIT_RETURN_IF_ERROR(TransferDirectory(directory, *user));
  struct stat attributes{};
  if (stat(directory.c_str(), &attributes) != 0 || attributes.st_uid != user->pw_uid) {
    return MakeError(ErrorCode::kPermissionDenied,
                     "the service cannot write to {0}, which has files of another user; choose an "
                     "empty --cache-dir, or run `chown -R {1}: {0}`",
                     directory.string(), kServiceUser);
  }
  if (FindUnreadablePath(directory, *user) != fs::absolute(directory)) return {};
  return MakeError(ErrorCode::kPermissionDenied,
                   "the service, which runs as the user {}, cannot open {}; run `chmod o+x` on "
                   "each of its parent directories",
                   kServiceUser, directory.string());
}

Status TransferToServiceUser(const NodeOptions& options) {
  const passwd* user = FindServiceUser(options);
  return user == nullptr ? Status() : TransferDirectory(options.settings.data_directory, *user);
}

// A nice value counts only within a control group, and system.slice has the weight of user.slice.
Status ConfigureServicePriority(const NodeOptions& options) {
  const fs::path path = "/etc/systemd/system/seqsplit.service.d/worker.conf";
  if (FindServiceUser(options) == nullptr) return {};
  SEQSPLIT_ASSIGN_OR_RETURN(const NodeSettings settings, options.BuildSettings());
  std::error_code ignored;
  if (!settings.IsWorker()) {
    fs::remove(path, ignored);
    return {};
  }
  SEQSPLIT_RETURN_IF_ERROR(CreateDirectories(path.parent_path()));
  SEQSPLIT_RETURN_IF_ERROR(WriteFileAtomically(path, "[Service]\nSlice=-.slice\nCPUWeight=5\n"));
  fs::permissions(path, fs::perms::group_read | fs::perms::others_read, fs::perm_options::add,
                  ignored);
  return {};
}

Status FinishSetup(const NodeOptions& options) {
  SEQSPLIT_RETURN_IF_ERROR(ConfigureServicePriority(options));
  SEQSPLIT_RETURN_IF_ERROR(TransferToServiceUser(options));
  if (const passwd* user = FindServiceUser(options);
      user != nullptr && !IsCacheInDataDirectory(options.settings)) {
    SEQSPLIT_RETURN_IF_ERROR(TransferDirectory(options.settings.cache_directory, *user));
  }
  fmt::print("Wrote {}. Start this node with:\n\n    {}\n\n", options.config_file.string(),
             FindServiceUser(options) != nullptr
                 ? "sudo systemctl enable --now seqsplit"
                 : "seqsplit serve --config " + options.config_file.string());
  return {};
}

// A running node writes a new secret to its state file in the background, and that can fail.
Result<std::string> ReadCurrentSecret(const NodeSettings& settings) {
  const auto deadline = std::chrono::steady_clock::now() + kStateWriteTimeout;
  do {
    SEQSPLIT_ASSIGN_OR_RETURN(const wire::NodeState state, ReadNodeState(settings.data_directory));
    std::string secret = BuildPeerTrust(settings.secret, state).secrets.back();
    // Only a member, which has started before, can have replaced its secret.
    if (state.members().empty() ||
        !IsSecretRejected(state.node_id(), settings.peer_address, secret)) {
      return secret;
    }
    std::this_thread::sleep_for(kStatePollInterval);
  } while (std::chrono::steady_clock::now() < deadline);
  return MakeError(ErrorCode::kUnavailable,
                   "the node at {} has a newer cluster secret than {}, as when its disk is full; "
                   "free some space, or run this command on another member",
                   FormatHostPort(settings.peer_address), settings.data_directory.string());
}

Status PrintJoinCommand(const NodeOptions& options) {
  SEQSPLIT_ASSIGN_OR_RETURN(const NodeSettings settings, options.BuildSettings());
  if (settings.IsWorker()) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "this machine is a worker; run the command on a storage node");
  }
  SEQSPLIT_ASSIGN_OR_RETURN(std::string secret, ReadCurrentSecret(settings));
  fmt::print("seqsplit join {} {}\n", FormatHostPort(settings.peer_address),
             CLI::detail::add_quotes_if_needed(secret));
  return {};
}

Duration GetDeadline(const CLI::App& parser) {
  const CLI::Option* option = parser.get_option("--deadline-ms");
  return *option ? std::chrono::milliseconds(std::atoi(option->results().back().c_str()))
                 : ClusterSettings().deadline;
}

void ChooseModel(CLI::App& parser, const NodeOptions& options) {
  const Duration deadline = GetDeadline(parser);
  const std::optional<ModelChoice> choice =
      AskForModelChoice(options.settings.model, options.settings.thread_count, deadline);
  if (!choice) return;
  SetOptionUnlessGiven(parser, "--model", choice->model_name);
  // At the default floor too, a prompt is read whole if that meets the deadline.
  if (choice->selection_floor.value_or(1) < kDefaultSelectionFloor)
    SetOptionUnlessGiven(parser, "--selection-floor", fmt::to_string(*choice->selection_floor));
  if (choice->idle_first_token_time > deadline && parser.count("--deadline-ms") == 0) {
    const auto deadline_ms =
        SuggestDeadline(choice->idle_first_token_time) / std::chrono::milliseconds(1);
    fmt::print("This choice needs a longer deadline, so deadline_ms is {}.\n", deadline_ms);
    SetOptionUnlessGiven(parser, "--deadline-ms", fmt::to_string(deadline_ms));
  }
}

Status InitializeCluster(CLI::App& parser, NodeOptions& options,
                         const RestoreOptions& restore_options) {
  if (options.config_file.empty()) options.config_file = GetDefaultConfigFile();
  SetMachineDefaults(parser, options);
  SEQSPLIT_RETURN_IF_ERROR(CheckServiceAccess(options));
  SEQSPLIT_RETURN_IF_ERROR(PrepareCacheDirectory(options));
  const fs::path& directory = options.settings.data_directory;
  std::optional<ClusterRestore> restore;
  if (!restore_options.paths.empty()) restore.emplace(restore_options, directory);
  SEQSPLIT_RETURN_IF_ERROR(restore ? restore->PrepareDestination(options.config_file)
                                   : CheckNoInterruptedRestore(directory));
  SEQSPLIT_ASSIGN_OR_RETURN(const auto state_file,
                            StateFile::Open(directory, options.settings.node_id));
  if (fs::exists(options.config_file) || state_file->GetState().members_size() > 0) {
    return MakeError(ErrorCode::kConflict, "this machine is already set up: {} or {} is in use",
                     options.config_file.string(), directory.string());
  }
  if (options.is_lend_only) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "the first machine of a cluster cannot be --lend-only");
  }
  if (restore) {
    SEQSPLIT_RETURN_IF_ERROR(restore->ReadInputs());
    if (const SourceDescription* source = restore->FindModelSource();
        source != nullptr && parser.count("--model") == 0) {
      SEQSPLIT_RETURN_IF_ERROR(CheckRestoredModelExists(*source));
      SetOptionUnlessGiven(parser, "--model", source->model_name);
      SetOptionUnlessGiven(parser, "--weight-bits", fmt::to_string(source->weight_bit_count));
    }
  }
  const bool proposes_settings = !restore && parser.count("--selection-floor") == 0;
  if (proposes_settings) ChooseModel(parser, options);
  SetOptionUnlessGiven(parser, "--initial-api-key-file", directory / "admin.key");
  SEQSPLIT_RETURN_IF_ERROR(
      LoadOrGenerateCredential(options.GetSecretFile(), GenerateClusterSecret));
  SEQSPLIT_ASSIGN_OR_RETURN(const std::string api_key,
                            LoadOrGenerateCredential(options.initial_api_key_file, GenerateApiKey));
  const auto marker_path = FindRevocationMarker(options.initial_api_key_file, HashApiKey(api_key));
  if (restore && marker_path) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "{} marks the key in --initial-api-key-file as revoked; name another file, or "
                     "omit the option",
                     marker_path->string());
  }
  // A marker can only be from another cluster.
  RemoveRevocationMarkers(options.initial_api_key_file, HashApiKey(api_key));
  SEQSPLIT_ASSIGN_OR_RETURN(const NodeSettings settings, options.BuildSettings());
  // The CA comes after the model. One that a failed command left would sign after a later `join`.
  NodeSettings settings_without_certificate = settings;
  settings_without_certificate.certificate_hosts.clear();
  SEQSPLIT_ASSIGN_OR_RETURN(const NodeAssets assets,
                            PrepareNodeAssets(settings_without_certificate, *state_file));
  SEQSPLIT_RETURN_IF_ERROR(EncodeSampleConversation(assets.model->tokenizer));
  if (restore) SEQSPLIT_RETURN_IF_ERROR(restore->RestoreAuthority(directory));
  if (!fs::exists(CertificateFiles(directory).authority_key)) {
    SEQSPLIT_RETURN_IF_ERROR(CreateAuthority(settings));
  }
  SEQSPLIT_RETURN_IF_ERROR(CheckUrlIsPermitted(settings));
  if (IsCertificateDue(settings)) SEQSPLIT_RETURN_IF_ERROR(IssueOwnCertificate(settings));
  if (const auto agreement = FindWeightAgreement(assets.model->config.shape)) {
    fmt::print("{}\n\n", DescribeWeightAgreement(FormatWeightAgreement(*agreement)));
  }
  if (restore) {
    SEQSPLIT_RETURN_IF_ERROR(restore->RestoreStore({settings.node_id, settings.machine_id, api_key},
                                                   options.setting_texts,
                                                   assets.model->config.shape, directory));
  } else {
    SEQSPLIT_RETURN_IF_ERROR(CreateCluster(directory, settings.node_id, settings.machine_id));
  }
  SEQSPLIT_RETURN_IF_ERROR(WriteConfigFile(parser, options.config_file));
  if (restore) restore->PrintOutcome();
  SEQSPLIT_RETURN_IF_ERROR(FinishSetup(options));
  if (proposes_settings) {
    PrintDeadlineProposals(assets.model->config.shape, settings.thread_count, GetDeadline(parser),
                           parser.count("--selection-floor") > 0
                               ? parser.get_option("--selection-floor")->as<double>()
                               : kDefaultSelectionFloor);
  }
  fmt::print(
      "Answers need two machines. Run this on each of the others, and keep it secret:\n\n    {}",
      geteuid() == 0 ? "sudo " : "");
  SEQSPLIT_RETURN_IF_ERROR(PrintJoinCommand(options));
  fmt::print("\nThen open {} and sign in with the admin key, which is also in {}:\n\n    {}\n",
             options.GetUrl(), options.initial_api_key_file.string(), api_key);
  if (!settings.certificate_hosts.empty()) {
    fmt::print("\nBrowsers trust every node once they have imported {}.\n",
               CertificateFiles(directory).authority_certificate.string());
  }
  return restore ? restore->FinishRestore() : Status();
}

// Fails unless the data directory is unused, or is that of a member of the cluster of
// `member_list`.
Status CheckSameCluster(const NodeOptions& options, const wire::NodeState& state,
                        const wire::MemberList& member_list) {
  const fs::path& directory = options.settings.data_directory;
  const uint64_t stored_id = ReadClusterId(directory);
  const uint64_t cluster_id = stored_id != 0 ? stored_id : state.member_keys().cluster_id();
  const auto is_known_peer = [&](const wire::Member& member) {
    return member.node_id() != state.node_id() &&
           std::ranges::count(state.members(), member.node_id(), &wire::Member::node_id) > 0;
  };
  // The data of release 0.1.0 has no cluster ID.
  if (cluster_id != 0 ? cluster_id == member_list.cluster_id()
                      : state.members_size() <= 1 ||
                            std::ranges::any_of(member_list.members(), is_known_peer)) {
    return {};
  }
  return MakeError(ErrorCode::kConflict,
                   "{} holds the data of another cluster, such as one that `seqsplit init` created "
                   "here; move it and {} away, and repeat the command",
                   directory.string(), options.config_file.string());
}

Status JoinCluster(CLI::App& parser, NodeOptions& options, const std::string& seed,
                   std::string secret) {
  if (secret == "-") std::getline(std::cin >> std::ws, secret);
  if (options.config_file.empty()) options.config_file = GetDefaultConfigFile();
  SetOptionUnlessGiven(parser, "--seed", seed);
  // A repeated join continues the model copy, or replaces the secret, under the same node ID.
  if (fs::exists(options.config_file)) SEQSPLIT_RETURN_IF_ERROR(options.ApplyConfigFile(parser));
  SetMachineDefaults(parser, options);
  SEQSPLIT_RETURN_IF_ERROR(CheckServiceAccess(options));
  SEQSPLIT_RETURN_IF_ERROR(PrepareCacheDirectory(options));
  const fs::path& directory = options.settings.data_directory;
  SEQSPLIT_ASSIGN_OR_RETURN(const auto state_file,
                            StateFile::Open(directory, options.settings.node_id));
  SEQSPLIT_ASSIGN_OR_RETURN(const NodeSettings settings, options.BuildSettings(secret));
  if (settings.IsWorker()) {
    SEQSPLIT_RETURN_IF_ERROR(CheckEnrolment(settings, state_file->GetState()));
  } else {
    SEQSPLIT_ASSIGN_OR_RETURN(const wire::MemberList member_list, QuerySeed(settings));
    SEQSPLIT_RETURN_IF_ERROR(CheckSameCluster(options, state_file->GetState(), member_list));
  }
  SEQSPLIT_RETURN_IF_ERROR(WriteFileAtomically(options.GetSecretFile(), secret + "\n"));
  SEQSPLIT_RETURN_IF_ERROR(WriteConfigFile(parser, options.config_file));
  SEQSPLIT_RETURN_IF_ERROR(PrepareNodeAssets(settings, *state_file));
  return FinishSetup(options);
}

CommandAction DefineInit(CLI::App& parser) {
  const auto options = std::make_shared<NodeOptions>();
  options->AddOptions(parser);
  const auto restore_options = std::make_shared<RestoreOptions>();
  restore_options->AddOptions(parser, "--restore");
  return [=, &parser] { return InitializeCluster(parser, *options, *restore_options); };
}

CommandAction DefineJoin(CLI::App& parser) {
  const auto options = std::make_shared<NodeOptions>();
  options->AddOptions(parser);
  const auto* seed = parser.add_option("address", "HOST:PORT of a member")
                         ->required()
                         ->check(*parser.get_option("--seed")->get_validator(0));
  const auto* secret =
      parser
          .add_option("secret",
                      "The cluster secret or an enrolment token; - reads it from standard input")
          ->required();
  return [=, &parser] {
    return JoinCluster(parser, *options, seed->as<std::string>(), secret->as<std::string>());
  };
}

CommandAction DefineJoinCommand(CLI::App& parser) {
  const auto* config_file = parser.add_option("--config", "The TOML file of this machine's node");
  return [config_file]() -> Status {
    SEQSPLIT_ASSIGN_OR_RETURN(const NodeOptions options,
                              ReadNodeOptions(config_file->as<std::string>()));
    return PrintJoinCommand(options);
  };
}

CommandAction DefineCreateAuthority(CLI::App& parser) {
  const auto* config_file = parser.add_option("--config", "The TOML file of this machine's node");
  const auto* replaces = parser.add_flag("--replace")->description("Even if this node has a CA");
  const auto names = std::make_shared<std::vector<std::string>>();
  parser.add_option("--ca-name", *names, std::string(kAuthorityNameDescription));
  return [=]() -> Status {
    SEQSPLIT_ASSIGN_OR_RETURN(const NodeOptions options,
                              ReadNodeOptions(config_file->as<std::string>()));
    const CertificateFiles files(options.settings.data_directory);
    if (fs::exists(files.authority_key) && !*replaces) {
      return MakeError(ErrorCode::kConflict, "this node already has a CA in {}; pass --replace",
                       files.authority_key.string());
    }
    SEQSPLIT_ASSIGN_OR_RETURN(NodeSettings settings, options.BuildSettings());
    std::ranges::copy(*names, std::back_inserter(settings.authority_names));
    // The other nodes' URLs can depend on names that this node's configuration lacks.
    std::ranges::copy(ListPermittedNames(ReadFile(files.authority_certificate).value_or("")),
                      std::back_inserter(settings.authority_names));
    SEQSPLIT_RETURN_IF_ERROR(CreateAuthority(settings));
    fmt::print("Created {}. Import it into the browsers: every node changes to it.\n",
               files.authority_certificate.string());
    return TransferToServiceUser(options);
  };
}

const CommandRegistration kCreateAuthorityCommand({"create-ca",
                                                   "Create a new cluster CA on this node",
                                                   DefineCreateAuthority});
const CommandRegistration kInitCommand({"init", "Set up the first machine of a new cluster",
                                        DefineInit});
const CommandRegistration kJoinCommand({"join", "Set up this machine as a member of a cluster",
                                        DefineJoin});
const CommandRegistration kPrintJoinCommand({"join-command",
                                             "Print the command that adds a machine",
                                             DefineJoinCommand});

}  // namespace
}  // namespace seqsplit
