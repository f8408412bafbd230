#include "management/launch/host_identity.h"

#include <absl/strings/str_split.h>
#include <sched.h>
#include <sys/mount.h>
#include <unistd.h>

#include <fstream>
#include <set>

#include "base/text_file.h"
#include "core/config/values.h"

namespace suvi {
namespace {

constexpr const char* kHostsPath = "/etc/hosts";
// Ends the fabric's lines, which a nested `suvi netns exec` replaces.
constexpr std::string_view kLineSuffix = " # suvi";

// The resolver returns the addresses of all lines with a name, and prefers a loopback address.
std::string RemoveHostNames(const std::string& line, const std::set<std::string>& names) {
  std::vector<std::string> fields =
      absl::StrSplit(line.substr(0, line.find('#')), absl::ByAnyChar(" \t\r"), absl::SkipEmpty());
  std::erase_if(fields, [&](const std::string& field) { return names.contains(ToLower(field)); });
  return fields.size() < 2 ? "" : fmt::format("{}\n", fmt::join(fields, " "));
}

std::string FormatHostsFile(const Topology& topology) {
  std::string text;
  std::set<std::string> names;
  for (HostIndex host = 0; host < topology.addresses.host_count(); ++host) {
    const Ipv4Address address = topology.addresses.GetHostAddress(GetHostLocation(topology, host));
    names.insert(GetHostName(topology, host));
    text += fmt::format("{} {}{}\n", FormatIpv4Address(address), GetHostName(topology, host),
                        kLineSuffix);
  }
  std::ifstream machine_file(kHostsPath);
  for (std::string line; std::getline(machine_file, line);) {
    if (!line.ends_with(kLineSuffix)) text += RemoveHostNames(line, names);
  }
  return text;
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

void AssumeHostIdentity(const Fabric& fabric, HostIndex host) {
  const std::string name = GetHostName(fabric.topology(), host);
  CheckSystemCall(unshare(CLONE_NEWUTS | CLONE_NEWNS), "create UTS and mount namespaces");
  CheckSystemCall(sethostname(name.data(), name.size()), "sethostname");
  Mount("none", "/", nullptr, MS_SLAVE | MS_REC);

  // The files live in a file system that only their bind mounts keep, and so end with the program.
  const std::filesystem::path& directory = fabric.directory();
  Mount("tmpfs", directory.c_str(), "tmpfs", 0);
  CoverFile(kHostsPath, directory, FormatHostsFile(fabric.topology()));
  CoverFile("/etc/hostname", directory, name + '\n');
  CheckSystemCall(umount2(directory.c_str(), MNT_DETACH), "umount2");
  // The machine's name service cache would answer from the machine's /etc/hosts.
  if (std::filesystem::exists("/run/nscd/socket")) Mount("tmpfs", "/run/nscd", "tmpfs", 0);
}

}  // namespace suvi
