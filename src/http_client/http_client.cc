#include "http_client/http_client.h"

#include <curl/curl.h>

#include <array>
#include <boost/algorithm/string/case_conv.hpp>
#include <memory>
#include <utility>

namespace seqsplit {
namespace {

using Clock = std::chrono::steady_clock;

constexpr int kPollIntervalMs = 20;
constexpr long kNodeConnectTimeoutMs = 2000;
constexpr long kInternetConnectTimeoutMs = 15000;
constexpr long kMaxRedirectCount = 10;
constexpr long kReceiveBufferBytes = 512L << 10;
constexpr size_t kMaxBufferedBodyBytes = size_t{256} << 20;

struct Transfer {
  const HttpClientRequest& request;
  std::unique_ptr<CURL, void (*)(CURL*)> handle{curl_easy_init(), curl_easy_cleanup};
  std::unique_ptr<curl_slist, void (*)(curl_slist*)> headers{nullptr, curl_slist_free_all};
  HttpClientReply reply;
  Status body_status;
  std::array<char, CURL_ERROR_SIZE> error_text{};
  Clock::time_point last_byte_time = Clock::now();

  int GetStatus() const {
    long status = 0;
    curl_easy_getinfo(handle.get(), CURLINFO_RESPONSE_CODE, &status);
    return static_cast<int>(status);
  }

  curl_off_t GetSentByteCount() const {
    curl_off_t byte_count = 0;
    curl_easy_getinfo(handle.get(), CURLINFO_SIZE_UPLOAD_T, &byte_count);
    return byte_count;
  }

