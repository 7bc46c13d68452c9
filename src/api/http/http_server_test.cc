#include <boost/algorithm/string/case_conv.hpp>

#include "api/http/server_test_support.h"
#include "api/routes/router.h"

namespace seqsplit {
namespace {

using nlohmann::json;
using testing::AllOf;
using testing::HasSubstr;
using testing::Not;
using testing::StartsWith;

std::string GetErrorCode(const HttpClientReply& reply) {
  return fmt::format("{} {}", reply.status, json::parse(reply.body)["error"].value("code", ""));
}

json CreateKey(const TestNode& node, bool is_admin) {
  const json body = {{"name", "Ada"}, {"admin", is_admin}};
  return json::parse(node.Send("POST", "/v1/admin/keys", body.dump()).body);
}

TEST(HttpServerTest, EveryApiRouteNeedsAKeyAndEveryAdminRouteAnAdminKey) {
  const TestNode node;
  const std::string user_key = CreateKey(node, false)["api_key"];
  for (const Route& route : BuildRoutes({})) {
    std::string path = route.path_pattern;
    if ((!path.starts_with("/v1/") && path != "/metrics") || path == "/v1/sign_in") continue;
    if (path.contains("{id}")) path.replace(path.find("{id}"), 4, "x");
    EXPECT_EQ(GetErrorCode(node.Send(route.method, path, "{}", "")), "401 invalid_api_key") << path;
    EXPECT_EQ(node.Send(route.method, path, "{}", "sk-wrong").status, 401) << path;
    if (path.starts_with("/v1/admin/") || path == "/metrics") {
      EXPECT_EQ(node.Send(route.method, path, "{}", user_key).status, 403) << path;
    }
  }
  EXPECT_FALSE(
      json::parse(node.Send("GET", "/v1/cluster", "", user_key).body).contains("requests"));
  EXPECT_TRUE(json::parse(node.Send("GET", "/v1/cluster").body).contains("requests"));
}

TEST(HttpServerTest, TheOpenApiFileListsEveryRouteWithItsAccess) {
  const json paths = json::parse(TestNode().Send("GET", "/openapi.json", "", "").body).at("paths");
  for (const Route& route : BuildRoutes({})) {
    const json& operation = paths.at(route.path_pattern).at(boost::to_lower_copy(route.method));
    EXPECT_EQ(operation.contains("security"), route.access == Access::kPublic)
        << route.path_pattern;
  }
}

TEST(HttpServerTest, TheInitialKeyStaysRevokedAfterARestart) {
  TestNode node;
  const std::string path =
      "/v1/admin/keys/" + json::parse(node.Send("GET", "/v1/me").body).value("id", "");
  EXPECT_EQ(GetErrorCode(node.Send("DELETE", path)), "400 last_admin_key");
  const std::string second_key = CreateKey(node, true)["api_key"];
  EXPECT_EQ(json::parse(node.Send("DELETE", path).body)["unreached_nodes"], json({"node-2"}));
  node.StartServer();
  EXPECT_EQ(node.Send("GET", "/v1/me").status, 401);
  EXPECT_EQ(node.Send("GET", "/v1/me", "", second_key).status, 200);
}

TEST(HttpServerTest, ANodeWithoutALeaseAcceptsNoKey) {
  TestNode node;
  node.cluster.has_lease = false;
  EXPECT_EQ(GetErrorCode(node.Send("GET", "/v1/models")), "503 unavailable");
}

TEST(HttpServerTest, RefusesALargeBodyBeforeItArrives) {
  const TestNode node({.max_json_body_bytes = 1000});
  const std::string start = "POST /v1/tokenize HTTP/1.1\r\nAuthorization: Bearer sk-test\r\n";
  for (const std::string& rest :
       {std::string("Content-Length: 1001\r\n\r\n"),
        "Transfer-Encoding: chunked\r\n\r\n3e9\r\n" + std::string(1001, ' ')}) {
    EXPECT_THAT(RawConnection(node.server->GetPort(), start + rest).ReadUntil(),
                AllOf(StartsWith("HTTP/1.1 413"), HasSubstr("1000 bytes")));
  }
  EXPECT_EQ(node.Send("POST", "/v1/tokenize", std::string(900'000, ' ')).status, 413);
}

TEST(HttpServerTest, RefusesMalformedBodiesWithoutQuotingThem) {
  const TestNode node;
  const auto post = [&](const std::string& body) {
    return node.Send("POST", "/v1/tokenize", body);
  };
  EXPECT_EQ(GetErrorCode(post("{\"text\": \"\xE6\xAD\"}")), "400 invalid_json");
  EXPECT_EQ(GetErrorCode(post(R"({"text": "\ud83d"})")), "400 invalid_json");
  EXPECT_EQ(GetErrorCode(post("[]")), "400 invalid_json");
  EXPECT_EQ(GetErrorCode(post(R"({"text": 1e999})")), "400 invalid_json");
  EXPECT_EQ(GetErrorCode(post(std::string(100'000, '['))), "400 json_too_deep");
  EXPECT_THAT(post(R"({"text": "secret)").body, Not(HasSubstr("secret")));
  EXPECT_EQ(post(json{{"text", "\\\"" + std::string(99, '[')}}.dump()).status, 200);
}

TEST(HttpServerTest, RefusesMalformedHttp) {
  const TestNode node;
  EXPECT_THAT(RawConnection(node.server->GetPort(), "hello\r\n\r\n").ReadUntil(),
              StartsWith("HTTP/1.1 400"));
  EXPECT_THAT(node.Open("GET /health", "", "A: " + std::string(20'000, 'a') + "\r\n")->ReadUntil(),
              StartsWith("HTTP/1.1 431"));
  EXPECT_EQ(GetErrorCode(node.Send("GET", "/v1/nothing")), "404 unknown_path");
  EXPECT_THAT(node.Open("GET /v1/tokenize")->ReadUntil(), HasSubstr("Allow: POST"));
  EXPECT_EQ(GetErrorCode(node.Send("GET", "/v1/streams/a?starting_after=1x")), "400 invalid_value");
}

TEST(HttpServerTest, RefusesAnUnterminatedChunkHeaderOrTrailer) {
  const TestNode node;
  const std::string header = "GET /health HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n";
  for (const std::string prefix : {"0", "0;name=", "0\r\nName: "}) {
    const RawConnection client(node.server->GetPort(), header + prefix + std::string(70'000, '0'));
    EXPECT_THAT(client.ReadUntil(), AllOf(StartsWith("HTTP/1.1 431"), HasSubstr("65536 bytes")))
        << prefix;
  }
}

TEST(HttpServerTest, RefusesTooManyHeaderOrTrailerFields) {
  const TestNode node;
  std::string fields;
  for (int index = 0; index < 257; ++index) fields += "A:\r\n";
  for (const std::string prefix : {"", "Transfer-Encoding: chunked\r\n\r\n0\r\n"}) {
    const RawConnection client(
        node.server->GetPort(),
        fmt::format("GET /health HTTP/1.1\r\nConnection: close\r\n{}{}\r\n", prefix, fields));
    EXPECT_THAT(client.ReadUntil(), AllOf(StartsWith("HTTP/1.1 431"), HasSubstr("256 fields")));
  }
}

TEST(HttpServerTest, ReadsAChunkThatIsLargerThanTheReadBuffer) {
  const TestNode node;
  const std::string body = json{{"text", "a"}}.dump() + std::string(300'000, ' ');
  const RawConnection client(
      node.server->GetPort(),
      fmt::format("POST /v1/tokenize HTTP/1.1\r\nAuthorization: Bearer sk-test\r\n"
                  "Connection: close\r\nTransfer-Encoding: chunked\r\n\r\n"
                  "{:x};name=value\r\n{}\r\n0\r\nName: value\r\n\r\n",
                  body.size(), body));
  EXPECT_THAT(client.ReadUntil(), StartsWith("HTTP/1.1 200"));
}

TEST(HttpServerTest, ClosesASilentConnection) {
  const TestNode node({.read_timeout = std::chrono::milliseconds(500)});
  const RawConnection client(node.server->GetPort(), "GET /hea");
  const auto start_time = std::chrono::steady_clock::now();
  EXPECT_EQ(client.ReadUntil(), "");
  EXPECT_LT(std::chrono::steady_clock::now() - start_time, kTestTimeout);
}

TEST(HttpServerTest, LimitsOpenRequestsForEachKey) {
  TestNode node({.max_open_requests_per_key = 1});
  const std::string other_key = CreateKey(node, false)["api_key"];
  const auto client = node.Open("POST /v1/chat/completions", BuildChatBody());
  node.cluster.WaitForCall();
  EXPECT_EQ(GetErrorCode(node.Send("GET", "/v1/models")), "429 too_many_open_requests");
  EXPECT_EQ(node.Send("GET", "/v1/models", "", other_key).status, 200);
}

TEST(HttpServerTest, RefusesConnectionsPastTheLimit) {
  const TestNode node({.max_connection_count = 4});
  std::deque<RawConnection> idle_connections;
  for (int index = 0; index < 4; ++index) idle_connections.emplace_back(node.server->GetPort(), "");
  EXPECT_EQ(GetErrorCode(node.Send("GET", "/health")), "503 too_many_connections");
}

TEST(HttpServerTest, AllowsCrossOriginCallsFromTheClustersOwnUrlsOnly) {
  const TestNode node;
  const auto send_preflight = [&](const std::string& origin) {
    return node.Open("OPTIONS /v1/responses", "", "Origin: " + origin + "\r\n")->ReadUntil();
  };
  EXPECT_THAT(send_preflight("http://127.0.0.1:1"),
              HasSubstr("Allow-Origin: http://127.0.0.1:1\r"));
  EXPECT_THAT(send_preflight("http://localhost:1"),
              HasSubstr("Allow-Origin: http://localhost:1\r"));
  EXPECT_THAT(send_preflight("http://127.0.0.1:2"), Not(HasSubstr("Allow-Origin")));
}

TEST(RateLimiterTest, RefillsAtTheRateAfterABurst) {
  RateLimiter limiter({.requests_per_second_per_key = 2, .request_burst_per_key = 3});
  const RateLimiter::Clock::time_point now;
  for (int index = 0; index < 3; ++index) EXPECT_TRUE(limiter.AcquirePermit("a", now));
  EXPECT_EQ(limiter.AcquirePermit("a", now).error().retry_after, std::chrono::milliseconds(500));
  EXPECT_TRUE(limiter.AcquirePermit("b", now));
  EXPECT_TRUE(limiter.AcquirePermit("a", now + std::chrono::milliseconds(500)));
}

TEST(RateLimiterTest, DefaultsAllow15000RequestsAnHourWith100Open) {
  RateLimiter limiter({});
  std::vector<RateLimiter::Permit> permits(100);
  for (int index = 0; index < 15'000; ++index) {
    const RateLimiter::Clock::time_point now(std::chrono::seconds(index / 100 * 24));
    permits[index % 100] = limiter.AcquirePermit("a", now).value();
  }
  EXPECT_NE(permits.back(), nullptr);
}

TEST(HttpServerTest, RetrievesAModelWhoseNameHasASlash) {
  EXPECT_EQ(TestNode().Send("GET", "/v1/models/owner/name").status, 200);
}

TEST(HttpServerTest, ListsRecordsFromTheCursorAndPastATruncatedList) {
  TestNode node;
  const auto client = node.Open("GET /v1/records?after=resp_4");
  const auto first = node.cluster.WaitForCall();
  EXPECT_EQ(std::get<ListRecordsCall>(first.call).cursor_response_id, "resp_4");
  EXPECT_EQ(std::get<ListRecordsCall>(first.call).cursor_created_unix_ms, std::nullopt);
  first.emit(RecordsListed{{{"resp_3", 30}, {"resp_2", 20}}, true});
  const auto second = node.cluster.WaitForCall();
  EXPECT_EQ(std::get<ListRecordsCall>(second.call).cursor_response_id, "resp_2");
  EXPECT_EQ(std::get<ListRecordsCall>(second.call).cursor_created_unix_ms, 20);
  second.emit(RecordsListed{{{"resp_1", 10}}});
  EXPECT_THAT(client->ReadUntil(),
              testing::HasSubstr(
                  R"("first_id":"resp_3","has_more":false,"is_complete":true,"last_id":"resp_1")"));
}

}  // namespace
}  // namespace seqsplit
