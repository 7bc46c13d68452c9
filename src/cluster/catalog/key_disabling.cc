#include "cluster/catalog/key_disabling.h"

#include <nlohmann/json.hpp>

#include "cluster/current_key.h"
#include "cluster/worker_nodes/worker_registry.h"

namespace seqsplit {

void DisableApiKeys(Catalog& catalog) {
  Catalog::Entries entries;
  const auto replace_value = [&](const std::string& key, std::string value) {
    wire::CatalogEntry& entry = *entries.Add();
    entry = *catalog.Find(wire::CatalogEntry::REGISTRY, key);
    entry.set_value(std::move(value));
    entry.set_version(entry.version() + 1);
  };
  for (const auto& [key, value] : catalog.ListRegistry(std::string(kApiKeyRegistryPrefix))) {
    auto fields = nlohmann::json::parse(value, nullptr, /*allow_exceptions=*/false);
    if (!fields.is_object() || fields["is_disabled"] == true) continue;
    fields["is_disabled"] = true;
    // See Principal::source_version.
    fields.emplace("source_version", catalog.Find(wire::CatalogEntry::REGISTRY, key)->version());
    replace_value(key, fields.dump());
  }
  // See Credential::source_version.
  for (const auto& [key, value] : catalog.ListRegistry("credential/")) {
    auto fields = nlohmann::json::parse(value, nullptr, /*allow_exceptions=*/false);
    if (!fields.is_object() || fields.contains("source_version")) continue;
    fields["source_version"] = catalog.Find(wire::CatalogEntry::REGISTRY, key)->version();
    replace_value(key, fields.dump());
  }
  const std::string enrolment_prefix(kEnrolmentKeyPrefix);
  for (auto& [id, enrolment] : ParseEnrolments(catalog.ListRegistry(enrolment_prefix))) {
    if (enrolment.expiry_unix_ms() == 0) continue;
    enrolment.clear_expiry_unix_ms();
    replace_value(enrolment_prefix + id, enrolment.SerializeAsString());
  }
  catalog.Merge(entries);
}

}  // namespace seqsplit
