#include "api/audit/entry_fields.h"

#include <nlohmann/json.hpp>

#include "api/people/people.h"
#include "library/matter_registry.h"
#include "tokenizer/utf8.h"

namespace seqsplit {
namespace {

using nlohmann::json;

constexpr size_t kMaxTextBytes = 256;
constexpr size_t kMaxIdBytes = 64;
constexpr size_t kMaxIdCount = 2000;
constexpr size_t kMaxNameCount = 16;

bool HasFileTarget(const AuditEntry& entry) { return entry.target_id().starts_with("file-"); }
bool HasPersonTarget(const AuditEntry& entry) { return entry.target_id().starts_with("key_"); }

// A person can send a key in place of its ID or name. The digits of a partial key are removed too.
std::string RedactApiKeys(std::string text) {
  constexpr std::string_view kKeyPrefix = "sk-";
  constexpr size_t kMinDigitCount = 24;
  for (size_t offset = 0; (offset = text.find(kKeyPrefix, offset)) != std::string::npos;) {
    offset += kKeyPrefix.size();
    const size_t end = std::min(text.find_first_not_of("0123456789abcdef", offset), text.size());
    if (end - offset >= kMinDigitCount) text.replace(offset, end - offset, "[redacted]");
  }
  return text;
}

// Other arrays, such as the calibration setting, can contain a document's text.
bool IsListOfNames(std::string_view field_name) {
  return field_name == "urls" || field_name.ends_with("_groups");
}

json FilterValue(std::string_view field_name, const json& value) {
  if (value.is_string()) return TruncateAuditText(value.get<std::string_view>());
  if (!value.is_structured()) return value;
  json filtered(value.type());
  for (const auto& [key, item] : value.items()) {
    if (filtered.size() == kMaxIdCount) break;
    if (value.is_object() && item.is_number() && key.size() <= kMaxIdBytes) filtered[key] = item;
    if (!value.is_array() || !item.is_string()) continue;
    const auto text = item.get<std::string_view>();
    if ((field_name.ends_with("ids") && text.size() <= kMaxIdBytes) ||
        (IsListOfNames(field_name) && filtered.size() < kMaxNameCount)) {
      filtered.push_back(TruncateAuditText(text));
    }
  }
  return filtered;
}

Result<FileInfo> FindTargetFile(LibraryReader& library, const LibraryUser& user,
                                const AuditEntry& entry) {
  if (entry.matter_id().empty()) return library.FindFile(user, entry.target_id());
  SEQSPLIT_RETURN_IF_ERROR(library.CheckAccess(user, entry.matter_id(), MatterRole::kRead));
  SEQSPLIT_ASSIGN_OR_RETURN(const ReachableFiles reachable,
                            library.ListReachableFiles(entry.matter_id()));
  const auto found = reachable.table->files.find(entry.target_id());
  return found == reachable.table->files.end() ? FileInfo() : *found->second;
}

}  // namespace

std::string TruncateAuditText(std::string_view text) {
  return RedactApiKeys(ReplaceInvalidUtf8(text.substr(0, kMaxTextBytes)));
}

void AddAuditTarget(std::string_view id, AuditEntry& entry) {
  if (IsMatterPrincipal(id)) {
    entry.set_matter_id(TruncateAuditText(id));
  } else if (entry.target_id().empty()) {
    entry.set_target_id(TruncateAuditText(id));
  }
}

void AddCreatedTarget(const std::string& reply_body, AuditEntry& entry) {
  if (!entry.target_id().empty()) return;
  const json reply = json::parse(reply_body, nullptr, /*allow_exceptions=*/false);
  const auto get_text = [&](const char* key) {
    const auto value = reply.find(key);
    return value != reply.end() && value->is_string()
               ? TruncateAuditText(value->get<std::string_view>())
               : "";
  };
  const std::string id = get_text("id");
  const std::string name = reply.contains("filename") ? get_text("filename") : get_text("name");
  AddAuditTarget(id, entry);
  if (!IsMatterPrincipal(id)) {
    entry.set_target_name(name);
  } else if (entry.matter_name().empty()) {
    entry.set_matter_name(name);
  }
}

void SetAuditDetails(std::span<const std::string_view> field_names, const StringMap& query,
                     const json& body, AuditEntry& entry) {
  json details = json::object();
  for (const std::string_view name : field_names) {
    if (const auto parameter = query.find(name); parameter != query.end())
      details[name] = TruncateAuditText(parameter->second);
    if (const auto value = body.find(name); value != body.end())
      details[name] = FilterValue(name, *value);
  }
  if (!details.empty()) entry.set_details_json(SerializeJson(details));
}

void ShortenFileIds(AuditEntry& entry) {
  json details = json::parse(entry.details_json(), nullptr, /*allow_exceptions=*/false);
  const auto ids = details.find("file_ids");
  if (ids == details.end() || !ids->is_array() || ids->size() <= kMaxNameCount) return;
  const size_t id_count = ids->size();
  ids->erase(ids->begin() + kMaxNameCount, ids->end());
  details["file_id_count"] = id_count;
  entry.set_details_json(SerializeJson(details));
}

void SetAuditStatus(int status, AuditEntry& entry) {
  entry.set_status(status);
  // With status 499, the client has left before the handler ended.
  entry.set_outcome(status < 400   ? AuditEntry::SUCCEEDED
                    : status < 499 ? AuditEntry::REFUSED
                                   : AuditEntry::UNKNOWN);
}

bool HasUnresolvedName(const AuditEntry& entry) {
  return (!entry.matter_id().empty() && entry.matter_name().empty()) ||
         (entry.target_name().empty() && (HasFileTarget(entry) || HasPersonTarget(entry)));
}

void ResolveAuditNames(ClusterClient& client, LibraryReader& library, const LibraryUser& user,
                       AuditEntry& entry) {
  if (HasFileTarget(entry) && entry.target_name().empty()) {
    const FileInfo file = FindTargetFile(library, user, entry).value_or(FileInfo());
    entry.set_target_name(TruncateAuditText(file.name));
    if (IsMatterPrincipal(file.owner_id)) entry.set_matter_id(file.owner_id);
  } else if (HasPersonTarget(entry)) {
    const Result<Person> person = client.QueryRegistry([&](const RegistryReader& read_registry) {
      return FindPerson(ListPeople(read_registry), entry.target_id());
    });
    if (person) entry.set_target_name(TruncateAuditText(person->keys.back().name));
  }
  if (entry.matter_id().empty()) return;
  const Result<MatterEntry> matter = client.QueryRegistry([&](const RegistryReader& read_registry) {
    return FindMatter(read_registry, entry.matter_id());
  });
  if (matter) entry.set_matter_name(TruncateAuditText(matter->name));
}

}  // namespace seqsplit
