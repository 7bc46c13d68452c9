#include "node/models/auxiliary_model.h"

namespace seqsplit {

Status OpenAuxiliaryModel(const AuxiliaryModelSources& sources) {
  if (sources.open_model(sources.copy_directory) || sources.open_model(sources.hub_name)) return {};
  const Status copy_status = sources.copy_from_peers();
  if (copy_status) return sources.open_model(sources.copy_directory);
  const Status download_status = sources.download_model();
  if (download_status) return sources.open_model(sources.hub_name);
  return MakeError(download_status.error().code, "{}, and the download of {} failed: {}",
                   copy_status.error().message, sources.hub_name, download_status.error().message);
}

}  // namespace seqsplit
