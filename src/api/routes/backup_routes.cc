// The routes that `seqsplit backup` reads a cluster through.

#include <spdlog/spdlog.h>

#include <algorithm>
#include <charconv>
#include <limits>

#include "api/library/library_access.h"
#include "api/routes/route.h"
#include "base/mounted_file_system.h"
#include "cluster/predecessors.h"
#include "library/backup_hold.h"
#include "tokenizer/vocabulary_id.h"

namespace seqsplit {
namespace {

namespace fs = std::filesystem;
using nlohmann::json;

int64_t ReadUnixSeconds() {
  return std::chrono::system_clock::now().time_since_epoch() / std::chrono::seconds(1);
}

// Behind a proxy, the connection's address is not the client's.
bool IsProxied(const HttpRequest& request) {
  return std::ranges::any_of(std::array{"forwarded", "via", "x-forwarded-for", "x-real-ip"},
                             [&](const char* name) { return request.headers.contains(name); });
}

// A backup has everybody's records, so an admin key is not enough; see docs/security.md.
RouteResult CheckClientAndRun(RouteResult (*handler)(RequestContext&), RequestContext& context) {
  if (IsProxied(context.GetRequest())) {
    co_return MakeError(ErrorCode::kPermissionDenied,
                        "A backup cannot be read through a proxy. Use a node's own address.");
  }
  const auto check_address = [&] {
    return context.services.settings.is_backup_client(context.client_address);
  };
  const bool is_permitted = co_await context.RunOnWorker(check_address);
  if (!is_permitted) {
    co_return MakeError(ErrorCode::kPermissionDenied,
                        "A backup has everybody's records, so only the cluster's own machines may "
                        "read one. Run the command on one of them, or add backup_client = [\"{}\"] "
                        "to each node's configuration.",
                        context.client_address);
  }
  co_return co_await handler(context);
}

HttpResponse BuildBinaryResponse(std::string body) {
  HttpResponse response{.body = std::move(body)};
  response.headers["Content-Type"] = "application/octet-stream";
  response.headers["Cache-Control"] = "no-store";
  return response;
}

// The last page gets the tokens with which a restored cluster stops this cluster's nodes.
std::string SerializePage(const wire::ExportPage& page, const HttpServerSettings& settings) {
  if (!page.next_cursor().empty()) return page.SerializeAsString();
  wire::ExportPage last_page = page;
  for (wire::CatalogEntry& entry : BuildPredecessorEntries(
           page.configuration().identity().cluster_id(), settings.list_cluster_secrets()))
    *last_page.add_catalog_entries() = std::move(entry);
  return last_page.SerializeAsString();
}

RouteResult GetPage(RequestContext& context) {
  const std::string cursor = context.GetRequest().GetQueryValue("cursor");
  const std::string time_text = context.GetRequest().GetQueryValue("first_page_time_ms");
  std::optional<int64_t> first_page_time_ms;
  if (!time_text.empty()) {
    const char* end = time_text.data() + time_text.size();
    const auto result = std::from_chars(time_text.data(), end, first_page_time_ms.emplace());
    if (result.ec != std::errc() || result.ptr != end) {
      co_return MakeError(ErrorCode::kInvalidArgument,
                          "Parameter 'first_page_time_ms' must be an integer.");
    }
  }
  const Status hold = co_await RunOnLibrary(context, [&](Library& library) {
    return RenewBackupHold(library.GetClient(), /*is_first_page=*/cursor.empty(),
                           first_page_time_ms);
  });
  if (!hold) co_return std::unexpected(hold.error());
  SEQSPLIT_ASSIGN_OR_CO_RETURN(PageExported exported,
                               (co_await context.RunCall<PageExported, ExportCall>(cursor)));
  if (cursor.empty()) {
    spdlog::info("key {} has started a backup from {}", context.principal.key_id,
                 context.client_address);
  }
  const auto serialize = [&] {
    return SerializePage(*std::exchange(exported.page, nullptr), context.services.settings);
  };
  std::string body = co_await context.RunOnWorker(serialize);
  co_return BuildBinaryResponse(std::move(body));
}

Result<json> DescribeFiles(const ApiServices& services) {
  const HttpServerSettings& settings = services.settings;
  json files = {
      {"model", settings.model_name},
      {"weight_bits", settings.model_shape.weight_bit_count},
      {"vocabulary_ids", json::array()},
      {"authority_files", settings.read_authority_files()},
      {"file_system_ids", json::array({IdentifyMountedFileSystem("/"),
                                       IdentifyMountedFileSystem(settings.vocabulary_directory)})}};
  std::error_code error;
  for (fs::directory_iterator entry(settings.vocabulary_directory, error), end; entry != end;
       entry.increment(error)) {
    const std::string id = entry->path().stem();
    if (entry->path().extension() == ".json" && DecodeHex(id))
      files["vocabulary_ids"].push_back(id);
  }
  if (!error) return files;
  return MakeError(ErrorCode::kUnavailable, "This node cannot list its vocabularies: {}.",
                   error.message());
}

RouteResult ListFiles(RequestContext& context) {
  const auto describe = [&] { return DescribeFiles(context.services); };
  SEQSPLIT_ASSIGN_OR_CO_RETURN(const json files, co_await context.RunOnWorker(describe));
  co_return BuildJsonResponse(files);
}

RouteResult GetVocabulary(RequestContext& context) {
  const auto read_file = [&]() -> Result<std::string> {
    const fs::path path = context.services.settings.vocabulary_directory / (context.id + ".json");
    std::string file = DecodeHex(context.id) ? ReadFile(path).value_or("") : "";
    if (!file.empty() && ComputeVocabularyId(file) == context.id) return file;
    return MakeError(ErrorCode::kNotFound, "This node has no intact vocabulary with that ID.");
  };
  SEQSPLIT_ASSIGN_OR_CO_RETURN(std::string file, co_await context.RunOnWorker(read_file));
  co_return BuildBinaryResponse(std::move(file));
}

RouteResult GetLastBackup(RequestContext& context) {
  const std::string key(kLastBackupKey);
  SEQSPLIT_ASSIGN_OR_CO_RETURN(const RegistryRead registry,
                               (co_await context.RunCall<RegistryRead, ReadRegistryCall>(key)));
  json backup;
  if (!registry.entries.empty()) {
    backup = json::parse(registry.entries.front().second);
    // The wall clock can have been ahead, and cluster time stops while all nodes are off.
    const int64_t time_ms = registry.cluster_time_ms;
    backup["age_s"] = std::max(ReadUnixSeconds() - backup.value("completed_at", int64_t{0}),
                               (time_ms - backup.value("cluster_time_ms", time_ms)) / 1000);
    backup.erase("cluster_time_ms");
  }
  SEQSPLIT_ASSIGN_OR_CO_RETURN(
      const std::vector<FileInfo> files,
      co_await RunOnLibrary(context, std::mem_fn(&Library::ListDamagedFiles)));
  json damaged_files = json::array();
  for (const FileInfo& file : files)
    damaged_files.push_back({{"id", file.id}, {"owner_id", file.owner_id}});
  co_return BuildJsonResponse(
      {{"last_backup", std::move(backup)}, {"damaged_files", std::move(damaged_files)}});
}

RouteResult RecordBackup(RequestContext& context) {
  SEQSPLIT_ASSIGN_OR_CO_RETURN(const json body, context.ParseBody());
  RequestFields fields(body);
  const json* mount_points = fields.GetJson("mount_points");
  const std::string key(kLastBackupKey);
  SEQSPLIT_ASSIGN_OR_CO_RETURN(const RegistryRead registry,
                               (co_await context.RunCall<RegistryRead, ReadRegistryCall>(key)));
  const json backup = {
      {"completed_at", ReadUnixSeconds()},
      {"cluster_time_ms", registry.cluster_time_ms},
      {"record_count",
       fields.GetInteger("record_count", 0, std::numeric_limits<int>::max()).value_or(0)},
      {"is_on_node_disk", fields.GetBool("is_on_node_disk").value_or(false)},
      {"mount_points", mount_points != nullptr ? *mount_points : json::object()},
      {"key_id", context.principal.key_id},
      {"client_address", context.client_address}};
  if (const ApiStatus status = fields.Finish(); !status) co_return std::unexpected(status.error());
  const ClientCall call = WriteRegistryCall{key, backup.dump()};
  SEQSPLIT_ASSIGN_OR_CO_RETURN(const ChangeApplied applied,
                               co_await CallCluster<ChangeApplied>(context.services.cluster, call));
  co_return BuildChangeResponse(applied, json::object());
}

}  // namespace

std::vector<Route> BuildBackupRoutes() {
  std::vector<Route> routes = {{"GET", "/v1/admin/backup", Access::kAdmin, GetLastBackup}};
  const auto add_restricted_route = [&](const char* method, const char* path_pattern,
                                        RouteResult (*handler)(RequestContext&)) {
    routes.push_back(
        {method, path_pattern, Access::kAdmin, std::bind_front(CheckClientAndRun, handler)});
  };
  add_restricted_route("POST", "/v1/admin/backup", RecordBackup);
  add_restricted_route("GET", "/v1/admin/backup/pages", GetPage);
  add_restricted_route("GET", "/v1/admin/backup/files", ListFiles);
  add_restricted_route("GET", "/v1/admin/backup/vocabularies/{id}", GetVocabulary);
  return routes;
}

}  // namespace seqsplit
