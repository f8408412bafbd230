// One call of the Container Network Interface: its environment variables and its configuration.
#pragma once

#include <array>
#include <filesystem>
#include <functional>
#include <nlohmann/json.hpp>
#include <stdexcept>
#include <string>
#include <vector>

namespace suvi {

// In ascending order.
inline constexpr std::array kCniVersions = {"0.3.0", "0.3.1", "0.4.0", "1.0.0"};
inline constexpr size_t kMaxCniConfigSize = 1 << 20;

// Those below 100 are the specification's.
enum class CniErrorCode : uint8_t {
  kIncompatibleVersion = 1,
  kUnsupportedField = 2,
  kUnknownContainer = 3,
  kInvalidEnvironment = 4,
  kIoFailure = 5,
  kUndecodableContent = 6,
  kInvalidConfiguration = 7,
  kTryAgainLater = 11,
  kInterfaceExists = 100,
  kBrokenAttachment = 101,
};

class CniError : public std::runtime_error {
 public:
  CniError(CniErrorCode code, const std::string& message)
      : std::runtime_error(message), code_(code) {}

  [[nodiscard]] CniErrorCode code() const { return code_; }

 private:
  CniErrorCode code_;
};

enum class CniCommand : uint8_t { kAdd, kDelete, kCheck, kVersion };

struct CniRequest {
  // See TapRecord::attachment_id.
  [[nodiscard]] std::string GetAttachmentId() const {
    return network_name + '/' + container_id + '/' + interface_name;
  }

  CniCommand command = CniCommand::kVersion;
  std::string version = kCniVersions.back();
  std::string network_name;
  std::string container_id;
  std::string interface_name;
  std::filesystem::path namespace_path;
  std::filesystem::path run_directory;
  // The hosts and servers whose ports the network may use; empty for all.
  std::vector<std::string> pool;
  // Each names a host or server that the port must be, or belong to.
  std::vector<std::string> requested_hosts;
  // The container must get each of these, apart from one that is a host's name.
  std::vector<std::string> requested_addresses;
  // Both are objects, or null.
  nlohmann::json previous_result;
  nlohmann::json dns;
};

// Returns an empty string for a variable that is not set.
using EnvironmentReader = std::function<std::string(const char* name)>;

// Throws CniError, after it has set request.version if `config_text` has one.
void ParseCniRequest(const EnvironmentReader& read_variable, std::string_view config_text,
                     CniRequest& request);

}  // namespace suvi
