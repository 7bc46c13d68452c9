#include "store/catalog_tables.h"

#include <algorithm>

#include "cluster/library_keys.h"

namespace seqsplit {
namespace {

// The logs of the library need no erasure, and would rewrite the registry for each file.
bool IsRegistryEntry(const wire::CatalogEntry& entry) {
  return entry.kind() == wire::CatalogEntry::REGISTRY &&
         !entry.key().starts_with(kLibraryLogKeyPrefix);
}

std::string FormatKey(const wire::CatalogEntry& entry) {
  return fmt::format("{}/{}", static_cast<int>(entry.kind()), entry.key());
}

Status AppendEntries(RowTable& table, CatalogTables::Entries& entries) {
  return table.VisitAll(
      [&](std::string_view value) { return ParseRowValue(value, entries.emplace_back()); });
}

}  // namespace

Status CatalogTables::Create() {
  SEQSPLIT_RETURN_IF_ERROR(registry_.Create());
  SEQSPLIT_RETURN_IF_ERROR(markers_.Create());
  return RewriteRegistry();
}

Result<CatalogTables::Entries> CatalogTables::ReadAll() {
  Entries entries;
  SEQSPLIT_RETURN_IF_ERROR(AppendEntries(registry_, entries));
  SEQSPLIT_RETURN_IF_ERROR(AppendEntries(markers_, entries));
  return entries;
}

Status CatalogTables::Save(std::span<const wire::CatalogEntry> entries) {
  bool replaces_value = false;
  for (const wire::CatalogEntry& entry : entries) {
    const std::string value = entry.SerializeAsString();
    if (IsRegistryEntry(entry)) {
      SEQSPLIT_ASSIGN_OR_RETURN(const auto stored_value, registry_.Find(FormatKey(entry)));
      replaces_value |= stored_value && *stored_value != value;
    }
    SEQSPLIT_RETURN_IF_ERROR(GetTable(entry).Put(FormatKey(entry), 0, value));
  }
  return replaces_value ? RewriteRegistry() : Status();
}

Status CatalogTables::Erase(std::span<const wire::CatalogEntry> entries) {
  for (const wire::CatalogEntry& entry : entries) {
    SEQSPLIT_RETURN_IF_ERROR(GetTable(entry).Erase(FormatKey(entry)));
  }
  return std::ranges::any_of(entries, IsRegistryEntry) ? RewriteRegistry() : Status();
}

RowTable& CatalogTables::GetTable(const wire::CatalogEntry& entry) {
  return IsRegistryEntry(entry) ? registry_ : markers_;
}

Status CatalogTables::RewriteRegistry() {
  Entries entries;
  SEQSPLIT_RETURN_IF_ERROR(AppendEntries(registry_, entries));
  SEQSPLIT_RETURN_IF_ERROR(registry_.EraseAll());
  for (const wire::CatalogEntry& entry : entries) {
    SEQSPLIT_RETURN_IF_ERROR(GetTable(entry).Put(FormatKey(entry), 0, entry.SerializeAsString()));
  }
  return {};
}

}  // namespace seqsplit
