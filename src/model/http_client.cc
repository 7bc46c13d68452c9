#include "model/http_client.h"

#include <curl/curl.h>

#include <array>
#include <memory>

namespace seqsplit {
namespace {

struct Transfer {
  CURL* handle;
  const HttpGet& request;
  const BodyConsumer& consume_body;
  uint64_t received_byte_count = 0;
  Status status;

  long GetResponseCode() const {
    long code = 0;
    curl_easy_getinfo(handle, CURLINFO_RESPONSE_CODE, &code);
    return code;
  }
};

size_t ReceiveBody(char* data, size_t /*element_size*/, size_t byte_count, void* context) {
  Transfer& transfer = *static_cast<Transfer*>(context);
  const uint64_t first_byte = transfer.GetResponseCode() == 206 ? transfer.request.first_byte : 0;
  transfer.status =
      transfer.consume_body(first_byte + transfer.received_byte_count, {data, byte_count});
  transfer.received_byte_count += byte_count;
  return transfer.status ? byte_count : CURL_WRITEFUNC_ERROR;
}

ErrorCode ClassifyResponseCode(long code) {
  if (code == 404) return ErrorCode::kNotFound;
  if (code == 401 || code == 403) return ErrorCode::kPermissionDenied;
  return code >= 500 || code == 408 || code == 429 ? ErrorCode::kUnavailable
                                                   : ErrorCode::kIoFailure;
}

}  // namespace

Status RunHttpGet(const HttpGet& request, const BodyConsumer& consume_body) {
  const std::unique_ptr<CURL, void (*)(CURL*)> owner(curl_easy_init(), curl_easy_cleanup);
  CURL* handle = owner.get();
  if (handle == nullptr) return MakeError(ErrorCode::kInternal, "cannot initialise libcurl");
  Transfer transfer{handle, request, consume_body};
  std::array<char, CURL_ERROR_SIZE> error_text{};
  curl_easy_setopt(handle, CURLOPT_URL, request.url.c_str());
  curl_easy_setopt(handle, CURLOPT_PROTOCOLS_STR, "http,https");
  curl_easy_setopt(handle, CURLOPT_FOLLOWLOCATION, 1L);
  curl_easy_setopt(handle, CURLOPT_MAXREDIRS, 10L);
  curl_easy_setopt(handle, CURLOPT_FAILONERROR, 1L);
  curl_easy_setopt(handle, CURLOPT_NOSIGNAL, 1L);
  curl_easy_setopt(handle, CURLOPT_USERAGENT, "seqsplit");
  curl_easy_setopt(handle, CURLOPT_BUFFERSIZE, 1L << 19);
  curl_easy_setopt(handle, CURLOPT_CONNECTTIMEOUT, 15L);
  curl_easy_setopt(handle, CURLOPT_LOW_SPEED_LIMIT, 1L);
  curl_easy_setopt(handle, CURLOPT_LOW_SPEED_TIME, long{request.idle_timeout_seconds});
  curl_easy_setopt(handle, CURLOPT_ERRORBUFFER, error_text.data());
  curl_easy_setopt(handle, CURLOPT_WRITEFUNCTION, ReceiveBody);
  curl_easy_setopt(handle, CURLOPT_WRITEDATA, &transfer);
  if (request.first_byte > 0) {
    curl_easy_setopt(handle, CURLOPT_RANGE, fmt::format("{}-", request.first_byte).c_str());
  }
  if (!request.bearer_token.empty()) {
    curl_easy_setopt(handle, CURLOPT_HTTPAUTH, CURLAUTH_BEARER);
    curl_easy_setopt(handle, CURLOPT_XOAUTH2_BEARER, request.bearer_token.c_str());
  }

  const CURLcode result = curl_easy_perform(handle);
  if (result == CURLE_OK || !transfer.status) return transfer.status;
  if (result == CURLE_HTTP_RETURNED_ERROR) {
    const long code = transfer.GetResponseCode();
    return MakeError(ClassifyResponseCode(code), "{} returned HTTP {}", request.url, code);
  }
  return MakeError(ErrorCode::kUnavailable, "cannot download {}: {}", request.url,
                   error_text[0] != '\0' ? error_text.data() : curl_easy_strerror(result));
}

}  // namespace seqsplit
