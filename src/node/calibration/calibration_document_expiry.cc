#include "node/calibration/calibration_document_expiry.h"

#include <spdlog/spdlog.h>

#include <chrono>

#include "calibration/corpus.h"
#include "node/calibration_state.pb.h"

namespace seqsplit {
namespace {

using std::chrono::milliseconds;

constexpr char kCalibrationSettingKey[] = "setting/calibration";
constexpr char kDocumentsTimeKey[] = "calibration/documents_time";

std::string HashCalibrationDocuments(const ClusterSettings& settings) {
  std::vector<CorpusDocument> documents;
  documents.reserve(settings.calibration_documents.size());
  for (const std::string& text : settings.calibration_documents) documents.push_back({"", text});
  return documents.empty() ? std::string() : HashDocuments(documents);
}

std::string EncodeTableSetting(const CalibrationTable& table) {
  std::string text = FormatCalibrationTable(table);
  const bool is_usable = !table.compression_steps.empty() && text.size() <= kMaxSettingBytes;
  return is_usable ? text : std::string(kBuiltInCalibration);
}

}  // namespace

void CalibrationDocumentExpiry::UpdateRegistry() {
  // A pending change would keep a draining node from exiting.
  const ClusterView& view = core_.GetMembership().GetView();
  if (is_writing_ || !core_.HasLease() || view.nodes.at(view.self).is_draining) return;
  if (settings_ != core_.GetSettings()) {
    settings_ = core_.GetSettings();
    documents_hash_ = HashCalibrationDocuments(*settings_);
  }
  wire::DocumentsTime stored;
  for (const auto& [key, value] : core_.ListRegistryEntries(kDocumentsTimeKey))
    stored.ParseFromString(value);
  wire::DocumentsTime now;
  now.set_documents_hash(documents_hash_);
  now.set_cluster_time_ms(core_.GetClusterTimeMs());
  now.set_unix_ms(std::chrono::system_clock::now().time_since_epoch() / milliseconds(1));
  if (stored.documents_hash() != documents_hash_)
    return StartConditionalWrite({kDocumentsTimeKey, now.SerializeAsString()});

  // As for a record, the period has to pass on both clocks.
  const milliseconds age(
      std::min(now.cluster_time_ms() - stored.cluster_time_ms(), now.unix_ms() - stored.unix_ms()));
  const Duration period = settings_->GetRetentionPeriod();
  if (documents_hash_.empty() || period == Duration() || age < period) return;
  spdlog::info("the calibration documents have reached the retention period and are erased");
  StartConditionalWrite({kCalibrationSettingKey, EncodeTableSetting(settings_->calibration)});
}

void CalibrationDocumentExpiry::StartConditionalWrite(WriteRegistryCall write) {
  const auto build_change =
      [write = std::move(write),
       settings = core_.ListRegistryEntries(std::string(kSettingKeyPrefix)),
       time = core_.ListRegistryEntries(kDocumentsTimeKey)](const RegistryReader& read_registry) {
        RegistryChange change;
        if (read_registry(std::string(kSettingKeyPrefix)) == settings &&
            read_registry(kDocumentsTimeKey) == time) {
          change.writes = {write};
          change.is_ordered = true;  // As an admin's change is, which it must not overwrite.
        }
        return change;
      };
  is_writing_ = true;
  service_.StartCall(ChangeRegistryCall{.build_change = build_change},
                     [this](const ClientEvent&) { is_writing_ = false; });
}

}  // namespace seqsplit
