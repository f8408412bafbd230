#pragma once

#include <gmock/gmock.h>

#include "base/errors.h"
#include "lab/workload/flow_file.h"
#include "management/topology/clos.h"

namespace suvi {

inline constexpr std::string_view kFlowHeader =
    "flow_id,start_s,src_host,dst_host,size_bytes,rate_bps,packet_bytes,job,after,burst_packets\n";

// The small preset: 64 hosts with 100 Mbit/s links, 4 in each rack and 16 in each pod.
inline Topology MakeSmallTopology() {
  Topology topology = BuildClos(GetPreset("small"));
  topology.settings.probe_period = std::chrono::milliseconds(5);
  topology.settings.batch_interval = std::chrono::microseconds(100);
  return topology;
}

inline FlowTable ParseRows(const std::string& rows) {
  return ParseFlowFile(std::string(kFlowHeader) + rows, "flows.csv");
}

// The columns are flow_id, start_s, src_host, dst_host, size_bytes and dscp.
inline FlowTable ParseMarkedRows(const std::string& rows) {
  return ParseFlowFile("flow_id,start_s,src_host,dst_host,size_bytes,dscp\n" + rows, "flows.csv");
}

inline std::string FormatFlows(const FlowTable& flows) {
  std::ostringstream text;
  WriteFlowFile(flows, text);
  return text.str();
}

inline auto ThrowsInputError(const std::string& text) {
  return testing::ThrowsMessage<InputError>(testing::HasSubstr(text));
}

}  // namespace suvi
