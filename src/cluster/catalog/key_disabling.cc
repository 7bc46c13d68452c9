#include "cluster/catalog/key_disabling.h"

#include <nlohmann/json.hpp>

#include "cluster/current_key.h"

namespace seqsplit {

void DisableApiKeys(Catalog& catalog) {
  Catalog::Entries entries;
  for (const auto& [key, value] : catalog.ListRegistry(std::string(kApiKeyRegistryPrefix))) {
    auto fields = nlohmann::json::parse(value, nullptr, /*allow_exceptions=*/false);
    if (!fields.is_object() || fields["is_disabled"] == true) continue;
    fields["is_disabled"] = true;
    wire::CatalogEntry& entry = *entries.Add();
    entry = *catalog.Find(wire::CatalogEntry::REGISTRY, key);
    entry.set_value(fields.dump());
    entry.set_version(entry.version() + 1);
  }
  catalog.Merge(entries);
}

}  // namespace seqsplit
