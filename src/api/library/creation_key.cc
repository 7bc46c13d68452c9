#include "api/library/creation_key.h"

#include <algorithm>

#include "base/bytes.h"
#include "base/crypto.h"
#include "base/wall_clock.h"
#include "library/library.h"

namespace seqsplit {
namespace {

constexpr size_t kKeyDigitCount = 9;
constexpr size_t kParameterDigitCount = 4;
constexpr size_t kDigitCount = kKeyDigitCount + kParameterDigitCount;
constexpr size_t kMaxRequestDigestCount = 64;
constexpr const char* kRetryCountHeader = "x-stainless-retry-count";
constexpr std::chrono::minutes kMaxRetryDelay(2);

}  // namespace

std::string CreationKey::GenerateId(std::string_view prefix) const {
  std::string id = GenerateLibraryId(prefix);
  if (key_digits.empty()) return id;
  return id.replace(id.size() - kDigitCount, kDigitCount, key_digits + parameter_digits);
}

ApiResult<bool> CreationKey::MatchId(std::string_view id) const {
  if (key_digits.empty() || id.size() < kDigitCount ||
      id.substr(id.size() - kDigitCount, kKeyDigitCount) != key_digits)
    return false;
  if (id.ends_with(parameter_digits)) return true;
  return MakeApiError(422, "idempotency_key_reused",
                      "This Idempotency-Key was used for a request with other parameters.");
}

bool CreationKey::HasChangedFile(const FileInfo& file) const {
  const std::string digest = key_digits + parameter_digits;
  return !digest.empty() &&
         (file.id.ends_with(digest) || std::ranges::count(file.request_digests, digest) > 0);
}

bool CreationKey::RecordRequest(FileInfo& file) const {
  if (key_digits.empty()) return true;
  if (HasChangedFile(file)) return false;
  std::vector<std::string>& digests = file.request_digests;
  if (digests.size() >= kMaxRequestDigestCount) digests.erase(digests.begin());
  digests.push_back(key_digits + parameter_digits);
  return true;
}

ApiError CreationKey::MarkUnconfirmed(ApiError error) const {
  if (!key_digits.empty() || error.status < 500) return error;
  error.is_repeat_unsafe = true;
  error.message += " The request can have taken effect, so list before you repeat it.";
  return error;
}

bool IsWithinSdkRetryPeriod(int64_t unix_ms) {
  // The SDK's default timeout is 10 minutes.
  return std::chrono::milliseconds(ReadWallClockMs() - unix_ms) < std::chrono::minutes(11);
}

void RecordRefusal(const RequestContext& context) {
  const HttpRequest& request = context.GetRequest();
  if (request.method == "POST" && !request.GetHeader(kRetryCountHeader).empty() &&
      (request.path.ends_with("/files") || request.path.ends_with("/vector_stores")))
    context.services.sdk_refusal_unix_ms = ReadWallClockMs();
}

CreationKey ParseCreationKey(const RequestContext& context, std::string_view parameters,
                             int rotation) {
  const std::string key = context.GetRequest().GetHeader("idempotency-key");
  if (key.empty()) {
    const std::string retry_count = context.GetRequest().GetHeader(kRetryCountHeader);
    const std::chrono::milliseconds refusal_age(ReadWallClockMs() -
                                                context.services.sdk_refusal_unix_ms);
    return {.is_sdk_retry =
                !retry_count.empty() && retry_count != "0" && refusal_age > kMaxRetryDelay};
  }
  std::string scope = context.principal.id;
  if (rotation != 0) scope += fmt::format("/{}", rotation);
  const std::string key_hash = EncodeHex(ComputeSha256(scope + "\n" + key));
  return {
      key_hash.substr(0, kKeyDigitCount),
      EncodeHex(ComputeSha256(key_hash + std::string(parameters))).substr(0, kParameterDigitCount)};
}

}  // namespace seqsplit
