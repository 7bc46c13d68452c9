// The members of SpanFiles that keep stored contexts.

#include <algorithm>

#include "cluster/spans/span_files.h"
#include "cluster/spans/span_identity.h"

namespace seqsplit {

void SpanFiles::StoreContext(const std::string& key, std::vector<Handle> handles) {
  if (!has_disk_) return;
  unwritten_contexts_[key] = std::move(handles);
  StartNextWrite();
}

SpanFiles::ContextReferences SpanFiles::ListUnwrittenContexts(const std::string& name) const {
  ContextReferences references;
  for (const auto& [key, handles] : unwritten_contexts_) {
    const auto has_name = [&](const Handle& handle) {
      return ComputeSpanName(handle->identity) == name;
    };
    if (std::ranges::none_of(handles, has_name)) continue;
    wire::StoredContextReference& reference = references.emplace_back();
    reference.set_key(key);
    reference.set_span_count(static_cast<int>(handles.size()));
  }
  return references;
}

void SpanFiles::ReviewUnwrittenContexts() {
  for (auto next = unwritten_contexts_.begin(); next != unwritten_contexts_.end();) {
    const auto entry = next++;
    bool awaits_write = false;
    for (const Handle& handle : entry->second) {
      const std::string name = ComputeSpanName(handle->identity);
      const auto found = files_.find(name);
      if (found == files_.end()) {
        const SpanPin source = cache_.FindSpan(handle->source_name);
        awaits_write |= source && cache_.IsComplete(*source) && !source->is_erased;
        continue;
      }
      awaits_write |= name == unsynced_name_;
      // A session or another context can have written the file earlier.
      const auto& references = found->second.metadata.last_use().stored_contexts();
      if (found->second.is_erased ||
          std::ranges::count(references, entry->first, &wire::StoredContextReference::key) > 0)
        continue;
      wire::SpanFileUse use = BuildUse(handle->origin);
      *use.mutable_stored_contexts() = references;
      wire::StoredContextReference& reference = *use.add_stored_contexts();
      reference.set_key(entry->first);
      reference.set_span_count(static_cast<int>(entry->second.size()));
      ReplaceUse(name, std::move(use));
    }
    if (!awaits_write) unwritten_contexts_.erase(entry);
  }
}

// A new calibration table can put a context's plan below the floor, so that no request reuses it.
std::set<std::string> SpanFiles::RemoveUnusableContexts(std::set<std::string> keys) const {
  std::set<std::string> unchecked_keys = keys;
  for (const auto& [name, file] : files_) {
    for (const auto& reference : file.metadata.last_use().stored_contexts()) {
      if (file.is_erased || unchecked_keys.erase(reference.key()) == 0) continue;
      const Plan plan = DecodePlan(file.metadata.plan());
      if (plan.slices.empty() || !context_.planner.LookUpPlanAccuracy(
                                     plan, {.prompt_token_count = plan.slices.back().end}))
        keys.erase(reference.key());
    }
  }
  return keys;
}

void SpanFiles::SelectStoredContexts(const std::set<std::string>& selected_keys) {
  const std::set<std::string> keys = RemoveUnusableContexts(selected_keys);
  std::erase_if(unwritten_contexts_,
                [&](const auto& entry) { return !keys.contains(entry.first); });
  for (auto next = files_.begin(); next != files_.end();) {
    auto& [name, file] = *next++;
    if (!file.IsInStoredContext() || file.is_erased) continue;
    wire::SpanFileUse use = file.metadata.last_use();
    use.clear_stored_contexts();
    for (const auto& reference : file.metadata.last_use().stored_contexts()) {
      if (keys.contains(reference.key())) *use.add_stored_contexts() = reference;
    }
    if (use.stored_contexts().empty()) {
      MarkAsErased(name);
      continue;
    }
    if (use.stored_contexts_size() != file.metadata.last_use().stored_contexts_size())
      ReplaceUse(name, std::move(use));
    if (name != unsynced_name_) cache_.ListFile(name, file.metadata);
  }
}

StoredContextsListed SpanFiles::ListStoredContexts() const {
  StoredContextsListed listed{.is_writing = !unwritten_contexts_.empty()};
  std::map<std::string, int> file_counts;
  for (const auto& [name, file] : files_) {
    if (file.is_erased) continue;
    for (const auto& reference : file.metadata.last_use().stored_contexts()) {
      StoredContext& stored = listed.contexts[reference.key()];
      stored.byte_count += file.metadata.byte_count();
      if (name != unsynced_name_)
        stored.is_complete = ++file_counts[reference.key()] == reference.span_count();
    }
  }
  return listed;
}

}  // namespace seqsplit
