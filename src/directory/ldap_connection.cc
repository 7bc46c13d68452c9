#include "directory/ldap_connection.h"

#include <fcntl.h>
#include <ldap.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <unistd.h>

#include <atomic>
#include <charconv>
#include <condition_variable>
#include <csignal>
#include <functional>
#include <mutex>
#include <optional>
#include <thread>
#include <utility>

#include "tokenizer/utf8.h"

namespace seqsplit {
namespace {

using Clock = std::chrono::steady_clock;

constexpr std::chrono::seconds kOperationTimeout(5);
constexpr const char* kSystemCertificatesPath = "/etc/ssl/certs/ca-certificates.crt";

struct ServerAddress {
  std::string tcp_url;  // With the scheme ldap://, so that connecting starts no handshake.
  bool uses_start_tls = false;
};

std::optional<ServerAddress> ParseServerAddress(const std::string& url) {
  LDAPURLDesc* parts = nullptr;
  // ldap_initialize takes a space or a comma as a separator of URLs.
  if (url.find_first_of(" ,%?") != std::string::npos ||
      ldap_url_parse(url.c_str(), &parts) != LDAP_URL_SUCCESS)
    return std::nullopt;
  const std::unique_ptr<LDAPURLDesc, decltype(&ldap_free_urldesc)> owner(parts, ldap_free_urldesc);
  const std::string_view scheme = parts->lud_scheme;
  std::string host = parts->lud_host != nullptr ? parts->lud_host : "";
  const bool has_dn = parts->lud_dn != nullptr && *parts->lud_dn != '\0';
  if ((scheme != "ldap" && scheme != "ldaps") || host.empty() || has_dn ||
      !std::in_range<uint16_t>(parts->lud_port))
    return std::nullopt;
  if (host.contains(':')) host = "[" + host + "]";
  return ServerAddress{fmt::format("ldap://{}:{}", host, parts->lud_port), scheme == "ldap"};
}

std::string GetTextOption(LDAP* handle, int option) {
  char* text = nullptr;
  ldap_get_option(handle, option, static_cast<void*>(&text));
  const std::unique_ptr<char, decltype(&ldap_memfree)> owner(text, ldap_memfree);
  return text != nullptr ? ReplaceInvalidUtf8(text) : "";
}

// The library writes to its socket without MSG_NOSIGNAL.
void BlockSigpipeOnThisThread() {
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, SIGPIPE);
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
}

LdapEntry ReadEntry(LDAP* handle, LDAPMessage* message, const std::vector<std::string>& names) {
  const std::unique_ptr<char, decltype(&ldap_memfree)> dn(ldap_get_dn(handle, message),
                                                          ldap_memfree);
  LdapEntry entry{.dn = dn ? dn.get() : ""};
  for (const std::string& name : names) {
    berval** values = ldap_get_values_len(handle, message, name.c_str());
    const int value_count = ldap_count_values_len(values);
    for (int index = 0; index < value_count; ++index)
      entry.values[name].emplace_back(values[index]->bv_val, values[index]->bv_len);
    if (value_count == 0) entry.values[name].emplace_back();
    ldap_value_free_len(values);
  }
  return entry;
}

}  // namespace

// Shuts a socket down after kOperationTimeout, or at a stop request. The library's own timeouts do
// not cover a blocked read inside a TLS handshake or record.
class LdapConnection::SocketWatchdog {
 public:
  SocketWatchdog(int socket, const std::stop_token& stop_token)
      : socket_(fcntl(socket, F_DUPFD_CLOEXEC, 0)),
        thread_(std::bind_front(&SocketWatchdog::WaitForDeadline, this)),
        stop_callback_(stop_token, [this] { thread_.request_stop(); }) {}

  void RestartTimeout() { deadline_ = Clock::now() + kOperationTimeout; }
  bool HasTimedOut() const { return Clock::now() >= deadline_.load(); }

 private:
  void WaitForDeadline(const std::stop_token& stop_token) {
    std::mutex mutex;
    std::condition_variable_any condition;
    std::unique_lock lock(mutex);
    while (!stop_token.stop_requested() && !HasTimedOut())
      condition.wait_until(lock, stop_token, deadline_.load(), [] { return false; });
    shutdown(socket_, SHUT_RDWR);
    close(socket_);
  }

