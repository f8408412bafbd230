#include <httplib.h>

#include "cli/command.h"
#include "cli/options.h"
#include "management/launch/metrics.h"

namespace suvi {
namespace {

constexpr uint16_t kDefaultPort = 9464;
constexpr size_t kWorkerThreadCount = 4;

class ExporterCommand : public Command {
 public:
  explicit ExporterCommand(CLI::App& app) {
    AddRunDirectoryOption(app, run_directory_);
    AddParsedOption(app, "--address", endpoint_.address, ParseIpv4Address,
                    "Address to listen on (default: 127.0.0.1)")
        ->type_name("ADDRESS");
    AddIntegerOption(app, "--port", endpoint_.port, 0, UINT16_MAX,
                     "TCP port; 0 picks a free one (default: 9464)");
  }

  ExitStatus Run() override {
    httplib::Server server;
    server.new_task_queue = [] { return new httplib::ThreadPool(kWorkerThreadCount); };
    server.set_payload_max_length(0);
    // The default, SO_REUSEPORT, would let two exporters answer each other's scrapes.
    server.set_socket_options([](int descriptor) {
      const int is_enabled = 1;
      setsockopt(descriptor, SOL_SOCKET, SO_REUSEADDR, &is_enabled, sizeof(is_enabled));
    });
    server.Get("/metrics", [this](const auto&, httplib::Response& response) { Respond(response); });

    const std::string address = FormatIpv4Address(endpoint_.address);
    const std::string operation = "cannot listen on " + FormatEndpoint(endpoint_);
    int port = endpoint_.port;
    if (port == 0) {
      port = server.bind_to_any_port(address);
    } else if (!server.bind_to_port(address, port)) {
      port = -1;
    }
    fmt::print("http://{}:{}/metrics\n", address, CheckSystemCall(port, operation.c_str()));
    static_cast<void>(std::fflush(stdout));
    return server.listen_after_bind() ? ExitStatus::kSuccess : ExitStatus::kOperationFailed;
  }

 private:
  // Opens the fabric for each request, so that the exporter outlasts `down` and `up`.
  void Respond(httplib::Response& response) const {
    try {
      response.set_content(FormatPrometheusMetrics(Fabric::Open(run_directory_)),
                           "text/plain; version=0.0.4; charset=utf-8");
    } catch (const std::exception& error) {
      response.status = 503;
      response.set_content(std::string(error.what()) + '\n', "text/plain; charset=utf-8");
    }
  }

  std::filesystem::path run_directory_;
  Endpoint endpoint_ = {kLoopbackAddress, kDefaultPort};
};

const CommandRegistration<ExporterCommand> kRegistration(
    CommandGroup::kInspection, "exporter", "Serve this machine's counters to Prometheus");

}  // namespace
}  // namespace suvi
