#include "management/launch/host_identity.h"

#include <absl/strings/str_split.h>
#include <sched.h>
#include <sys/mount.h>
#include <unistd.h>

#include <fstream>
#include <set>
#include <sstream>

#include "base/text_file.h"
#include "core/config/values.h"

namespace suvi {
namespace {

constexpr const char* kHostsPath = "/etc/hosts";
// In the fabric's directory. For each /etc/hosts that a command has found, it has that file's own
// lines in N.machine, and what the programs see in N.
constexpr const char* kHostsDirectoryName = "hosts";
constexpr const char* kMachineLinesExtension = ".machine";
// The resolver reads the file in blocks of this size.
constexpr size_t kReadSize = 4096;
// Ends the fabric's lines, which a nested `suvi netns exec` replaces.
constexpr std::string_view kLineSuffix = " # suvi";

// The resolver returns the addresses of all lines with a name, and prefers a loopback address.
std::string RemoveHostNames(const std::string& line, const std::set<std::string>& names) {
  std::vector<std::string> fields =
      absl::StrSplit(line.substr(0, line.find('#')), absl::ByAnyChar(" \t\r"), absl::SkipEmpty());
  std::erase_if(fields, [&](const std::string& field) { return names.contains(ToLower(field)); });
  return fields.size() < 2 ? "" : fmt::format("{}\n", fmt::join(fields, " "));
}

std::string ReadMachineLines() {
  std::string text;
  std::ifstream file(kHostsPath);
  for (std::string line; std::getline(file, line);) {
    if (!line.ends_with(kLineSuffix)) text += RemoveHostNames(line, {});
  }
  return text;
}

// No line spans two blocks, so a lookup during an update cannot join halves of different lines.
void AppendLine(std::string& text, const std::string& line) {
  const size_t free_size = kReadSize - text.size() % kReadSize;
  if (line.size() > free_size) text.append(free_size, '\n');
  text += line;
}

std::string FormatHostsFile(const Topology& topology, const std::string& machine_lines) {
  std::string text;
  std::set<std::string> names;
  const auto add_name = [&](HostIndex host, const std::string& name) {
    const HostLocation location = GetHostLocation(topology, host);
    const auto add_line = [&](IpAddress address, const std::string& line_name) {
      names.insert(line_name);
      AppendLine(text, fmt::format("{} {}{}\n", FormatIpAddress(address), line_name, kLineSuffix));
    };
    add_line(topology.addresses.GetHostAddress(location), name);
    // Under the same name, programs would prefer an address that a guest does not have.
    if (topology.addresses.has_ipv6()) {
      add_line(topology.addresses.GetIpv6HostAddress(location), name + ".ipv6");
    }
  };
  for (HostIndex host = 0; host < topology.addresses.host_count(); ++host) {
    add_name(host, GetHostName(topology, host));
  }
  for (const Server& server : topology.servers) add_name(server.hosts.front(), server.name);
  std::istringstream lines(machine_lines);
  for (std::string line; std::getline(lines, line);) AppendLine(text, RemoveHostNames(line, names));
  return text;
}

// Writes in place, because a bind mount keeps a file that is replaced, and never empties the file.
void OverwriteHostsFile(const std::filesystem::path& path, std::string text) {
  text.resize(std::max<size_t>(text.size(), std::filesystem::file_size(path)), '\n');
  std::ofstream file(path, std::ios::in);
  file << text << std::flush;
  CheckSystemCall(file ? 0 : -1, path.c_str());
}

// Returns the path of the file that UpdateHostsFiles maintains for this process's /etc/hosts.
std::filesystem::path CreateHostsFile(const Fabric& fabric) {
  const std::filesystem::path directory = fabric.directory() / kHostsDirectoryName;
  std::filesystem::create_directory(directory);
  const DirectoryLock lock(directory);
  const std::string machine_lines = ReadMachineLines();
  std::filesystem::path path = directory / std::to_string(std::hash<std::string>()(machine_lines));
  const std::filesystem::path machine_lines_path = path.string() + kMachineLinesExtension;
  if (std::filesystem::exists(machine_lines_path)) return path;
  WriteTextFile(path, FormatHostsFile(fabric.topology(), machine_lines));
  std::filesystem::permissions(path, std::filesystem::perms(0644));
  // An update that has already run would have missed the file.
  if (fabric.IsOutdated()) throw OperationError("the topology has changed; run the command again");
  ReplaceTextFile(machine_lines_path, machine_lines);
  return path;
}

void Mount(const char* source, const char* target, const char* type, uint64_t flags) {
  CheckSystemCall(mount(source, target, type, flags, nullptr),
                  fmt::format("mount {} on {}", source, target).c_str());
}

// Covers the file `target`, if it exists, with one in `directory` that holds `text`.
void CoverFile(const std::filesystem::path& target, const std::filesystem::path& directory,
               std::string_view text) {
  if (!std::filesystem::exists(target)) return;
  const std::filesystem::path source = directory / target.filename();
  WriteTextFile(source, text);
  std::filesystem::permissions(source, std::filesystem::perms(0644));
  Mount(source.c_str(), target.c_str(), nullptr, MS_BIND);
}

}  // namespace

void AssumeHostIdentity(const Fabric& fabric, const std::string& name) {
  CheckSystemCall(unshare(CLONE_NEWUTS | CLONE_NEWNS), "create UTS and mount namespaces");
  CheckSystemCall(sethostname(name.data(), name.size()), "sethostname");
  Mount("none", "/", nullptr, MS_SLAVE | MS_REC);

  if (std::filesystem::exists(kHostsPath)) {
    Mount(CreateHostsFile(fabric).c_str(), kHostsPath, nullptr, MS_BIND);
  }
  // The file lives in a file system that only its bind mount keeps, and so ends with the program.
  const std::filesystem::path& directory = fabric.directory();
  Mount("tmpfs", directory.c_str(), "tmpfs", 0);
  CoverFile("/etc/hostname", directory, name + '\n');
  CheckSystemCall(umount2(directory.c_str(), MNT_DETACH), "umount2");
  // The machine's name service cache would answer from the machine's /etc/hosts.
  if (std::filesystem::exists("/run/nscd/socket")) Mount("tmpfs", "/run/nscd", "tmpfs", 0);
}

void UpdateHostsFiles(const Fabric& fabric) {
  const std::filesystem::path directory = fabric.directory() / kHostsDirectoryName;
  if (!std::filesystem::exists(directory)) return;
  const DirectoryLock lock(directory);
  for (const std::filesystem::path& path : std::filesystem::directory_iterator(directory)) {
    if (path.extension() != kMachineLinesExtension) continue;
    OverwriteHostsFile(directory / path.stem(),
                       FormatHostsFile(fabric.topology(), ReadTextFile(path)));
  }
}

}  // namespace suvi
