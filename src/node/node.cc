#include "node/node.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <atomic>
#include <boost/asio/io_context.hpp>
#include <boost/asio/signal_set.hpp>
#include <csignal>
#include <nlohmann/json.hpp>

#include "base/request_memory.h"
#include "base/signals.h"
#include "cluster/worker_nodes/worker_registry.h"
#include "library/library.h"
#include "node/administration.h"
#include "node/calibration/calibration_document_expiry.h"
#include "node/calibration/probe_calibration.h"
#include "node/calibration/self_calibration.h"
#include "node/core_driver.h"
#include "node/core_settings.h"
#include "node/host/heap_reserve.h"
#include "node/host/host_monitor.h"
#include "node/host/raised_priority.h"
#include "node/host/stall_monitor.h"
#include "node/https_certificate.h"
#include "node/models/deadline_check.h"
#include "node/models/draft_allocator.h"
#include "node/models/draft_model_loader.h"
#include "node/models/model_dry_run.h"
#include "node/models/model_rollout.h"
#include "node/models/model_server.h"
#include "node/models/model_updater.h"
#include "node/models/perplexity_check.h"
#include "node/models/selector_loader.h"
#include "node/models/weight_monitor.h"
#include "node/node_metrics.h"
#include "node/peers/embedding_exchange.h"
#include "node/peers/link_prober.h"
#include "node/peers/memory_limit_exchange.h"
#include "node/peers/protocol_activation.h"
#include "node/peers/vocabulary_exchange.h"
#include "node/peers/zone_surveyor.h"
#include "node/storage/set_aside_erasure.h"
#include "node/storage/set_aside_monitor.h"
#include "node/storage/store_retry.h"
#include "node/storage/store_set_aside.h"
#include "node/storage/store_setup.h"
#include "plan/weight_agreement.h"
#include "search/context_prefetcher.h"
#include "search/search_service.h"

namespace seqsplit {
namespace {

using std::chrono::milliseconds;
using std::chrono::steady_clock;

constexpr milliseconds kHousekeepingInterval(200);
// While sessions need their memory, embeddings last only for the retry of a refused request.
constexpr std::chrono::seconds kMinEmbeddingLifetime(10);

constexpr std::chrono::seconds kAddressCheckInterval(2);
constexpr std::chrono::seconds kMemoryLimitCheckInterval(2);
constexpr std::chrono::seconds kVocabularyCheckInterval(5);
constexpr std::chrono::seconds kCertificateCheckInterval(10);
// In this idle time the peers learn of the drain, work that they already assigned arrives, and the
// last replies are sent.
constexpr milliseconds kMinDrainTime(300);
// A new gateway would cancel a move in progress, so the streams' handover waits for the moves.
constexpr std::chrono::seconds kMaxHandoverDelay(15);

constexpr int kSearchIndexBudgetDivisor = 8;
constexpr int64_t kDefaultContextDiskBytes = int64_t{32} << 30;

std::unexpected<Error> MakeSuccessorError(const NodeSettings& settings) {
  return MakeError(ErrorCode::kConflict,
                   "node {} has stopped, because a restore has replaced its cluster. Its files are "
                   "intact, and can have changes that the new cluster lacks: run `seqsplit merge "
                   "{}` with that cluster's --url and admin key. To use this machine again, move "
                   "its data directory and configuration file away, and run the new join command",
                   settings.node_id, settings.data_directory.string());
}

class RunningNode final : public Node {
 public:
  explicit RunningNode(NodeSettings settings) : settings_(std::move(settings)) {}
  ~RunningNode() override {
    if (selection_) selection_->StopLoading();
    if (library_) library_->StopCalls();
  }

