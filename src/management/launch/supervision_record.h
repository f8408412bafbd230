#pragma once

#include "management/launch/fabric.h"

namespace suvi {

// A file that a fabric's supervisor keeps locked. If it exists and is not locked, the supervisor
// has died without being asked to stop the fabric, and the next one resumes that fabric.
class SupervisionRecord {
 public:
  // `file` is the topology that `suvi up` has read.
  explicit SupervisionRecord(const Topology& file);

  // For a new fabric, before its first switch starts. The caller must hold the DirectoryLock.
  void Create(const std::filesystem::path& directory);

  // If the supervisor of the fabric in `run_directory` has died, takes its lock, and returns the
  // fabric with its processes and stored state as they are. If `file` is neither the started nor
  // the applied topology, it warns, or returns nothing if the fabric has no live switch and no
  // packet.
  std::optional<Fabric> ResumeFabric(const std::filesystem::path& run_directory);

 private:
  bool TryLock(const std::filesystem::path& path);

  std::string topology_json_;
  FileDescriptor record_;
};

}  // namespace suvi