  void AddHeader(const std::string& line) {
    headers.reset(curl_slist_append(headers.release(), line.c_str()));
  }
};

size_t ReceiveBody(char* data, size_t /*item_size*/, size_t byte_count, void* transfer_pointer) {
  Transfer& transfer = *static_cast<Transfer*>(transfer_pointer);
  if (transfer.request.on_body && transfer.GetStatus() / 100 == 2) {
    transfer.body_status = transfer.request.on_body(transfer.GetStatus(), {data, byte_count});
  } else if (transfer.reply.body.append(data, byte_count).size() > kMaxBufferedBodyBytes) {
    transfer.body_status = MakeError(ErrorCode::kLimitExceeded, "{}: the reply exceeds {} bytes",
                                     transfer.request.url, kMaxBufferedBodyBytes);
  }
  transfer.last_byte_time = Clock::now();
  return transfer.body_status ? byte_count : CURL_WRITEFUNC_ERROR;
}

void ConfigureTransfer(Transfer& transfer) {
  const HttpClientRequest& request = transfer.request;
  CURL* handle = transfer.handle.get();
  if (!request.api_key.empty()) transfer.AddHeader("Authorization: Bearer " + request.api_key);
  for (const std::string& line : request.headers) transfer.AddHeader(line);
  if (request.method != "GET") {
    transfer.AddHeader("Content-Type: " + request.content_type);
    curl_easy_setopt(handle, CURLOPT_POSTFIELDSIZE, static_cast<long>(request.body.size()));
    curl_easy_setopt(handle, CURLOPT_POSTFIELDS, request.body.data());
  }
  curl_easy_setopt(handle, CURLOPT_CUSTOMREQUEST, request.method.c_str());
  curl_easy_setopt(handle, CURLOPT_URL, request.url.c_str());
  curl_easy_setopt(handle, CURLOPT_PROTOCOLS_STR, "http,https");
  if (request.is_internet_request) {
    curl_easy_setopt(handle, CURLOPT_FOLLOWLOCATION, 1L);
    curl_easy_setopt(handle, CURLOPT_MAXREDIRS, kMaxRedirectCount);
    curl_easy_setopt(handle, CURLOPT_BUFFERSIZE, kReceiveBufferBytes);
    curl_easy_setopt(handle, CURLOPT_CONNECTTIMEOUT_MS, kInternetConnectTimeoutMs);
  } else {
    curl_easy_setopt(handle, CURLOPT_PROXY, "");
    curl_easy_setopt(handle, CURLOPT_CONNECTTIMEOUT_MS, kNodeConnectTimeoutMs);
  }
  curl_easy_setopt(handle, CURLOPT_USERAGENT, "seqsplit");
  curl_easy_setopt(handle, CURLOPT_HTTPHEADER, transfer.headers.get());
  curl_easy_setopt(handle, CURLOPT_ERRORBUFFER, transfer.error_text.data());
  curl_easy_setopt(handle, CURLOPT_NOSIGNAL, 1L);
  curl_easy_setopt(handle, CURLOPT_WRITEFUNCTION, ReceiveBody);
  curl_easy_setopt(handle, CURLOPT_WRITEDATA, &transfer);
  const char* ca_file =
      request.ca_file.empty() ? std::getenv("SSL_CERT_FILE") : request.ca_file.c_str();
  if (ca_file != nullptr && *ca_file != '\0') curl_easy_setopt(handle, CURLOPT_CAINFO, ca_file);
}

CURLcode RunTransfer(Transfer& transfer) {
  const std::unique_ptr<CURLM, CURLMcode (*)(CURLM*)> multi(curl_multi_init(), curl_multi_cleanup);
  curl_multi_add_handle(multi.get(), transfer.handle.get());
  CURLcode code = CURLE_OPERATION_TIMEDOUT;
  int count = 0;
  std::function<void()> on_body_sent = transfer.request.on_body_sent;
  do {
    curl_multi_poll(multi.get(), nullptr, 0, kPollIntervalMs, nullptr);
    curl_multi_perform(multi.get(), &count);
    if (const CURLMsg* message = curl_multi_info_read(multi.get(), &count)) {
      code = message->data.result;
      break;
    }
    if (on_body_sent && transfer.GetSentByteCount() >= std::ssize(transfer.request.body))
      std::exchange(on_body_sent, nullptr)();
  } while (transfer.request.should_continue(
      std::chrono::floor<std::chrono::milliseconds>(Clock::now() - transfer.last_byte_time)));
  curl_multi_remove_handle(multi.get(), transfer.handle.get());
  return code;
}

}  // namespace

Result<HttpClientReply> SendHttpRequest(const HttpClientRequest& request) {
  Transfer transfer{.request = request};
  ConfigureTransfer(transfer);
  const CURLcode code = RunTransfer(transfer);
  SEQSPLIT_RETURN_IF_ERROR(transfer.body_status);
  if (code != CURLE_OK) {
    const bool is_permanent = code == CURLE_URL_MALFORMAT || code == CURLE_UNSUPPORTED_PROTOCOL ||
                              code == CURLE_PEER_FAILED_VERIFICATION ||
                              code == CURLE_SSL_CACERT_BADFILE;
    return MakeError(
        is_permanent ? ErrorCode::kInvalidArgument : ErrorCode::kUnavailable, "{}: {}", request.url,
        transfer.error_text[0] != '\0' ? transfer.error_text.data() : curl_easy_strerror(code));
  }
  curl_off_t retry_after_s = 0;
  curl_easy_getinfo(transfer.handle.get(), CURLINFO_RETRY_AFTER, &retry_after_s);
  transfer.reply.status = transfer.GetStatus();
  transfer.reply.retry_after = std::chrono::seconds(retry_after_s);
  for (curl_header* header = nullptr;
       (header = curl_easy_nextheader(transfer.handle.get(), CURLH_HEADER, -1, header)) !=
       nullptr;) {
    transfer.reply.headers[boost::to_lower_copy(std::string(header->name))] = header->value;
  }
  return std::move(transfer.reply);
}

std::string EscapePathSegment(const std::string& text) {
  const std::unique_ptr<char, void (*)(void*)> escaped(
      curl_easy_escape(nullptr, text.data(), text.size()), curl_free);
  return escaped.get();
}

std::string UnescapePathSegment(const std::string& segment) {
  int byte_count = 0;
  const std::unique_ptr<char, void (*)(void*)> text(
      curl_easy_unescape(nullptr, segment.data(), segment.size(), &byte_count), curl_free);
  return std::string(text.get(), byte_count);
}

}  // namespace seqsplit
