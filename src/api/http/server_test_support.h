#pragma once

// A real HTTP server on loopback in front of a scripted cluster.

#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <netinet/in.h>
#include <prometheus/registry.h>
#include <sys/socket.h>
#include <unistd.h>

#include <condition_variable>
#include <deque>
#include <map>
#include <mutex>
#include <nlohmann/json.hpp>
#include <set>
#include <thread>

#include "api/http/http_server.h"
#include "api/people/api_key.h"
#include "http_client/http_client.h"
#include "selection/selection_service.h"
#include "tokenizer/tokenizer.h"

namespace seqsplit {

inline constexpr auto kTestTimeout = std::chrono::seconds(20);
inline constexpr char kTestKey[] = "sk-test";
inline constexpr char kTestResponseId[] = "resp_1";

// Answers registry and status calls itself, and hands each other call to the test. Thread-safe.
class FakeCluster final : public ClusterService {
 public:
  struct StartedCall {
    CallId id = 0;
    ClientCall call;
    EventHandler emit;
  };

  CallId StartCall(ClientCall call, EventHandler handler) override {
    const std::scoped_lock lock(mutex_);
    if (const Status status = CheckAccess(call); !status) {
      handler(CallFailed{status.error()});
    } else if (const auto* read = std::get_if<ReadRegistryCall>(&call)) {
      handler(has_lease || !read->requires_lease
                  ? ClientEvent(RegistryRead{ListEntries(read->key_prefix)})
                  : CallFailed{{ErrorCode::kUnavailable, "no lease"}});
    } else if (const auto* write = std::get_if<WriteRegistryCall>(&call)) {
      handler(ApplyWrites({*write}));
    } else if (const auto* change_call = std::get_if<ChangeRegistryCall>(&call)) {
      const auto change =
          change_call->build_change(std::bind_front(&FakeCluster::ListEntries, this));
      handler(change ? ApplyWrites(change->writes) : CallFailed{change.error()});
    } else if (std::holds_alternative<ReadStatusCall>(call)) {
      handler(StatusRead{!is_handover_due,
                         R"({"nodes":[{"id":"a","url":"http://127.0.0.1:1"}],"requests":[]})"});
    } else {
      calls_.push_back({next_call_id_, std::move(call), std::move(handler)});
      changed_.notify_all();
    }
    return next_call_id_++;
  }

  void CloseCall(CallId call_id) override {
    const std::scoped_lock lock(mutex_);
    closed_call_ids_.insert(call_id);
    changed_.notify_all();
  }

  bool IsHandoverDue() const override { return is_handover_due; }
  std::shared_ptr<const ClusterSettings> GetSettings() const override { return settings; }

  StartedCall WaitForCall() {
    std::unique_lock lock(mutex_);
    if (!changed_.wait_for(lock, kTestTimeout, [this] { return !calls_.empty(); })) {
      throw std::runtime_error("the server started no call");
    }
    StartedCall call = std::move(calls_.front());
    calls_.pop_front();
    return call;
  }

  bool WaitUntilClosed(CallId call_id) {
    std::unique_lock lock(mutex_);
    return changed_.wait_for(lock, kTestTimeout,
                             [&] { return closed_call_ids_.contains(call_id); });
  }

  const std::shared_ptr<ClusterSettings> settings = std::make_shared<ClusterSettings>();
  std::atomic<bool> has_lease = true;
  std::atomic<bool> is_handover_due = false;

 private:
  Status CheckAccess(const ClientCall& call) {
    AccessCheck check_access;
    if (const auto* read = std::get_if<ReadRegistryCall>(&call)) check_access = read->check_access;
    if (const auto* change = std::get_if<ChangeRegistryCall>(&call))
      check_access = change->check_access;
    return check_access ? check_access(std::bind_front(&FakeCluster::ListEntries, this)) : Status();
  }

  RegistryEntries ListEntries(const std::string& key_prefix) const {
    RegistryEntries entries;
    for (const auto& [key, value] : registry_) {
      if (value && key.starts_with(key_prefix)) entries.emplace_back(key, *value);
    }
    return entries;
  }

  ClientEvent ApplyWrites(const std::vector<WriteRegistryCall>& writes) {
    for (const WriteRegistryCall& write : writes) {
      auto& value = registry_.try_emplace(write.key, "").first->second;
      if (value) value = write.value;
    }
    return ChangeApplied{{"node-2"}, writes};
  }

  std::mutex mutex_;
  std::condition_variable changed_;
  CallId next_call_id_ = 1;
  std::map<std::string, std::optional<std::string>> registry_;
  std::deque<StartedCall> calls_;
  std::set<CallId> closed_call_ids_;
};

// A TCP connection to a loopback port.
class RawConnection {
 public:
  RawConnection(uint16_t port, std::string_view request)
      : descriptor_(socket(AF_INET, SOCK_STREAM, 0)) {
    const timeval timeout{.tv_sec = kTestTimeout.count()};
    setsockopt(descriptor_, SOL_SOCKET, SO_RCVTIMEO, &timeout, sizeof timeout);
    const sockaddr_in address{AF_INET, htons(port), {htonl(INADDR_LOOPBACK)}};
    EXPECT_EQ(connect(descriptor_, reinterpret_cast<const sockaddr*>(&address), sizeof address), 0);
    Send(request);
  }
  RawConnection(const RawConnection&) = delete;
  RawConnection& operator=(const RawConnection&) = delete;
  ~RawConnection() { close(descriptor_); }

  void Send(std::string_view bytes) const {
    EXPECT_EQ(send(descriptor_, bytes.data(), bytes.size(), MSG_NOSIGNAL), std::ssize(bytes));
  }

  // Returns the input up to the end of `delimiter`, or up to the close if `delimiter` is empty.
  std::string ReadUntil(std::string_view delimiter = {}) const {
    std::string text;
    char byte = 0;
    while ((delimiter.empty() || !text.ends_with(delimiter)) &&
           recv(descriptor_, &byte, 1, 0) == 1) {
      text += byte;
    }
    return text;
  }

  bool HasInput() const {
    char byte = 0;
    return recv(descriptor_, &byte, 1, MSG_PEEK | MSG_DONTWAIT) == 1;
  }

 private:
  int descriptor_;
};

// Returns the byte tokenizer's tokens for `text`. The last one has `finish_reason`.
inline TokensCommitted BuildTokens(std::string_view text, int first_index = 0,
                                   wire::FinishReason finish_reason = wire::FINISH_REASON_NONE) {
  TokensCommitted committed;
  for (const unsigned char byte : text) {
    wire::Token& token = committed.tokens.emplace_back();
    token.set_index(first_index++);
    token.set_token_id(byte);
  }
  committed.tokens.back().set_finish_reason(finish_reason);
  return committed;
}

inline StreamOpened BuildOpenedEvent(const ClientCall& generate_call) {
  auto header =
      std::make_shared<wire::ResponseHeader>(std::get<GenerateCall>(generate_call).header);
  header->set_response_id(kTestResponseId);
  header->mutable_plan()->set_numerics_version(kNumericsVersion);
  header->set_calibrated_accuracy(0.97);
  return {header, std::chrono::milliseconds(800)};
}

// Returns the JSON data of each event in `stream`.
inline std::vector<nlohmann::json> ParseEvents(const std::string& stream) {
  std::vector<nlohmann::json> events;
  std::istringstream lines(stream);
  for (std::string line; std::getline(lines, line);) {
    if (line.starts_with("data: {")) events.push_back(nlohmann::json::parse(line.substr(6)));
  }
  return events;
}

struct TestNode {
  explicit TestNode(const HttpLimits& limits = {}) { StartServer(limits); }

  void StartServer(const HttpLimits& limits = {}) {
    server = HttpServer::Start({.model_name = "test-model",
                                .context_token_limit = 100'000,
                                .initial_api_key_hash = HashApiKey(kTestKey),
                                .metrics_registry = std::make_shared<prometheus::Registry>(),
                                .selection = std::make_shared<SelectionService>(SelectorOptions{
                                    .encoder_name = std::string(kRandomEncoderName)}),
                                .limits = limits},
                               cluster, tokenizer)
                 .value();
    while (Send("GET", "/health").status != 200) std::this_thread::yield();
  }

  std::string GetUrl() const { return fmt::format("http://127.0.0.1:{}", server->GetPort()); }

  HttpClientReply Send(const std::string& method, const std::string& path,
                       const std::string& body = "", const std::string& api_key = kTestKey) const {
    return SendHttpRequest(
               {.method = method, .url = GetUrl() + path, .api_key = api_key, .body = body})
        .value();
  }

  // Sends an HTTP/1.0 request by default, so that the reply is not chunked and ends with a close.
  std::unique_ptr<RawConnection> Open(std::string_view method_and_path, std::string_view body = "",
                                      std::string_view header_lines = "",
                                      std::string_view version = "1.0") const {
    return std::make_unique<RawConnection>(
        server->GetPort(),
        fmt::format("{} HTTP/{}\r\nAuthorization: Bearer {}\r\nContent-Length: {}\r\n{}\r\n{}",
                    method_and_path, version, kTestKey, body.size(), header_lines, body));
  }

  FakeCluster cluster;
  Tokenizer tokenizer = Tokenizer::CreateByteTokenizer();
  std::unique_ptr<HttpServer> server;
};

// Returns the body of a streamed chat completion request, with `fields` merged in.
inline std::string BuildChatBody(const nlohmann::json& fields = nlohmann::json::object()) {
  nlohmann::json body = {{"messages", {{{"role", "user"}, {"content", "Hi"}}}}, {"stream", true}};
  body.update(fields);
  return body.dump();
}

}  // namespace seqsplit
