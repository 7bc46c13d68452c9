// The public files: the web page, the OpenAPI file and the cluster CA's certificate.

#include <algorithm>
#include <filesystem>

#include "api/node_urls.h"
#include "api/routes/route.h"
#include "api/web_assets.h"

namespace seqsplit {
namespace {

ApiResult<HttpResponse> BuildAssetResponse(const std::string& name) {
  static const StringMap kContentTypes = {{".css", "text/css; charset=utf-8"},
                                          {".html", "text/html; charset=utf-8"},
                                          {".js", "text/javascript; charset=utf-8"},
                                          {".json", "application/json"},
                                          {".svg", "image/svg+xml"}};
  const auto assets = ListWebAssets();
  const auto asset = assets.find(name);
  if (asset == assets.end()) return MakeError(ErrorCode::kNotFound, "The page has no such file.");
  const std::string extension = std::filesystem::path(name).extension();
  return HttpResponse{.headers = {{"Content-Type", kContentTypes.at(extension)}},
                      .body = std::string(asset->second)};
}

// The browser lets the page reach only the cluster's nodes, and turn no string into markup.
std::string BuildContentSecurityPolicy(std::string_view cluster_json) {
  std::string policy =
      "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; base-uri 'none'; "
      "form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'; "
      "connect-src 'self'";
  const auto is_url_character = [](unsigned char byte) {
    return std::isalnum(byte) != 0 || std::string_view(":/.-_[]").contains(byte);
  };
  for (const nlohmann::json& node : ExtractNodeUrls(cluster_json)) {
    const std::string url = node["url"];
    // Only a path that ends with a slash is a prefix.
    if (std::ranges::all_of(url, is_url_character))
      policy += " " + url + (url.ends_with('/') ? "" : "/");
  }
  return policy;
}

RouteResult GetPage(RequestContext& context) {
  SEQSPLIT_ASSIGN_OR_CO_RETURN(const StatusRead status, co_await context.ReadStatus());
  SEQSPLIT_ASSIGN_OR_CO_RETURN(HttpResponse response, BuildAssetResponse("index.html"));
  response.headers["Content-Security-Policy"] = BuildContentSecurityPolicy(status.json);
  co_return response;
}

RouteResult GetAsset(RequestContext& context) {
  // The page itself is served only with its policy.
  co_return BuildAssetResponse(context.id == "index.html" ? "" : context.id);
}

RouteResult GetOpenApiFile(RequestContext& /*context*/) {
  co_return BuildAssetResponse("openapi.json");
}

RouteResult GetAuthorityCertificate(RequestContext& context) {
  const Result<std::string>& certificate = context.services.authority_certificate;
  if (!certificate) {
    co_return MakeError(ErrorCode::kNotFound, "This node does not use the cluster's CA.");
  }
  HttpResponse response{.body = *certificate};
  response.headers["Content-Type"] = "application/x-x509-ca-cert";
  co_return response;
}

}  // namespace

std::vector<Route> BuildPageRoutes() {
  return {{"GET", "/", Access::kPublic, GetPage},
          {"GET", "/assets/{id}", Access::kPublic, GetAsset},
          {"GET", "/ca.crt", Access::kPublic, GetAuthorityCertificate},
          {"GET", "/openapi.json", Access::kPublic, GetOpenApiFile}};
}

}  // namespace seqsplit