  Status Initialize() {
    SEQSPLIT_ASSIGN_OR_RETURN(state_file_,
                              StateFile::Open(settings_.data_directory, settings_.node_id));
    if (state_file_->GetState().has_successor()) return MakeSuccessorError(settings_);
    SEQSPLIT_RETURN_IF_ERROR(FinishSetAside(settings_.data_directory));
    SEQSPLIT_ASSIGN_OR_RETURN(assets_, PrepareNodeAssets(settings_, *state_file_));
    const wire::NodeState state = state_file_->GetState();
    const MemoryBudget memory_budget = ComputeMemoryBudget(settings_, *assets_.model);
    SEQSPLIT_ASSIGN_OR_RETURN(CoreSettings core_settings,
                              BuildCoreSettings(settings_, assets_, state, memory_budget));
    SEQSPLIT_ASSIGN_OR_RETURN(std::unique_ptr<RecordStore> store,
                              RecordStore::Open(settings_.data_directory));
    const RecordStore& opened_store = *store;
    SEQSPLIT_ASSIGN_OR_RETURN(
        network_, PeerNetwork::Start(event_loop_, settings_, assets_.private_key, state));
    core_settings.is_model_replaced = [this](const RegistryReader& read_registry) {
      return IsModelReplaced(GetModelIdentity(), HashSamplingDefaults(GetModel().tokenizer),
                             read_registry);
    };
    core_settings.membership.peer_address = network_->GetTransport().GetAdvertisedAddress();
    spdlog::info("node {} of machine {} runs {} and listens for peers at {}", settings_.node_id,
                 settings_.machine_id, GetModelName(), core_settings.membership.peer_address);
    router_ =
        std::make_shared<RequestRouter>(assets_.model, settings_.thread_count, GetTaskDispatcher());
    selection_ = std::make_shared<SelectionService>(
        BuildSelectorLoader(
            event_loop_, *network_, settings_,
            [this](const auto& job) { return embedding_exchange_->DistributeJob(job); }),
        router_);
    driver_ = std::make_unique<CoreDriver>(
        CoreDriver::Dependencies{event_loop_, settings_, *assets_.model, *network_, *state_file_,
                                 *selection_, [this] { return DescribeShell(); }},
        std::move(core_settings), std::move(store), memory_budget.engine_reserve_bytes);
    needs_store_retry_ = opened_store.HasTransientOpenFailure();  // The driver has loaded it.
    SEQSPLIT_RETURN_IF_ERROR(CheckActivatedProtocolVersion(driver_->GetCore()));
    protocol_activation_.emplace(driver_->GetCore(), network_->GetTransport(), GetService());
    prober_ = std::make_unique<LinkProber>(
        event_loop_.get_executor(), *network_, driver_->GetView(),
        [this](LinkRatesMeasured rates) { driver_->ApplyInput(MembershipInput(rates)); });
    surveyor_ = std::make_unique<ZoneSurveyor>(
        event_loop_.get_executor(), *network_, driver_->GetCore().GetComputeView(), *prober_,
        [this](ZonesAssigned zones) { driver_->ApplyInput(MembershipInput(std::move(zones))); });
    model_tasks_ = std::make_unique<ModelTaskExchange>(event_loop_, *network_, driver_->GetView(),
                                                       GetModel().config.shape, *selection_,
                                                       driver_->GetExecutor());
    embedding_exchange_ =
        std::make_unique<EmbeddingExchange>(event_loop_, *network_, driver_->GetView(), *selection_,
                                            driver_->GetExecutor(), *model_tasks_);
    const auto is_admitted = std::bind_front(&NodeCore::IsAdmitted, &driver_->GetCore());
    certificates_ =
        std::make_unique<CertificateExchange>(event_loop_, *network_, settings_, is_admitted,
                                              [this] { StartDrain(NodeExit::kRestartNeeded); });
    ServeMemberList(*network_, *state_file_, is_admitted);
    set_aside_monitor_ = std::make_unique<SetAsideMonitor>(settings_.data_directory, [this] {
      asio::post(event_loop_, [this] { StartDrain(NodeExit::kRestartNeeded); });
    });
    set_aside_erasure_.emplace(settings_.data_directory, event_loop_, driver_->GetCore());
    memory_limits_ = std::make_unique<MemoryLimitExchange>(*network_);
    vocabularies_ = std::make_unique<VocabularyExchange>(event_loop_, *network_,
                                                         settings_.GetVocabularyDirectory());
    SEQSPLIT_RETURN_IF_ERROR(CommitModelTrial(settings_, *state_file_));
    StartModelServices();
    draft_model_.emplace(event_loop_, *network_, settings_, memory_budget.session_bytes);
    draft_allocator_.emplace(GetModel());
    perplexity_check_ = std::make_unique<PerplexityCheck>(GetModel(), settings_.thread_count);
    library_ = std::make_shared<Library>(GetService(), settings_.node_id);
    StartSearchServices(memory_budget);
    model_rollout_.emplace(driver_->GetCore(), GetService());
    document_expiry_.emplace(driver_->GetCore(), GetService());
    probe_calibration_.emplace(GetModel(), driver_->GetCore(), GetService());
    self_calibration_ = std::make_unique<SelfCalibration>(
        SelfCalibration::Dependencies{GetModel(), driver_->GetCore(), GetService(), *selection_});
    return {};
  }

