#include "api/library/creation_key.h"

#include "base/bytes.h"
#include "base/crypto.h"
#include "library/library.h"

namespace seqsplit {
namespace {

constexpr size_t kKeyDigitCount = 9;
constexpr size_t kParameterDigitCount = 4;
constexpr size_t kDigitCount = kKeyDigitCount + kParameterDigitCount;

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

ApiError CreationKey::MarkUnconfirmed(ApiError error) const {
  if (!key_digits.empty() || error.status < 500) return error;
  error.is_repeat_unsafe = true;
  error.message += " The request can have taken effect, so list before you repeat it.";
  return error;
}

CreationKey ParseCreationKey(const RequestContext& context, std::string_view parameters) {
  const std::string key = context.GetRequest().GetHeader("idempotency-key");
  if (key.empty()) return {};
  const std::string key_hash = EncodeHex(ComputeSha256(context.principal.id + "\n" + key));
  return {
      key_hash.substr(0, kKeyDigitCount),
      EncodeHex(ComputeSha256(key_hash + std::string(parameters))).substr(0, kParameterDigitCount)};
}

}  // namespace seqsplit
