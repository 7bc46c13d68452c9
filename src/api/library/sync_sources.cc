#include "api/library/sync_sources.h"

#include <algorithm>
#include <utility>

namespace seqsplit {

using nlohmann::json;

namespace {

constexpr size_t kMaxSourceBytes = 8192;
constexpr size_t kMaxSourcesBytes = 16384;  // A manifest has to fit into a list of records.
constexpr size_t kMaxFileNameBytes = 1024;

std::string GetFileName(const std::string& path) {
  std::string name = path.substr(path.rfind('/') + 1);
  std::ranges::replace_if(name, [](unsigned char byte) { return byte < ' '; }, ' ');
  return name;
}

bool HasKey(const json& source, const json& person_id, const json& id) {
  return source.at("person_id") == person_id && source.at("id") == id;
}

}  // namespace

json ParseSyncSource(RequestFields& fields, const std::string& person_id) {
  const json* value = fields.GetJson("sync_source");
  if (value == nullptr) return nullptr;
  if (value->is_object() && value->contains("id") &&
      std::ranges::all_of(*value, &json::is_string) && value->dump().size() <= kMaxSourceBytes) {
    const std::string name = GetFileName(value->value("path", "-"));
    json source = *value;
    source["person_id"] = person_id;
    if (!name.empty() && name.size() <= kMaxFileNameBytes) return source;
  }
  fields.RejectValue("sync_source",
                     fmt::format("an object of strings of at most {} bytes, with an 'id', and a "
                                 "'path' that ends in a file name",
                                 kMaxSourceBytes));
  return nullptr;
}

json ListSyncSources(const FileInfo& file) {
  if (!file.sync_sources_json.empty()) return json::parse(file.sync_sources_json);
  // Release 0.3.0 stored the source as attributes.
  const json attributes = json::parse(file.attributes_json);
  json source = {{"id", "attributes"}, {"person_id", file.uploader_id}};
  for (const char* name : {"path", "directory", "source_id", "volume_id", "mount_point"}) {
    if (!attributes.contains(name) || !attributes[name].is_string()) return json::array();
    source[name] = attributes[name];
  }
  return json::array({source});
}

bool HasSyncSource(const FileInfo& file, const json& source) {
  return !source.is_null() && std::ranges::any_of(ListSyncSources(file), [&](const json& other) {
    return HasKey(other, source.at("person_id"), source.at("id"));
  });
}

void SetAttributes(FileInfo& file, std::string attributes_json) {
  if (attributes_json == file.attributes_json) return;
  file.sync_sources_json = ListSyncSources(file).dump();
  file.attributes_json = std::move(attributes_json);
}

Status SetSyncSource(FileInfo& file, const json& source) {
  json::array_t sources = ListSyncSources(file);
  const json old_path = sources.empty() ? json() : sources.front().at("path");
  const auto is_replaced = [&](const json& other) {
    return HasKey(other, source.at("person_id"), source.at("id"));
  };
  if (const auto found = std::ranges::find_if(sources, is_replaced);
      found != sources.end() && *found == source)
    return {};
  std::erase_if(sources, is_replaced);
  if (source.contains("path")) {
    if (!sources.empty() && source["path"] != old_path)
      return MakeError(ErrorCode::kConflict, "Another sync source has the file at another path.");
    sources.push_back(source);
  }
  if (sources.empty())
    return MakeError(ErrorCode::kConflict, "The file has no other sync source; delete it instead.");
  std::string sources_json = json(sources).dump();
  if (sources_json.size() > kMaxSourcesBytes) {
    return MakeError(ErrorCode::kConflict, "The sync sources of a file can have {} bytes.",
                     kMaxSourcesBytes);
  }
  file.sync_sources_json = std::move(sources_json);
  if (const json& path = sources.front().at("path"); path != old_path) {
    const std::string old_name = std::exchange(file.name, GetFileName(path));
    file.rename_count += !old_path.is_null() && old_name != file.name;
    json attributes = json::parse(file.attributes_json);
    attributes["path"] = path;
    file.attributes_json = attributes.dump();
  }
  return {};
}

Status CheckIsOnlySyncSource(const FileInfo& file, const std::string& person_id,
                             const std::string& source_id) {
  const json sources = ListSyncSources(file);
  if (sources.size() == 1 && HasKey(sources[0], person_id, source_id)) return {};
  return MakeError(ErrorCode::kConflict, "The file has another sync source than 'sync_source'.");
}

}  // namespace seqsplit
