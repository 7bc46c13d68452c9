#include "node/storage/registry_redaction.h"

#include <nlohmann/json.hpp>

#include "base/json_fields.h"
#include "cluster/current_key.h"
#include "cluster/library_keys.h"

namespace seqsplit {

using nlohmann::json;

// The keys and values are those of library/matter_registry.h and of api/people/.
std::string FindEntryOwner(const wire::CatalogEntry& entry) {
  const std::string& key = entry.key();
  if (key.starts_with(kMatterKeyPrefix) || key.starts_with("credential/")) {
    const size_t offset = key.find('/') + 1;
    return key.substr(offset, key.find('/', offset) - offset);
  }
  if (!key.starts_with(kApiKeyRegistryPrefix) && !key.starts_with("revoked_key/")) return "";
  const json value = json::parse(entry.value(), nullptr, /*allow_exceptions=*/false);
  const JsonFields fields(value, "API key entry");
  return fields.Get("person_id", fields.Get<std::string>("id", ""));
}

void RedactEntry(wire::CatalogEntry& entry) {
  json value = json::parse(entry.value(), nullptr, /*allow_exceptions=*/false);
  if (!value.is_object()) return;
  for (const char* name : {"name", "description", "directory_username"}) {
    if (value.contains(name)) value[name] = "";
  }
  if (value.contains("metadata_json")) value["metadata_json"] = "{}";
  std::string text = value.dump();
  if (text.size() > entry.value().size()) return;
  text.resize(entry.value().size(), ' ');  // A merge recognizes a redacted matter by this padding.
  entry.set_value(std::move(text));
}

}  // namespace seqsplit