  const int socket_;  // A duplicate, because the library closes its descriptor after an error.
  std::atomic<Clock::time_point> deadline_ = Clock::now() + kOperationTimeout;
  std::jthread thread_;
  std::stop_callback<std::function<void()>> stop_callback_;
};

std::optional<int64_t> LdapEntry::GetInteger(const std::string& name) const {
  const std::string& text = GetValue(name);
  int64_t value = 0;
  if (std::from_chars(text.data(), text.data() + text.size(), value).ec != std::errc())
    return std::nullopt;
  return value;
}

bool IsLdapUrl(const std::string& url) { return ParseServerAddress(url).has_value(); }

std::string FormatEqualityFilter(std::string_view attribute, std::string value) {
  berval input{value.size(), value.data()};
  berval escaped{};
  if (ldap_bv2escaped_filter_value(&input, &escaped) != 0) throw std::bad_alloc();
  const std::unique_ptr<char, decltype(&ber_memfree)> owner(escaped.bv_val, ber_memfree);
  return fmt::format("({}={})", attribute, owner ? owner.get() : "");
}

Result<LdapConnection> LdapConnection::Open(const std::string& url,
                                            const std::string& ca_certificates,
                                            const std::stop_token& stop_token) {
  BlockSigpipeOnThisThread();
  LdapConnection connection;
  connection.url_ = url;
  const std::optional<ServerAddress> address = ParseServerAddress(url);
  if (!address) return connection.MakeLdapError("parsing the URL", LDAP_PARAM_ERROR);
  if (stop_token.stop_requested()) return connection.MakeLdapError("connecting", LDAP_CANCELLED);
  LDAP* handle = nullptr;
  {
    // The library initializes itself and its TLS backend at their first use, without a lock.
    static std::mutex initialization_mutex;
    const std::scoped_lock lock(initialization_mutex);
    if (const int code = ldap_initialize(&handle, address->tcp_url.c_str()); code != LDAP_SUCCESS)
      return connection.MakeLdapError("parsing the URL", code);
    connection.handle_.reset(handle, [](LDAP* open) { ldap_unbind_ext_s(open, nullptr, nullptr); });
    SEQSPLIT_RETURN_IF_ERROR(connection.ConfigureTls(ca_certificates));
  }
  const int version = LDAP_VERSION3;
  const timeval connect_timeout{.tv_sec = kOperationTimeout.count()};
  const timeval no_timeout{.tv_sec = -1};
  ldap_set_option(handle, LDAP_OPT_PROTOCOL_VERSION, &version);
  ldap_set_option(handle, LDAP_OPT_REFERRALS, LDAP_OPT_OFF);
  ldap_set_option(handle, LDAP_OPT_RESTART, LDAP_OPT_ON);
  ldap_set_option(handle, LDAP_OPT_NETWORK_TIMEOUT, &connect_timeout);
  if (ldap_connect(handle) != LDAP_SUCCESS)
    return connection.MakeLdapError("connecting", LDAP_SERVER_DOWN);
  ldap_set_option(handle, LDAP_OPT_NETWORK_TIMEOUT, &no_timeout);
  int socket = -1;
  ldap_get_option(handle, LDAP_OPT_DESC, &socket);
  connection.watchdog_ = std::make_shared<SocketWatchdog>(socket, stop_token);
  const int code = address->uses_start_tls ? ldap_start_tls_s(handle, nullptr, nullptr)
                                           : ldap_install_tls(handle);
  if (code != LDAP_SUCCESS) {
    return connection.MakeLdapError(
        "TLS, which needs a valid certificate for this host name from the configured CA,", code);
  }
  // With GnuTLS, the library ignores a minimum version, and leaks memory for each cipher suite.
  const std::string tls_version = GetTextOption(handle, LDAP_OPT_X_TLS_VERSION);
  if (tls_version.ends_with("1.2") || tls_version.ends_with("1.3")) return connection;
  return connection.MakeLdapError(
      fmt::format("TLS, which needs version 1.2 or later and got {},", tls_version),
      LDAP_CONNECT_ERROR);
}

