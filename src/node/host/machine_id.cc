#include "node/host/machine_id.h"

#include "base/bytes.h"
#include "base/crypto.h"
#include "base/file.h"
#include "net/address.h"

namespace seqsplit {

std::string ReadMachineId() {
  // Cloned disk images share /etc/machine-id but not their names. Containers have no such file,
  // and share their host's boot ID.
  const std::string installation_id = ReadFile("/etc/machine-id").value_or("");
  const std::string identity = installation_id.size() >= 32
                                   ? installation_id + GetHostName()
                                   : ReadFile("/proc/sys/kernel/random/boot_id").value_or("");
  return EncodeHex(ComputeSha256("seqsplit " + identity).substr(0, 8));
}

}  // namespace seqsplit
