// The YAML topology file, which docs/topology.md describes.
#pragma once

#include <filesystem>
#include <map>
#include <string>
#include <string_view>

#include "management/topology/clos.h"
#include "management/topology/topology.h"

namespace suvi {

inline constexpr int kTopologyFormatVersion = 1;
inline constexpr size_t kMaxTopologyFileSize = size_t{8} << 20;
// The key_file of a fabric off loopback that names none.
inline constexpr std::string_view kDefaultKeyFile = "suvi.key";

// Both throw InputError with file and line. A relative key_file is relative to the directory of
// `path`; the key itself is not read.
Topology LoadTopology(const std::filesystem::path& path);
Topology ParseTopology(std::string_view text, const std::filesystem::path& path);

// The content of a topology file in the Clos form.
struct ClosFile {
  ClosShape shape;
  Settings settings;
  // Empty for loopback.
  std::vector<MachineAddress> machines;
  // Switches that are not named here follow PlaceSwitches.
  std::map<MachineAddress, std::vector<std::string>> switches_by_machine;
  uint16_t base_port = kDefaultBasePort;
  Ipv4Network network;
  // A path, "none", or empty to omit the key.
  std::string key_file;
  // Its length is zero for none.
  IpPrefix network6;
};

std::string FormatClosFile(const ClosFile& file);
// Returns a topology file that lists every switch and link.
std::string FormatTopology(const Topology& topology);
// The same with key_file as its own file had it, for machines that keep both in another directory.
std::string FormatPortableTopology(Topology topology);

}  // namespace suvi
