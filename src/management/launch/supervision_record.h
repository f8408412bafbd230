#pragma once

#include "management/launch/fabric.h"

namespace suvi {

// A file that a fabric's supervisor keeps locked. If it exists and is not locked, the supervisor
// has died without being asked to stop the fabric, and the next one resumes that fabric.
class SupervisionRecord {
 public:
  // `file` is the topology that `suvi up` has read.
  SupervisionRecord(const Topology& file, std::optional<MachineAddress> machine);
  // If that file or its key is unusable. It differs from every fabric's, and allows no Create.
  SupervisionRecord() = default;

  // For a new fabric, before its first switch starts. The caller must hold the DirectoryLock.
  void Create(const std::filesystem::path& directory);
  // The first step of a stop, so that an interrupted one is not resumed.
  static void Remove(const std::filesystem::path& directory);
  // Whether a supervisor runs the fabric in `directory`, or will resume it.
  static bool Exists(const std::filesystem::path& directory);

  // If the supervisor of the fabric in `run_directory` has died, takes its lock, and returns the
  // fabric with its processes and stored state as they are. If the key or machine differs, or
  // `file` is neither the started nor the applied topology, it warns, or returns nothing if the
  // fabric has no live switch, no other machine and no TAP port, and has never accepted a packet.
  std::optional<Fabric> ResumeFabric(const std::filesystem::path& run_directory);

 private:
  bool TryLock(const std::filesystem::path& path);

  std::string topology_json_;
  MachineAddress address_ = 0;
  FabricKey key_{};
  FileDescriptor record_;
};

}  // namespace suvi
