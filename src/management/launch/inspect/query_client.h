#pragma once

#include "daemon/io/poll_set.h"
#include "management/client/control_client.h"
#include "management/launch/fabric.h"
#include "management/query/query_exchange.h"

namespace suvi {

// Drives a QueryExchange through the control sockets of the local switches that have links to other
// machines. One of them may die or restart at any time.
class QueryClient {
 public:
  // `fabric` must outlive the object.
  explicit QueryClient(const Fabric& fabric);

  // As QueryExchange::TakeAnswers.
  std::vector<std::optional<std::vector<uint8_t>>> AskQuestions(std::vector<Question> questions);

 private:
  struct Gateway {
    std::optional<ControlClient> client;
    PollEvents events = 0;
    // The line that precedes the records.
    bool has_response = false;
    std::vector<uint8_t> input;
    std::vector<uint8_t> output;
  };

  void ConnectGateways();
  // Returns false if the connection has ended.
  bool TransferRecords(Gateway& gateway);

  const Fabric& fabric_;
  QueryExchange exchange_;
  std::map<SwitchId, Gateway> gateways_;
  std::vector<uint8_t> buffer_;
};

}  // namespace suvi