  Result<NodeExit> Run(std::function<bool()> has_open_request) override {
    has_open_request_ = std::move(has_open_request);
    asio::signal_set signals(event_loop_, SIGINT, SIGTERM);
    if (!IsSignalIgnored(SIGHUP)) signals.add(SIGHUP);
    SpawnCoroutine(event_loop_.get_executor(), HandleSignals(signals));
    StartPeriodicTask(kTickInterval, [this] {
      stall_monitor_.RecordTick();
      driver_->ApplyTick();
      if (!has_logged_settings_ && driver_->GetCore().CanCommit()) {
        has_logged_settings_ = true;
        LogSettingWarnings(settings_, *driver_->GetCore().GetSettings());
      }
      is_in_prefill_ = GetSelf().GetTotalBacklog().count() > 0;
      search_->SetIndexingPaused(is_in_prefill_);
      UpdateExternalMemory();
      UpdateSpareResources();
      if (weight_monitor_.ShouldReloadWeights(GetModel().weights, driver_->GetMemoryStatus(),
                                              GetSelf())) {
        StartDrain(NodeExit::kRestartNeeded);
      }
    });
    StartPeriodicTask(kHousekeepingInterval, [this] {
      if (driver_->HasSuccessor()) {
        outcome_ = MakeSuccessorError(settings_);
        return event_loop_.stop();
      }
      ApplyRejoinRequest();
      ApplyRegistry();
      is_idle_ = GetSelf().memory_reserved_bytes == 0;
      for (const auto& [node, member] : driver_->GetView().nodes) {
        network_->GetTransport().SetMinRoundTripTime(node, member.min_round_trip_time);
      }
      RecordWorkerExclusion();
      UpdateSelection();
      UpdateContextPrefetcher();
      model_rollout_->UpdateRegistry(GetModelIdentity());
      document_expiry_->UpdateRegistry();
      protocol_activation_->UpdateRegistry();
      probe_calibration_->UpdateTask(perplexity_check_->IsPlausible());
      self_calibration_->UpdateJob(perplexity_check_->IsPlausible());
      deadline_check_.UpdateWarning(driver_->GetCore());
      metrics_.UpdateValues(driver_->GetView(), network_->GetTransport());
    });
    const int64_t heap_reserve_bytes =
        ComputeHeapReserveBytes(GetModel().config.shape, GetSelf().memory_budget_bytes);
    const std::jthread heap_reserve =
        StartHeapReserve(heap_reserve_bytes, [this] { return is_in_prefill_.load(); });
    const std::jthread host_monitor =
        StartHostMonitor(settings_, *metrics_.GetRegistry(),
                         {.memory_budget_bytes = GetSelf().memory_budget_bytes,
                          .heap_reserve_bytes = heap_reserve_bytes,
                          .is_idle = [this] { return is_idle_.load(); },
                          .on_cpu_share =
                              [this](double cpu_share) {
                                driver_->PostInput(MembershipInput(CpuShareMeasured{cpu_share}));
                              }});
    std::jthread store_retry;
    if (needs_store_retry_) {
      store_retry = StartStoreRetry(settings_.data_directory, [this] {
        asio::post(event_loop_, [this] { StartDrain(NodeExit::kRestartNeeded); });
      });
    }
    StartPeriodicTask(kCertificateCheckInterval, [this] { certificates_->CheckCertificate(); });
    StartPeriodicTask(kMemoryLimitCheckInterval, [this] { memory_limits_->UpdateOwnLimit(); });
    vocabularies_->AnnounceFiles();
    StartPeriodicTask(kVocabularyCheckInterval, [this] { vocabularies_->AnnounceFiles(); });
    if (settings_.is_peer_address_detected) {
      StartPeriodicTask(kAddressCheckInterval, [this] { CheckAddress(); });
    }
    driver_->ApplyTick();
    // Heartbeats and commits fall behind if this thread is short of CPU during a burst of
    // transfers.
    const RaisedPriority priority;
    event_loop_.run();
    driver_->GetCallTable().Shutdown();
    return outcome_.value_or(NodeExit::kStopped);
  }

