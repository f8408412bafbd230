#include "daemon/control/control_server.h"

#include <gmock/gmock.h>

#include <cstring>
#include <future>
#include <nlohmann/json.hpp>

#include "core/wire/data_record.h"
#include "daemon/control/capture_record.h"
#include "daemon/socket_test_support.h"
#include "management/client/control_client.h"

namespace suvi {
namespace {

using nlohmann::json;
using std::chrono::milliseconds;

class ControlServerTest : public testing::Test {
 protected:
  void RunBatch() {
    PollSet poll_set;
    server.AddToPoll(poll_set);
    poll_set.Wait(milliseconds(1));
    server.HandleRequests([](const json& request, ControlConnection& connection) {
      if (request.contains("capture")) connection.StartCapture({});
      connection.Respond(std::string(request.at("size").get<size_t>(), 'x'));
    });
    server.WriteOutput();
  }

  json SendRequest(const json& request) {
    auto response = std::async(std::launch::async, [&] {
      return ControlClient(directory.path(), 0, std::chrono::seconds(30)).SendRequest(request);
    });
    while (response.wait_for(milliseconds(0)) != std::future_status::ready) RunBatch();
    return response.get();
  }

  SocketDirectory directory;
  std::string path = directory.path() / GetControlSocketName(0);
  ControlServer server{path};
};

TEST_F(ControlServerTest, ServesAClientWhileOthersAreStuck) {
  std::vector<FileDescriptor> stuck_clients;
  for (int index = 0; index < 40; ++index) {
    stuck_clients.push_back(ConnectClient(path));
    SendText(stuck_clients.back(), index == 39 ? "{\"size\": 9000000}\n" : "{\"size\"");
  }
  EXPECT_EQ(SendRequest({{"size", 1000000}}).get<std::string>().size(), 1000000);
}

TEST_F(ControlServerTest, RespondsToABadRequestWithAnError) {
  for (const std::string& request : {std::string("\xff\xfe\n"), std::string("[]\n"),
                                     std::string("{\"size\": \"a\"}\n"), std::string(5000, '[')}) {
    const FileDescriptor client = ConnectClient(path);
    SendText(client, request);
    RunBatch();
    EXPECT_TRUE(json::parse(ReceiveWaitingText(client)).contains("error"));
  }
  EXPECT_THROW(SendRequest(json::object()), OperationError);
}

TEST_F(ControlServerTest, ClientTimesOutIfTheSwitchDoesNotRun) {
  ControlClient client(directory.path(), 0, milliseconds(10));
  EXPECT_THROW(client.SendRequest({{"size", 1}}), OperationError);
  EXPECT_THROW(ControlClient(directory.path(), 1), OperationError);
}

TEST_F(ControlServerTest, CountsRecordsThatASlowCaptureMisses) {
  constexpr size_t kRecordCount = 1000;
  FileDescriptor client = ConnectClient(path);
  SendText(client, "{\"capture\": true, \"size\": 0}\n");
  RunBatch();
  ASSERT_EQ(ReceiveWaitingText(client), "\"\"\n");
  constexpr size_t kIpSize = 9000;
  std::vector<uint8_t> buffer(kMaxDataHeaderSize + kIpSize + kMaxVisitedSize);
  DataHeader header{.ingress_incarnation = 1};
  header.sequence = header.base = 1;
  const size_t header_size = PrependDataHeader(1, header, &buffer[kMaxDataHeaderSize]);
  uint8_t* begin = &buffer[kMaxDataHeaderSize - header_size];
  const MutableBytes record(begin, AppendVisited(begin, header_size + kIpSize, 0));
  const iovec piece{record.data(), record.size()};
  std::string stream;
  for (const size_t count : {kRecordCount - 1, size_t{1}}) {
    for (size_t index = 0; index < count; ++index) server.CaptureRecord({}, true, {&piece, 1});
    for (size_t size = SIZE_MAX; size != stream.size(); stream += ReceiveWaitingText(client)) {
      size = stream.size();
      RunBatch();
    }
  }

  const size_t encoded_size = sizeof(CaptureRecordHeader) + record.size();
  CaptureRecordHeader last_header{};
  std::memcpy(&last_header, &stream[stream.size() - encoded_size], sizeof(last_header));
  EXPECT_GT(last_header.missed_count, 0);
  EXPECT_EQ(stream.size(), (kRecordCount - last_header.missed_count) * encoded_size);
  client = {};
  RunBatch();
  EXPECT_FALSE(server.is_capturing());
}

}  // namespace
}  // namespace suvi