// These options override those of ldap.conf and of the environment.
Status LdapConnection::ConfigureTls(const std::string& ca_certificates) {
  // The library reads several certificates only from a file.
  const int file = memfd_create("directory-ca", MFD_CLOEXEC);
  const std::string path =
      ca_certificates.empty() ? kSystemCertificatesPath : fmt::format("/proc/self/fd/{}", file);
  const int verification = LDAP_OPT_X_TLS_DEMAND;
  const int is_server = 0;
  const auto set_option = [&](int option, const void* value) {
    return ldap_set_option(handle_.get(), option, value) == LDAP_OPT_SUCCESS;
  };
  const bool is_configured =
      write(file, ca_certificates.data(), ca_certificates.size()) == std::ssize(ca_certificates) &&
      set_option(LDAP_OPT_X_TLS_REQUIRE_CERT, &verification) &&
      set_option(LDAP_OPT_X_TLS_CACERTFILE, path.c_str()) &&
      set_option(LDAP_OPT_X_TLS_NEWCTX, &is_server);
  close(file);
  if (is_configured) return {};
  return MakeLdapError("loading the CA certificates", LDAP_LOCAL_ERROR);
}

Result<bool> LdapConnection::Bind(const std::string& dn, std::string password) {
  // An empty password is an unauthenticated bind, which a server can accept (RFC 4513, 5.1.2).
  if (dn.empty() || password.empty() || password.contains('\0')) return false;
  watchdog_->RestartTimeout();
  berval credentials{password.size(), password.data()};
  const int code = ldap_sasl_bind_s(handle_.get(), dn.c_str(), /*mechanism=*/nullptr, &credentials,
                                    nullptr, nullptr, nullptr);
  if (code == LDAP_SUCCESS) return true;
  // Some servers report a locked account, or one without a password, with the last three.
  if (code == LDAP_INVALID_CREDENTIALS || code == LDAP_INAPPROPRIATE_AUTH ||
      code == LDAP_CONSTRAINT_VIOLATION || code == LDAP_UNWILLING_TO_PERFORM)
    return false;
  return MakeLdapError(fmt::format("the bind as {:?}", dn), code);
}

Result<std::vector<LdapEntry>> LdapConnection::Search(LdapSearch search) {
  std::string no_attributes = LDAP_NO_ATTRS;
  std::vector<char*> names;
  names.reserve(search.attributes.size() + 2);
  for (std::string& name : search.attributes) names.push_back(name.data());
  if (names.empty()) names.push_back(no_attributes.data());
  names.push_back(nullptr);
  watchdog_->RestartTimeout();
  LDAP* handle = handle_.get();
  LDAPMessage* reply = nullptr;
  const int code = ldap_search_ext_s(handle, search.base_dn.c_str(),
                                     search.includes_subtree ? LDAP_SCOPE_SUBTREE : LDAP_SCOPE_BASE,
                                     search.filter.c_str(), names.data(), /*attrsonly=*/0, nullptr,
                                     nullptr, /*timeout=*/nullptr, search.max_entry_count, &reply);
  const std::unique_ptr<LDAPMessage, decltype(&ldap_msgfree)> owner(reply, ldap_msgfree);
  const bool is_at_limit = code == LDAP_SIZELIMIT_EXCEEDED &&
                           ldap_count_entries(handle, reply) == search.max_entry_count;
  if (code != LDAP_SUCCESS && !is_at_limit)
    return MakeLdapError(fmt::format("the search of {:?}", search.base_dn), code);
  std::vector<LdapEntry> entries;
  for (LDAPMessage* message = ldap_first_entry(handle, reply); message != nullptr;
       message = ldap_next_entry(handle, message))
    entries.push_back(ReadEntry(handle, message, search.attributes));
  return entries;
}

std::unexpected<Error> LdapConnection::MakeLdapError(std::string_view operation,
                                                     int result_code) const {
  std::string cause = ldap_err2string(result_code);
  const std::string detail =
      handle_ ? GetTextOption(handle_.get(), LDAP_OPT_DIAGNOSTIC_MESSAGE) : "";
  // The GnuTLS backend has only this text for a rejected certificate.
  if (!detail.empty() && detail != "(unknown error code)") cause += ": " + detail;
  if (watchdog_ && watchdog_->HasTimedOut())
    cause = fmt::format("no reply within {} s", kOperationTimeout.count());
  return MakeError(
      result_code == LDAP_NO_SUCH_OBJECT ? ErrorCode::kNotFound : ErrorCode::kUnavailable,
      "{}: {} failed ({}).", url_, operation, cause);
}

}  // namespace seqsplit