  ClusterService& GetService() override { return driver_->GetCallTable(); }
  bool IsKnownToBeReady() const override { return driver_->IsKnownToBeReady(); }
  const Model& GetModel() const override { return *assets_.model; }
  std::shared_ptr<SelectionService> GetSelection() const override { return selection_; }
  std::shared_ptr<Library> GetLibrary() const override { return library_; }
  std::shared_ptr<SearchService> GetSearch() const override { return search_; }
  std::string GetModelName() const override { return assets_.located_model.identity.name(); }
  wire::NodeState GetState() const override { return state_file_->GetState(); }
  std::shared_ptr<prometheus::Registry> GetMetricsRegistry() const override {
    return metrics_.GetRegistry();
  }

 private:
  const NodeView& GetSelf() const { return driver_->GetView().nodes.at(settings_.node_id); }

  // A node that joins with a model of its own learns the change ID before it opens to its peers.
  wire::ModelIdentity GetModelIdentity() const {
    return model_updater_ ? model_updater_->DescribeModel().identity()
                          : assets_.located_model.identity;
  }

  // Random weights answer nothing, so they need the encoder only to time selection.
  void UpdateSelection() {
    const std::shared_ptr<const ClusterSettings> settings = driver_->GetCore().GetSettings();
    if (settings->selection_floor || !GetModelName().starts_with("random:")) {
      selection_->StartLoading();
      UpdateDraftModel(settings->calibration.draft_model_name);
      router_->PrepareProbe(settings->calibration.routing_probe);
    }
    if (const auto selector = selection_->GetLoadedSelector()) {
      model_server_->OfferEncoder(selector->GetEncoderFiles());
      selector->SetExpander(draft_model_->GetExpander(), GetTaskDispatcher());
      if (embedding_bytes_ > unneeded_bytes_)
        selection_->EraseIdleEmbeddings(kMinEmbeddingLifetime);
      embedding_bytes_ = static_cast<int64_t>(selector->GetCachedByteCount());
    }
    selection_->EraseIdleEmbeddings(ComputeCacheLifetime(settings->GetRetentionPeriod()));
  }

  // Random weights answer nothing, so by default they store no context.
  void StartSearchServices(const MemoryBudget& memory_budget) {
    search_ = std::make_shared<SearchService>(
        library_, memory_budget.session_bytes / kSearchIndexBudgetDivisor);
    context_prefetcher_.emplace(ContextPrefetcher::Dependencies{
        *library_, GetService(), library_->GetClient(), GetModel(), settings_.node_id,
        settings_.data_directory,
        settings_.context_disk_bytes.value_or(
            GetModelName().starts_with("random:") ? 0 : kDefaultContextDiskBytes)});
  }

  void UpdateContextPrefetcher() {
    const NodeView& self = GetSelf();
    ContextPrefetcher::NodeState state{
        .is_idle = self.AcceptsTasks() && self.generating_session_count == 0 && !is_in_prefill_,
        .is_draining = self.is_draining,
        .worker_exclusion_hash = driver_->GetCore().GetWorkerExclusionHash()};
    for (const auto& [node, member] : driver_->GetView().nodes) {
      if (member.stores_records && driver_->GetCore().HasLease())
        state.storage_nodes.push_back(node);
    }
    context_prefetcher_->SetNodeState(std::move(state));
  }

  ModelTaskDispatcher GetTaskDispatcher() {
    return [this](const ModelTask& task, const auto& run_locally) {
      return model_tasks_->DispatchTask(task, run_locally);
    };
  }

