// suvi-cni: attaches containers to host ports, by the Container Network Interface.
#include <sys/stat.h>

#include <csignal>
#include <iostream>

#include "cni/operations.h"

namespace suvi {
namespace {

std::string ReadVariable(const char* name) {
  const char* value = std::getenv(name);
  return value != nullptr ? value : "";
}

// Reads one byte beyond the limit.
std::string ReadConfigText() {
  std::string text(kMaxCniConfigSize + 1, '\0');
  text.resize(std::fread(text.data(), 1, text.size(), stdin));
  if (std::ferror(stdin) != 0)
    throw CniError(CniErrorCode::kIoFailure, "cannot read standard input");
  return text;
}

// Returns false if standard output fails. A message can quote bytes that are not UTF-8.
bool PrintJson(const nlohmann::json& value) {
  std::cout << value.dump(2, ' ', false, nlohmann::json::error_handler_t::replace) << std::endl;
  return std::cout.good();
}

bool RunPlugin() {
  CniRequest request;
  const auto print_error = [&](CniErrorCode code, const char* message) {
    PrintJson({{"cniVersion", request.version}, {"code", code}, {"msg", message}});
    return false;
  };
  try {
    // Without a command, a person has run the program, and is not going to type a configuration.
    ParseCniRequest(ReadVariable, ReadVariable("CNI_COMMAND").empty() ? "" : ReadConfigText(),
                    request);
    const nlohmann::json result = RunCniRequest(request);
    return result.is_null() || PrintJson(result);
  } catch (const CniError& error) {
    return print_error(error.code(), error.what());
  } catch (const std::exception& error) {
    return print_error(CniErrorCode::kTryAgainLater, error.what());
  }
}

}  // namespace
}  // namespace suvi

// NOLINTNEXTLINE(bugprone-exception-escape): only an allocation can fail in a handler.
int main() {
  // SIG_IGN is inherited across exec, and would make waitpid fail with ECHILD.
  static_cast<void>(signal(SIGCHLD, SIG_DFL));
  // The fabric's processes must be able to use its files.
  umask(umask(0) & ~S_IRWXU);
  return suvi::RunPlugin() ? EXIT_SUCCESS : EXIT_FAILURE;
}
