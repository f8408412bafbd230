#include "cni/request.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>
#include <net/if.h>

#include <map>
#include <set>

#include "core/config/values.h"
#include "management/launch/run_directory.h"

namespace suvi {
namespace {

using Json = nlohmann::json;

// The library copies and prints values recursively.
constexpr int kMaxJsonDepth = 64;

bool IsIdentifier(const std::string& text) {
  return !text.empty() && absl::ascii_isalnum(text[0]) &&
         std::ranges::all_of(text, [](char letter) {
           return absl::ascii_isalnum(letter) || letter == '_' || letter == '.' || letter == '-';
         });
}

// Linux takes more characters, but expands '%', and `ip -batch` parses quotes and '#'.
bool IsInterfaceName(const std::string& name) {
  return !name.empty() && name.size() < IFNAMSIZ && name != "." && name != ".." &&
         std::ranges::all_of(name, absl::ascii_isgraph) &&
         name.find_first_of("/:%#\"'\\") == std::string::npos;
}

Json ParseConfig(std::string_view text) {
  if (text.size() > kMaxCniConfigSize) {
    throw CniError(CniErrorCode::kUndecodableContent,
                   fmt::format("the configuration has over {} bytes", kMaxCniConfigSize));
  }
  const auto limit_depth = [](int depth, Json::parse_event_t /*event*/, const Json& /*value*/) {
    if (depth <= kMaxJsonDepth) return true;
    throw CniError(CniErrorCode::kUndecodableContent,
                   fmt::format("the configuration has over {} levels", kMaxJsonDepth));
  };
  try {
    Json config = Json::parse(text, limit_depth);
    if (config.is_object()) return config;
  } catch (const Json::exception& error) {
    throw CniError(CniErrorCode::kUndecodableContent, error.what());
  }
  throw CniError(CniErrorCode::kUndecodableContent, "the configuration is not a JSON object");
}

// Returns null if `object` lacks `key`.
Json GetField(const Json& object, const char* key, Json::value_t type) {
  Json value = object.contains(key) ? object[key] : Json();
  if (value.is_null() || value.type() == type) return value;
  throw CniError(
      CniErrorCode::kInvalidConfiguration,
      fmt::format("{} must be of type {}, not {}", key, Json(type).type_name(), value.type_name()));
}

std::string GetString(const Json& object, const char* key) {
  const Json value = GetField(object, key, Json::value_t::string);
  return value.is_null() ? "" : value.get<std::string>();
}

// A misspelled `hosts` would give a container any port.
void RequireKnownFields(const Json& config) {
  const std::set<std::string> known_keys = {"cniVersion",    "name",      "type",  "args",
                                            "capabilities",  "dns",       "hosts", "runDirectory",
                                            "runtimeConfig", "prevResult"};
  for (const auto& [key, value] : config.items()) {
    if (known_keys.contains(key) || key.starts_with("cni.dev/") || value.empty() ||
        value == false) {
      continue;
    }
    throw CniError(CniErrorCode::kUnsupportedField,
                   fmt::format("unsupported field {}: {}", key, value.dump()));
  }
}

// An address may have a prefix length.
std::string ParseHostName(const Json& value) {
  const std::string name = value.is_string() ? value.get<std::string>() : value.dump();
  return name.substr(0, name.find('/'));
}

void ReadPortChoice(const Json& config, const std::string& arguments, CniRequest& request) {
  for (const Json& host : GetField(config, "hosts", Json::value_t::array)) {
    request.pool.push_back(ParseHostName(host));
  }
  if (request.pool.empty() && config.contains("hosts")) {
    throw CniError(CniErrorCode::kInvalidConfiguration, "hosts must list a host or a server");
  }
  const auto add_address = [&](const Json& address) {
    request.requested_hosts.push_back(ParseHostName(address));
    request.requested_addresses.push_back(request.requested_hosts.back());
  };
  const Json config_arguments = GetField(config, "args", Json::value_t::object);
  for (const Json& section : {GetField(config, "runtimeConfig", Json::value_t::object),
                              GetField(config_arguments, "cni", Json::value_t::object)}) {
    for (const Json& address : GetField(section, "ips", Json::value_t::array)) add_address(address);
  }
  for (const auto argument : absl::StrSplit(arguments, ';')) {
    const std::pair<std::string, std::string> entry =
        absl::StrSplit(argument, absl::MaxSplits('=', 1));
    if (entry.first == "SUVI_HOST") request.requested_hosts.push_back(ParseHostName(entry.second));
    if (entry.first != "IP") continue;
    for (const auto address : absl::StrSplit(entry.second, ',')) add_address(std::string(address));
  }
}

void ReadVariables(const EnvironmentReader& read_variable, CniRequest& request) {
  std::vector<std::string> invalid_variables;
  const auto read_checked = [&](const char* name, const auto& is_valid) {
    std::string value = read_variable(name);
    if (!is_valid(value)) invalid_variables.push_back(fmt::format("{} {}", name, Quote(value)));
    return value;
  };
  request.container_id = read_checked("CNI_CONTAINERID", IsIdentifier);
  request.interface_name = read_checked("CNI_IFNAME", IsInterfaceName);
  request.namespace_path = read_checked("CNI_NETNS", [&](const std::string& path) {
    return request.command == CniCommand::kDelete ||
           (!path.empty() && path.find('\n') == std::string::npos);
  });
  if (invalid_variables.empty()) return;
  throw CniError(CniErrorCode::kInvalidEnvironment,
                 fmt::format("invalid {}", fmt::join(invalid_variables, ", ")));
}

}  // namespace

void ParseCniRequest(const EnvironmentReader& read_variable, std::string_view config_text,
                     CniRequest& request) {
  const std::map<std::string, CniCommand> commands = {{"ADD", CniCommand::kAdd},
                                                      {"DEL", CniCommand::kDelete},
                                                      {"CHECK", CniCommand::kCheck},
                                                      {"VERSION", CniCommand::kVersion}};
  const std::string command_name = read_variable("CNI_COMMAND");
  if (!commands.contains(command_name)) {
    throw CniError(CniErrorCode::kInvalidEnvironment,
                   "CNI_COMMAND must be ADD, DEL, CHECK or VERSION, not " + Quote(command_name));
  }
  request.command = commands.at(command_name);
  // Before 1.0.0, VERSION has no input.
  if (request.command == CniCommand::kVersion && Trim(config_text).empty()) return;
  const Json config = ParseConfig(config_text);
  const std::string version = GetString(config, "cniVersion");
  if (!version.empty()) request.version = version;
  if (request.command == CniCommand::kVersion) return;
  if (std::ranges::count(kCniVersions, version) == 0 ||
      (request.command == CniCommand::kCheck && version < "0.4.0")) {
    throw CniError(CniErrorCode::kIncompatibleVersion,
                   fmt::format("cniVersion is {}; expected one of {}, and for CHECK 0.4.0 or later",
                               Quote(version), fmt::join(kCniVersions, ", ")));
  }
  ReadVariables(read_variable, request);
  request.network_name = GetString(config, "name");
  if (!IsIdentifier(request.network_name)) {
    throw CniError(CniErrorCode::kInvalidConfiguration,
                   "invalid network name " + Quote(request.network_name));
  }
  request.run_directory = GetString(config, "runDirectory");
  if (request.run_directory.empty()) request.run_directory = GetDefaultRunDirectory();
  // DEL also follows an ADD that has refused the rest.
  if (request.command == CniCommand::kDelete) return;
  RequireKnownFields(config);
  ReadPortChoice(config, read_variable("CNI_ARGS"), request);
  request.dns = GetField(config, "dns", Json::value_t::object);
  request.previous_result = GetField(config, "prevResult", Json::value_t::object);
  for (const char* key : {"interfaces", "ips", "routes"}) {
    GetField(request.previous_result, key, Json::value_t::array);
  }
  if (request.command == CniCommand::kCheck && request.previous_result.is_null()) {
    throw CniError(CniErrorCode::kInvalidConfiguration, "CHECK needs prevResult");
  }
}

}  // namespace suvi