  void UpdateDraftModel(const std::string& name) {
    draft_model_->UpdateModel(name, CountDraftLimitBytes());
    model_server_->OfferDraftModel(name, draft_model_->GetFiles());
  }

  int64_t CountDraftLimitBytes() const { return unneeded_bytes_ - embedding_bytes_; }

  // Requests get the budget that no session needs, then embeddings, then the draft model, then its
  // contexts.
  void UpdateExternalMemory() {
    RequestMemory& requests = RequestMemory::GetProcessMemory();
    const int64_t index_bytes = search_->GetIndexBytes();  // It is reserved, as requests are.
    // Whatever clients hold, tasks keep half of the budget. Small reservations ignore the limit,
    // but reach that half only of a budget of a few hundred MB.
    const int64_t budget_bytes = GetSelf().memory_budget_bytes;
    const ExternalMemory memory{
        .optional_bytes =
            draft_model_->GetMemoryBytes() + draft_allocator_->GetMemoryBytes() + embedding_bytes_,
        .request_bytes = std::min(requests.CountBudgetBytes(), budget_bytes / 2) + index_bytes};
    if (std::exchange(external_memory_, memory) != memory) driver_->ApplyInput(memory);
    unneeded_bytes_ = driver_->GetCore().CountUnneededBytes();
    requests.SetBudgetLimit(
        std::min(memory.request_bytes - index_bytes + unneeded_bytes_, budget_bytes / 2));
    const auto release_expander = [this] {
      if (const auto selector = selection_->GetLoadedSelector()) selector->SetExpander(nullptr);
    };
    draft_model_->UnloadIfCorrupt(draft_allocator_->TakeMemoryError(), release_expander);
    draft_model_->UnloadIfAbove(CountDraftLimitBytes(), release_expander);
    const std::shared_ptr<RequestExpander> expander = draft_model_->GetExpander();
    driver_->GetExecutor().SetDraftSettings(draft_allocator_->AllocateSessions(
        expander ? expander->GetModel() : nullptr, GetSelf().generating_session_count,
        CountDraftLimitBytes() - draft_model_->GetMemoryBytes()));
  }

  void UpdateSpareResources() {
    const NodeView& self = GetSelf();
    const int64_t used_bytes = self.memory_reserved_bytes + driver_->GetCore().CountCacheBytes();
    const SpareResources resources{
        .is_idle = self.AcceptsTasks() && driver_->GetCore().IsIdle(),
        .free_bytes = std::max<int64_t>(self.memory_budget_bytes - used_bytes, 0)};
    perplexity_check_->SetResources(resources);
    self_calibration_->SetResources(probe_calibration_->ClaimResources(resources));
  }

  void StartModelServices() {
    if (const auto prompt = EncodeSampleConversation(GetModel().tokenizer); !prompt) {
      model_error_ = prompt.error().message;
      spdlog::error("{}", model_error_);
    }
    finished_dry_run_value_ = ReadRegistryValue(std::string(kModelDryRunKey));
    client_ = std::make_unique<PeerClient>(event_loop_, *network_);
    const auto on_confirmation = [this](const Status& status) {
      asio::post(event_loop_, [this, status] {
        if (status) return driver_->OpenToPeers();
        outcome_ = std::unexpected(status.error());
        event_loop_.stop();
      });
    };
    const auto on_new_model = [this] {
      asio::post(event_loop_, [this] { StartDrain(NodeExit::kRestartNeeded); });
    };
    model_updater_ = std::make_unique<ModelUpdater>(
        *client_, settings_, *state_file_, assets_.located_model, assets_.is_model_confirmed,
        ModelUpdater::Callbacks{on_confirmation, on_new_model});
    model_server_ =
        std::make_unique<ModelServer>(event_loop_, *network_, assets_.model->files, [this] {
          wire::ModelOffer offer = model_updater_->DescribeModel();
          offer.set_send_bits_per_second(GetSelf().send_bits_per_second);
          offer.set_can_commit(driver_->GetCore().CanCommit());
          return offer;
        });
  }

  static asio::awaitable<void> RepeatTask(steady_clock::duration interval,
                                          std::function<void()> task) {
    asio::steady_timer timer(co_await asio::this_coro::executor);
    while (true) {
      co_await WaitOnTimer(timer, interval);
      task();
    }
  }

