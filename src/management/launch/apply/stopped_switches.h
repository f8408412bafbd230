// The files of the switches that a rollout stops. Until it has finished, a rollback needs their
// drains, faults, counters and custody.
#pragma once

#include <filesystem>
#include <string>

namespace suvi {

// Kills the switch and releases its host ports. No command lists it afterwards. With
// `is_restorable`, its files stay until DeleteStoppedSwitches. The caller holds its StartLock.
void StopRemovedSwitch(const std::filesystem::path& directory, const std::string& name,
                       bool is_restorable);
// Makes it a dead switch again, which has not been spawned unless it is kept dead. Returns false if
// its files have not stayed.
bool RestoreStoppedSwitch(const std::filesystem::path& directory, const std::string& name);
void DeleteStoppedSwitches(const std::filesystem::path& directory);

}  // namespace suvi
