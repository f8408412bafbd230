// The columns of the flow file, for its reader and its writer.
#pragma once

#include <array>

#include "management/csv/csv.h"

namespace suvi::flow_file {

enum Column : uint8_t {
  kFlowId,
  kStart,
  kSource,
  kDestination,
  kSize,
  kRate,
  kPacketBytes,
  kJob,
  kAfter,
  kBurstPackets,
  kDscp,
};
inline constexpr auto kColumns = std::to_array<CsvColumn>({{"flow_id", true},
                                                           {"start_s", true},
                                                           {"src_host", true},
                                                           {"dst_host", true},
                                                           {"size_bytes", true},
                                                           {"rate_bps"},
                                                           {"packet_bytes"},
                                                           {"job"},
                                                           {"after"},
                                                           {"burst_packets"},
                                                           {"dscp"}});

}  // namespace suvi::flow_file