  void StartPeriodicTask(steady_clock::duration interval, std::function<void()> task) {
    SpawnCoroutine(event_loop_.get_executor(), RepeatTask(interval, std::move(task)));
  }

  asio::awaitable<void> HandleSignals(asio::signal_set& signals) {
    // A closing terminal can send SIGHUP twice, and a logout both SIGHUP and SIGTERM.
    for (int sigterm_count = 0;;) {
      const int signal_number = co_await signals.async_wait(asio::use_awaitable);
      if (signal_number == SIGTERM) ++sigterm_count;
      if (signal_number == SIGINT || sigterm_count == 2) break;
      spdlog::info("received SIG{}", sigabbrev_np(signal_number));
      StartDrain(NodeExit::kStopped);
    }
    spdlog::info("stopping on a signal");
    outcome_ = NodeExit::kStopped;
    event_loop_.stop();
  }

  // Stops the event loop once this node's sessions have moved and its streams have ended.
  void StartDrain(NodeExit exit) {
    const bool is_draining = outcome_.has_value();
    if (!is_draining || exit == NodeExit::kStopped) outcome_ = exit;
    if (is_draining) return;
    spdlog::info("draining before a {}", exit == NodeExit::kStopped ? "stop" : "restart");
    ApplyRegistry();
    StartPeriodicTask(kTickInterval, [this, start_time = steady_clock::now(),
                                      last_busy_time = steady_clock::now()]() mutable {
      const auto elapsed = steady_clock::now() - start_time;
      const bool has_sessions = GetSelf().generating_session_count > 0;
      if (elapsed > (has_sessions ? kMaxHandoverDelay : kMinDrainTime)) {
        driver_->GetCallTable().StartHandover();
      }
      const bool is_idle = driver_->GetCore().IsIdle() &&
                           !driver_->GetCallTable().HasOpenStream() && !has_open_request_();
      if (!is_idle) last_busy_time = steady_clock::now();
      // A backup can follow a stop, so the store first receives the records that it lacks.
      const bool awaits_copies =
          *outcome_ == NodeExit::kStopped && driver_->GetCore().AwaitsCopies();
      if (elapsed > kMaxDrainTime ||
          (!awaits_copies && steady_clock::now() - last_busy_time > kMinDrainTime)) {
        if (awaits_copies) spdlog::warn("stopping during a repair, so records.db can lack records");
        event_loop_.stop();
      }
    });
  }

  void RecordWorkerExclusion() {
    const auto& exclusions = driver_->GetCore().GetUnrecordedWorkerExclusions();
    if (exclusions.empty() || std::exchange(is_recording_exclusion_, true)) return;
    const auto& [worker, cause] = *exclusions.begin();
    GetService().StartCall(
        WriteRegistryCall{std::string(kWorkerExclusionKeyPrefix) + worker, cause},
        [this](const ClientEvent&) { is_recording_exclusion_ = false; });
  }

  void ApplyRejoinRequest() {
    const std::optional<RejoinRequest>& request = driver_->GetCore().GetRejoinRequest();
    if (!request || outcome_) return;
    if (request->sets_store_aside) return set_aside_monitor_->SubmitRequest(*request);
    spdlog::warn("this node rejoins its cluster: {}", request->reason);
    StartDrain(NodeExit::kRestartNeeded);
  }

  // The URL and the certificate must name the address through which this node reaches its peers.
  // Without a connection nothing is known, so an unplugged cable changes nothing.
  void CheckAddress() {
    const std::set<std::string> source_hosts = network_->GetTransport().ListSourceHosts();
    std::vector<LocalAddress> addresses = ListLocalAddresses();
    std::erase_if(addresses,
                  [&](const auto& address) { return !source_hosts.contains(address.host); });
    if (addresses.empty() || outcome_ || is_saving_address_) return;
    const std::string& host = settings_.peer_address.host;
    if (std::ranges::count(addresses, host, &LocalAddress::host) > 0) {
      return state_file_->UpdateState([&](wire::NodeState& state) { state.set_source_host(host); });
    }
    is_saving_address_ = true;
    address_writer_ = std::jthread([this, new_host = addresses.front().host] {
      const Status status = state_file_->CommitState(
          [&](wire::NodeState& state) { state.set_source_host(new_host); });
      asio::post(event_loop_, [this, new_host, status] {
        is_saving_address_ = false;
        // A restart would select the same address again.
        if (!status)
          return spdlog::error("this node keeps its address: {}", status.error().message);
        spdlog::warn("this node now reaches its peers from {}, not from {}", new_host,
                     settings_.peer_address.host);
        StartDrain(NodeExit::kRestartNeeded);
      });
    });
  }

