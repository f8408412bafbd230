#include "daemon/io/tap_record.h"

#include <fmt/core.h>
#include <net/if.h>

#include <fstream>
#include <iomanip>
#include <random>

#include "base/errors.h"
#include "daemon/daemon_interface.h"

namespace suvi {
namespace {

constexpr const char* kRecordExtension = ".tap";
constexpr const char* kNoRecordsFileName = "fabric.no-taps";

std::filesystem::path GetRecordPath(const std::filesystem::path& run_directory, HostIndex host) {
  return run_directory / fmt::format("h{}{}", host, kRecordExtension);
}

std::filesystem::path GetHiddenRecordPath(const std::filesystem::path& run_directory,
                                          HostIndex host) {
  return run_directory / fmt::format("h{}.hidden{}", host, kRecordExtension);
}

bool HasNoRecords(const std::filesystem::path& run_directory) {
  std::error_code error;
  return std::filesystem::exists(run_directory / kNoRecordsFileName, error);
}

}  // namespace

void MarkNoTapRecords(const std::filesystem::path& run_directory) {
  std::ofstream(run_directory / kNoRecordsFileName).flush();
}

void ClearNoTapRecords(const std::filesystem::path& run_directory) {
  std::filesystem::remove(run_directory / kNoRecordsFileName);
}

std::optional<TapRecord> ReadTapRecordFile(const std::filesystem::path& path) {
  if (path.extension() != kRecordExtension) return std::nullopt;
  std::ifstream file(path);
  TapRecord record{.run_directory = path.parent_path()};
  if (!std::getline(file, record.device_name)) return std::nullopt;
  std::getline(file, record.namespace_name) >> record.is_owned >> record.attached_path >>
      record.creation_id >> record.device_index >> std::quoted(record.namespace_id) >>
      std::quoted(record.device_alias) >> record.has_hook_programs >> record.sent_counter_id >>
      std::quoted(record.attachment_id);
  return record;
}

std::optional<TapRecord> ReadTapRecord(const std::filesystem::path& run_directory, HostIndex host) {
  if (HasNoRecords(run_directory)) return std::nullopt;
  return ReadTapRecordFile(GetRecordPath(run_directory, host));
}

std::map<HostIndex, TapRecord> ListTapRecords(const std::filesystem::path& run_directory) {
  std::map<HostIndex, TapRecord> records;
  std::error_code missing_directory;
  for (const auto& entry : std::filesystem::directory_iterator(run_directory, missing_directory)) {
    if (std::optional<TapRecord> record = ReadTapRecordFile(entry.path())) {
      records[std::stoul(entry.path().filename().string().substr(1))] = std::move(*record);
    }
  }
  return records;
}

void WriteTapRecord(const std::filesystem::path& run_directory, HostIndex host,
                    const TapRecord& record) {
  ClearNoTapRecords(run_directory);
  const std::filesystem::path path = GetRecordPath(run_directory, host);
  // A switch that starts meanwhile must not read half a record.
  const std::filesystem::path new_path = path.string() + ".new";
  std::ofstream file(new_path);
  file << record.device_name << '\n'
       << record.namespace_name << '\n'
       << record.is_owned << '\n'
       << record.attached_path << '\n'
       << record.creation_id << '\n'
       << record.device_index << '\n'
       << std::quoted(record.namespace_id) << '\n'
       << std::quoted(record.device_alias) << '\n'
       << record.has_hook_programs << '\n'
       << record.sent_counter_id << '\n';
  if (!record.attachment_id.empty()) file << std::quoted(record.attachment_id) << '\n';
  file.flush();
  CheckSystemCall(file ? 0 : -1, path.c_str());
  std::filesystem::rename(new_path, path);
}

void RemoveTapRecord(const std::filesystem::path& run_directory, HostIndex host) {
  std::filesystem::remove(GetRecordPath(run_directory, host));
}

void HideTapRecord(const std::filesystem::path& run_directory, HostIndex host) {
  std::filesystem::rename(GetRecordPath(run_directory, host),
                          GetHiddenRecordPath(run_directory, host));
}

bool HasHiddenTapRecord(const std::filesystem::path& run_directory, HostIndex host) {
  return std::filesystem::exists(GetHiddenRecordPath(run_directory, host));
}

std::optional<TapRecord> ReadHiddenTapRecord(const std::filesystem::path& run_directory,
                                             HostIndex host) {
  if (HasNoRecords(run_directory)) return std::nullopt;
  return ReadTapRecordFile(GetHiddenRecordPath(run_directory, host));
}

void RestoreHiddenTapRecord(const std::filesystem::path& run_directory, HostIndex host) {
  if (!HasHiddenTapRecord(run_directory, host) || ReadTapRecord(run_directory, host)) return;
  std::filesystem::rename(GetHiddenRecordPath(run_directory, host),
                          GetRecordPath(run_directory, host));
}

void RemoveHiddenTapRecord(const std::filesystem::path& run_directory, HostIndex host) {
  std::filesystem::remove(GetHiddenRecordPath(run_directory, host));
}

uint64_t DrawCreationId() {
  std::random_device device;
  return std::uniform_int_distribution<uint64_t>(1, INT64_MAX)(device);
}

std::string FormatDeviceAlias(uint64_t creation_id) {
  return fmt::format("{}{:08x}", kDeviceAliasPrefix, static_cast<uint32_t>(creation_id));
}

void RecordTapPort(const std::filesystem::path& run_directory, HostIndex host,
                   const std::string& device_name) {
  const uint64_t id = DrawCreationId();
  WriteTapRecord(run_directory, host,
                 {.device_name = device_name,
                  .is_owned = if_nametoindex(device_name.c_str()) == 0,
                  .creation_id = id,
                  .device_alias = FormatDeviceAlias(id)});
}

}  // namespace suvi
