#include "api/audit/audit_policy.h"

#include <fmt/format.h>

#include <map>

namespace seqsplit {
namespace {

using enum AuditKind;
using PolicyTable = std::map<std::string_view, AuditPolicy>;

// docs/audit-log.md lists the actions.
PolicyTable BuildPolicyTable() {
  return {
      // People and keys.
      {"GET /v1/me", {kRead, "account.open"}},
      {"POST /v1/admin/keys",
       {kChange, "key.create", {"name", "role", "admin", "group", "whole_document_deadline_ms"}}},
      {"POST /v1/admin/keys/{id}", {kChange, "key.update", {"whole_document_deadline_ms"}}},
      {"POST /v1/admin/keys/{id}/rotate", {kChange, "key.rotate", {"group", "hand_over_records"}}},
      {"POST /v1/admin/next_key", {kChange, "key.prepare"}},
      {"POST /v1/admin/confirmed_keys", {kChange, "key.confirm", {"ids"}}},
      {"DELETE /v1/admin/keys/{id}", {kChange, "key.revoke"}},
      {"DELETE /v1/admin/people/{id}", {kChange, "person.purge"}},

      // Directory accounts. A sign-in's username is omitted, because it can be a mistyped password.
      {"POST /v1/sign_in", {kChange, "session.create", {}, {"admin", "directory_username"}}},
      {"DELETE /v1/me/sessions/{id}", {kChange, "session.revoke"}},
      {"POST /v1/me/keys", {kChange, "key.create", {"name", "admin"}}},
      {"DELETE /v1/me/keys/{id}", {kChange, "key.revoke"}},
      {"POST /v1/admin/people/{id}/link", {kChange, "person.link", {"username"}}},
      {"PUT /v1/admin/directory",
       {kChange,
        "settings.set_directory",
        {"urls", "base_dn", "bind_dn", "user_groups", "admin_groups", "id_attribute",
         "accept_loss"}}},
      {"DELETE /v1/admin/directory", {kChange, "settings.remove_directory"}},

      // Settings, machines and backups.
      {"POST /v1/admin/settings",
       {kChange,
        "settings.update",
        {"deadline_ms", "accuracy_floor", "selection_floor", "retention_days",
         "audit_retention_days", "time_zone", "allowed_origins", "calibration"}}},
      {"POST /v1/admin/model",
       {kChange, "settings.change_model", {"model", "weight_bits", "dry_run"}}},
      {"POST /v1/admin/nodes/{id}/drain", {kChange, "node.drain"}},
      {"DELETE /v1/admin/nodes/{id}/drain", {kChange, "node.undrain"}},
      {"DELETE /v1/admin/nodes/{id}", {kChange, "node.remove", {"accept_loss"}}},
      {"DELETE /v1/admin/lost-records", {kChange, "node.accept_loss"}},
      {"POST /v1/admin/workers/enrolments", {kChange, "worker.enrol", {"name", "lifetime_s"}}},
      {"POST /v1/admin/workers/enrolments/{id}", {kChange, "worker.renew", {"lifetime_s"}}},
      {"DELETE /v1/admin/workers/enrolments/{id}", {kChange, "worker.revoke"}},
      {"DELETE /v1/admin/workers/exclusions/{id}", {kChange, "worker.readmit"}},
      {"POST /v1/admin/workers/restrictions",
       {kChange, "worker.restrict", {"person", "group", "is_restricted"}}},
      {"GET /v1/admin/backup/pages", {kFirstPage, "backup.read"}},
      {"GET /v1/admin/backup/files", {kRead, "backup.read_authority"}},
      {"GET /v1/admin/backup/vocabularies/{id}", {}},
      {"POST /v1/admin/backup", {kChange, "backup.complete", {"record_count"}}},
      {"POST /v1/admin/merge", {kChange, "backup.merge"}},
      {"GET /v1/admin/audit-log", {kRead, "audit_log.read"}},

      // Matters and files.
      {"POST /v1/vector_stores", {kChange, "matter.create", {"name", "file_ids"}}},
      {"GET /v1/vector_stores/{id}", {}},
      {"POST /v1/vector_stores/{id}", {kChange, "matter.update", {"name", "expires_after"}}},
      {"DELETE /v1/vector_stores/{id}", {kChange, "matter.delete"}},
      {"POST /v1/admin/orphaned_matters/{id}/reassign",
       {kChange, "matter.reassign", {"person_id"}}},
      {"GET /v1/vector_stores/{id}/members", {}},
      {"PUT /v1/vector_stores/{id}/members/{child_id}", {kChange, "matter.share", {"role"}}},
      {"DELETE /v1/vector_stores/{id}/members/{child_id}", {kChange, "matter.unshare"}},
      {"GET /v1/vector_stores/{id}/files", {kRead, "matter.list_files"}},
      {"POST /v1/vector_stores/{id}/search", {kRead, "matter.search"}},
      {"POST /v1/search", {kRead, "matter.search"}},
      {"POST /v1/vector_stores/{id}/files", {kChange, "file.add"}},
      {"GET /v1/vector_stores/{id}/files/{child_id}", {}},
      {"POST /v1/vector_stores/{id}/files/{child_id}", {kChange, "file.update"}},
      {"DELETE /v1/vector_stores/{id}/files/{child_id}", {kChange, "file.delete"}},
      {"GET /v1/vector_stores/{id}/files/{child_id}/content", {kRead, "file.read"}},
      {"POST /v1/vector_stores/{id}/file_batches", {kChange, "file.add_batch", {"file_ids"}}},
      {"GET /v1/vector_stores/{id}/file_batches/{child_id}", {}},
      {"GET /v1/vector_stores/{id}/file_batches/{child_id}/files", {}},
      {"POST /v1/vector_stores/{id}/file_batches/{child_id}/cancel", {}},
      {"POST /v1/files", {kChange, "file.add"}},
      {"GET /v1/files/{id}", {}},
      {"DELETE /v1/files/{id}", {kChange, "file.delete"}},
      {"DELETE /v1/me/files/{id}", {kChange, "file.delete"}},
      {"GET /v1/files/{id}/content", {kExport, "file.download"}},
      {"GET /v1/files/{id}/text", {kRead, "file.read"}},
      {"GET /v1/files/{id}/pages/{child_id}", {kRead, "file.read"}},
      {"POST /v1/exports", {kExport, "file.export", {"format"}}},

      // Review tables and checklists.
      {"POST /v1/reviews", {kChange, "review.create"}},
      {"PUT /v1/reviews/{id}", {kChange, "review.update"}},
      {"DELETE /v1/reviews/{id}", {kChange, "review.delete"}},
      {"PUT /v1/reviews/{id}/verdicts/{child_id}", {kChange, "review.set_verdict"}},
      {"POST /v1/reviews/{id}/run", {kRead, "review.run"}},
      {"GET /v1/reviews/{id}", {kRead, "review.read"}},
      {"GET /v1/reviews/{id}/documents/{child_id}", {kRead, "review.read"}},
      {"GET /v1/reviews/{id}/export", {kExport, "review.export", {"format"}}},
      {"POST /v1/checklists", {kChange, "checklist.create"}},
      {"PUT /v1/checklists/{id}", {kChange, "checklist.update"}},
      {"DELETE /v1/checklists/{id}", {kChange, "checklist.delete"}},

      // Records.
      {"DELETE /v1/records/{id}", {kChange, "record.delete", {"later_turns"}}},
      {"DELETE /v1/responses/{id}", {kChange, "record.delete", {"later_turns"}}},
      {"DELETE /v1/chat/completions/{id}", {kChange, "record.delete", {"later_turns"}}},
      {"DELETE /v1/records/conversations/{id}", {kChange, "record.delete_conversation"}},
      {"DELETE /v1/records/without-conversation", {kChange, "record.delete_without_conversation"}},
      {"DELETE /v1/records/from-programs", {kChange, "record.delete_from_programs"}},
      {"GET /v1/records/{id}", {kMatterRead, "record.read"}},
      {"GET /v1/records/{id}/sources", {kMatterRead, "record.read"}},
      {"GET /v1/responses/{id}", {kMatterRead, "record.read"}},
      {"GET /v1/responses/{id}/input_items", {kMatterRead, "record.read"}},
      {"GET /v1/chat/completions/{id}", {kMatterRead, "record.read"}},
      {"GET /v1/streams/{id}", {kMatterRead, "record.read"}},
      {"POST /v1/records/{id}/cancel", {kMatterRead, "record.read"}},
      {"POST /v1/responses/{id}/cancel", {kMatterRead, "record.read"}},

      // Computations on the request's own content, and static data.
      {"POST /v1/chat/completions", {}},
      {"POST /v1/completions", {}},
      {"POST /v1/responses", {}},
      {"POST /v1/prefill", {}},
      {"POST /v1/tokenize", {}},
      {"POST /v1/documents", {}},
      {"POST /v1/comparisons", {}},
      {"POST /v1/checks", {}},
      {"POST /v1/embeddings", {}},
      {"GET /v1/models/{id}", {}},
      {"GET /assets/{id}", {}},
      {"OPTIONS *", {}}};
}

}  // namespace

std::optional<AuditPolicy> FindAuditPolicy(std::string_view method, std::string_view path_pattern) {
  static const PolicyTable kPolicies = BuildPolicyTable();
  const auto found = kPolicies.find(fmt::format("{} {}", method, path_pattern));
  return found == kPolicies.end() ? std::nullopt : std::optional(found->second);
}

AuditPolicy SelectAuditPolicy(std::string_view method, std::string_view path_pattern) {
  if (std::optional<AuditPolicy> policy = FindAuditPolicy(method, path_pattern))
    return *std::move(policy);
  const AuditKind kind = method != "GET" ? kChange : path_pattern.contains("{id}") ? kRead : kNone;
  return {kind, fmt::format("{} {}", method, path_pattern)};
}

}  // namespace seqsplit