  std::string DescribeShell() {
    ApplyModelChange();
    nlohmann::json fields = {{"model", GetModelName()},
                             {"weight_bits", GetModel().config.shape.weight_bit_count},
                             {"model_change", model_updater_->DescribeChange()},
                             {"is_model_change_confirmed", model_rollout_->IsConfirmed()},
                             {"draft_model", draft_model_->DescribeModel()},
                             {"speculation", draft_allocator_->DescribeSpeculation()},
                             {"model_dry_run", model_dry_run_.DescribeCheck()},
                             {"model_perplexity", perplexity_check_->DescribeCheck()},
                             {"routing_probe", probe_calibration_->DescribeProbe()},
                             {"self_calibration", self_calibration_->DescribeProgress()}};
    if (const auto agreement = FindWeightAgreement(GetModel().config.shape)) {
      fields["weight_agreement"] = FormatWeightAgreement(*agreement);
    }
    fields["search_index"] = {{"bytes", search_->GetIndexBytes()},
                              {"is_full", search_->IsIndexFull()}};
    const ContextPrefetcher::Progress progress = context_prefetcher_->GetProgress();
    fields["stored_contexts"] = {{"document_count", progress.document_count},
                                 {"stored_count", progress.stored_count}};
    fields["set_aside_stores"] = set_aside_monitor_->DescribeStores();
    fields["peer_address"] = network_->GetTransport().GetAdvertisedAddress();
    fields["protocol"] = protocol_activation_->DescribeVersions();
    fields["needs_ca_key"] = !settings_.certificate_hosts.empty();
    fields["has_ca_key"] = certificates_->IsAuthorityHolder();
    if (!model_error_.empty()) fields["model_error"] = model_error_;
    if (const auto& warning = deadline_check_.GetWarning()) fields["deadline_warning"] = *warning;
    if (const auto selector = selection_->GetLoadedSelector())
      fields["embedding_cache_bytes"] = selector->GetCachedByteCount();
    fields["served_selection_task_count"] = model_tasks_->GetServedTaskCount();
    if (const Status status = selection_->GetLoadStatus(); !status) {
      fields["encoder_failure"] = status.error().message;
    }
    return fields.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
  }

  std::string ReadRegistryValue(const std::string& key) const {
    const auto entries = driver_->GetCore().ListRegistryEntries(key);
    return !entries.empty() && entries.front().first == key ? entries.front().second : "";
  }

  void ApplyRegistry() {
    driver_->SynchronizeMembers();
    const bool is_draining =
        outcome_.has_value() ||
        IsDrainRequested(ReadRegistryValue(std::string(kDrainKeyPrefix) + settings_.node_id));
    if (std::exchange(is_draining_, is_draining) != is_draining) {
      driver_->ApplyInput(MembershipInput(DrainRequested{is_draining}));
    }
    ApplyModelChange();
  }

  // A cluster of one machine commits no token, but can change its registry.
  bool IsBackInService() const {
    const auto is_on_this_machine = [this](const wire::Member& member) {
      return member.machine_id() == settings_.machine_id;
    };
    return driver_->GetCore().CanCommit() ||
           (driver_->GetCore().HasLease() &&
            std::ranges::all_of(state_file_->GetState().members(), is_on_this_machine));
  }

