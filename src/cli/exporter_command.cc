#include "cli/bounded_http_server.h"
#include "cli/command.h"
#include "cli/options.h"
#include "management/launch/metrics.h"

namespace suvi {
namespace {

constexpr uint16_t kDefaultPort = 9464;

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
    BoundedHttpServer server(endpoint_);
    server.Get("/metrics", [this](const auto&, httplib::Response& response) { Respond(response); });
    fmt::print("http://{}/metrics\n", FormatEndpoint({endpoint_.address, server.GetPort()}));
    static_cast<void>(std::fflush(stdout));
    server.ServeRequests();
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