  void ApplyModelChange() {
    wire::ModelChange change;
    wire::ModelChange accepted_change;
    if (change.ParseFromString(ReadRegistryValue(std::string(kModelChangeKey))) &&
        accepted_change.ParseFromString(ReadRegistryValue(std::string(kAcceptedModelKey)))) {
      model_updater_->RequestChange(change, accepted_change,
                                    memory_limits_->ListLimits(driver_->GetView()));
    }
    if (auto report = model_updater_->BuildOutcomeReport();
        report && !is_reporting_outcome_ && IsBackInService()) {
      is_reporting_outcome_ = true;
      GetService().StartCall(*std::move(report),
                             [this](const ClientEvent&) { is_reporting_outcome_ = false; });
    }
    ApplyModelDryRun();
  }

  void ApplyModelDryRun() {
    const std::string value = ReadRegistryValue(std::string(kModelDryRunKey));
    wire::ModelChange change;
    if (value == finished_dry_run_value_ || !change.ParseFromString(value) ||
        change.source_node() != settings_.node_id) {
      return;
    }
    const MemoryLimits limits = memory_limits_->ListLimits(driver_->GetView());
    model_dry_run_.RequestCheck(change, BuildLoadOptions(settings_, change.weight_bit_count()),
                                limits, driver_->GetCore());
    if (model_dry_run_.DescribeCheck()["state"] != "preparing") finished_dry_run_value_ = value;
  }

  const NodeSettings settings_;
  std::unique_ptr<StateFile> state_file_;
  NodeAssets assets_;
  std::shared_ptr<RequestRouter> router_;
  std::shared_ptr<SelectionService> selection_;
  NodeMetrics metrics_;
  StallMonitor stall_monitor_;
  WeightMonitor weight_monitor_;
  DeadlineCheck deadline_check_;
  asio::io_context event_loop_{1};
  std::unique_ptr<PeerNetwork> network_;
  std::unique_ptr<CoreDriver> driver_;
  std::shared_ptr<Library> library_;
  std::shared_ptr<SearchService> search_;
  std::optional<ContextPrefetcher> context_prefetcher_;
  std::unique_ptr<LinkProber> prober_;
  std::unique_ptr<ZoneSurveyor> surveyor_;
  std::unique_ptr<ModelTaskExchange> model_tasks_;
  std::unique_ptr<EmbeddingExchange> embedding_exchange_;
  std::unique_ptr<PeerClient> client_;
  std::unique_ptr<ModelUpdater> model_updater_;
  std::unique_ptr<ModelServer> model_server_;
  std::optional<DraftModelLoader> draft_model_;
  std::optional<DraftAllocator> draft_allocator_;
  ExternalMemory external_memory_;  // As the core knows it.
  int64_t unneeded_bytes_ = 0;      // NodeCore::CountUnneededBytes, as of the latest tick.
  int64_t embedding_bytes_ = 0;
  std::unique_ptr<PerplexityCheck> perplexity_check_;
  std::optional<ModelRollout> model_rollout_;
  std::optional<ProtocolActivation> protocol_activation_;
  std::optional<CalibrationDocumentExpiry> document_expiry_;
  std::optional<ProbeCalibration> probe_calibration_;
  std::unique_ptr<SelfCalibration> self_calibration_;
  ModelDryRun model_dry_run_;
  std::string finished_dry_run_value_;
  std::string model_error_;
  std::unique_ptr<MemoryLimitExchange> memory_limits_;
  std::unique_ptr<VocabularyExchange> vocabularies_;
  std::unique_ptr<CertificateExchange> certificates_;
  std::unique_ptr<SetAsideMonitor> set_aside_monitor_;
  std::optional<SetAsideErasure> set_aside_erasure_;
  std::function<bool()> has_open_request_;
  bool is_saving_address_ = false;
  bool is_reporting_outcome_ = false;
  bool is_recording_exclusion_ = false;
  bool is_draining_ = false;
  bool has_logged_settings_ = false;
  bool needs_store_retry_ = false;
  std::atomic<bool> is_idle_ = true;
  std::atomic<bool> is_in_prefill_ = false;
  std::optional<Result<NodeExit>> outcome_;  // Set once the node is on its way to exit.
  std::jthread address_writer_;
};

}  // namespace

Result<std::unique_ptr<Node>> Node::Create(NodeSettings settings) {
  auto node = std::make_unique<RunningNode>(std::move(settings));
  SEQSPLIT_RETURN_IF_ERROR(node->Initialize());
  return node;
}

}  // namespace seqsplit
